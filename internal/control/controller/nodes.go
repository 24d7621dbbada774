package controller

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// MinReportInterval is the period of each node's report in a small cluster.
	MinReportInterval = time.Second
	// ReportIntervalPerNode lengthens it, so that the controller receives about 250 periodic reports a second.
	ReportIntervalPerNode = 4 * time.Millisecond
	// A node is down after minDownTimeout without a report, which lets it time out on a silent
	// controller and find the new one. In a large cluster, where that takes longer and a false alarm
	// costs every node a message, downTimeoutPerNode governs.
	minDownTimeout     = 4 * MinReportInterval
	downTimeoutPerNode = 3 * ReportIntervalPerNode
	// RecentlyDownDuration must exceed the time for which a cut-off minority can still commit.
	RecentlyDownDuration = 30 * time.Second
)

type nodeState struct {
	// record is replaced, never modified.
	record *pb.NodeRecord
	// lastReportTime starts when this controller learns of the node.
	lastReportTime time.Time
	hasReported    bool
	// upTime is that of the first report since the node was down, or since this controller has started.
	upTime time.Time
	// storedMembershipIndex is the LeaseMembership.Index in the node's identity file, by its last report.
	storedMembershipIndex uint64
	// isDead means that the node has been silent for dead-after.
	isDead       bool
	isFenced     bool
	replicaCount uint32
	// mayHoldValues is true until a report during a drain says that the node has finished purging.
	mayHoldValues bool
	health        *pb.HealthReport
	// storedRequiredLevel is the feature level that the node's data directory requires, by its last report.
	storedRequiredLevel uint32
	// impairedUntil follows a move to the node that was rolled back, as when its disk is full.
	impairedUntil time.Time
}

func (c *Controller) addNodeLocked(record *pb.NodeRecord) {
	c.nodes[record.Id] = &nodeState{record: record, lastReportTime: time.Now()}
	c.lastNodeID = max(c.lastNodeID, record.Id)
}

func (c *Controller) setNodeLocked(record *pb.NodeRecord) {
	if c.nodes[record.Id] == nil {
		c.addNodeLocked(record)
	}
	c.nodes[record.Id].record = record
	c.uncommitted.nodes[record.Id] = record
	c.scheduleCommitLocked()
}

func (c *Controller) setMembershipLocked(node *nodeState, membership pb.Membership) {
	record := proto.CloneOf(node.record)
	record.Membership = membership
	if membership != node.record.Membership {
		record.IsErasurePending = membership == pb.Membership_MEMBERSHIP_DECOMMISSIONED && !node.hasErasedValues()
	}
	c.setNodeLocked(record)
	c.config.Logger.Info("node membership changed", "node_id", record.Id, "address", record.Address, "membership", membership)
}

// Register returns the record of the node with the store ID of request, and adds one if there is
// none. Any other member at its address is then replaced. The caller has verified that the node
// answers at that address.
func (c *Controller) Register(ctx context.Context, request *pb.NodeRecord) (record *pb.NodeRecord, err error) {
	err = c.commit(ctx, func() error {
		if err := c.table.GetFeatureLevels().CheckSupport(request.Address, request.SupportedFeatureLevel); err != nil {
			return err
		}
		for _, node := range c.nodes {
			if node.record.StoreId == request.StoreId {
				record = node.record
				return nil
			}
		}
		for _, node := range c.nodes {
			if node.record.Address == request.Address && node.record.IsActive() {
				c.markReplacedLocked(node)
			}
		}
		record = &pb.NodeRecord{
			Id: c.lastNodeID + 1, Address: request.Address, HttpAddress: request.HttpAddress, Zone: request.Zone, Rack: request.Rack, StoreId: request.StoreId,
			SupportedFeatureLevel: request.SupportedFeatureLevel,
		}
		c.setNodeLocked(record)
		c.config.Logger.Info("node joined", "node_id", record.Id, "address", record.Address, "zone", record.Zone)
		return nil
	})
	return record, err
}

// SetSetting validates and stores a setting.
func (c *Controller) SetSetting(ctx context.Context, request *pb.SettingRequest) (*pb.Empty, error) {
	if err := setting.Validate(request.Name, request.Value); err != nil {
		return nil, err
	}
	return &pb.Empty{}, c.commit(ctx, func() error {
		if err := c.checkFeatureLimitLocked(request); err != nil {
			return err
		}
		if err := c.checkReplicaCountLocked(request); err != nil {
			return err
		}
		if err := c.checkReadOnlyGenerationLocked(request.ReadOnlyGeneration); err != nil {
			return err
		}
		c.storeSettingLocked(request.Name, request.Value)
		return nil
	})
}

func (c *Controller) storeSettingLocked(name, value string) {
	c.table.Apply(&pb.DirectoryUpdate{Settings: map[string]string{name: value}})
	c.uncommitted.settings[name] = value
	c.scheduleCommitLocked()
}

// GetSettings returns the committed settings, linearizably: a deposed controller runs until it notices.
func (c *Controller) GetSettings(ctx context.Context, _ *pb.Empty) (*pb.DirectoryUpdate, error) {
	if err := writeBarrier(ctx, c.config); err != nil {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the controller of term %d cannot confirm that it is current: %v", c.config.Term, err)
	}
	update := &pb.DirectoryUpdate{Settings: map[string]string{}}
	for _, definition := range setting.List() {
		update.Settings[definition.Name] = definition.GetText(c.config.Router.Table)
	}
	return update, nil
}

// HandleReport records a node's report. It does not wait for a commit: if this controller stops
// first, the next one receives a complete report.
func (c *Controller) HandleReport(_ context.Context, report *pb.NodeReport) (*pb.ReportResponse, error) {
	if report.Node.GetId() == 0 {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the report has no node ID")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.updateNodeLocked(report); err != nil {
		return nil, err
	}
	c.raiseFeatureLevelsLocked(report.FeatureLevels) // A recovery of the system partition may have lost them.
	for _, partition := range report.Partitions {
		c.updatePartitionLocked(partition)
	}
	if report.DirectoryVersion > c.version {
		c.version = report.DirectoryVersion
		c.scheduleCommitLocked()
	}
	return &pb.ReportResponse{ControllerId: c.id, DirectoryVersion: c.config.Router.Table.GetVersion(), SystemRoute: c.table.GetRoute(pb.SystemPartitionID)}, nil
}

func (c *Controller) updateNodeLocked(report *pb.NodeReport) error {
	sender := report.Node
	if c.nodes[sender.Id] == nil {
		// A recovery of the system partition has lost the record.
		c.setNodeLocked(sender)
	}
	node := c.nodes[sender.Id]
	known := node.record
	if known.IsLost() || known.StoreId != sender.StoreId {
		return pb.NewLostError(sender.Id)
	}
	if err := c.table.GetFeatureLevels().CheckSupport(sender.Address, sender.SupportedFeatureLevel); err != nil {
		return err
	}
	if known.IsReplaced {
		c.clearReplacementLocked(node, pb.Membership_MEMBERSHIP_ACTIVE)
	}
	hasMoved := known.Address != sender.Address || known.HttpAddress != sender.HttpAddress || known.Zone != sender.Zone || known.Rack != sender.Rack
	if known.IsDown || hasMoved || known.SupportedFeatureLevel != sender.SupportedFeatureLevel {
		sender.Membership, sender.IsErasurePending, sender.IsDown = node.record.Membership, node.record.IsErasurePending, false
		c.setNodeLocked(sender)
		c.config.Logger.Info("node is up", "node_id", sender.Id, "address", sender.Address, "zone", sender.Zone)
	}
	mayHoldValues := report.IsPurging || known.IsActive()
	hasDrainChanged := !known.IsActive() && (node.replicaCount != report.ReplicaCount || node.mayHoldValues != mayHoldValues)
	if !node.hasReported || node.isFenced != report.IsFenced || hasDrainChanged {
		c.isPlanStale = true
		c.planSignal.Notify()
	}
	if !node.hasReported || known.IsDown {
		node.upTime = time.Now()
	}
	node.storedMembershipIndex = report.LeaseMembershipIndex
	node.lastReportTime, node.hasReported, node.isDead = time.Now(), true, false
	node.isFenced, node.replicaCount, node.mayHoldValues = report.IsFenced, report.ReplicaCount, mayHoldValues
	node.health, node.storedRequiredLevel = report.Health, report.FeatureLevels.GetRequired()
	return nil
}

// detectFailuresLocked marks silent nodes down or dead. The controller itself has not run for
// stallDuration, which counts against no node.
func (c *Controller) detectFailuresLocked(stallDuration time.Duration) {
	now, deadAfter := time.Now(), setting.DeadAfter.Get(c.table)
	downTimeout := c.getDownTimeoutLocked()
	for _, node := range c.nodes {
		silence := max(now.Sub(node.lastReportTime)-stallDuration, 0)
		node.lastReportTime = now.Add(-silence)
		if silence > downTimeout && !node.record.IsDown && !node.record.IsLost() {
			record := proto.CloneOf(node.record)
			record.IsDown, record.IsRecentlyDown = true, true
			c.setNodeLocked(record)
			c.config.Logger.Warn("node is down", "node_id", record.Id, "address", record.Address)
		}
		if node.record.IsRecentlyDown && silence > downTimeout+RecentlyDownDuration {
			record := proto.CloneOf(node.record)
			record.IsRecentlyDown = false
			c.setNodeLocked(record)
		}
		if isDead := silence > max(deadAfter, downTimeout); isDead != node.isDead {
			node.isDead, c.isPlanStale = isDead, true
		}
	}
	c.detectReplacementsLocked()
}

func (c *Controller) getDownTimeoutLocked() time.Duration {
	return max(minDownTimeout, time.Duration(c.countRetainedNodesLocked())*downTimeoutPerNode)
}

func (c *Controller) countRetainedNodesLocked() (count int) {
	for _, node := range c.nodes {
		if !node.record.IsRemoved() {
			count++
		}
	}
	return count
}

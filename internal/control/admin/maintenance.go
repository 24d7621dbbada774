package admin

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// transferSettleDuration outlasts a transfer into the zone that began just before its maintenance.
const transferSettleDuration = 2 * time.Second

// StartMaintenance starts the maintenance of zone, or sets its end anew. It waits until the zone leads no partition
// that has a voter on an answering node of another zone.
func (c *Client) StartMaintenance(ctx context.Context, zone string, duration time.Duration) (maintenance setting.Maintenance, err error) {
	if err := setting.ValidateMaintenance(zone, duration); err != nil {
		return maintenance, err
	}
	err = c.run(ctx, func(o *operation) error {
		if err := o.requireMaintenanceLevel(); err != nil {
			return err
		}
		update, err := queryController(o, wire.MethodStartMaintenance, &pb.MaintenanceRequest{Zone: zone, DurationMs: uint64(duration.Milliseconds())})
		if err != nil {
			return err
		}
		maintenance = setting.GetMaintenance(storedSettings(update.Settings))
		if err := o.waitForTransfers(zone, update.Version); err != nil {
			return fmt.Errorf("the maintenance of zone %q has started, but its leaderships have not left; repeat the command: %w", zone, err)
		}
		return nil
	})
	return maintenance, err
}

// StopMaintenance ends the maintenance of any zone.
func (c *Client) StopMaintenance(ctx context.Context) error {
	return c.run(ctx, func(o *operation) error {
		if err := o.requireMaintenanceLevel(); err != nil {
			return err
		}
		return callController(o, wire.MethodStopMaintenance, &pb.Empty{})
	})
}

// requireMaintenanceLevel explains what a controller of level 1 would report as an unknown method.
func (o *operation) requireMaintenanceLevel() error {
	o.refreshFromController()
	return feature.Level(o.router.Table.GetFeatureLevels().GetActive()).Require(feature.Level2, "the maintenance of a zone")
}

// waitForTransfers takes a directory version that has the maintenance of zone.
func (o *operation) waitForTransfers(zone string, version uint64) error {
	if err := wakeup.Sleep(o.ctx, min(transferSettleDuration, o.config.Timeout/4)); err != nil {
		return err
	}
	leastCount := math.MaxInt
	return o.retry(func() error {
		s := o.collectStatus()
		if s.table.GetVersion() >= version && !setting.GetMaintenance(s.table).Includes(zone) {
			return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "the maintenance has since ended")
		}
		partitionIDs := s.listPendingTransfers(zone)
		if len(partitionIDs) == 0 {
			return o.ctx.Err()
		}
		if len(partitionIDs) < leastCount {
			leastCount = len(partitionIDs)
			o.recordProgress()
		}
		return newPendingError("%d partitions have no leader in another zone, among them %v; `telwick cluster status` shows the problems of the other nodes",
			len(partitionIDs), partitionIDs[:min(len(partitionIDs), maxListedPartitions)])
	})
}

// listPendingTransfers returns the partitions that have an answering quorum, and an answering voter but no leader outside zone.
func (s *statusCollection) listPendingTransfers(zone string) (partitionIDs []uint64) {
	isOutside := func(nodeID uint64) bool { return s.answers[nodeID] != nil && s.table.GetNode(nodeID).GetZone() != zone }
	for _, route := range listAllRoutes(s.table) {
		descriptor := route.GetPartition()
		if !isOutside(s.leaders[descriptor.GetPartitionId()].GetRoute().GetLeaderNodeId()) && slices.ContainsFunc(descriptor.ListVoterNodeIDs(), isOutside) &&
			descriptor.HasQuorum(func(member *pb.Member) bool { return s.answers[member.NodeId] != nil }) {
			partitionIDs = append(partitionIDs, descriptor.PartitionId)
		}
	}
	return partitionIDs
}

// ListZoneNodeIDs returns the nodes of zone that are not removed, or an INVALID_ARGUMENT error if there are none.
func (c *Client) ListZoneNodeIDs(ctx context.Context, zone string) ([]uint64, error) {
	return runOperation(ctx, c, func(o *operation) (nodeIDs []uint64, err error) {
		o.refreshFromController()
		for _, record := range o.router.Table.ListNodes() {
			if record.Zone == zone && !record.IsRemoved() {
				nodeIDs = append(nodeIDs, record.Id)
			}
		}
		if len(nodeIDs) == 0 {
			return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "no node has the zone %q; `telwick cluster status` lists the zones", zone)
		}
		return nodeIDs, nil
	})
}

// getMaintenance returns nil if no zone is in maintenance.
func (s *statusCollection) getMaintenance() *setting.Maintenance {
	if maintenance := setting.GetMaintenance(s.table); maintenance.Zone != "" {
		return &maintenance
	}
	return nil
}

package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

const (
	// nodeTimeout is how long a node has to answer a status request, and downNodeTimeout the same for a node
	// that the directory lists as down.
	nodeTimeout     = 3 * time.Second
	downNodeTimeout = 500 * time.Millisecond
	// retryNodeTimeout applies to the second attempt on a node that the directory lists as up.
	retryNodeTimeout = time.Second
	// unreportedVersion is the version of a node that only its peers reach.
	unreportedVersion = "unknown"
	// collectionSpacingPerNode spaces the status collections of one operation.
	collectionSpacingPerNode = 2 * time.Millisecond
)

// statusCollection holds the answers of the nodes.
type statusCollection struct {
	table   *directory.Table
	answers map[uint64]*pb.StatusReport
	// leaders holds the report of each partition's latest leader, by compareLeaders.
	leaders   map[uint64]*pb.ReplicaReport
	isServing map[replicaKey]bool
	// proxyAddresses holds, by node ID, the node through which a node is asked.
	proxyAddresses map[uint64]string
	// otherNodes holds, by node ID, the result of describeOtherNode.
	otherNodes map[uint64]string
}

type replicaKey struct{ partitionID, nodeID uint64 }

// collectStatus asks every node that is not removed, and merges the routes into the directory.
func (o *operation) collectStatus() *statusCollection {
	_ = wakeup.Sleep(o.ctx, time.Until(o.nextCollectionTime)) // After a timeout, no node answers below.
	defer func() {
		o.nextCollectionTime = time.Now().Add(time.Duration(len(o.router.Table.ListNodes())) * collectionSpacingPerNode)
	}()
	o.refreshFromController()
	s := &statusCollection{
		table: o.router.Table, answers: map[uint64]*pb.StatusReport{}, leaders: map[uint64]*pb.ReplicaReport{},
		isServing: map[replicaKey]bool{}, proxyAddresses: map[uint64]string{}, otherNodes: map[uint64]string{},
	}
	records := slices.DeleteFunc(s.table.ListNodes(), (*pb.NodeRecord).IsRemoved)
	o.queryNodes(s, records, nodeTimeout)
	// The caller alone may be cut off from a node, or too busy with hundreds of connections.
	records = slices.DeleteFunc(records, func(record *pb.NodeRecord) bool { return record.IsDown || s.answers[record.Id] != nil })
	s.chooseProxies(records)
	o.queryNodes(s, records, retryNodeTimeout)
	s.addBlockedNodes()
	o.fetchNewestDirectory(s)
	return s
}

// fetchNewestDirectory makes the directory as new as every answer.
func (o *operation) fetchNewestDirectory(s *statusCollection) {
	if nodeID := s.findNewestDirectory(); s.answers[nodeID].GetDirectoryVersion() > s.table.GetVersion() {
		o.refreshFromNode(nodeID)
	}
}

// findNewestDirectory returns the node with the newest directory, or 0.
func (s *statusCollection) findNewestDirectory() (newestID uint64) {
	for _, nodeID := range slices.Sorted(maps.Keys(s.answers)) {
		if !s.isNodeLost(nodeID) && s.answers[nodeID].DirectoryVersion > s.answers[newestID].GetDirectoryVersion() {
			newestID = nodeID
		}
	}
	return newestID
}

func (s *statusCollection) isNodeLost(nodeID uint64) bool {
	return s.table.GetNode(nodeID).IsLost()
}

// chooseProxies spreads records over the nodes that have answered, and can forward a connection.
func (s *statusCollection) chooseProxies(records []*pb.NodeRecord) {
	var addresses []string
	for nodeID, answer := range s.answers {
		if answer.Health != nil && !answer.Health.IsIsolated {
			addresses = append(addresses, s.table.GetNode(nodeID).GetAddress())
		}
	}
	if len(addresses) == 0 {
		return
	}
	for i, record := range records {
		s.proxyAddresses[record.Id] = addresses[i%len(addresses)]
	}
}

func (s *statusCollection) getTarget(nodeID uint64) wire.Target {
	return wire.Target{Address: s.table.GetNode(nodeID).GetAddress(), NodeID: nodeID, ProxyAddress: s.proxyAddresses[nodeID]}
}

// addBlockedNodes counts a node that accepts no connections as up if a peer hears it. Its leaders
// say whether its replicas keep up.
func (s *statusCollection) addBlockedNodes() {
	blocked := health.Reports{}
	for _, answer := range s.answers {
		maps.Copy(blocked, answer.BlockedPeers)
	}
	maps.DeleteFunc(blocked, func(nodeID uint64, _ *pb.HealthReport) bool { return s.answers[nodeID] != nil })
	for nodeID, report := range blocked {
		answer := &pb.StatusReport{Health: report}
		for partitionID, leader := range s.leaders {
			if leader.Route.GetPartition().FindMemberOnNode(nodeID) != nil {
				answer.ServingPartitionIds = append(answer.ServingPartitionIds, partitionID)
			}
		}
		s.addAnswer(nodeID, answer)
	}
}

// queryNodes adds to s the answers of the nodes that answer within timeout.
func (o *operation) queryNodes(s *statusCollection, records []*pb.NodeRecord, timeout time.Duration) {
	answers, errs := rpc.CallEach(records, func(record *pb.NodeRecord) (*pb.StatusReport, error) {
		ctx, cancel := context.WithTimeout(o.ctx, min(timeout, getNodeTimeout(record)))
		defer cancel()
		answer, err := wire.MethodGetStatus.Call(ctx, o.router.Pool, s.getTarget(record.Id), &pb.Empty{})
		if err != nil && !wire.IsNotSent(err) && ctx.Err() == nil {
			// A connection from before the node's reboot fails at its first use.
			return wire.MethodGetStatus.Call(ctx, o.router.Pool, s.getTarget(record.Id), &pb.Empty{})
		}
		return answer, err
	})
	var routes []*pb.Route
	for i, answer := range answers {
		if answer != nil {
			s.addAnswer(records[i].Id, answer)
		} else if s.proxyAddresses[records[i].Id] == "" { // The refusal of a proxy can concern the proxy itself.
			s.otherNodes[records[i].Id] = describeOtherNode(records[i].Address, errs[i])
		}
		for _, replica := range answer.GetReplicas() {
			routes = append(routes, replica.Route)
		}
	}
	s.table.MergeRoutes(routes)
}

func getNodeTimeout(record *pb.NodeRecord) time.Duration {
	if record.GetIsDown() {
		return downNodeTimeout
	}
	return nodeTimeout
}

func (s *statusCollection) addAnswer(nodeID uint64, answer *pb.StatusReport) {
	s.answers[nodeID] = answer
	for _, replica := range answer.Replicas {
		partitionID := replica.Route.GetPartition().GetPartitionId()
		if replica.IsLeader && !replica.HasOutdatedLog && compareLeaders(replica.Route, s.leaders[partitionID].GetRoute()) >= 0 {
			s.leaders[partitionID] = replica
		}
	}
	for _, partitionID := range answer.ServingPartitionIds {
		s.isServing[replicaKey{partitionID, nodeID}] = true
	}
}

// compareLeaders orders two routes of one partition, which may be nil. A term from before a recovery can exceed those after it.
func compareLeaders(a, b *pb.Route) int {
	return cmp.Or(cmp.Compare(a.GetPartition().GetRecoveryEpoch(), b.GetPartition().GetRecoveryEpoch()), cmp.Compare(a.GetTerm(), b.GetTerm()))
}

func (s *statusCollection) findClusterName() (name string) {
	for _, answer := range s.answers {
		name = max(name, answer.GetClusterName())
	}
	return cmp.Or(name, s.table.GetClusterID())
}

func (s *statusCollection) summarize() *Status {
	status := &Status{
		Cuts: s.listCuts(), ClusterID: s.table.GetClusterID(), AwaitedNodeIDs: s.listAwaitedNodeIDs(), UnavailablePartitionIDs: []uint64{}, Partitions: []Partition{}}
	status.ClusterName, status.Maintenance, status.ReplicaCount = s.findClusterName(), s.getMaintenance(), setting.Replicas.Get(s.table)
	status.FeatureLevel, status.MaxFeatureLevel = s.table.GetFeatureLevels().GetActive(), setting.MaxFeatureLevel.GetText(s.table)
	status.WriteLatencyTarget = setting.WriteLatencyTarget.Get(s.table)
	replicaCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
	for _, route := range s.table.FindRoutes(position.All()) {
		partition := describePartition(route.Partition, s.findLeader(route.Partition))
		leaderCounts[partition.Leader]++
		for _, nodeID := range partition.Replicas {
			replicaCounts[nodeID]++
		}
		isAvailable, isUnderReplicated := s.assess(partition, status.ReplicaCount)
		partition.IsUnderReplicated = isUnderReplicated
		status.Partitions = append(status.Partitions, partition)
		if !isAvailable {
			status.UnavailablePartitionIDs = append(status.UnavailablePartitionIDs, partition.ID)
		}
		if isUnderReplicated {
			status.UnderReplicatedPartitionCount++
		}
		if route.Partition.CountVoters() > status.ReplicaCount {
			status.OverReplicatedPartitionCount++
		}
		if partition.Move != nil {
			status.MovingPartitionCount++
		}
	}
	status.PartitionCount, status.UnavailablePartitionCount = len(status.Partitions), len(status.UnavailablePartitionIDs)
	system := &status.SystemPartition
	system.Partition = describePartition(s.table.GetRoute(pb.SystemPartitionID).GetPartition(), s.leaders[pb.SystemPartitionID])
	system.IsAvailable, system.IsUnderReplicated = s.assess(system.Partition, status.ReplicaCount)
	for _, record := range s.table.ListNodes() {
		node := s.describeNode(record)
		node.ReplicaCount, node.LeaderCount = replicaCounts[record.Id], leaderCounts[record.Id]
		status.Nodes = append(status.Nodes, node)
	}
	status.SoleVoterPartitionIDs = s.listFencedSoleVoters()
	status.OutdatedLogPartitionIDs = s.listOutdatedLogPartitionIDs()
	status.ContradictedPartitionIDs = s.listContradictedPartitionIDs()
	status.AtRiskPartitionIDs, status.AbandonedPartitionIDs = s.listAtRiskPartitionIDs(status), s.listAbandonedPartitionIDs(status)
	s.summarizeWriteAccess(status)
	status.Recoveries = loss.ListRecoveries(s.table)
	status.DividedTags = listDividedTags(status.Partitions)
	status.Problems = s.findProblems(status)
	return status
}

// findLeader returns nil for a descriptor from before a split. It stands for a right side that no node has reported.
func (s *statusCollection) findLeader(descriptor *pb.Descriptor) *pb.ReplicaReport {
	if descriptor.Interval() != s.table.GetRoute(descriptor.PartitionId).GetPartition().Interval() {
		return nil
	}
	return s.leaders[descriptor.PartitionId]
}

// assess requires every voter of a joint configuration, also the leaving one: without it, the old
// half has no majority after another failure.
func (s *statusCollection) assess(partition Partition, replicaCount int) (isAvailable, isUnderReplicated bool) {
	upCount, healthyCount := 0, 0
	for _, nodeID := range partition.Replicas {
		isUp := s.answers[nodeID] != nil && !s.isNodeLost(nodeID)
		if isUp {
			upCount++
		}
		if s.isReplicating(partition.ID, nodeID) {
			healthyCount++
		}
	}
	return partition.Leader != 0 && upCount*2 > len(partition.Replicas), healthyCount < max(replicaCount, len(partition.Replicas))
}

// isReplicating reports whether a node's replica is in service, and receives and syncs its leader's writes.
func (s *statusCollection) isReplicating(partitionID, nodeID uint64) bool {
	report := s.answers[nodeID].GetHealth()
	return s.isServing[replicaKey{partitionID, nodeID}] && !s.isNodeLost(nodeID) && !report.GetIsIsolated() && !report.GetIsDiskStalled() &&
		!slices.Contains(s.leaders[partitionID].GetLaggingNodeIds(), nodeID)
}

func (s *statusCollection) describeMembership(record *pb.NodeRecord) string {
	switch {
	case s.isNodeLost(record.Id):
		return "lost"
	case record.IsReplaced:
		return "replaced"
	}
	return formatMembership(record.Membership)
}

func formatMembership(membership pb.Membership) string {
	return strings.ToLower(strings.TrimPrefix(membership.String(), "MEMBERSHIP_"))
}

func (s *statusCollection) describeNode(record *pb.NodeRecord) NodeStatus {
	answer := s.answers[record.Id]
	node := NodeStatus{
		ID: record.Id, Address: record.Address, HTTPAddress: record.HttpAddress, Zone: record.Zone, Rack: record.Rack, State: StateUp,
		Membership: s.describeMembership(record), SupportedFeatureLevel: cmp.Or(answer.GetNode(), record).SupportedFeatureLevel,
		Size: answer.GetSize(), WritesPerSecond: answer.GetWritesPerSecond(), ScannedRecordsPerSecond: answer.GetScannedRecordsPerSecond(),
		Alarms: answer.GetAlarms(), PinnedBytes: answer.GetPinnedBytes(), WriteP99Seconds: answer.GetWriteP99Seconds(),
		DiskTotalBytes: answer.GetHealth().GetDiskTotalBytes(), DiskFreeBytes: answer.GetHealth().GetDiskFreeBytes(),
	}
	if answer != nil {
		node.Version = cmp.Or(answer.Version, unreportedVersion)
	}
	switch {
	case record.IsRemoved():
		node.State = StateRemoved
	case answer == nil:
		node.State = StateDown
	case !record.IsActive():
		node.State = StateDraining
	}
	for _, replica := range answer.GetReplicas() {
		if replica.IsFenced {
			node.RecoveringReplicaCount++
		}
	}
	return node
}

// describePartition takes the leader and the size from leader, which may be nil.
func describePartition(descriptor *pb.Descriptor, leader *pb.ReplicaReport) Partition {
	interval := descriptor.Interval()
	partition := Partition{
		ID: descriptor.GetPartitionId(), Start: interval.Start, End: interval.End, Epoch: descriptor.GetEpoch(),
		Leader: leader.GetRoute().GetLeaderNodeId(), Replicas: descriptor.ListVoterNodeIDs(), Size: leader.GetSize(),
		IsSizePending: leader != nil && !leader.HasSize,
	}
	slices.Sort(partition.Replicas)
	if descriptor.GetMove() != nil {
		partition.Move = &Move{}
		partition.Move.To, partition.Move.From = descriptor.GetMoveNodeIDs()
	}
	return partition
}

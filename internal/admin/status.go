package admin

import (
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/directory"
	"github.com/telwick/telwick/internal/pb"
	"github.com/telwick/telwick/internal/routing"
	"github.com/telwick/telwick/internal/wakeup"
	"github.com/telwick/telwick/internal/wire"
	"github.com/telwick/telwick/position"
)

const (
	// nodeTimeout is how long a node has to answer a survey, and downNodeTimeout the same for a node
	// that the directory lists as down.
	nodeTimeout     = 3 * time.Second
	downNodeTimeout = 500 * time.Millisecond
	// surveySpacingPerNode spaces the surveys of one operation.
	surveySpacingPerNode = 2 * time.Millisecond
)

// The values of NodeStatus.State.
const (
	StateUp       = "up"
	StateDown     = "down"
	StateDraining = "draining"
	StateRemoved  = "removed"
)

// Status is the state of the cluster. Its counts cover data partitions only.
type Status struct {
	ClusterID      string       `json:"cluster_id"`
	Nodes          []NodeStatus `json:"nodes"`
	PartitionCount int          `json:"partition_count"`
	// A partition is under-replicated unless three voters are up and none of them is recovering.
	UnderReplicatedPartitionCount int `json:"under_replicated_partition_count"`
	// A partition is unavailable unless it has a leader, and a majority of its voters is up.
	UnavailablePartitionCount int `json:"unavailable_partition_count"`
	// UnavailablePartitionIDs is in position order.
	UnavailablePartitionIDs []uint64 `json:"unavailable_partition_ids"`
	MovingPartitionCount    int      `json:"moving_partition_count"`
	// AwaitedNodeIDs holds the nodes whose answers recovering replicas wait for.
	AwaitedNodeIDs  []uint64     `json:"awaited_node_ids"`
	SystemPartition SystemStatus `json:"system_partition"`
	// Partitions is what ListPartitions would have returned at the same time.
	Partitions []Partition `json:"-"`
}

// SystemStatus is the state of the system partition, whose leader runs the controller.
type SystemStatus struct {
	Partition
	IsAvailable       bool `json:"available"`
	IsUnderReplicated bool `json:"under_replicated"`
}

// NodeStatus is the state of one node. The fields from Size on are zero if it did not answer.
type NodeStatus struct {
	ID          uint64 `json:"id"`
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address"`
	Zone        string `json:"zone"`
	State       string `json:"state"`
	// Membership is active, draining, decommissioned or lost.
	Membership   string `json:"membership"`
	ReplicaCount int    `json:"replica_count"`
	LeaderCount  int    `json:"leader_count"`
	// Size is the estimated sum of key and value bytes in the node's replicas.
	Size                    uint64   `json:"size"`
	WritesPerSecond         float32  `json:"writes_per_second"`
	ScannedRecordsPerSecond float32  `json:"scanned_records_per_second"`
	WriteP99Seconds         float32  `json:"write_p99_seconds"`
	RecoveringReplicaCount  int      `json:"recovering_replica_count"`
	Alarms                  []string `json:"alarms,omitempty"`
}

// Partition describes one partition.
type Partition struct {
	ID    uint64            `json:"id"`
	Start position.Position `json:"start"`
	End   position.Position `json:"end"`
	Epoch uint64            `json:"epoch"`
	// Leader is a node ID, or 0 if no node that answered claims to lead.
	Leader uint64 `json:"leader"`
	// Replicas holds the nodes of the voters.
	Replicas []uint64 `json:"replicas"`
	// Size is the leader's estimate of the key and value bytes.
	Size uint64 `json:"size"`
	Move *Move  `json:"move,omitempty"`
}

// Move describes a move in progress by its node IDs. Either may be 0.
type Move struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// GetStatus asks every node for its state. It needs no quorum.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return runOperation(ctx, c, func(o *operation) (*Status, error) { return o.surveyNodes().summarize(), context.Cause(o.ctx) })
}

// ListPartitions returns the data partitions in position order, as their leaders describe them now.
func (c *Client) ListPartitions(ctx context.Context) ([]Partition, error) {
	return runOperation(ctx, c, func(o *operation) (partitions []Partition, err error) {
		err = o.retry(func() error {
			partitions = o.surveyNodes().summarize().Partitions
			if err := checkCoverage(partitions); err != nil {
				_ = o.refreshDirectory() // The next survey can also fill the gap.
				return err
			}
			return o.ctx.Err()
		})
		return partitions, err
	})
}

// checkCoverage fails if the bounds do not tile the order, as while one half of a split is unknown.
func checkCoverage(partitions []Partition) error {
	next := position.Start()
	for _, partition := range partitions {
		if partition.Start != next {
			break
		}
		next = partition.End
	}
	if !next.IsEnd() {
		return newPendingError("the partition that starts at position %v is unknown", next)
	}
	return nil
}

// survey holds the answers of the nodes.
type survey struct {
	table   *directory.Table
	answers map[uint64]*pb.NodeSurvey
	// leaders holds the report of each partition's leader with the highest term.
	leaders      map[uint64]*pb.ReplicaReport
	isLost       map[uint64]bool
	isRecovering map[replicaKey]bool
}

type replicaKey struct{ partitionID, nodeID uint64 }

// surveyNodes asks every node that is not removed, and merges the routes into the directory.
func (o *operation) surveyNodes() *survey {
	_ = wakeup.Sleep(o.ctx, time.Until(o.nextSurveyTime)) // After a timeout, no node answers below.
	defer func() {
		o.nextSurveyTime = time.Now().Add(time.Duration(len(o.router.Table.ListNodes())) * surveySpacingPerNode)
	}()
	o.refreshFromController()
	s := &survey{o.router.Table, map[uint64]*pb.NodeSurvey{}, map[uint64]*pb.ReplicaReport{}, map[uint64]bool{}, map[replicaKey]bool{}}
	records := slices.DeleteFunc(s.table.ListNodes(), (*pb.NodeRecord).IsRemoved)
	answers, _ := routing.CallEach(records, func(record *pb.NodeRecord) (*pb.NodeSurvey, error) {
		ctx, cancel := context.WithTimeout(o.ctx, getNodeTimeout(record))
		defer cancel()
		return routing.CallNode(ctx, o.router, record.Id, wire.MethodSurvey, &pb.Empty{})
	})
	var routes []*pb.Route
	for i, answer := range answers {
		if answer != nil {
			s.addAnswer(records[i].Id, answer)
		}
		for _, replica := range answer.GetReplicas() {
			routes = append(routes, replica.Route)
		}
	}
	s.table.MergeRoutes(routes)
	return s
}

func getNodeTimeout(record *pb.NodeRecord) time.Duration {
	if record.GetIsDown() {
		return downNodeTimeout
	}
	return nodeTimeout
}

func (s *survey) addAnswer(nodeID uint64, answer *pb.NodeSurvey) {
	s.answers[nodeID] = answer
	for _, lostNodeID := range answer.LostNodeIds {
		s.isLost[lostNodeID] = true
	}
	for _, replica := range answer.Replicas {
		partitionID := replica.Route.GetPartition().GetPartitionId()
		if replica.IsLeader && replica.Route.GetTerm() >= s.leaders[partitionID].GetRoute().GetTerm() {
			s.leaders[partitionID] = replica
		}
		if replica.IsRecovering {
			s.isRecovering[replicaKey{partitionID, nodeID}] = true
		}
	}
}

func (s *survey) summarize() *Status {
	status := &Status{ClusterID: s.table.GetClusterID(), AwaitedNodeIDs: s.listAwaitedNodeIDs(), UnavailablePartitionIDs: []uint64{}, Partitions: []Partition{}}
	replicaCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
	for _, route := range s.table.FindRoutes(position.All()) {
		partition := describePartition(route.Partition, s.leaders[route.Partition.PartitionId])
		status.Partitions = append(status.Partitions, partition)
		leaderCounts[partition.Leader]++
		for _, nodeID := range partition.Replicas {
			replicaCounts[nodeID]++
		}
		isAvailable, isUnderReplicated := s.assess(partition)
		if !isAvailable {
			status.UnavailablePartitionIDs = append(status.UnavailablePartitionIDs, partition.ID)
		}
		if isUnderReplicated {
			status.UnderReplicatedPartitionCount++
		}
		if partition.Move != nil {
			status.MovingPartitionCount++
		}
	}
	status.PartitionCount, status.UnavailablePartitionCount = len(status.Partitions), len(status.UnavailablePartitionIDs)
	system := &status.SystemPartition
	system.Partition = describePartition(s.table.GetRoute(pb.SystemPartitionID).GetPartition(), s.leaders[pb.SystemPartitionID])
	system.IsAvailable, system.IsUnderReplicated = s.assess(system.Partition)
	for _, record := range s.table.ListNodes() {
		node := s.describeNode(record)
		node.ReplicaCount, node.LeaderCount = replicaCounts[record.Id], leaderCounts[record.Id]
		status.Nodes = append(status.Nodes, node)
	}
	return status
}

func (s *survey) assess(partition Partition) (isAvailable, isUnderReplicated bool) {
	upCount, healthyCount := 0, 0
	for _, nodeID := range partition.Replicas {
		if s.answers[nodeID] != nil && !s.isLost[nodeID] {
			upCount++
			if !s.isRecovering[replicaKey{partition.ID, nodeID}] {
				healthyCount++
			}
		}
	}
	return partition.Leader != 0 && upCount*2 > len(partition.Replicas), healthyCount < max(pb.ReplicationFactor, partition.getVoterCount())
}

// getVoterCount discounts the voter that leaves, while both halves of a joint configuration vote.
func (p Partition) getVoterCount() int {
	if p.Move != nil && slices.Contains(p.Replicas, p.Move.From) && slices.Contains(p.Replicas, p.Move.To) {
		return len(p.Replicas) - 1
	}
	return len(p.Replicas)
}

func (s *survey) listAwaitedNodeIDs() []uint64 {
	nodeIDs := []uint64{}
	for _, answer := range s.answers {
		for _, replica := range answer.Replicas {
			nodeIDs = append(nodeIDs, replica.AwaitedNodeIds...)
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

func (s *survey) describeNode(record *pb.NodeRecord) NodeStatus {
	answer, membership := s.answers[record.Id], record.Membership
	if s.isLost[record.Id] {
		membership = pb.Membership_MEMBERSHIP_LOST
	}
	node := NodeStatus{
		ID: record.Id, Address: record.Address, HTTPAddress: record.HttpAddress, Zone: record.Zone, State: StateUp,
		Membership: formatMembership(membership),
		Size:       answer.GetSize(), WritesPerSecond: answer.GetWritesPerSecond(), ScannedRecordsPerSecond: answer.GetScannedRecordsPerSecond(), Alarms: answer.GetAlarms(),
		WriteP99Seconds: answer.GetWriteP99Seconds(),
	}
	switch {
	case record.IsRemoved() || s.isLost[record.Id]:
		node.State = StateRemoved
	case answer == nil:
		node.State = StateDown
	case !record.IsActive():
		node.State = StateDraining
	}
	for _, replica := range answer.GetReplicas() {
		if replica.IsRecovering {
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
	}
	slices.Sort(partition.Replicas)
	if descriptor.GetMove() != nil {
		partition.Move = &Move{}
		partition.Move.To, partition.Move.From = descriptor.GetMoveNodeIDs()
	}
	return partition
}

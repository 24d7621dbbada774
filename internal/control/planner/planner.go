// Package planner decides where replicas and leaders belong. It is a pure function of the
// cluster's state: it has no clock, no I/O and no memory of earlier plans.
//
// In order of priority, a plan replaces the replicas of evacuated nodes and corrects voter counts,
// replaces degraded replicas, separates zones and racks, spreads bytes in proportion to capacity, evens out
// leaders, and groups their active followers. Every optional step strictly improves its own measure and worsens no earlier one, so
// repeated planning reaches a fixed point.
package planner

const (
	// A partition has minVoterCount voters, or maxVoterCount to survive two failures.
	minVoterCount = 3
	maxVoterCount = 5
	// PeerLimit bounds the number of nodes with which one node shares data partitions, and so its
	// heartbeats and connections. A repair exceeds it if it has no other target.
	PeerLimit = 32
	// relaxedPeerLimit replaces PeerLimit for a node that cannot be balanced otherwise.
	relaxedPeerLimit = 40
)

// Node is the state of one node.
type Node struct {
	ID uint64
	// Zone is empty for a node that shares a zone with no other.
	Zone string
	// Rack is a failure domain among the nodes with the same Zone, or empty for a node that shares a rack with no other.
	Rack   string
	IsDown bool
	// IsEvacuated marks a node whose replicas must be replaced: it is draining, dead or lost.
	// One that is up still receives a replica that a partition lacks and that no other node can take.
	IsEvacuated bool
	// IsRemoved marks an evacuated node that may be wiped at any time, and so receives nothing. While it
	// is up, a replica that a late move has given it still counts for a quorum.
	IsRemoved bool
	// IsProvisional marks a node that may run on a wrong data directory, and so may be replaced at any time.
	// Only a repair that has no better target makes such nodes necessary for a partition's quorum.
	IsProvisional bool
	// IsImpaired marks a node that is a target only for a repair that has no other.
	IsImpaired bool
	// IsInMaintenance marks a node that is about to restart. It counts as impaired, gives its leaderships away, and keeps its
	// replicas unless it IsEvacuated or IsFull. While any node has it, the plan has no move that is not a repair.
	IsInMaintenance bool
	// IsDegraded marks an impaired node whose replicas move if a target is healthy and has room.
	IsDegraded bool
	// IsBusy marks a node without spare capacity. Among targets that stay near the mean load, it comes last.
	IsBusy bool
	// IsFull marks a node that is never a target.
	IsFull bool
	// IsUnreported marks a node whose room is not known yet, and counts as none.
	IsUnreported bool
	// CapacityBytes is 0 if unknown, which counts as the mean capacity with no limit on AvailableBytes.
	CapacityBytes uint64
	// AvailableBytes is the room for more replicas. Only a partition with under three voters exceeds it, if it has no other target.
	AvailableBytes uint64
	// CutPeerIDs holds the nodes that it cannot reach, and so should share no partition with.
	CutPeerIDs []uint64
}

// Move adds a voter on one node and removes the voter on another. Either ID may be 0.
type Move struct {
	AddNodeID, RemoveNodeID uint64
}

// Partition is the state of one partition.
type Partition struct {
	ID uint64
	// NodeIDs holds the voters as they will be when Move has ended.
	NodeIDs []uint64
	// LeaderNodeID is 0 if unknown.
	LeaderNodeID uint64
	Size         uint64
	// ScanRate is the sustained rate of scanned records per second.
	ScanRate float64
	// Move is the move in progress, or zero. SecondMove is as in Action.
	Move, SecondMove Move
	// InterruptedNodeID, unless 0, is the target of a move that a change of leader has ended. It may hold a part of the snapshot.
	InterruptedNodeID uint64
	// IsBlocked excludes the partition from the plan.
	IsBlocked bool
	// IsPinned excludes the partition from optional moves.
	IsPinned bool
}

// State is the input of Plan.
type State struct {
	Nodes      []Node
	Partitions []Partition
	// ReplicaCount is the number of voters of a data partition: 3 or 5, and 0 means 3. No partition is enlarged on under five nodes.
	ReplicaCount int
	// AllowsSecondMove lets a partition change between three and five voters in one action, which takes feature level 2.
	AllowsSecondMove bool
	// MaxMovesPerNode bounds the moves in progress that one node receives, and those that it sends. A SecondMove can exceed the latter by one.
	MaxMovesPerNode int
	// IsBalancing enables the optional steps, which are all but repair and maintenance.
	IsBalancing bool
	// IsGrouping lets a balancing plan that has no other action lower the number of active followers. That search is
	// the most expensive step, so its caller paces it.
	IsGrouping bool
}

// Action is either a move or a leadership transfer.
type Action struct {
	PartitionID uint64
	Move        Move
	// SecondMove is zero, or takes effect together with Move. Both then only add, or only remove.
	SecondMove Move
	// LeaderNodeID is the target of a leadership transfer, or 0.
	LeaderNodeID uint64
	// Reason names the step that chose the action, for logs.
	Reason string
}

// Result is the output of Plan.
type Result struct {
	// Actions are to start now. There is at most one for each partition.
	Actions []Action
	// WithheldRepairCount is the number of partitions that are not repaired because no target has enough room.
	WithheldRepairCount int
}

// Plan returns the next steps toward the placement that state calls for.
func Plan(state State) Result {
	m := newModel(state)
	m.planRepairs()
	m.planDegradedReplacements()
	if state.IsBalancing && !m.hasMaintenance {
		m.planDomainSeparation()
		m.planByteBalance()
	}
	if state.IsBalancing || m.hasMaintenance {
		m.planTransfers()
	}
	return Result{Actions: m.actions, WithheldRepairCount: m.countWithheldRepairs()}
}

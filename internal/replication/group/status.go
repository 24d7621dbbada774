package group

import (
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"go.etcd.io/raft/v3"
)

const overloadRetryDelay = 20 * time.Millisecond

// GetRoute returns the descriptor, with the leader if one is known.
func (g *Group) GetRoute() *pb.Route {
	route := &pb.Route{Partition: g.descriptor}
	if leader := g.remotes.find(g.leaderID); leader != nil {
		route.LeaderNodeId, route.Term = leader.nodeID, g.term
	}
	return route
}

// BuildReport returns the fields of a report that concern replication.
func (g *Group) BuildReport() *pb.ReplicaReport {
	last := g.log.getLastEntryID()
	return &pb.ReplicaReport{
		Route:          g.GetRoute(),
		IsLeader:       g.IsLeader(),
		IsFenced:       g.IsFenced(),
		AppliedIndex:   g.appliedIndex,
		LastIndex:      last.Index,
		LastTerm:       last.Term,
		AwaitedNodeIds: g.listAwaitedNodes(),
		LaggingNodeIds: g.listLaggingNodes(),

		HasOutdatedLog: g.HasLostDescriptor(),
		HasOldDisk:     g.IsFenced() && g.environment.Lineage.IsOldSince(g.fence.GetCompleteSequence()),
	}
}

// listAwaitedNodes returns nil while there is a leader.
func (g *Group) listAwaitedNodes() []uint64 {
	if g.leaderID != raft.None {
		return nil
	}
	nodeIDs := g.fence.listAwaitedNodes(g.descriptor)
	if len(nodeIDs) > 0 || !g.fence.IsProbing() || !g.fence.AwaitsDirectory {
		return nodeIDs
	}
	if nodeIDs = g.environment.ListUncontactedNodes(); len(nodeIDs) > 0 {
		return nodeIDs
	}
	// The node is about to get a lease or a confirmation from the nodes that have answered.
	return slices.DeleteFunc(g.descriptor.ListVoterNodeIDs(), func(nodeID uint64) bool { return nodeID == g.environment.NodeID })
}

// IsBehind reports whether the replica is known to lack many committed entries.
func (g *Group) IsBehind() bool { return g.environment.Tick < g.behindUntilTick || g.isApplyLagging() }

// MarkBehind makes IsBehind true. It expires by itself, so that no lost message keeps it true.
func (g *Group) MarkBehind() { g.behindUntilTick = g.environment.Tick + TicksPerSecond }

// NewError returns an error that names the group and carries its route.
func (g *Group) NewError(code pb.Code, format string, arguments ...any) *pb.Error {
	err := pb.Errorf(code, "partition %d on node %d: %s", g.partitionID, g.environment.NodeID, fmt.Sprintf(format, arguments...))
	err.Routes = []*pb.Route{g.GetRoute()}
	return err
}

func (g *Group) newNotLeaderError() *pb.Error {
	leader := g.remotes.find(g.leaderID)
	switch {
	case g.IsFencedSoleVoter():
		return g.NewError(pb.Code_CODE_NOT_LEADER, "the only voter has no evidence that its disk is current; see `telwick cluster status`")
	case g.environment.IsAwaitingMajority != nil && g.environment.IsAwaitingMajority():
		return g.NewError(pb.Code_CODE_NOT_LEADER, "the node has no lease, because it reaches fewer than half of the cluster; see `telwick cluster status`")
	case g.fence.IsProbing():
		return g.NewError(pb.Code_CODE_NOT_LEADER, "the replica has restarted and waits for nodes %v", g.listAwaitedNodes())
	case leader == nil:
		return g.NewError(pb.Code_CODE_NOT_LEADER, "no leader is elected")
	}
	return g.NewError(pb.Code_CODE_NOT_LEADER, "the leader is node %d", leader.nodeID)
}

func (g *Group) newOverloadError(reason string) *pb.Error {
	return NewOverloadError(g.environment.NodeID, reason)
}

// NewOverloadError returns the error for a request that a node's replicas have no capacity for.
func NewOverloadError(nodeID uint64, reason string) *pb.Error {
	return pb.NewOverloadError(overloadRetryDelay, "node %d is overloaded: %s", nodeID, reason)
}

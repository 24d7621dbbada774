package node

import (
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// maxErrorRoutes bounds the routes from each source in one error.
const maxErrorRoutes = 16

func (g *group) getRoute() *pb.Route {
	route := &pb.Route{Partition: g.state.Descriptor()}
	if leader := g.links[g.leaderID]; leader != nil {
		route.LeaderNodeId, route.Term = leader.nodeID, g.term
	}
	return route
}

func (g *group) publishRoute() {
	g.node.routes.MergeRoutes([]*pb.Route{g.getRoute()})
	g.node.changes.Notify()
}

// findRoutes returns routes for interval from the local replicas and from the directory. Either
// may be the newer, and the client keeps that one. It is thread-safe.
func (n *Node) findRoutes(interval position.Interval) []*pb.Route {
	var routes []*pb.Route
	for _, source := range [][]*pb.Route{n.routes.FindRoutes(interval), n.config.Cluster.FindRoutes(interval)} {
		routes = append(routes, source[:min(len(source), maxErrorRoutes)]...)
	}
	return routes
}

// findRoutesAt is findRoutes for one position.
func (n *Node) findRoutesAt(p position.Position) []*pb.Route {
	return n.findRoutes(position.Interval{Start: p, End: p.Successor()})
}

// addKeyRoutes returns err, with the routes for keys if it is a routing error.
func (n *Node) addKeyRoutes(err error, keys ...[]byte) error {
	if !pb.HasCode(err, pb.Code_CODE_NOT_OWNER) {
		return err
	}
	routed := pb.Errorf(pb.Code_CODE_NOT_OWNER, "%v", err)
	var covered []position.Interval
	for _, key := range keys {
		p := position.OfKey(key)
		if len(covered) == maxErrorRoutes || slices.ContainsFunc(covered, func(interval position.Interval) bool { return interval.Contains(p) }) {
			continue
		}
		interval := position.All()
		for _, route := range n.findRoutesAt(p) {
			routed.Routes, interval = append(routed.Routes, route), interval.Intersect(route.Partition.Interval())
		}
		covered = append(covered, interval)
	}
	return routed
}

// newError returns an error that names the group and carries its route.
func (g *group) newError(code pb.Code, format string, arguments ...any) *pb.Error {
	err := pb.Errorf(code, "partition %d on node %d: %s", g.partitionID, g.node.config.NodeID, fmt.Sprintf(format, arguments...))
	err.Routes = []*pb.Route{g.getRoute()}
	return err
}

func (g *group) newNotLeaderError() *pb.Error {
	switch {
	case g.fence.stage == fenceProbing:
		return g.newError(pb.Code_CODE_NOT_LEADER, "the replica has restarted and waits for nodes %v", g.listAwaitedNodes())
	case g.links[g.leaderID] == nil:
		return g.newError(pb.Code_CODE_NOT_LEADER, "no leader is elected")
	}
	return g.newError(pb.Code_CODE_NOT_LEADER, "the leader is node %d", g.links[g.leaderID].nodeID)
}

// newMissingError answers a request for a partition that has no running replica here.
func (n *Node) newMissingError(partitionID uint64) *pb.Error {
	err := pb.Errorf(pb.Code_CODE_NOT_OWNER, "node %d serves no replica of partition %d", n.config.NodeID, partitionID)
	if route := n.routes.GetRoute(partitionID); route != nil {
		err.Routes = []*pb.Route{route}
	}
	return err
}

// ObserveDescriptors removes the replicas that descriptors show to be no longer members.
func (n *Node) ObserveDescriptors(descriptors []*pb.Descriptor) {
	n.recentChanges.add(descriptors)
	n.post(func() {
		for _, descriptor := range descriptors {
			n.observeRoute(&pb.Route{Partition: descriptor})
			n.trackMissingVoter(descriptor)
		}
	})
}

// trackMissingVoter notes a voter that waits for a snapshot, as after a restart on an old disk.
func (n *Node) trackMissingVoter(descriptor *pb.Descriptor) {
	partitionID, member := descriptor.PartitionId, descriptor.FindMemberOnNode(n.config.NodeID)
	switch {
	case descriptor.Epoch < n.groups.missing[partitionID].GetEpoch():
	case member == nil || member.Role == pb.Role_ROLE_LEARNER:
		delete(n.groups.missing, partitionID)
	case n.groups.running[partitionID] == nil && descriptor.Epoch >= n.routes.GetRoute(partitionID).GetPartition().GetEpoch():
		n.groups.missing[partitionID] = descriptor
	}
}

func (n *Node) observeRoute(route *pb.Route) {
	if g := n.groups.findGroup(route.Partition.GetPartitionId()); g != nil {
		n.routes.MergeRoutes([]*pb.Route{route})
		g.observeDescriptor(route.Partition)
	}
}

// observeDescriptor handles a committed descriptor of this partition from elsewhere. A newer one
// without this replica proves its removal, since replica IDs are never reused.
func (g *group) observeDescriptor(descriptor *pb.Descriptor) {
	switch {
	case descriptor.Epoch <= g.state.Descriptor().Epoch:
	case descriptor.FindMember(g.replicaID) == nil:
		g.node.routes.MergeRoutes([]*pb.Route{{Partition: descriptor}})
		g.remove()
	case g.isRecovering():
		g.fence.observeDescriptor(descriptor)
	}
}

// consultDirectory looks for a newer descriptor, for a group whose peers may all have moved away.
func (g *group) consultDirectory() {
	for _, route := range g.node.listKnownRoutes(g.state.Descriptor()) {
		g.observeDescriptor(route.Partition)
	}
}

// listKnownRoutes returns the routes that this node has for the partition of descriptor.
func (n *Node) listKnownRoutes(descriptor *pb.Descriptor) []*pb.Route {
	routes := append(n.findRoutesAt(descriptor.Interval().Start), n.routes.GetRoute(descriptor.PartitionId), n.config.Cluster.GetRoute(descriptor.PartitionId))
	return slices.DeleteFunc(routes, func(route *pb.Route) bool { return route.GetPartition().GetPartitionId() != descriptor.PartitionId })
}

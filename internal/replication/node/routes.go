package node

import (
	"slices"
	"sync/atomic"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/position"
)

// maxErrorRoutes bounds the routes from each source in one error.
const maxErrorRoutes = 16

// routeTable is what the node knows of partitions' members and leaders. It is thread-safe, and
// implements group.Directory.
type routeTable struct {
	nodeID  uint64
	cluster Cluster
	// local holds the newest routes of the partitions that are or were on this node.
	local   *directory.Table
	recent  recentChanges
	changes wakeup.Signal
	// systemTerm is the term in which this node leads the system partition, or 0.
	systemTerm atomic.Uint64
}

func newRouteTable(nodeID uint64, cluster Cluster) *routeTable {
	return &routeTable{nodeID: nodeID, cluster: cluster, local: directory.New(), changes: wakeup.NewSignal()}
}

func (t *routeTable) publishRoute(g *group.Group) {
	t.local.MergeRoutes([]*pb.Route{g.GetRoute()})
	t.changes.Notify()
}

func (t *routeTable) publishLeader(g *group.Group) {
	if g.PartitionID() == pb.SystemPartitionID {
		term := uint64(0)
		if g.IsLeader() {
			term = g.Term()
		}
		t.systemTerm.Store(term)
	}
	if g.GetRoute().LeaderNodeId != 0 {
		t.publishRoute(g)
	}
}

// IsLost implements group.Directory.
func (t *routeTable) IsLost(nodeID uint64) bool { return t.cluster.IsLost(nodeID) }

// GetSupportedFeatureLevel implements group.Directory.
func (t *routeTable) GetSupportedFeatureLevel(nodeID uint64) feature.Level {
	return t.cluster.GetSupportedFeatureLevel(nodeID)
}

// ListKnownRoutes implements group.Directory.
func (t *routeTable) ListKnownRoutes(descriptor *pb.Descriptor) []*pb.Route {
	routes := append(t.findRoutesAt(descriptor.Interval().Start), t.local.GetRoute(descriptor.PartitionId), t.cluster.GetRoute(descriptor.PartitionId))
	return slices.DeleteFunc(routes, func(route *pb.Route) bool { return route.GetPartition().GetPartitionId() != descriptor.PartitionId })
}

// findRoutes returns routes for interval from the local replicas and from the directory. Either
// may be the newer, and the client keeps that one.
func (t *routeTable) findRoutes(interval position.Interval) []*pb.Route {
	var routes []*pb.Route
	for _, source := range [][]*pb.Route{t.local.FindRoutes(interval), t.cluster.FindRoutes(interval)} {
		routes = append(routes, source[:min(len(source), maxErrorRoutes)]...)
	}
	return routes
}

// spanPart is an interval of a span, and the newest descriptor that contains it.
type spanPart struct {
	interval   position.Interval
	descriptor *pb.Descriptor
}

// listParts divides interval, which former contains, by the newest of former and the known routes.
// The replica that had former may have missed splits and moves.
func (t *routeTable) listParts(former *pb.Descriptor, interval position.Interval) (parts []spanPart) {
	table, bounds := directory.New(), former.Interval()
	table.MergeRoutes([]*pb.Route{{Partition: former}})
	table.MergeRoutes(slices.Concat([]*pb.Route{t.cluster.GetRoute(former.PartitionId)}, t.cluster.FindRoutes(bounds), t.local.FindRoutes(bounds)))
	for unread := interval; !unread.IsEmpty(); {
		route, located := table.LocateInterval(unread.Start)
		parts, unread.Start = append(parts, spanPart{located.Intersect(unread), route.Partition}), located.End
	}
	return parts
}

// findRoutesAt is findRoutes for one position.
func (t *routeTable) findRoutesAt(p position.Position) []*pb.Route {
	return t.findRoutes(position.Interval{Start: p, End: p.Successor()})
}

// findPageRoutes returns the routes for a page that covers [from, next) and ends a partition.
func (t *routeTable) findPageRoutes(from, next position.Position) []*pb.Route {
	return t.recent.appendRoutes(t.local.FindRoutes(position.Interval{Start: from, End: next.Successor()}), t.cluster.GetRoute)
}

// addKeyRoutes returns err, with the routes for keys if it is a routing error.
func (t *routeTable) addKeyRoutes(err error, keys ...[]byte) error {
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
		for _, route := range t.findRoutesAt(p) {
			routed.Routes, interval = append(routed.Routes, route), interval.Intersect(route.Partition.Interval())
		}
		covered = append(covered, interval)
	}
	return routed
}

// addWriteRoutes returns err, with the routes for request if it is a routing error.
func (t *routeTable) addWriteRoutes(err error, request *pb.WriteRequest) error {
	if len(request.Mutations) == 0 && pb.HasCode(err, pb.Code_CODE_NOT_OWNER) {
		routed := pb.Errorf(pb.Code_CODE_NOT_OWNER, "%v", err)
		routed.Routes = t.findRoutes(request.Interval())
		return routed
	}
	keys := make([][]byte, len(request.Mutations))
	for i, mutation := range request.Mutations {
		keys[i] = mutation.Key
	}
	return t.addKeyRoutes(err, keys...)
}

// newMissingError answers a request for a partition that has no running replica here.
func (t *routeTable) newMissingError(partitionID uint64) *pb.Error {
	err := pb.Errorf(pb.Code_CODE_NOT_OWNER, "node %d serves no replica of partition %d", t.nodeID, partitionID)
	if route := t.local.GetRoute(partitionID); route != nil {
		err.Routes = []*pb.Route{route}
	}
	return err
}

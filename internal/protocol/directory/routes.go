package directory

import (
	"slices"
	"sort"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// entry holds one descriptor and the newest leader hint for it.
type entry struct {
	route *pb.Route
	// version is the first directory version whose holders need not be sent the route.
	version uint64
}

func (e *entry) getEpoch() uint64 { return e.route.Partition.Epoch }

// segment assigns the positions from start to the next segment's start to an entry, or to none.
type segment struct {
	start position.Position
	entry *entry
}

// routeIndex maps each position to the descriptor with the highest epoch that contains it.
type routeIndex struct {
	// Invariant: sorted by start, the first starts at position.Start, and neighbours differ.
	segments []segment
	// newest holds the entry with the highest epoch of each partition.
	newest map[uint64]*entry
}

func newRouteIndex() routeIndex {
	return routeIndex{segments: []segment{{}}, newest: map[uint64]*entry{}}
}

// findSegment returns the index of the segment that contains p.
func (x *routeIndex) findSegment(p position.Position) int {
	return sort.Search(len(x.segments), func(i int) bool { return p.Less(x.segments[i].start) }) - 1
}

func (x *routeIndex) getInterval(index int) position.Interval {
	if index+1 == len(x.segments) {
		return position.Interval{Start: x.segments[index].start, End: position.End()}
	}
	return position.Interval{Start: x.segments[index].start, End: x.segments[index+1].start}
}

// merge records what is newer in route, whose descriptor owns interval, under version.
func (x *routeIndex) merge(route *pb.Route, interval position.Interval, version uint64) (changed bool) {
	added := &entry{route: route, version: version}
	known := x.newest[route.Partition.PartitionId]
	if known == nil || known.getEpoch() < added.getEpoch() {
		if known != nil {
			added.adoptLeader(known.route)
		}
		x.newest[route.Partition.PartitionId] = added
		changed = true
	} else if known.adoptLeader(route) {
		known.version = version
		changed = true
	}
	if route.Partition.IsSystem() || known != nil && known.getEpoch() == added.getEpoch() {
		return changed
	}
	return x.assign(interval, added) || changed
}

// adoptLeader takes the leader hint of other if it is newer.
func (e *entry) adoptLeader(other *pb.Route) bool {
	isNewer := other.Term > e.route.Term || other.Term == e.route.Term && e.route.LeaderNodeId == 0 && other.LeaderNodeId != 0
	if isNewer {
		e.route = &pb.Route{Partition: e.route.Partition, LeaderNodeId: other.LeaderNodeId, Term: other.Term}
	}
	return isNewer
}

// assign gives added every position of interval that has no entry with the same or a higher epoch.
func (x *routeIndex) assign(interval position.Interval, added *entry) (changed bool) {
	first := x.findSegment(interval.Start)
	limit := first
	replacements := make([]segment, 0, 4)
	appendPart := func(part position.Interval, owner *entry) {
		if !part.IsEmpty() && (len(replacements) == 0 || replacements[len(replacements)-1].entry != owner) {
			replacements = append(replacements, segment{start: part.Start, entry: owner})
		}
	}
	for ; limit < len(x.segments) && x.segments[limit].start.Less(interval.End); limit++ {
		bounds, owner := x.getInterval(limit), x.segments[limit].entry
		if owner != nil && owner.getEpoch() >= added.getEpoch() {
			appendPart(bounds, owner)
			continue
		}
		appendPart(position.Interval{Start: bounds.Start, End: interval.Start}, owner)
		appendPart(bounds.Intersect(interval), added)
		appendPart(position.Interval{Start: interval.End, End: bounds.End}, owner)
		changed = true
	}
	if changed {
		x.segments = slices.Replace(x.segments, first, limit, replacements...)
	}
	return changed
}

// listRoutes returns, once each and in position order, the routes that serve a part of interval
// and that a holder of knownVersion may lack.
func (x *routeIndex) listRoutes(interval position.Interval, knownVersion uint64) []*pb.Route {
	if interval.IsEmpty() {
		return nil
	}
	var routes []*pb.Route
	isListed := map[*entry]bool{}
	for _, s := range x.segments[x.findSegment(interval.Start):] {
		if !s.start.Less(interval.End) {
			break
		}
		if s.entry != nil && s.entry.version > knownVersion && !isListed[s.entry] {
			isListed[s.entry] = true
			routes = append(routes, s.entry.route)
		}
	}
	return routes
}

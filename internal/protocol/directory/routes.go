package directory

import (
	"iter"
	"slices"
	"sort"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// entry holds one descriptor and the newest leader hint for it.
type entry struct {
	route *pb.Route
	// encodedRoute is nil, or the encoding of a DirectoryUpdate that has only route.
	encodedRoute []byte
	// version is the first directory version whose holders need not be sent the route.
	version uint64
	// mayBeFragmented is true for every entry that has more than one routeInterval.
	mayBeFragmented bool
}

func (e *entry) getEpoch() uint64 { return e.route.Partition.Epoch }

// routeInterval assigns the positions from start to the next interval's start to an entry, or to none.
type routeInterval struct {
	start position.Position
	entry *entry
}

// routeIndex maps each position to the descriptor with the highest epoch that contains it.
type routeIndex struct {
	// Invariant: sorted by start, the first starts at position.Start, and neighbours differ.
	intervals []routeInterval
	// newest holds the entry with the highest epoch of each partition.
	newest map[uint64]*entry
	// hasRecovery is true once any descriptor has had a recovery epoch.
	hasRecovery bool
}

func newRouteIndex(routeCapacity int) routeIndex {
	return routeIndex{intervals: make([]routeInterval, 1, routeCapacity+1), newest: make(map[uint64]*entry, routeCapacity)}
}

// findInterval returns the index of the interval that contains p.
func (x *routeIndex) findInterval(p position.Position) int {
	return sort.Search(len(x.intervals), func(i int) bool { return p.Less(x.intervals[i].start) }) - 1
}

func (x *routeIndex) getInterval(index int) position.Interval {
	if index+1 == len(x.intervals) {
		return position.Interval{Start: x.intervals[index].start, End: position.End()}
	}
	return position.Interval{Start: x.intervals[index].start, End: x.intervals[index+1].start}
}

// merge records what is newer in route, whose descriptor owns interval, under version.
func (x *routeIndex) merge(route *pb.Route, interval position.Interval, version uint64) (changed bool) {
	x.hasRecovery = x.hasRecovery || route.Partition.RecoveryEpoch != 0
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
	if route.Partition.IsSystem() || (known != nil && known.getEpoch() == added.getEpoch()) {
		return changed
	}
	return x.assign(interval, added) || changed
}

// adoptLeader takes the leader hint of other if it is newer. A term from before a recovery can exceed those after it.
func (e *entry) adoptLeader(other *pb.Route) bool {
	if other.Partition.RecoveryEpoch < e.route.Partition.RecoveryEpoch {
		return false
	}
	isNewer := other.Term > e.route.Term || (other.Term == e.route.Term && e.route.LeaderNodeId == 0 && other.LeaderNodeId != 0)
	if isNewer {
		e.route = &pb.Route{Partition: e.route.Partition, LeaderNodeId: other.LeaderNodeId, Term: other.Term}
		e.encodedRoute = nil
	}
	return isNewer
}

// assign gives added every position of interval that has no entry with the same or a higher epoch.
func (x *routeIndex) assign(interval position.Interval, added *entry) (changed bool) {
	first := x.findInterval(interval.Start)
	limit := first
	replacements := make([]routeInterval, 0, 4)
	appendPart := func(part position.Interval, owner *entry) {
		if !part.IsEmpty() && (len(replacements) == 0 || replacements[len(replacements)-1].entry != owner) {
			replacements = append(replacements, routeInterval{start: part.Start, entry: owner})
		}
	}
	for ; limit < len(x.intervals) && x.intervals[limit].start.Less(interval.End); limit++ {
		bounds, owner := x.getInterval(limit), x.intervals[limit].entry
		if owner != nil && owner.getEpoch() >= added.getEpoch() {
			appendPart(bounds, owner)
			added.mayBeFragmented = true
			continue
		}
		if owner != nil {
			owner.mayBeFragmented = true
		}
		appendPart(position.Interval{Start: bounds.Start, End: interval.Start}, owner)
		appendPart(bounds.Intersect(interval), added)
		appendPart(position.Interval{Start: interval.End, End: bounds.End}, owner)
		changed = true
	}
	if changed {
		x.intervals = slices.Replace(x.intervals, first, limit, replacements...)
	}
	return changed
}

// iterateEntries yields, once each and in position order, the entries that serve a part of interval
// and that a holder of knownVersion may lack.
func (x *routeIndex) iterateEntries(interval position.Interval, knownVersion uint64) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		if interval.IsEmpty() {
			return
		}
		isListed := map[*entry]bool{}
		for _, s := range x.intervals[x.findInterval(interval.Start):] {
			if !s.start.Less(interval.End) {
				return
			}
			if s.entry == nil || s.entry.version <= knownVersion || (s.entry.mayBeFragmented && isListed[s.entry]) {
				continue
			}
			if s.entry.mayBeFragmented {
				isListed[s.entry] = true
			}
			if !yield(s.entry) {
				return
			}
		}
	}
}

// listRoutes returns the routes that serve a part of interval, once each and in position order.
func (x *routeIndex) listRoutes(interval position.Interval) (routes []*pb.Route) {
	for e := range x.iterateEntries(interval, 0) {
		routes = append(routes, e.route)
	}
	return routes
}

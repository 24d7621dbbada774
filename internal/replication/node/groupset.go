package node

import (
	"maps"
	"slices"
	"sort"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// groupSet holds a node's groups by partition ID.
// Invariant: the spans of running groups, offline groups and incoming snapshots of different
// partitions are disjoint. Otherwise one replica could overwrite or delete another's records.
type groupSet struct {
	running map[uint64]*group
	// offline groups have stopped and still have data in storage.
	offline map[uint64]*group

	// missing holds the partitions that the directory gives a voter here, and that have no running group.
	missing map[uint64]*pb.Descriptor

	// ordered holds the running data groups by position, unless isOrderOutdated.
	ordered         []*group
	isOrderOutdated bool
}

func newGroupSet() groupSet {
	return groupSet{running: map[uint64]*group{}, offline: map[uint64]*group{}, missing: map[uint64]*pb.Descriptor{}}
}

func (s *groupSet) addRunning(g *group) {
	delete(s.offline, g.partitionID)
	delete(s.missing, g.partitionID)
	s.running[g.partitionID], s.isOrderOutdated = g, true
}

func (s *groupSet) removeRunning(g *group) {
	delete(s.running, g.partitionID)
	s.offline[g.partitionID], s.isOrderOutdated = g, true
}

// findGroup returns the running or offline group of a partition, or nil.
func (s *groupSet) findGroup(partitionID uint64) *group {
	if g := s.running[partitionID]; g != nil {
		return g
	}
	return s.offline[partitionID]
}

// locateGroup returns the running data group that owns p, or nil.
func (s *groupSet) locateGroup(p position.Position) *group {
	if s.isOrderOutdated {
		s.ordered, s.isOrderOutdated = nil, false
		for _, g := range s.running {
			if g.partitionID != pb.SystemPartitionID {
				s.ordered = append(s.ordered, g)
			}
		}
		slices.SortFunc(s.ordered, func(a, b *group) int { return a.state.Span().Interval.Start.Compare(b.state.Span().Interval.Start) })
	}
	index := sort.Search(len(s.ordered), func(i int) bool { return p.Less(s.ordered[i].state.Span().Interval.End) })
	if index < len(s.ordered) && s.ordered[index].state.Span().Interval.Contains(p) {
		return s.ordered[index]
	}
	return nil
}

func (s *groupSet) listRunning() []*group { return slices.Collect(maps.Values(s.running)) }

// listGroups returns the running and the offline groups.
func (s *groupSet) listGroups() []*group {
	return slices.AppendSeq(s.listRunning(), maps.Values(s.offline))
}

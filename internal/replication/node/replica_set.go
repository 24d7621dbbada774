package node

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// replicaSet holds the replicas that have data in the node's store, running or not.
//
// Invariant: the spans of the replicas and the incoming snapshots of different partitions are
// disjoint. Otherwise one replica could overwrite or delete another's records.
type replicaSet struct {
	byPartition map[uint64]*replica
	// ordered is sorted by the start of the span, which never changes.
	ordered []*replica
	// incoming holds, by partition, the span that a snapshot has reserved.
	incoming map[uint64]storage.Span
	// missing holds the partitions that the directory gives a voter here, and that have no running replica.
	missing map[uint64]*pb.Descriptor
	// memberCounts holds, by node, how often the running replicas know it as a member. It has no zero.
	memberCounts map[uint64]int
	// hasNewMembers is true if the keys of memberCounts may have changed.
	hasNewMembers        bool
	fencedOrStoppedCount int
	wasReady             bool
}

func newReplicaSet() replicaSet {
	return replicaSet{
		byPartition: map[uint64]*replica{}, incoming: map[uint64]storage.Span{}, missing: map[uint64]*pb.Descriptor{}, memberCounts: map[uint64]int{},
	}
}

// add returns an error, and changes nothing, if r would violate the invariant.
func (s *replicaSet) add(r *replica) error {
	partitionID, span := r.group.PartitionID(), r.group.Span()
	if other := cmp.Or(s.byPartition[partitionID], s.findOverlap(partitionID, span)); other != nil {
		return fmt.Errorf("the replica of partition %d in %v conflicts with that of partition %d in %v",
			partitionID, span, other.group.PartitionID(), other.group.Span())
	}
	if otherID, isFound := s.findIncomingOverlap(partitionID, span); isFound {
		return fmt.Errorf("the replica of partition %d in %v overlaps a snapshot of partition %d", partitionID, span, otherID)
	}
	s.ordered = slices.Insert(s.ordered, s.searchPosition(span.Keyspace, span.Interval.Start), r)
	s.byPartition[partitionID] = r
	return nil
}

// remove takes a closed replica.
func (s *replicaSet) remove(r *replica) {
	s.updateSummary(r)
	delete(s.byPartition, r.group.PartitionID())
	s.ordered = slices.DeleteFunc(s.ordered, func(other *replica) bool { return other == r })
}

// getAt returns the replica at index in ordered, or nil past its end.
func (s *replicaSet) getAt(index int) *replica {
	if index >= len(s.ordered) {
		return nil
	}
	return s.ordered[index]
}

// hasReached reports whether the set has at least maxCount replicas, where 0 is no limit.
func (s *replicaSet) hasReached(maxCount int) bool { return maxCount > 0 && len(s.ordered) >= maxCount }

// searchPosition returns the index in ordered of the first replica that ends after p.
func (s *replicaSet) searchPosition(keyspace storage.Keyspace, p position.Position) int {
	return sort.Search(len(s.ordered), func(i int) bool {
		span := s.ordered[i].group.Span()
		return span.Keyspace > keyspace || (span.Keyspace == keyspace && p.Less(span.Interval.End))
	})
}

// findOverlap returns a replica in span of another partition than partitionID, or nil.
func (s *replicaSet) findOverlap(partitionID uint64, span storage.Span) *replica {
	for _, r := range s.ordered[s.searchPosition(span.Keyspace, span.Interval.Start):] {
		if !spansOverlap(r.group.Span(), span) {
			break
		}
		if r.group.PartitionID() != partitionID {
			return r
		}
	}
	return nil
}

// findIncomingOverlap is findOverlap for the incoming snapshots.
func (s *replicaSet) findIncomingOverlap(partitionID uint64, span storage.Span) (otherID uint64, isFound bool) {
	for otherID, other := range s.incoming {
		if otherID != partitionID && spansOverlap(other, span) {
			return otherID, true
		}
	}
	return 0, false
}

func spansOverlap(a, b storage.Span) bool {
	return a.Keyspace == b.Keyspace && a.Interval.Overlaps(b.Interval)
}

// find returns the partition's replica in any state, or nil.
func (s *replicaSet) find(partitionID uint64) *replica { return s.byPartition[partitionID] }

func (s *replicaSet) findRunning(partitionID uint64) *replica {
	if r := s.byPartition[partitionID]; r != nil && r.isRunning() {
		return r
	}
	return nil
}

// locateRunning returns the running replica of the data partition that owns p, or nil.
func (s *replicaSet) locateRunning(p position.Position) *replica {
	index := s.searchPosition(storage.KeyspaceData, p)
	if index == len(s.ordered) {
		return nil
	}
	r := s.ordered[index]
	if span := r.group.Span(); r.isRunning() && span.Keyspace == storage.KeyspaceData && span.Interval.Contains(p) {
		return r
	}
	return nil
}

// running yields the running replicas. Replicas are added and removed only when a worker reports,
// so the effects of a group may be performed meanwhile.
func (s *replicaSet) running(yield func(*replica) bool) {
	for _, r := range s.ordered {
		if r.isRunning() && !yield(r) {
			return
		}
	}
}

// replicaSummary is what a replicaSet counts of a replica, so that no tick visits them all.
type replicaSummary struct {
	// descriptors is the result of Group.GetKnownDescriptors while the replica runs.
	descriptors       [2]*pb.Descriptor
	isFencedOrStopped bool
}

// updateSummary must follow each change of r's state or group.
func (s *replicaSet) updateSummary(r *replica) {
	summary := replicaSummary{isFencedOrStopped: r.state != stateClosed}
	if r.isRunning() {
		summary.descriptors[0], summary.descriptors[1] = r.group.GetKnownDescriptors()
		summary.isFencedOrStopped = r.group.IsFenced()
	}
	if summary != r.summary {
		s.countSummary(summary, 1)
		s.countSummary(r.summary, -1)
		r.summary = summary
	}
}

func (s *replicaSet) countSummary(summary replicaSummary, increment int) {
	if summary.isFencedOrStopped {
		s.fencedOrStoppedCount += increment
	}
	for _, descriptor := range summary.descriptors {
		for _, member := range descriptor.GetMembers() {
			nodeCount := len(s.memberCounts)
			s.memberCounts[member.NodeId] += increment
			if s.memberCounts[member.NodeId] == 0 {
				delete(s.memberCounts, member.NodeId)
			}
			s.hasNewMembers = s.hasNewMembers || len(s.memberCounts) != nodeCount
		}
	}
}

// isReady reports whether r is neither fenced nor out of service. Until wasReady is set, it must also have
// caught up. Later lag does not count, because overload could then make every node unready at once.
func (s *replicaSet) isReady(r *replica) bool {
	_, isReceiving := s.incoming[r.group.PartitionID()]
	isCatchingUp := !s.wasReady && (isReceiving || r.group.IsBehind() || !r.startBarrier.isDone)
	return !r.group.IsFenced() && !r.isOutOfService() && r.state != stateRepairing && !isCatchingUp
}

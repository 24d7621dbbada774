package node

import (
	"cmp"
	"fmt"
	"iter"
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
	// hasNewMembers is true if the result of listOtherNodes may have changed.
	hasNewMembers bool
	wasReady      bool
}

func newReplicaSet() replicaSet {
	return replicaSet{byPartition: map[uint64]*replica{}, incoming: map[uint64]storage.Span{}, missing: map[uint64]*pb.Descriptor{}}
}

// add returns an error, and changes nothing, if r would violate the invariant.
func (s *replicaSet) add(r *replica) error {
	partitionID, span := r.group.PartitionID(), r.group.Span()
	if other := cmp.Or(s.byPartition[partitionID], s.findOverlap(partitionID, span)); other != nil {
		return fmt.Errorf("the replica of partition %d in %v conflicts with that of partition %d in %v", partitionID, span, other.group.PartitionID(), other.group.Span())
	}
	if otherID, isFound := s.findIncomingOverlap(partitionID, span); isFound {
		return fmt.Errorf("the replica of partition %d in %v overlaps a snapshot of partition %d", partitionID, span, otherID)
	}
	s.ordered = slices.Insert(s.ordered, s.searchPosition(span.Keyspace, span.Interval.Start), r)
	s.byPartition[partitionID] = r
	return nil
}

func (s *replicaSet) remove(r *replica) {
	delete(s.byPartition, r.group.PartitionID())
	s.ordered = slices.DeleteFunc(s.ordered, func(other *replica) bool { return other == r })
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

// listOtherNodes yields the node of each member of each running replica, except ownNodeID.
func (s *replicaSet) listOtherNodes(ownNodeID uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for r := range s.running {
			for _, member := range r.group.ListKnownMembers() {
				if member.NodeId != ownNodeID && !yield(member.NodeId) {
					return
				}
			}
		}
	}
}

// updateReadiness reports whether no replica is recovering, out of service or missing. Until it
// first does, the replicas must also catch up. Later lag does not count, because overload could
// then make every node unready at once.
func (s *replicaSet) updateReadiness() bool {
	isUnready := func(r *replica) bool {
		_, isReceiving := s.incoming[r.group.PartitionID()]
		isCatchingUp := !s.wasReady && (isReceiving || r.group.IsBehind())
		return r.group.IsRecovering() || r.isOutOfService() || r.state == stateRepairing || isCatchingUp
	}
	isReady := len(s.missing) == 0 && !slices.ContainsFunc(s.ordered, isUnready)
	s.wasReady = s.wasReady || isReady
	return isReady
}

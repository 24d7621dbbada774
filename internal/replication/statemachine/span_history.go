package statemachine

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Describe returns the history of a replica that has descriptor. It is thread-safe.
func (h *History) Describe(descriptor *pb.Descriptor) *pb.SpanHistory {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return &pb.SpanHistory{
		Start: descriptor.Start, End: descriptor.End, PartitionId: descriptor.PartitionId, RecoveryEpoch: descriptor.RecoveryEpoch,
		Branches: h.listClosedBranches(h.nextVersion.Load()),
	}
}

// DescribeHistory is History.Describe for s.
func (s *State) DescribeHistory() *pb.SpanHistory { return s.history.Describe(s.descriptor) }

// DescribeHistory is History.Describe for the applier's state. It is thread-safe.
func (a *Applier) DescribeHistory(descriptor *pb.Descriptor) *pb.SpanHistory {
	return a.reader.history.Describe(descriptor)
}

// DescribeRetainedSpan is History.Describe for the records of span.
func DescribeRetainedSpan(span *pb.RetainedSpan) *pb.SpanHistory {
	history := newHistory(span.State).Describe(span.State.Partition)
	history.Start, history.End = span.Start, span.End
	return history
}

// FindSharedVersion returns a version below which a and live have the same writes, or 0 if no branch shows that. A recovery
// or a forced loss of release 0.3.0 can extend a branch over lost versions, so after either only a branch from the first jump on counts.
func FindSharedVersion(a, live *pb.SpanHistory) uint64 {
	firstIndex := 0
	if a.RecoveryEpoch != 0 || live.RecoveryEpoch != 0 {
		firstIndex = slices.IndexFunc(a.Branches, func(branch *pb.Branch) bool { return branch.StartVersion != 0 })
	}
	if firstIndex < 0 {
		return 0
	}
	for _, own := range slices.Backward(a.Branches[firstIndex:]) {
		if index := slices.IndexFunc(live.Branches, func(other *pb.Branch) bool { return other.Id == own.Id }); index >= 0 {
			return min(own.EndVersion, live.Branches[index].EndVersion)
		}
	}
	return 0
}

// HasUsedVersion reports whether a branch of history that began with a version jump has used version. Unless
// two jumps have overlapped, the history then has every write of its interval with that version.
func HasUsedVersion(history *pb.SpanHistory, version uint64) bool {
	return slices.ContainsFunc(history.Branches, func(branch *pb.Branch) bool {
		return branch.StartVersion != 0 && branch.StartVersion <= version && version < branch.EndVersion
	})
}

// FollowsFirstJump reports whether version is in the part of history for which HasUsedVersion is exact.
func FollowsFirstJump(history *pb.SpanHistory, version uint64) bool {
	return slices.ContainsFunc(history.Branches, func(branch *pb.Branch) bool { return branch.StartVersion != 0 && branch.StartVersion <= version })
}

// HasAppliedEntry reports whether a branch of history shows that its replica has applied the entry at index of term.
// Terms are random, so it has then also applied every earlier entry of a log with that entry.
func HasAppliedEntry(history *pb.SpanHistory, term, index uint64) bool {
	return slices.ContainsFunc(history.Branches, func(branch *pb.Branch) bool { return branch.Term == term && index <= branch.EndIndex })
}

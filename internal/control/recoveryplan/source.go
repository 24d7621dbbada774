package recoveryplan

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func (c *candidate) isRetained() bool { return c.State == pb.SpanState_SPAN_STATE_RETAINED }

func (c *candidate) isDamaged() bool {
	return c.State == pb.SpanState_SPAN_STATE_CORRUPT || c.State == pb.SpanState_SPAN_STATE_DIFFERENT
}

// hashPlacement spreads the sources of equal logs, and so the snapshots of the repair, over the nodes.
func (c *candidate) hashPlacement() uint64 { return xxh3.HashSeed(c.Applied.Start, c.report.NodeId) }

func compareBooleans(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// compareEligibility prefers intact records, and then those that a recovery has not replaced.
func compareEligibility(a, b *candidate) int {
	return cmp.Or(compareBooleans(!a.isDamaged(), !b.isDamaged()), cmp.Compare(a.Applied.CountRecoveries(), b.Applied.CountRecoveries()))
}

// compareLogs orders candidates of one history by the acknowledged writes that they have. The right side of a split
// has every write that its parent took for it, and a greater start. Within a partition, Raft's order holds.
// Neither the epoch nor the time of the last write would do: a deposed leader can have the greater of both.
func compareLogs(a, b *candidate) int {
	return cmp.Or(compareEligibility(a, b), a.Applied.Interval().Start.Compare(b.Applied.Interval().Start),
		cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex),
		// A retained span has no deduplication table, and a higher applied index leaves less to replay.
		compareBooleans(!a.isRetained(), !b.isRetained()), cmp.Compare(a.AppliedIndex, b.AppliedIndex), cmp.Compare(a.hashPlacement(), b.hashPlacement()))
}

func (p *part) chooseSource() {
	if len(p.candidates) == 0 {
		return
	}
	p.source = slices.MaxFunc(p.candidates, compareLogs)
	if p.isForked = slices.ContainsFunc(p.candidates, p.source.isContradictedBy); p.isForked {
		p.chooseForkSource()
	}
}

// chooseForkSource continues the history with the latest write, which clients have built on. Terms do not order two histories.
func (p *part) chooseForkSource() {
	if len(p.candidates) == 0 {
		return
	}
	latest := slices.MaxFunc(p.candidates, func(a, b *candidate) int {
		return cmp.Or(compareEligibility(a, b), cmp.Compare(a.WriteTime, b.WriteTime), cmp.Compare(a.Applied.Epoch, b.Applied.Epoch), compareLogs(a, b))
	})
	// A replica with the same branch may have applied less, and have the longer log.
	sameHistory := slices.DeleteFunc(slices.Clone(p.candidates), func(c *candidate) bool { return c.BranchId != latest.BranchId || c.lacks(latest.Applied) })
	p.source, p.isForked = slices.MaxFunc(sameHistory, compareLogs), true
}

// isContradictedBy reports whether other shows a fork, given that c has the newest log.
func (c *candidate) isContradictedBy(other *candidate) bool {
	if other.State == pb.SpanState_SPAN_STATE_CONTRADICTED {
		return true
	}
	isSameLog := other.Applied.PartitionId == c.Applied.PartitionId
	return compareEligibility(c, other) == 0 && (c.lacks(other.Applied) || (isSameLog && other.AppliedIndex > c.LastIndex))
}

// listDescriptors returns the applied descriptor and the later ones.
func (c *candidate) listDescriptors() []*pb.Descriptor {
	return append([]*pb.Descriptor{c.Applied}, c.Unapplied...)
}

// lacks reports whether the log of c does not lead through committed, a descriptor of its interval that may be nil.
func (c *candidate) lacks(committed *pb.Descriptor) bool {
	return committed.GetEpoch() > c.GetLastDescriptor().Epoch || slices.ContainsFunc(c.listDescriptors(), func(own *pb.Descriptor) bool {
		return own.Epoch == committed.GetEpoch() && !isSamePartition(own, committed)
	})
}

func isSamePartition(a, b *pb.Descriptor) bool {
	return a.PartitionId == b.PartitionId && bytes.Equal(a.End, b.End) && slices.EqualFunc(a.Members, b.Members, func(a, b *pb.Member) bool {
		return a.ReplicaId == b.ReplicaId && a.NodeId == b.NodeId && a.Role == b.Role
	})
}

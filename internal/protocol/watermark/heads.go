package watermark

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/telwick/telwick/position"
)

// SeenHead is the furthest point that a client has seen of one branch of one partition. The owner of
// Interval.Start can verify it for the whole interval, since a split gives both sides the same past.
// A head without a branch is a bare version counter, which each partition in Interval verifies for itself.
type SeenHead struct {
	Interval      position.Interval `json:"interval"`
	RecoveryEpoch uint64            `json:"recovery_epoch,omitempty,string"`
	Head
	// addTime is when Version was added. A request that was sent earlier may show less.
	addTime time.Time
	// maxEnd is at or after the end of this head and of every earlier one in its Set.
	maxEnd position.Position
}

func compareHeads(a, b SeenHead) int {
	return cmp.Or(a.Interval.Start.Compare(b.Interval.Start), cmp.Compare(a.BranchID, b.BranchID))
}

// ToSeenHead returns the head of w or, if other replicas may not know its branch, its version counter.
func (w Watermark) ToSeenHead() SeenHead {
	head := SeenHead{Interval: position.Interval{Start: w.HeadPosition, End: w.Interval.End}, RecoveryEpoch: w.RecoveryEpoch, Head: w.Head, addTime: time.Now()}
	if !w.IsHeadShared {
		head.Head = Head{Version: w.MinVersion}
	}
	return head
}

// AddHead records only the head of w.
func (s *Set) AddHead(w Watermark) { s.mergeHead(w.ToSeenHead()) }

func (s *Set) mergeHead(head SeenHead) {
	if head.Version == 0 || head.Interval.IsEmpty() {
		return
	}
	index, isPresent := slices.BinarySearchFunc(s.heads, head, compareHeads)
	if !isPresent {
		head.maxEnd = position.Start()
		if index > 0 {
			head.maxEnd = s.heads[index-1].maxEnd
		}
		s.heads = slices.Insert(s.heads, index, head)
	}
	stored := &s.heads[index]
	if head.BranchID == 0 && head.Interval.End != stored.Interval.End {
		// The right side of a split has its own counter.
		right := *stored
		if stored.Interval.End.Less(head.Interval.End) {
			right = head
		}
		right.Interval.Start = position.Min(stored.Interval.End, head.Interval.End)
		stored.Interval.End, head.Interval.End = right.Interval.Start, right.Interval.Start
		defer s.mergeHead(right)
	}
	stored.Interval.End = position.Max(stored.Interval.End, head.Interval.End)
	if head.Version > stored.Version {
		stored.Version, stored.RecoveryEpoch, stored.addTime = head.Version, head.RecoveryEpoch, head.addTime
	}
	for i := index; i < len(s.heads) && s.heads[i].maxEnd.Less(head.Interval.End); i++ {
		s.heads[i].maxEnd = head.Interval.End
	}
}

// ListHeads returns a copy of the heads.
func (s *Set) ListHeads() []SeenHead { return slices.Clone(s.heads) }

// ListHeadsToVerify returns the heads in the partition of w that w does not show to be continued.
func (s *Set) ListHeadsToVerify(w Watermark) (heads []SeenHead) {
	current := w.ToSeenHead()
	first := sort.Search(len(s.heads), func(i int) bool { return current.Interval.Start.Less(s.heads[i].maxEnd) })
	for _, head := range s.heads[first:] {
		if !head.Interval.Start.Less(current.Interval.End) {
			break
		}
		isContinued := compareHeads(head, current) == 0 && (head.Version <= current.Version || !head.addTime.Before(w.SendTime))
		if !isContinued && head.Interval.Overlaps(current.Interval) {
			heads = append(heads, head)
		}
	}
	return heads
}

// RemoveHead forgets head, unless its branch has been seen to go further since. It returns what it has removed.
func (s *Set) RemoveHead(head SeenHead) (removed SeenHead, isRemoved bool) {
	index, isPresent := slices.BinarySearchFunc(s.heads, head, compareHeads)
	if !isPresent || s.heads[index].Version > head.Version {
		return removed, false
	}
	removed = s.heads[index]
	s.heads = slices.Delete(s.heads, index, index+1)
	return removed, true
}

// replaceHead lets current, which precedes a verdict on head, stand for head from the start of its partition on.
func (s *Set) replaceHead(head SeenHead, current Watermark) {
	successor := current.ToSeenHead()
	if removed, isRemoved := s.RemoveHead(head); isRemoved {
		left, right := removed, removed
		left.Interval.End, right.Interval.Start = position.Min(removed.Interval.End, successor.Interval.Start), successor.Interval.End
		s.mergeHead(left)
		if removed.BranchID == 0 || successor.BranchID == 0 {
			s.mergeHead(right)
		} else {
			successor.Interval.End = position.Max(successor.Interval.End, removed.Interval.End)
		}
	}
	s.mergeHead(successor)
}

package watermark

import (
	"cmp"
	"slices"
	"time"

	"github.com/telwick/telwick/position"
)

// SeenHead is the furthest point that a client has seen of one branch of one partition. The owner of
// Interval.Start can verify it for the whole interval, since a split gives both sides the same past.
type SeenHead struct {
	Interval      position.Interval `json:"interval"`
	RecoveryEpoch uint64            `json:"recovery_epoch,omitempty,string"`
	Head
	// addTime is when Version was added. A request that was sent earlier may show less.
	addTime time.Time
}

func compareHeads(a, b SeenHead) int {
	return cmp.Or(a.Interval.Start.Compare(b.Interval.Start), cmp.Compare(a.BranchID, b.BranchID))
}

func (w Watermark) toSeenHead() SeenHead {
	return SeenHead{Interval: position.Interval{Start: w.HeadPosition, End: w.Interval.End}, RecoveryEpoch: w.RecoveryEpoch, Head: w.Head, addTime: time.Now()}
}

// AddHead records the head of w, if it is shared, or if another replica has shown its branch to be.
func (s *Set) AddHead(w Watermark) {
	head := w.toSeenHead()
	if _, isKnown := slices.BinarySearchFunc(s.heads, head, compareHeads); isKnown || w.IsHeadShared {
		s.mergeHead(head)
	}
}

func (s *Set) mergeHead(head SeenHead) {
	index, isPresent := slices.BinarySearchFunc(s.heads, head, compareHeads)
	if !isPresent {
		s.heads = slices.Insert(s.heads, index, head)
		return
	}
	stored := &s.heads[index]
	if stored.Interval.End.Less(head.Interval.End) {
		stored.Interval.End = head.Interval.End
	}
	if head.Version > stored.Version {
		stored.Version, stored.addTime = head.Version, head.addTime
	}
}

// ListHeads returns a copy of the heads.
func (s *Set) ListHeads() []SeenHead { return slices.Clone(s.heads) }

// ListHeadsToVerify returns the heads in the partition of w that w does not show to be continued.
func (s *Set) ListHeadsToVerify(w Watermark) (heads []SeenHead) {
	current := w.toSeenHead()
	index, _ := slices.BinarySearchFunc(s.heads, SeenHead{Interval: current.Interval}, compareHeads)
	// An earlier head reaches into the partition if that has split off since.
	if index == len(s.heads) || s.heads[index].Interval.Start != current.Interval.Start {
		index = 0 // At the partition's first head, newer heads of the left side may lie between.
	}
	for index > 0 && s.heads[index-1].Interval.Overlaps(current.Interval) {
		index--
	}
	for _, head := range s.heads[index:] {
		if !head.Interval.Start.Less(current.Interval.End) {
			break
		}
		if !current.Interval.Start.Less(head.Interval.End) {
			continue
		}
		if compareHeads(head, current) != 0 || (head.Version > current.Version && head.addTime.Before(w.SendTime)) {
			heads = append(heads, head)
		}
	}
	return heads
}

// RemoveHead forgets head, unless its branch has been seen to go further since.
func (s *Set) RemoveHead(head SeenHead) {
	if index, isPresent := slices.BinarySearchFunc(s.heads, head, compareHeads); isPresent && s.heads[index].Version <= head.Version {
		s.heads = slices.Delete(s.heads, index, index+1)
	}
}

// MarkRestored records a rollback in the part of interval that the set covers.
func (s *Set) MarkRestored(interval position.Interval) {
	first, limit := s.splitAt(interval.Start), s.splitAt(interval.End)
	for i := first; i < limit; i++ {
		s.entries[i].IsRestored = true
	}
}

// selectLatestHeads returns the count heads that have advanced last, which a restore is the most likely to lose.
func (s *Set) selectLatestHeads(count int) []SeenHead {
	heads := slices.Clone(s.heads)
	if len(heads) > count {
		slices.SortStableFunc(heads, func(a, b SeenHead) int { return b.addTime.Compare(a.addTime) })
		heads = heads[:count]
		slices.SortFunc(heads, compareHeads)
	}
	return heads
}

// WithoutHeadsOf returns a copy of s without the heads that earlier has too. AddHeadsOf restores them.
func (s *Set) WithoutHeadsOf(earlier *Set) *Set {
	changed := s.Clone()
	changed.heads = slices.DeleteFunc(changed.heads, func(head SeenHead) bool {
		index, isPresent := slices.BinarySearchFunc(earlier.heads, head, compareHeads)
		return isPresent && earlier.heads[index].Head == head.Head && earlier.heads[index].Interval == head.Interval
	})
	return &changed
}

// AddHeadsOf adds the heads of other.
func (s *Set) AddHeadsOf(other *Set) {
	for _, head := range other.heads {
		s.mergeHead(head)
	}
}

package watermark

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/telwick/telwick/position"
)

// Mark is a watermark as a change scan stores it: its holder has every write to Interval with a
// version below Version. A lower Version is always safe, and 0 claims nothing.
type Mark struct {
	Interval      position.Interval `json:"interval"`
	RecoveryEpoch uint64            `json:"recovery_epoch,omitempty,string"`
	Version       uint64            `json:"version,string"`
	// Head follows every write that the holder has. A partition trusts the mark only if its history contains Head.
	Head Head `json:"head,omitzero"`
}

// Head is a point in a partition's history; see statemachine.History. A higher Version is always safe.
type Head struct {
	BranchID uint64 `json:"branch_id,string"`
	Version  uint64 `json:"version,string"`
}

// CanJoin reports whether the versions of m and other are known to be of one history.
func (m Mark) CanJoin(other Mark) bool {
	return m.RecoveryEpoch == other.RecoveryEpoch && m.Head.BranchID == other.Head.BranchID
}

// Join returns one mark from the start of m to the end of next. It requires CanJoin.
func (m Mark) Join(next Mark) Mark {
	m.Interval.End, m.Version, m.Head.Version = next.Interval.End, min(m.Version, next.Version), max(m.Head.Version, next.Head.Version)
	return m
}

// ToMark returns the mark of a page that covers interval, and was read after w.
func (w Watermark) ToMark(interval position.Interval) Mark {
	return Mark{Interval: interval, RecoveryEpoch: w.RecoveryEpoch, Version: w.MinVersion, Head: w.Head}
}

// Marks is sorted and disjoint, and no interval is empty.
type Marks []Mark

// search returns the index of the first mark that ends after p.
func (m Marks) search(p position.Position) int {
	return sort.Search(len(m), func(i int) bool { return p.Less(m[i].Interval.End) })
}

// Find returns the mark that contains p. Between marks, it has version 0 and ends at the next one.
func (m Marks) Find(p position.Position) Mark {
	switch index := m.search(p); {
	case index == len(m):
		return Mark{Interval: position.Interval{Start: p, End: position.End()}}
	case p.Less(m[index].Interval.Start):
		return Mark{Interval: position.Interval{Start: p, End: m[index].Interval.Start}}
	default:
		return m[index]
	}
}

// HasReached reports whether the holder of m has every write that w reflects.
func (m Marks) HasReached(w Watermark) bool {
	for rest := w.Interval; !rest.IsEmpty(); {
		mark := m.Find(rest.Start)
		if mark.Version == 0 || mark.Version != w.MinVersion || mark.RecoveryEpoch != w.RecoveryEpoch {
			return false
		}
		rest.Start = mark.Interval.End
	}
	return true
}

// Replace returns the marks of newer, and those of m where newer has none.
func (m Marks) Replace(newer Marks) Marks {
	var result Marks
	gap := position.All()
	appendGap := func() {
		for _, mark := range m[m.search(gap.Start):] {
			mark.Interval = mark.Interval.Intersect(gap)
			if mark.Interval.IsEmpty() {
				return
			}
			result = append(result, mark)
		}
	}
	for _, mark := range newer {
		gap.End = mark.Interval.Start
		appendGap()
		result, gap = append(result, mark), position.Interval{Start: mark.Interval.End, End: position.End()}
	}
	appendGap()
	return result
}

// ExtendHeads returns the marks of a holder that may also have any later write. A partition trusts
// one only while the branch of its head is open.
func (m Marks) ExtendHeads() Marks {
	extended := slices.Clone(m)
	for i := range extended {
		extended[i].Head.Version = math.MaxUint64
	}
	return extended
}

// IsExtended reports whether m is from ExtendHeads.
func (m Mark) IsExtended() bool { return m.Head.Version == math.MaxUint64 }

// UnmarshalJSON checks the order.
func (m *Marks) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*[]Mark)(m)); err != nil {
		return err
	}
	for i, mark := range *m {
		if mark.Interval.IsEmpty() || (i > 0 && mark.Interval.Start.Less((*m)[i-1].Interval.End)) {
			return fmt.Errorf("the interval %v of a change watermark is empty or out of order", mark.Interval)
		}
	}
	return nil
}

// Collector combines the watermarks of the disjoint pages of one pass, which arrive in any order, into
// about one mark for each partition. The zero value is empty. It is not safe for concurrent use.
type Collector struct {
	marks Marks
	// partitions holds the interval of the partition that each mark is from.
	partitions []position.Interval
}

// Add records that the page of interval had the watermark w.
func (c *Collector) Add(interval position.Interval, w Watermark) {
	if interval.IsEmpty() {
		return
	}
	index := c.marks.search(interval.Start)
	c.marks, c.partitions = slices.Insert(c.marks, index, w.ToMark(interval)), slices.Insert(c.partitions, index, w.Interval)
	c.joinWithPrevious(index + 1)
	c.joinWithPrevious(index)
}

func (c *Collector) joinWithPrevious(index int) {
	if index == 0 || index == len(c.marks) || c.partitions[index-1] != c.partitions[index] {
		return
	}
	if previous, mark := &c.marks[index-1], c.marks[index]; previous.Interval.End == mark.Interval.Start && previous.CanJoin(mark) {
		*previous = previous.Join(mark)
		c.marks, c.partitions = slices.Delete(c.marks, index, index+1), slices.Delete(c.partitions, index, index+1)
	}
}

// ListMarks returns a copy of the marks.
func (c *Collector) ListMarks() Marks { return slices.Clone(c.marks) }

package watermark

import (
	"encoding/json"
	"fmt"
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
}

// ToMark returns the mark of a page that covers interval, and was read after w.
func (w Watermark) ToMark(interval position.Interval) Mark {
	return Mark{Interval: interval, RecoveryEpoch: w.RecoveryEpoch, Version: w.MinVersion}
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
		if mark.Version == 0 || mark != w.ToMark(mark.Interval) {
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

// AddAll adds the pages of other.
func (c *Collector) AddAll(other *Collector) {
	for i, mark := range other.marks {
		c.Add(mark.Interval, Watermark{Interval: other.partitions[i], RecoveryEpoch: mark.RecoveryEpoch, MinVersion: mark.Version})
	}
}

func (c *Collector) joinWithPrevious(index int) {
	if index == 0 || index == len(c.marks) || c.partitions[index-1] != c.partitions[index] {
		return
	}
	if previous, mark := &c.marks[index-1], c.marks[index]; previous.Interval.End == mark.Interval.Start && previous.RecoveryEpoch == mark.RecoveryEpoch {
		previous.Interval.End, previous.Version = mark.Interval.End, min(previous.Version, mark.Version)
		c.marks, c.partitions = slices.Delete(c.marks, index, index+1), slices.Delete(c.partitions, index, index+1)
	}
}

// ListMarks returns a copy of the marks.
func (c *Collector) ListMarks() Marks { return slices.Clone(c.marks) }

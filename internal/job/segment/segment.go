// Package segment divides a job among processes.
package segment

import (
	"fmt"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/position"
)

// MaxCount is the most segments of one job.
const MaxCount = limits.MaxSegmentCount

// Segment is interval Index of Count equal hash intervals. The zero value is the whole order.
type Segment struct{ Index, Count int }

// Parse parses "I/N". It returns the zero value for "0/1".
func Parse(text string) (s Segment, err error) {
	if _, err := position.ParseSegment(text); err != nil {
		return s, err
	}
	_, err = fmt.Sscanf(text, "%d/%d", &s.Index, &s.Count)
	if err != nil || s.Count > MaxCount {
		return Segment{}, fmt.Errorf("invalid segment %.80q: a job has at most %d segments", text, MaxCount)
	}
	if s.Count == 1 {
		return Segment{}, nil
	}
	return s, nil
}

// IsWhole reports whether one process does the whole job.
func (s Segment) IsWhole() bool { return s.Count == 0 }

// GetProcessCount returns the number of processes that share the job and its limits.
func (s Segment) GetProcessCount() int { return max(s.Count, 1) }

// Interval returns the positions of s.
func (s Segment) Interval() position.Interval { return s.Split(1)[0] }

// Split returns count equal intervals that cover s, in order.
func (s Segment) Split(count int) []position.Interval {
	intervals := make([]position.Interval, count)
	for i := range intervals {
		intervals[i] = position.Segment(uint64(s.Index*count+i), uint64(s.GetProcessCount()*count))
	}
	return intervals
}

// String returns "I/N".
func (s Segment) String() string { return fmt.Sprintf("%d/%d", s.Index, s.GetProcessCount()) }

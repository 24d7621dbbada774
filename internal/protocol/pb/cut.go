package pb

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/telwick/telwick/position"
)

// maxReleasedIntervals bounds Cut.Released. It admits every other segment of a job.
const maxReleasedIntervals = 4096

// EncodeInterval returns the message for interval.
func EncodeInterval(interval position.Interval) *EncodedInterval {
	return &EncodedInterval{Start: interval.Start.Encode(), End: interval.End.Encode()}
}

// Decode returns an empty interval if the bounds are malformed.
func (e *EncodedInterval) Decode() position.Interval {
	interval, err := DecodeInterval(e.GetStart(), e.GetEnd())
	if err != nil {
		return position.Interval{}
	}
	return interval
}

// EncodeSet returns the intervals of set.
func EncodeSet(set *position.Set) []*EncodedInterval { return encodeIntervals(set.Intervals()) }

// EncodeReleasedSet is EncodeSet for the longest intervals that Cut.Released admits.
func EncodeReleasedSet(set *position.Set) []*EncodedInterval {
	intervals := set.Intervals()
	slices.SortStableFunc(intervals, func(a, b position.Interval) int { return cmp.Compare(b.Fraction(), a.Fraction()) })
	return encodeIntervals(intervals[:min(len(intervals), maxReleasedIntervals)])
}

func encodeIntervals(intervals []position.Interval) []*EncodedInterval {
	encoded := make([]*EncodedInterval, len(intervals))
	for i, interval := range intervals {
		encoded[i] = EncodeInterval(interval)
	}
	return encoded
}

// DecodeSet returns the union of the well-formed intervals.
func DecodeSet(encoded []*EncodedInterval) *position.Set {
	intervals := make([]position.Interval, len(encoded))
	for i, interval := range encoded {
		intervals[i] = interval.Decode()
	}
	return position.NewSet(intervals...)
}

// ComputeUnreleased returns the positions that the cut still holds.
func (c *Cut) ComputeUnreleased() *position.Set {
	return DecodeSet(c.Released).Complement(c.Range.Decode())
}

// FormatCutID returns the ID that users see.
func FormatCutID(cutID uint64) string { return fmt.Sprintf("%016x", cutID) }

// NewCutError returns an error with failure and the code that belongs to it.
func NewCutError(failure CutFailure, format string, arguments ...any) *Error {
	code := Code_CODE_FAILED_PRECONDITION
	switch failure {
	case CutFailure_CUT_FAILURE_NO_PIN:
		code = Code_CODE_NOT_OWNER
	case CutFailure_CUT_FAILURE_NO_ROOM:
		code = Code_CODE_DISK_FULL
	case CutFailure_CUT_FAILURE_NOT_MADE:
		code = Code_CODE_UNAVAILABLE
	default:
	}
	err := Errorf(code, format, arguments...)
	err.CutFailure = failure
	return err
}

// GetCutFailure returns the detail of err, which may be nil.
func GetCutFailure(err error) CutFailure {
	if err == nil {
		return CutFailure_CUT_FAILURE_NONE
	}
	return ToError(err).CutFailure
}

// Follows reports whether l is later than other. Either may be nil.
func (l *CutLeases) Follows(other *CutLeases) bool {
	return cmp.Or(cmp.Compare(l.GetControllerVersion(), other.GetControllerVersion()), cmp.Compare(l.GetSequence(), other.GetSequence())) > 0
}

package pb

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/telwick/telwick/position"
)

// maxReleasedIntervals bounds Cut.Released. It admits every other segment of a job.
const maxReleasedIntervals = 4096

// EncodeSet returns the bounds of the intervals of set in order, each after its size.
func EncodeSet(set *position.Set) (encoded []byte) {
	var bound []byte
	for _, interval := range set.Intervals() {
		for _, p := range [...]position.Position{interval.Start, interval.End} {
			bound = p.AppendEncoded(bound[:0])
			encoded = protowire.AppendBytes(encoded, bound)
		}
	}
	return encoded
}

// EncodeReleasedSet is EncodeSet for the longest intervals that Cut.Released admits.
func EncodeReleasedSet(set *position.Set) []byte {
	intervals := set.Intervals()
	slices.SortStableFunc(intervals, func(a, b position.Interval) int { return cmp.Compare(b.Fraction(), a.Fraction()) })
	return EncodeSet(position.NewSet(intervals[:min(len(intervals), maxReleasedIntervals)]...))
}

// AppendIntervals appends the intervals of one or more results of EncodeSet, up to the first that is malformed.
func AppendIntervals(intervals []position.Interval, encoded []byte) []position.Interval {
	for len(encoded) > 0 {
		start, startSize := protowire.ConsumeBytes(encoded)
		end, endSize := protowire.ConsumeBytes(encoded[max(startSize, 0):])
		interval, err := DecodeInterval(start, end)
		if startSize < 0 || endSize < 0 || err != nil {
			break
		}
		intervals, encoded = append(intervals, interval), encoded[startSize+endSize:]
	}
	return intervals
}

// DecodeSet returns the union of AppendIntervals.
func DecodeSet(encoded []byte) *position.Set {
	return position.NewSet(AppendIntervals(nil, encoded)...)
}

// DecodeRange returns an empty interval unless encoded holds exactly one.
func DecodeRange(encoded []byte) position.Interval {
	if intervals := AppendIntervals(nil, encoded); len(intervals) == 1 {
		return intervals[0]
	}
	return position.Interval{}
}

// ComputeUnreleased returns the positions that the cut still holds.
func (c *Cut) ComputeUnreleased() *position.Set {
	return DecodeSet(c.Released).Complement(DecodeRange(c.Range))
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

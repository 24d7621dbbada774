package position

import (
	"bytes"
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"
)

// Interval is the half-open range [Start, End) of the order.
type Interval struct {
	Start Position `json:"start"`
	End   Position `json:"end"`
}

// All returns the interval that holds every key.
func All() Interval { return Interval{End: End()} }

// IsEmpty reports whether the interval holds no position.
func (i Interval) IsEmpty() bool { return !i.Start.Less(i.End) }

// Contains reports whether p is in the interval.
func (i Interval) Contains(p Position) bool { return !p.Less(i.Start) && p.Less(i.End) }

// ContainsKey is Contains(New(hash, key)) without an allocation.
func (i Interval) ContainsKey(hash uint64, key []byte) bool {
	return i.Start.CompareKey(hash, key) <= 0 && i.End.CompareKey(hash, key) > 0
}

// Intersect returns the positions that are in both intervals. The result may be empty.
func (i Interval) Intersect(other Interval) Interval {
	return Interval{Start: Max(i.Start, other.Start), End: Min(i.End, other.End)}
}

// Overlaps reports whether the intervals share a position.
func (i Interval) Overlaps(other Interval) bool { return !i.Intersect(other).IsEmpty() }

// Fraction returns the share of the hash space that the interval spans, from 0 to 1.
func (i Interval) Fraction() float64 {
	if i.IsEmpty() {
		return 0
	}
	return float64(i.End.hash-i.Start.hash) / math.MaxUint64
}

// FindMidpoint returns the bare hash halfway through the interval. It reports false if the
// interval spans fewer than two hashes.
func (i Interval) FindMidpoint() (Position, bool) {
	if i.IsEmpty() || i.End.hash-i.Start.hash < 2 {
		return Position{}, false
	}
	return Position{hash: i.Start.hash + (i.End.hash-i.Start.hash)/2}, true
}

// String formats the interval for logs and error messages.
func (i Interval) String() string { return fmt.Sprintf("[%v, %v)", i.Start, i.End) }

// Segment returns interval index of count contiguous, equal hash intervals that cover the order.
// It requires index < count.
func Segment(index, count uint64) Interval {
	computeBound := func(boundIndex uint64) Position {
		if boundIndex == count {
			return End()
		}
		hash, _ := bits.Div64(boundIndex, 0, count)
		return Position{hash: hash}
	}
	return Interval{Start: computeBound(index), End: computeBound(index + 1)}
}

// ParseSegment parses "I/N" as Segment(I, N).
func ParseSegment(text string) (Interval, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 64)
	count, countErr := strconv.ParseUint(countText, 10, 64)
	if indexErr != nil || countErr != nil || index >= count {
		return Interval{}, fmt.Errorf("invalid segment %.80q: expected I/N with 0 <= I < N", text)
	}
	return Segment(index, count), nil
}

// OfHash returns the interval of all keys with hash.
func OfHash(hash uint64) Interval {
	if hash == math.MaxUint64 {
		return Interval{Start: Position{hash: hash}, End: End()}
	}
	return Interval{Start: Position{hash: hash}, End: Position{hash: hash + 1}}
}

// OfPrefix returns the smallest interval known to hold every key that starts with prefix: a part
// of one hash if prefix contains a whole tag, and otherwise the whole order.
func OfPrefix(prefix []byte) Interval {
	if _, ok := FindTag(prefix); !ok {
		return All()
	}
	// The tag's closing brace is below 0xff, so a byte remains to increment.
	limit := bytes.Clone(prefix)
	for limit[len(limit)-1] == 0xff {
		limit = limit[:len(limit)-1]
	}
	limit[len(limit)-1]++
	hash := HashKey(prefix)
	return Interval{Start: New(hash, prefix), End: New(hash, limit)}
}

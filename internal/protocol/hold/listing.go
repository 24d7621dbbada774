package hold

import (
	"bytes"

	"github.com/telwick/telwick/position"
)

// maxPageWork bounds the bytes of the holds that one page examines.
const maxPageWork = 256 << 10

// Summary identifies a set of holds. That of a union of disjoint sets is the sum of theirs, however partitions divide them.
type Summary struct {
	Count  uint64 `json:"count"`
	Digest uint64 `json:"digest,string"`
}

// Add includes other in s.
func (s *Summary) Add(other Summary) { s.Count, s.Digest = s.Count+other.Count, s.Digest+other.Digest }

// Summarize returns the summary of holds.
func Summarize(holds ...Hold) (summary Summary) {
	var encoded []byte
	for _, h := range holds {
		encoded = Append(encoded[:0], h)
		summary.Add(Summary{1, encodedHold(encoded).computeDigest()})
	}
	return summary
}

// Summarize describes the holds that start in interval, whose End must not precede its Start.
func (t *Table) Summarize(interval position.Interval) (summary Summary) {
	for at, limit := t.seek(interval.Start), t.seek(interval.End); at != limit; {
		end := cursor{chunkIndex: at.chunkIndex + 1}
		if at.chunkIndex == limit.chunkIndex {
			end = limit
		}
		if c := t.chunks[at.chunkIndex]; at.holdIndex == 0 && end.holdIndex == 0 {
			summary.Add(Summary{uint64(len(c.offsets)), c.digest})
		} else {
			for e := range t.iterate(at, end) {
				summary.Add(Summary{1, e.computeDigest()})
			}
		}
		at = end
	}
	return summary
}

// ReadPage returns the encoding of the holds that start in [interval.Start, next), where next is after interval.Start and at most
// interval.End. Unless caseID is empty, it has only the holds of that case.
func (t *Table) ReadPage(interval position.Interval, caseID string) (encoded []byte, next position.Position) {
	work := 0
	var previousKey []byte
	for e := range t.iterate(t.seek(interval.Start), t.seek(interval.End)) {
		if work >= maxPageWork && !bytes.Equal(e.getKey(), previousKey) {
			return encoded, position.FindSeparator(position.OfKey(previousKey), position.OfKey(e.getKey()))
		}
		if caseID == "" || string(e.getCase()) == caseID {
			encoded = append(encoded, e[:e.getSize()]...)
		}
		work, previousKey = work+e.getSize(), e.getKey()
	}
	return encoded, interval.End
}

// CountFrom returns the number of holds that do not start before p. Its time is that of the other holds.
func (t *Table) CountFrom(p position.Position) uint64 {
	return t.getCount() - t.Summarize(position.Interval{End: p}).Count
}

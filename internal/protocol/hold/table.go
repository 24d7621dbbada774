package hold

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/telwick/telwick/position"
)

// Table is an immutable set of holds in the order of Compare. A change shares the unchanged chunks with
// its original, so snapshots, pins and readers copy nothing. The nil table is empty.
type Table struct {
	chunks            []*chunk
	count, memorySize int
}

// NewTable returns the table of holds, which are valid, sorted and distinct.
func NewTable(holds []Hold) *Table { return newTable(buildChunks(holds)) }

func newTable(chunks []*chunk) *Table {
	if len(chunks) == 0 {
		return nil
	}
	t := &Table{chunks: chunks}
	t.countChunks(1, chunks...)
	return t
}

// countChunks adds chunks to the totals, or with a sign of -1 subtracts them.
func (t *Table) countChunks(sign int, chunks ...*chunk) {
	for _, c := range chunks {
		t.count, t.memorySize = t.count+sign*len(c.offsets), t.memorySize+sign*c.getMemorySize()
	}
}

func (t *Table) getCount() uint64 {
	if t == nil {
		return 0
	}
	return uint64(t.count)
}

// ParseTable returns the table that has encodedChunks, in any order. It keeps references to them.
func ParseTable(encodedChunks [][]byte) (_ *Table, err error) {
	chunks := make([]*chunk, len(encodedChunks))
	for i, data := range encodedChunks {
		if chunks[i], err = parseChunk(data); err != nil {
			return nil, fmt.Errorf("decode a chunk of holds: %w", err)
		}
	}
	slices.SortFunc(chunks, compareFirstHolds)
	for i := 1; i < len(chunks); i++ {
		if Compare(chunks[i-1].getLast(), chunks[i].getFirst()) >= 0 {
			return nil, fmt.Errorf("the chunks %d and %d of the holds overlap", i-1, i)
		}
	}
	return newTable(chunks), nil
}

func compareFirstHolds(a, b *chunk) int { return Compare(a.getFirst(), b.getFirst()) }

func (t *Table) listChunks() []*chunk {
	if t == nil {
		return nil
	}
	return t.chunks
}

// AppendHolds appends every hold of t to holds, in order.
func (t *Table) AppendHolds(holds []Hold) []Hold {
	for _, c := range t.listChunks() {
		holds = append(holds, c.listHolds()...)
	}
	return holds
}

// ListEncodedChunks returns the immutable argument of ParseTable. How it divides the holds differs between equal tables.
func (t *Table) ListEncodedChunks() (encodedChunks [][]byte) {
	encodedChunks = slices.Grow(encodedChunks, len(t.listChunks()))
	for _, c := range t.listChunks() {
		encodedChunks = append(encodedChunks, c.data)
	}
	return encodedChunks
}

// VisitChangedChunks calls remove for each encoded chunk that only previous has, and add for each that only t has.
// Of two calls with equal bytes, remove is the first.
func (t *Table) VisitChangedChunks(previous *Table, remove, add func(encodedChunk []byte)) {
	for before, after := previous.listChunks(), t.listChunks(); len(before)+len(after) > 0; {
		switch {
		case len(before) > 0 && len(after) > 0 && before[0] == after[0]:
			before, after = before[1:], after[1:]
		case len(after) == 0 || (len(before) > 0 && compareFirstHolds(before[0], after[0]) <= 0):
			remove(before[0].data)
			before = before[1:]
		default:
			add(after[0].data)
			after = after[1:]
		}
	}
}

// GetMemorySize returns about the bytes that the table takes.
func (t *Table) GetMemorySize() int {
	if t == nil {
		return 0
	}
	return t.memorySize
}

// cursor is the index of a hold, or that of the first hold after the last chunk.
type cursor struct{ chunkIndex, holdIndex int }

// search returns the first hold that starts after hash, or at hash with a Key for which isReached is true. That must be false for the lower keys only.
func (t *Table) search(hash uint64, isReached func(key []byte) bool) cursor {
	isHoldReached := func(e encodedHold) bool {
		holdHash := position.HashKey(e.getKey())
		return holdHash > hash || (holdHash == hash && isReached(e.getKey()))
	}
	chunks := t.listChunks()
	index := sort.Search(len(chunks), func(i int) bool {
		c := chunks[i]
		return c.lastHash > hash || (c.lastHash == hash && isHoldReached(c.getEncoded(len(c.offsets)-1)))
	})
	if index == len(chunks) {
		return cursor{chunkIndex: index}
	}
	return cursor{index, sort.Search(len(chunks[index].offsets), func(i int) bool { return isHoldReached(chunks[index].getEncoded(i)) })}
}

// seek returns the first hold that does not start before p.
func (t *Table) seek(p position.Position) cursor {
	return t.search(p.Hash(), func(key []byte) bool { return p.CompareKey(p.Hash(), key) <= 0 })
}

// iterate yields the holds in [first, limit).
func (t *Table) iterate(first, limit cursor) iter.Seq[encodedHold] {
	return func(yield func(encodedHold) bool) {
		for at := first; at != limit && yield(t.chunks[at.chunkIndex].getEncoded(at.holdIndex)); {
			if at.holdIndex++; at.holdIndex == len(t.chunks[at.chunkIndex].offsets) {
				at = cursor{chunkIndex: at.chunkIndex + 1}
			}
		}
	}
}

// iterateAt yields the holds whose Key is key.
func (t *Table) iterateAt(key []byte) iter.Seq[encodedHold] {
	at := position.OfKey(key)
	return t.iterate(t.seek(at), t.seek(at.Successor()))
}

func (t *Table) countCases(key []byte) (count int) {
	for range t.iterateAt(key) {
		count++
	}
	return count
}

// Covers reports whether one hold covers key or, with isPrefix, every key under it.
func (t *Table) Covers(key []byte, isPrefix bool) bool {
	for prefix := range t.iteratePrefixes(position.HashKey(key), key) {
		if len(prefix) == len(key) && !isPrefix {
			return true
		}
		for first := range t.iterateAt(prefix) {
			if first.isPrefix() {
				return true
			}
			break
		}
	}
	return false
}

// IsSuspendedAt reports whether every hold that covers key is suspended.
func (t *Table) IsSuspendedAt(key []byte) bool {
	for prefix := range t.iteratePrefixes(position.HashKey(key), key) {
		for e := range t.iterateAt(prefix) {
			if (e.isPrefix() || len(prefix) == len(key)) && !e.isSuspended() {
				return false
			}
		}
	}
	return true
}

// iteratePrefixes yields each Key of the holds with hash that is a prefix of key, the longest first. Such a Key lies
// between a prefix and key, so it is also a prefix of the last hold up to key.
func (t *Table) iteratePrefixes(hash uint64, key []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(key) > 0 {
			at := t.search(hash, func(other []byte) bool { return bytes.Compare(other, key) > 0 })
			if at == (cursor{}) {
				return
			}
			if at.holdIndex == 0 {
				at = cursor{at.chunkIndex - 1, len(t.chunks[at.chunkIndex-1].offsets)}
			}
			previous := t.chunks[at.chunkIndex].getEncoded(at.holdIndex - 1).getKey()
			if position.HashKey(previous) != hash {
				return
			}
			if bytes.HasPrefix(key, previous) {
				if !yield(previous) {
					return
				}
				key = previous[:len(previous)-1]
				continue
			}
			commonSize := 0
			for key[commonSize] == previous[commonSize] {
				commonSize++
			}
			key = key[:commonSize]
		}
	}
}

// MayOverlap reports false only if no hold covers a position of interval.
func (t *Table) MayOverlap(interval position.Interval) bool {
	return t != nil && t.seek(position.New(interval.Start.Hash(), nil)) != t.seek(interval.End)
}

// ListInherited returns the prefix holds that start before p and cover it, in order.
func (t *Table) ListInherited(p position.Position) (holds []Hold) {
	for prefix := range t.iteratePrefixes(p.Hash(), []byte(p.Key())) {
		for e := range t.iterateAt(prefix) {
			if e.isPrefix() && len(prefix) < len(p.Key()) {
				holds = append(holds, e.decode(""))
			}
		}
	}
	return Sort(holds)
}

// Clip returns the holds of t that overlap interval.
func (t *Table) Clip(interval position.Interval) *Table {
	first, limit := t.seek(interval.Start), t.seek(interval.End)
	var chunks []*chunk
	for i, c := range t.listChunks() {
		switch {
		case i > first.chunkIndex && i < limit.chunkIndex:
			chunks = append(chunks, c)
		case i == first.chunkIndex || i == limit.chunkIndex || (i < first.chunkIndex && c.hasPrefix && c.lastHash == interval.Start.Hash()):
			chunks = append(chunks, c.replaceHolds(slices.DeleteFunc(c.listHolds(), func(h Hold) bool { return !h.Interval().Overlaps(interval) }))...)
		}
	}
	return newTable(chunks)
}

package job

import (
	"context"
	"iter"
	"slices"
	"sort"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/position"
)

// hold is a distinct key or prefix of the holds file.
type hold struct {
	// position holds the key or the prefix.
	position position.Position
	isPrefix bool
	// lineNumber is that of its first occurrence.
	lineNumber  int
	counts      HoldCounts
	isUnmatched bool
}

// holdIndex finds holds by position and by key.
type holdIndex struct {
	inFileOrder []*hold
	// keys is in position order.
	keys          []*hold
	prefixes      map[string]*hold
	prefixLengths []int
	// prefixIntervals contains every key that a prefix can hold.
	prefixIntervals *position.Set
}

func newHoldIndex(lines []textfile.Hold) *holdIndex {
	index := &holdIndex{prefixes: map[string]*hold{}}
	keys := map[string]*hold{}
	var intervals []position.Interval
	for _, line := range lines {
		known := keys
		if line.IsPrefix {
			known = index.prefixes
		}
		if known[string(line.Key)] != nil {
			continue
		}
		added := &hold{position: position.OfKey(line.Key), isPrefix: line.IsPrefix, lineNumber: line.LineNumber}
		known[added.position.Key()], index.inFileOrder = added, append(index.inFileOrder, added)
		if line.IsPrefix {
			index.prefixLengths, intervals = append(index.prefixLengths, len(line.Key)), append(intervals, position.OfPrefix(line.Key))
		} else {
			index.keys = append(index.keys, added)
		}
	}
	slices.SortFunc(index.keys, func(a, b *hold) int { return a.position.Compare(b.position) })
	slices.Sort(index.prefixLengths)
	index.prefixLengths, index.prefixIntervals = slices.Compact(index.prefixLengths), position.NewSet(intervals...)
	return index
}

// findPrefixesOf yields the prefix holds of key, with one lookup for each distinct prefix length.
func (x *holdIndex) findPrefixesOf(key []byte) iter.Seq[*hold] {
	return func(yield func(*hold) bool) {
		for _, length := range x.prefixLengths {
			if length > len(key) {
				return
			}
			if match := x.prefixes[string(key[:length])]; match != nil && !yield(match) {
				return
			}
		}
	}
}

func (x *holdIndex) hasPrefixOf(key []byte) bool {
	for range x.findPrefixesOf(key) {
		return true
	}
	return false
}

func (x *holdIndex) newKeyCursor(interval position.Interval) *keyHoldCursor {
	findIndex := func(bound position.Position) int {
		return sort.Search(len(x.keys), func(i int) bool { return !x.keys[i].position.Less(bound) })
	}
	return &keyHoldCursor{remaining: x.keys[findIndex(interval.Start):findIndex(interval.End)]}
}

// keyHoldCursor yields key holds as records without values. The zero value is empty.
type keyHoldCursor struct {
	remaining []*hold
	current   *hold
	row       page.Row
}

func (c *keyHoldCursor) Next(context.Context) (*page.Row, error) {
	if len(c.remaining) == 0 {
		return nil, nil
	}
	c.current, c.remaining = c.remaining[0], c.remaining[1:]
	c.row.Hash, c.row.Key = c.current.position.Hash(), append(c.row.Key[:0], c.current.position.Key()...)
	return &c.row, nil
}

func (*keyHoldCursor) Close() {}

package auditjob

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sort"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/position"
)

// Hold is a distinct key or prefix of the holds file.
type Hold struct {
	// rows is not empty, and in the order of the file. Only the first of them may lack other columns.
	rows         []textfile.Hold
	hash         uint64
	counts       HoldCounts
	IsUnmatched  bool
	isUnenforced bool
}

// GetKey returns the held key or prefix.
func (h *Hold) GetKey() string { return h.rows[0].Key }
func (h *Hold) isPrefix() bool { return h.rows[0].IsPrefix }

// GetLineNumber returns the first line of the holds file that names h.
func (h *Hold) GetLineNumber() int32           { return h.rows[0].LineNumber }
func (h *Hold) getPosition() position.Position { return position.New(h.hash, []byte(h.GetKey())) }

// HoldIndex finds holds by position and by key.
type HoldIndex struct {
	InFileOrder []*Hold
	// keys is in position order.
	keys          []*Hold
	prefixes      map[string]*Hold
	prefixLengths []int
	// prefixIntervals contains every key that a prefix can hold.
	prefixIntervals *position.Set
}

// NewHoldIndex indexes rows, and merges those that repeat a key or a prefix.
func NewHoldIndex(rows []textfile.Hold) *HoldIndex {
	index := &HoldIndex{prefixes: map[string]*Hold{}}
	holds, sorted := make([]Hold, len(rows)), make([]*Hold, len(rows))
	for i := range rows {
		holds[i] = Hold{rows: rows[i : i+1 : i+1], hash: position.HashKey([]byte(rows[i].Key))}
		sorted[i] = &holds[i]
	}
	slices.SortFunc(sorted, func(a, b *Hold) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return cmp.Or(cmp.Compare(a.GetKey(), b.GetKey()), cmp.Compare(a.GetLineNumber(), b.GetLineNumber()))
	})
	index.keys = sorted[:0]
	var intervals []position.Interval
	for _, h := range sorted {
		switch first := index.findEarlier(h); {
		case first != nil:
			if columns := h.rows[0].Columns; columns != "" && columns != first.rows[len(first.rows)-1].Columns {
				first.rows = append(first.rows, h.rows[0])
			}
			h.rows = nil
		case h.isPrefix():
			index.prefixes[h.GetKey()] = h
			index.prefixLengths, intervals = append(index.prefixLengths, len(h.GetKey())), append(intervals, position.OfPrefix([]byte(h.GetKey())))
		default:
			index.keys = append(index.keys, h)
		}
	}
	index.InFileOrder = make([]*Hold, 0, len(index.keys)+len(index.prefixes))
	for i := range holds {
		if holds[i].rows != nil {
			index.InFileOrder = append(index.InFileOrder, &holds[i])
		}
	}
	slices.Sort(index.prefixLengths)
	index.prefixLengths, index.prefixIntervals = slices.Compact(index.prefixLengths), position.NewSet(intervals...)
	return index
}

// findEarlier returns the hold that h repeats, or nil. It requires that holds are added in position order.
func (x *HoldIndex) findEarlier(h *Hold) *Hold {
	if h.isPrefix() {
		return x.prefixes[h.GetKey()]
	}
	if last := len(x.keys) - 1; last >= 0 && x.keys[last].GetKey() == h.GetKey() {
		return x.keys[last]
	}
	return nil
}

// FindPrefixesOf yields the prefix holds of key, with one lookup for each distinct prefix length.
func (x *HoldIndex) FindPrefixesOf(key []byte) iter.Seq[*Hold] {
	return func(yield func(*Hold) bool) {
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

// HasPrefixOf reports whether a prefix hold covers key.
func (x *HoldIndex) HasPrefixOf(key []byte) bool {
	for range x.FindPrefixesOf(key) {
		return true
	}
	return false
}

// NewKeyCursor returns the key holds in interval, without the prefix holds.
func (x *HoldIndex) NewKeyCursor(interval position.Interval) *KeyHoldCursor {
	findIndex := func(bound position.Position) int {
		return sort.Search(len(x.keys), func(i int) bool { return !x.keys[i].getPosition().Less(bound) })
	}
	return &KeyHoldCursor{remaining: x.keys[findIndex(interval.Start):findIndex(interval.End)]}
}

// KeyHoldCursor yields key holds as records without values. The zero value is empty.
type KeyHoldCursor struct {
	remaining []*Hold
	current   *Hold
	row       page.Row
}

// Next implements job.Cursor.
func (c *KeyHoldCursor) Next(context.Context) (*page.Row, error) {
	if len(c.remaining) == 0 {
		return nil, nil
	}
	c.current, c.remaining = c.remaining[0], c.remaining[1:]
	c.row.Hash, c.row.Key = c.current.hash, append(c.row.Key[:0], c.current.GetKey()...)
	return &c.row, nil
}

// Close implements job.Cursor.
func (*KeyHoldCursor) Close() {}

// AdvanceTo returns the hold of the key of row, or nil. Calls must be in position order.
func (c *KeyHoldCursor) AdvanceTo(row *page.Row) *Hold {
	for ; len(c.remaining) > 0; c.remaining = c.remaining[1:] {
		switch next := c.remaining[0]; {
		case next.hash > row.Hash || (next.hash == row.Hash && next.GetKey() > string(row.Key)):
			return nil
		case next.GetKey() == string(row.Key):
			return next
		}
	}
	return nil
}

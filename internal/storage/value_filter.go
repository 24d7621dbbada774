package storage

import (
	"bytes"
	"slices"
	"sync"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
)

// maxFilterTables covers the file of a segment and its recent writes. Values of further tables are decoded.
const maxFilterTables = 4

var searchers = sync.Pool{New: func() any { return new(symbols.Searcher) }}

// valueFilter selects the rows of one page whose values contain text. It decodes only the values whose codes may match.
type valueFilter struct {
	text      []byte
	tables    []*symbols.Table
	searchers [maxFilterTables]*symbols.Searcher
}

// isSelected judges row, which is the current row of c and a record.
func (f *valueFilter) isSelected(c *cursor, row *block.Row) (bool, error) {
	if len(f.text) == 0 || row.ValueSize < len(f.text) {
		return len(f.text) == 0, nil
	}
	codes, table, err := c.current.getCodes(row)
	if err != nil {
		return false, err
	}
	if searcher := f.findSearcher(table); searcher != nil && !searcher.MayContain(codes) {
		return false, nil
	}
	if err := c.loadValue(); err != nil {
		return false, err
	}
	return bytes.Contains(row.Value, f.text), nil
}

// findSearcher returns nil for a nil table, and beyond maxFilterTables.
func (f *valueFilter) findSearcher(table *symbols.Table) *symbols.Searcher {
	index := slices.Index(f.tables, table)
	if index < 0 {
		if table == nil || len(f.tables) == maxFilterTables {
			return nil
		}
		index, f.tables = len(f.tables), append(f.tables, table)
		f.searchers[index] = searchers.Get().(*symbols.Searcher)
		f.searchers[index].Reset(table, f.text)
	}
	return f.searchers[index]
}

func (f *valueFilter) release() {
	for index := range f.tables {
		searchers.Put(f.searchers[index])
	}
}

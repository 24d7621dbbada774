package storage

import (
	"slices"
	"time"

	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/deltastore"
)

const (
	// A shorter value seldom repays deltastore.EncodedRowOverhead.
	minEncodedValueSize = 32
	// maxEncodingSize bounds the bytes of values that a commit encodes, to about 0.5 ms.
	maxEncodingSize = 128 << 10
)

// rowEncoder gives a new row the symbol table of its segment's file, so that pages and the next rewrite copy it. Most rows arrive
// with that table. Any row may stay as it is, which only costs time and space. It is safe for concurrent use.
type rowEncoder struct {
	reader   *recordReader
	matchers *matcherCache
}

// findTable returns the table for row, or nil if row is to stay as it is. It does no I/O.
func (e *rowEncoder) findTable(row *batchRow) *symbols.Table {
	if row.keyspace != KeyspaceData || row.ValueSize < minEncodedValueSize || row.ValueSize > e.reader.maxSymbolValueSize {
		return nil
	}
	table, isLoaded := e.findFileTable(row)
	if !isLoaded && row.Table == nil {
		return e.reader.getSharedTableSource().GetTable()
	}
	if table != nil && row.Table != nil && table.ID() == row.Table.ID() {
		return nil
	}
	return table
}

func (e *rowEncoder) findFileTable(row *batchRow) (table *symbols.Table, isLoaded bool) {
	segments := e.reader.table
	segments.mutex.RLock()
	defer segments.mutex.RUnlock()
	if file := segments.locateSegment(row.keyspace, row.Hash, row.Key).file; file != nil {
		return file.GetLoadedTable()
	}
	return nil, true
}

// encodingPass encodes a sequence of rows, most of which share their table.
type encodingPass struct {
	matchers *matcherCache
	// table and matcher are the result of findMatcher for fileTable.
	fileTable, table *symbols.Table
	matcher          *symbols.Matcher
	// buffer is the unused rest of the memory of the encoded values.
	buffer, decodedValue []byte
}

// encodeRow encodes the value of row, which may have codes of another table, unless that saves nothing.
func (p *encodingPass) encodeRow(row *batchRow, fileTable *symbols.Table) {
	if previous := p.matcher; fileTable != p.fileTable {
		p.fileTable = fileTable
		p.table, p.matcher = p.matchers.findMatcher(fileTable, time.Now())
		if p.matcher != nil && p.matcher != previous {
			p.matcher.Prefetch()
		}
	}
	raw := row.Row
	if p.matcher == nil || raw.DecodeValue(&p.decodedValue) != nil {
		return
	}
	// Each row needs spare capacity of its raw size, and keeps only its encoded size.
	if cap(p.buffer) < row.ValueSize+symbols.EncodeSlack {
		p.buffer = make([]byte, 0, 4*row.ValueSize+symbols.EncodeSlack)
	}
	encoded, isSmaller := p.matcher.AppendEncoded(p.buffer, raw.Value)
	if isSmaller && len(encoded)+deltastore.EncodedRowOverhead < row.ValueSize {
		row.Value, row.Table, p.buffer = slices.Clip(encoded), p.table, encoded[len(encoded):]
	}
}

// encodeRows gives up to maxEncodingSize bytes of values the tables of their files, without I/O, and returns rows.
func (e *rowEncoder) encodeRows(rows []batchRow) []batchRow {
	pass := encodingPass{matchers: e.matchers}
	for i, size := 0, 0; i < len(rows) && size < maxEncodingSize; i++ {
		if table := e.findTable(&rows[i]); table != nil {
			pass.encodeRow(&rows[i], table)
			size += rows[i].ValueSize
		}
	}
	return rows
}

// loadSymbolTables returns the symbol tables of the readable files.
func (t *segmentTable) loadSymbolTables() (tables []*symbols.Table) {
	for _, s := range t.listKeyspace(KeyspaceData) {
		if s.file == nil {
			continue
		}
		if table, err := s.file.LoadTable(); err == nil && table != nil {
			tables = append(tables, table)
		}
	}
	return tables
}

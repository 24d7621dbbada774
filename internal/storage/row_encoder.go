package storage

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/internal/storage/deltastore"
)

const (
	// A shorter value seldom repays deltastore.EncodedRowOverhead.
	minEncodedValueSize = 32
	// maxInlineEncodingSize bounds the bytes of values that a commit encodes by itself, to about 0.3 ms.
	maxInlineEncodingSize = 32 << 10
)

// rowEncoder encodes the value of a new row with the symbol table of its segment's file, so that pages and
// the next rewrite copy it. Any row may stay raw, which only costs time and space. It is safe for concurrent use.
type rowEncoder struct {
	reader   *recordReader
	matchers *matcherCache
}

// acquireFile returns the file of the segment of row, or nil if row is not to be encoded.
func (e *rowEncoder) acquireFile(row *batchRow) *blockfile.File {
	if row.Table != nil || row.keyspace != KeyspaceData || row.ValueSize < minEncodedValueSize || row.ValueSize > e.reader.maxSymbolValueSize {
		return nil
	}
	table := e.reader.table
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	file := table.locateSegment(row.keyspace, row.Hash, row.Key).file
	file.Acquire()
	return file
}

// findLoadedTable returns the table for row, or nil. It is not known if finding it would need I/O.
func (e *rowEncoder) findLoadedTable(row *batchRow) (table *symbols.Table, isKnown bool) {
	file := e.acquireFile(row)
	if file == nil {
		return nil, true
	}
	defer file.Release()
	return file.GetLoadedTable()
}

// loadTable returns the table for row, or nil.
func (e *rowEncoder) loadTable(row *batchRow) *symbols.Table {
	file := e.acquireFile(row)
	if file == nil {
		return nil
	}
	defer file.Release()
	table, _ := file.LoadTable() // The readers of the file report an error.
	return table
}

// encodingPass encodes a sequence of rows, most of which share their table.
type encodingPass struct {
	matchers *matcherCache
	// table and matcher are the result of findMatcher for fileTable.
	fileTable, table *symbols.Table
	matcher          *symbols.Matcher
	// buffer is the unused rest of the memory of the encoded values.
	buffer []byte
}

// encodeRow encodes the value of row, unless fileTable is nil or that saves nothing.
func (p *encodingPass) encodeRow(row *batchRow, fileTable *symbols.Table) {
	if fileTable == nil {
		return
	}
	if previous := p.matcher; fileTable != p.fileTable {
		p.fileTable = fileTable
		p.table, p.matcher = p.matchers.findMatcher(fileTable, time.Now())
		if p.matcher != nil && p.matcher != previous {
			p.matcher.Prefetch()
		}
	}
	if p.matcher == nil {
		return
	}
	// Each row needs spare capacity of its raw size, and keeps only its encoded size.
	if cap(p.buffer) < row.ValueSize+symbols.EncodeSlack {
		p.buffer = make([]byte, 0, 4*row.ValueSize+symbols.EncodeSlack)
	}
	encoded, isSmaller := p.matcher.AppendEncoded(p.buffer, row.Value)
	if isSmaller && len(encoded)+deltastore.EncodedRowOverhead < row.ValueSize {
		row.Value, row.Table, p.buffer = slices.Clip(encoded), p.table, encoded[len(encoded):]
	}
}

// encodeInline encodes raw rows up to maxInlineEncodingSize, without I/O.
func (e *rowEncoder) encodeInline(rows []batchRow) {
	if len(rows) == 0 {
		return
	}
	pass := encodingPass{matchers: e.matchers}
	for i, size := 0, 0; i < len(rows) && size < maxInlineEncodingSize; i++ {
		if row := &rows[i]; row.Table == nil {
			table, _ := e.findLoadedTable(row)
			pass.encodeRow(row, table)
			size += int(computeRowWork(&row.Row))
		}
	}
}

// EncodingTask encodes copies of the rows of a batch, which stays usable meanwhile. The commit takes the
// rows that are ready, and cancels the rest.
type EncodingTask struct {
	encoder *rowEncoder
	// encodeRows owns the rows from finishedCount on, and the batch the others.
	rows                  []batchRow
	finishedCount         atomic.Int32
	isCancelled, hasEnded atomic.Bool
}

// NewEncodingTask returns a task for the rows of the batch, or nil if it has one already or needs none. It does
// no I/O. The keys and values must stay unchanged until the task has run, even after a commit.
func (b *Batch) NewEncodingTask() *EncodingTask {
	if b.encoding != nil || len(b.rows) == 0 {
		return nil
	}
	for i := range b.rows {
		if table, isKnown := b.encoder.findLoadedTable(&b.rows[i]); table != nil || !isKnown {
			b.encoding = &EncodingTask{encoder: b.encoder, rows: slices.Clone(b.rows)}
			break
		}
	}
	return b.encoding
}

// IsEncoding reports whether the batch has a task that has not ended.
func (b *Batch) IsEncoding() bool { return b.encoding != nil && !b.encoding.hasEnded.Load() }

// RunEncodingTasks does tasks, which belong to one engine, in one background slice. Any goroutine may call it.
func RunEncodingTasks(tasks ...*EncodingTask) {
	reader := tasks[0].encoder.reader
	// An error means that the store has stopped.
	_ = reader.runner.runSlice(reader.deltas.Context(), KeyspaceData, admission.ClassCompaction, func() error {
		pass := encodingPass{matchers: tasks[0].encoder.matchers}
		for _, task := range tasks {
			task.encodeRows(&pass)
		}
		return nil
	})
	for _, task := range tasks {
		task.hasEnded.Store(true)
	}
}

func (t *EncodingTask) encodeRows(pass *encodingPass) {
	rows := selectLastRows(t.rows)
	for i := 0; i < len(rows) && !t.isCancelled.Load(); i++ {
		pass.encodeRow(&rows[i], t.encoder.loadTable(&rows[i]))
		t.finishedCount.Store(int32(i + 1))
		t.encoder.reader.runner.yieldIfDue()
	}
}

// prepareRows returns the rows to commit, in position order and as far as possible encoded.
func (b *Batch) prepareRows() []batchRow {
	if task := b.encoding; task != nil {
		task.isCancelled.Store(true)
		for _, row := range task.rows[:task.finishedCount.Load()] {
			b.rows[row.index] = row
		}
	}
	rows := selectLastRows(b.rows)
	b.encoder.encodeInline(rows)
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

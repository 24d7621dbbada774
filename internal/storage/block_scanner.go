package storage

import (
	"sync"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/position"
)

// blockScanner steps through the blocks of one segment together with its delta rows. It tells the
// blocks that may leave the node as they are stored from those that may hold a dead record.
type blockScanner struct {
	segment  *segment
	interval position.Interval
	index    *blockfile.Index
	// The blocks in [first, limit) overlap interval.
	first, limit int
	blocks       blockSource
	deltas       *cursor
	// deltaRow is the next row of deltas, or nil.
	deltaRow *block.Row
	splicer  *splicer
	// hasChanges is true if a delta row has touched the last spliced block.
	hasChanges bool
}

// splicer is the pooled memory for copying blocks. It writes column blocks until useTable.
type splicer struct {
	block.Splicer
	usage symbols.Usage
}

// A splicer has only the MinLZ codec, which holds no channel, so it may move between synctest bubbles.
var splicers = sync.Pool{New: func() any { return &splicer{Splicer: block.Splicer{Encoder: block.Encoder{Codec: blockCodec}}} }}

func acquireSplicer() *splicer {
	s := splicers.Get().(*splicer)
	clear(s.usage[:])
	return s
}

// useTable selects table, which may be nil, and collects the written codes in usage.
func (s *splicer) useTable(table *symbols.Table) {
	s.Table, s.AddedUsage, s.CopiedUsage = table, &s.usage, &s.usage
}

func (s *splicer) release() {
	s.Table, s.Cache = nil, nil
	s.StoresRaw = false
	splicers.Put(s)
}

// openBlockScanner requires that s has a file and contains interval.
func (v *View) openBlockScanner(s *segment, interval position.Interval) (*blockScanner, error) {
	scanner := &blockScanner{segment: s, interval: interval, deltas: v.openDeltaCursor(interval), splicer: acquireSplicer()}
	scanner.splicer.MaxSymbolValueSize = v.reader.maxSymbolValueSize
	err := scanner.blocks.reset(scanner.deltas.getReader(), s.file, interval)
	if err == nil {
		scanner.index = scanner.blocks.reader.GetIndex()
		scanner.first, scanner.limit = scanner.index.FindRange(interval)
		scanner.deltaRow, err = scanner.deltas.next()
	}
	if err != nil {
		scanner.close()
		return nil, err
	}
	return scanner, nil
}

func (s *blockScanner) close() {
	s.deltas.close()
	s.splicer.release()
}

// getEnd returns the end of the part of the interval that a block covers.
func (s *blockScanner) getEnd(blockIndex int) position.Position {
	return position.Min(s.index.GetBound(blockIndex+1), s.interval.End)
}

// isClean reports whether every record of a block is live and inside the interval, and no delta row
// is between its bounds. Each earlier block must have been clean or spliced.
func (s *blockScanner) isClean(blockIndex int) bool {
	bounds := s.index.GetBounds(blockIndex)
	if !s.segment.isCut() {
		bounds = bounds.Intersect(s.segment.span.Interval)
	}
	return bounds.Intersect(s.interval) == bounds && !s.hasDeltaRowBefore(bounds.End)
}

func (s *blockScanner) hasDeltaRowBefore(end position.Position) bool {
	return s.deltaRow != nil && end.CompareKey(s.deltaRow.Hash, s.deltaRow.Key) > 0
}

// getBlockKind describes the last opened block.
func (s *blockScanner) getBlockKind() block.Kind {
	return s.blocks.reader.GetDecoder().Header().Kind
}

// spliceOpenBlock appends to dst the records of the open block that are in the interval. apply passes to the splicer
// each delta row between the block's bounds, deletion markers included. An error ends the use of the scanner.
func (s *blockScanner) spliceOpenBlock(dst []byte, apply func(*block.Row) error) ([]byte, error) {
	kept := s.interval
	if bounds := s.index.GetBounds(s.blocks.current); bounds.Intersect(kept) == bounds {
		kept = position.All() // This needs no search.
	}
	err := s.blocks.wrapError(s.blocks.reader.StartSplice(&s.splicer.Splicer, dst, kept))
	end := s.getEnd(s.blocks.current)
	s.hasChanges = s.hasDeltaRowBefore(end)
	for err == nil && s.hasDeltaRowBefore(end) {
		err = apply(s.deltaRow)
		if err == nil {
			s.deltaRow, err = s.deltas.next()
		}
	}
	if err != nil {
		return dst, err
	}
	dst, err = s.splicer.Finish()
	s.deltas.view.reader.runner.yieldIfDue()
	return dst, err
}

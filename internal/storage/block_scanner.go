package storage

import (
	"github.com/telwick/telwick/internal/encoding/block"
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
}

// openBlockScanner requires that s has a file and contains interval.
func (v *View) openBlockScanner(s *segment, interval position.Interval) (*blockScanner, error) {
	scanner := &blockScanner{segment: s, interval: interval, deltas: v.openDeltaCursor(interval)}
	err := scanner.blocks.reset(scanner.deltas.getReader(), s.file, interval)
	if err == nil {
		scanner.index = scanner.blocks.reader.GetIndex()
		scanner.first, scanner.limit = scanner.index.FindRange(interval)
		scanner.deltaRow, err = scanner.deltas.next()
	}
	if err != nil {
		scanner.deltas.close()
		return nil, err
	}
	return scanner, nil
}

// getEnd returns the end of the part of the interval that a block covers.
func (s *blockScanner) getEnd(blockIndex int) position.Position {
	return position.Min(s.index.GetBound(blockIndex+1), s.interval.End)
}

// isClean reports whether every record of a block is live and inside the interval, and no delta row
// is between its bounds. Each earlier block must have been clean or merged.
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

// mergeBlock visits, in order, the live records of a block and the delta rows between its bounds,
// deletion markers included. An error of visitDeltaRow ends the use of the scanner.
func (s *blockScanner) mergeBlock(blockIndex int, visitRecord func(*block.Row), visitDeltaRow func(*block.Row) error) error {
	if err := s.blocks.enterBlock(blockIndex); err != nil {
		return err
	}
	err := s.blocks.loadValue()
	records := s.blocks.rows
	for end := s.getEnd(blockIndex); err == nil && s.hasDeltaRowBefore(end); {
		for ; len(records) > 0 && records[0].Compare(s.deltaRow) < 0; records = records[1:] {
			visitRecord(&records[0])
		}
		if len(records) > 0 && records[0].Compare(s.deltaRow) == 0 {
			records = records[1:]
		}
		if err = visitDeltaRow(s.deltaRow); err == nil {
			s.deltaRow, err = s.deltas.next()
		}
	}
	if err != nil {
		return err
	}
	for i := range records {
		visitRecord(&records[i])
	}
	s.deltas.view.reader.runner.yieldIfDue()
	return nil
}

package storage

import (
	"errors"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/position"
)

// maxSearchedBlocks and maxSearchedDeltaBytes bound the work of a change page with few changes.
const (
	maxSearchedBlocks     = 512
	maxSearchedDeltaBytes = 8 << 20
)

// versionSearch finds the changes of one segment from the versions of all its records. In a symbol block
// it decodes only the records that it sends, and the keys that locate the delta rows.
type versionSearch struct {
	builder *changeBuilder
	blocks  blockSource
	deltas  *cursor
	// deltaRow is the next row of deltas, or nil.
	deltaRow *block.Row
	// The records of the open block in [first, index) are consumed, and those in [index, limit) remain.
	first, index, limit int
	// bounds is the part of the page that the open block covers.
	bounds position.Interval
	// lastDelta is the last delta row that was consumed inside bounds. Without one, its key is empty.
	lastDelta               block.Row
	recordCount, deltaBytes int64
}

func (b *changeBuilder) searchSegment() (next position.Position, err error) {
	segment := b.view.segments[0]
	interval := b.view.span.Interval.Intersect(segment.span.Interval)
	s := versionSearch{builder: b, deltas: b.view.openDeltaCursor(interval), bounds: interval}
	defer s.deltas.close()
	s.deltaRow, err = s.deltas.next()
	switch {
	case err != nil:
	case segment.file == nil:
		err = s.mergeBlock()
	default:
		err = s.searchFile(segment, interval)
	}
	segment.scannedBytes.Add(s.deltas.getDeltaReadBytes())
	if errors.Is(err, errPageFull) {
		return s.findEnd()
	}
	return s.bounds.End, err
}

func (s *versionSearch) searchFile(segment *segment, interval position.Interval) error {
	reader := s.deltas.getReader()
	if err := s.blocks.reset(reader, segment.file, interval); err != nil {
		return err
	}
	first, limit := reader.GetIndex().FindRange(interval)
	limit, loadedLimit := min(limit, first+maxSearchedBlocks), first
	for s.blocks.current = first; s.blocks.current < limit; s.blocks.current++ {
		if s.blocks.current == loadedLimit {
			loadedLimit = reader.LoadBlocks(loadedLimit, limit, s.deltas.view.reader.runner.waitForDisk)
		}
		bounds := reader.GetIndex().GetBounds(s.blocks.current)
		err := reader.OpenKeySection(s.blocks.current)
		s.bounds, s.first, s.limit = bounds.Intersect(interval), 0, reader.GetDecoder().Header().RecordCount
		if err == nil && s.bounds != bounds {
			s.first, s.limit, err = reader.GetDecoder().FindRange(interval)
		}
		if err != nil {
			return s.blocks.wrapError(err)
		}
		if s.blocks.current == first && s.builder.changes.AcceptsUnchanged && s.isBlockMostlyChanged() {
			return errDenseChanges
		}
		s.index, s.lastDelta.Key = s.first, s.lastDelta.Key[:0]
		if err := s.mergeBlock(); err != nil {
			return err
		}
		s.deltas.view.reader.runner.yieldIfDue()
	}
	return nil
}

// isBlockMostlyChanged finds most dense pages before any record is decoded.
func (s *versionSearch) isBlockMostlyChanged() bool {
	changedCount := 0
	for index := s.first; index < s.limit; index++ {
		if s.blocks.reader.GetDecoder().GetVersion(index) >= s.builder.changes.SinceVersion {
			changedCount++
		}
	}
	return changedCount >= densitySampleCount/4 && 2*changedCount > s.limit-s.first
}

// mergeBlock consumes the records and the delta rows in bounds.
func (s *versionSearch) mergeBlock() (err error) {
	for s.hasDeltaRow() {
		index, isReplaced := s.index, false
		if s.index < s.limit {
			index, isReplaced, err = s.blocks.reader.GetDecoder().SearchRow(s.index, s.limit, s.deltaRow)
		}
		if err != nil {
			return s.blocks.wrapError(err)
		}
		if err := s.consumeRecords(index); err != nil {
			return err
		}
		if err := s.consumeDeltaRow(); err != nil {
			return err
		}
		if isReplaced {
			s.index++
		}
	}
	return s.consumeRecords(s.limit)
}

func (s *versionSearch) hasDeltaRow() bool {
	return s.deltaRow != nil && s.bounds.End.CompareKey(s.deltaRow.Hash, s.deltaRow.Key) > 0
}

func (s *versionSearch) consumeRecords(limit int) (err error) {
	b, needsKeys := s.builder, s.builder.needsUnchangedKeys()
	for ; s.index < limit; s.index++ {
		var row *block.Row
		s.recordCount++
		switch version := s.blocks.reader.GetDecoder().GetVersion(s.index); {
		case version >= b.changes.SinceVersion:
			row, err = s.blocks.reader.ReadRecord(s.index)
		case needsKeys:
			row, err = s.blocks.reader.GetDecoder().DecodeKey(s.index)
		default:
			if err := b.addUnchanged(nil, version); err != nil {
				return err
			}
			continue
		}
		if err != nil {
			return s.blocks.wrapError(err)
		}
		if err := s.addRow(row); err != nil {
			return err
		}
	}
	return nil
}

func (s *versionSearch) consumeDeltaRow() (err error) {
	row := s.deltaRow
	if s.deltaBytes > maxSearchedDeltaBytes {
		return errPageFull
	}
	if row.Version != 0 {
		s.recordCount++
		if err := s.addRow(row); err != nil {
			return err
		}
	}
	s.deltaBytes += computeRowWork(row)
	s.lastDelta.Hash, s.lastDelta.Key = row.Hash, append(s.lastDelta.Key[:0], row.Key...)
	s.deltaRow, err = s.deltas.next()
	return err
}

// addRow adds a live record, which has its value if it is a change.
func (s *versionSearch) addRow(row *block.Row) error {
	b := s.builder
	switch {
	case row.Version < b.changes.SinceVersion:
		return b.addUnchanged(row.Key, row.Version)
	case b.changes.AcceptsUnchanged && b.usage.recordCount == densitySampleCount && s.recordCount < denseChangeRatio*densitySampleCount:
		return errDenseChanges
	}
	return b.addRecord(row)
}

// findEnd returns a position between the consumed rows and the others.
func (s *versionSearch) findEnd() (position.Position, error) {
	if s.index == s.first && len(s.lastDelta.Key) == 0 {
		return s.bounds.Start, nil
	}
	last, next := position.Start(), position.End()
	if len(s.lastDelta.Key) > 0 {
		last = s.lastDelta.Position()
	}
	if s.hasDeltaRow() {
		next = s.deltaRow.Position()
	}
	for index := max(s.first, s.index-1); index < min(s.limit, s.index+1); index++ {
		row, err := s.blocks.reader.GetDecoder().DecodeKey(index)
		switch {
		case err != nil:
			return next, s.blocks.wrapError(err)
		case index < s.index:
			last = position.Max(last, row.Position())
		default:
			next = position.Min(next, row.Position())
		}
	}
	return position.FindSeparator(last, next), nil
}

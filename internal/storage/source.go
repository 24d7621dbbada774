package storage

import (
	"fmt"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/internal/storage/compaction"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// unreadableError names the interval that a failed read could not cover.
type unreadableError struct {
	interval position.Interval
	cause    error
	// isInDelta is false if only the file is unreadable.
	isInDelta bool
}

func newUnreadableError(interval position.Interval, cause error) error {
	if cause == nil {
		return nil
	}
	return &unreadableError{interval: interval, cause: storeerr.Classify(cause)}
}

func (e *unreadableError) Error() string { return fmt.Sprintf("read %v: %v", e.interval, e.cause) }

func (e *unreadableError) Unwrap() error { return e.cause }

// source yields rows in position order.
type source interface {
	// next returns the next row, or nil at the end. The row is valid until the following call.
	next() (*block.Row, error)
	// loadValue sets the value of the last row.
	loadValue() error
	// getCodes returns the stored value of row, which is the last one, and its table, or a nil table if that value is not encoded.
	getCodes(row *block.Row) ([]byte, *symbols.Table, error)
}

// deltaSource yields the rows of one delta.
type deltaSource struct {
	// keepsEncoded leaves the decoding of values to loadValue.
	keepsEncoded bool
	rows         deltastore.RowIterator
	interval     position.Interval
	// readRows counts the rows that next has returned.
	readRows *compaction.RowTotals
}

func (s *deltaSource) next() (*block.Row, error) {
	row, err := s.rows.Next()
	if row != nil && !s.keepsEncoded {
		err = s.rows.DecodeValue()
	}
	if err != nil {
		return nil, s.wrapError(err)
	}
	if row != nil {
		s.readRows.AddRow(computeRowWork(row))
	}
	return row, nil
}

func (s *deltaSource) loadValue() error { return s.wrapError(s.rows.DecodeValue()) }

func (s *deltaSource) getCodes(row *block.Row) ([]byte, *symbols.Table, error) {
	return row.Value, row.Table, nil
}

func (s *deltaSource) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return &unreadableError{interval: s.interval, cause: err, isInDelta: true}
}

// blockSource yields the records of a file. It decodes values on demand: singly in a symbol block, and
// otherwise for the whole block.
type blockSource struct {
	reader   *blockfile.Reader
	interval position.Interval
	// current is the index of the current block, and limit follows the last one.
	current, limit int
	// rows are the records of the current block that next has yet to return, from the index nextIndex.
	rows                        []block.Row
	nextIndex                   int
	hasValues, hasCheckedValues bool
}

func (s *blockSource) reset(reader *blockfile.Reader, file *blockfile.File, interval position.Interval) error {
	first, limit, err := reader.Reset(file, interval)
	*s = blockSource{reader: reader, interval: interval, current: first - 1, limit: limit}
	return newUnreadableError(interval, err)
}

func (s *blockSource) next() (*block.Row, error) {
	for len(s.rows) == 0 {
		if s.current+1 == s.limit {
			return nil, nil
		}
		if err := s.enterBlock(s.current + 1); err != nil {
			return nil, err
		}
	}
	row := &s.rows[0]
	s.rows, s.nextIndex = s.rows[1:], s.nextIndex+1
	return row, nil
}

// openBlock makes a block current without decoding its rows.
func (s *blockSource) openBlock(blockIndex int) error {
	s.current, s.rows = blockIndex, nil
	return s.wrapError(s.reader.OpenBlock(blockIndex))
}

// openKeySection is openBlock without reading the values.
func (s *blockSource) openKeySection(blockIndex int) error {
	s.current, s.rows = blockIndex, nil
	return s.wrapError(s.reader.OpenKeySection(blockIndex))
}

func (s *blockSource) enterBlock(blockIndex int) error {
	s.current, s.rows, s.hasValues, s.hasCheckedValues = blockIndex, nil, false, false
	rows, err := s.reader.ReadKeys(blockIndex)
	if err != nil {
		return s.wrapError(err)
	}
	first, limit, err := s.reader.GetDecoder().FindRange(s.interval)
	s.rows, s.nextIndex = rows[first:limit], first
	return s.wrapError(err)
}

// checkValues verifies the value column of the current block once.
func (s *blockSource) checkValues() error {
	if s.hasCheckedValues {
		return nil
	}
	err := s.reader.CheckValues()
	s.hasCheckedValues = err == nil
	return s.wrapError(err)
}

// copyRow adds the last row to encoder as it is stored. It requires encoder.CanCopy.
func (s *blockSource) copyRow(encoder *block.Encoder) error {
	if err := s.checkValues(); err != nil {
		return err
	}
	encoder.Copy(s.reader.GetDecoder(), s.nextIndex-1, s.nextIndex)
	return nil
}

func (s *blockSource) loadValue() error {
	if s.hasValues {
		return nil
	}
	if s.reader.GetDecoder().Header().Kind == block.KindSymbols {
		if err := s.checkValues(); err != nil {
			return err
		}
		return s.wrapError(s.reader.DecodeSymbolValue(s.nextIndex - 1))
	}
	err := s.reader.DecodeValues()
	s.hasValues = err == nil
	return s.wrapError(err)
}

func (s *blockSource) getCodes(row *block.Row) ([]byte, *symbols.Table, error) {
	decoder := s.reader.GetDecoder()
	if decoder.Header().Kind != block.KindSymbols {
		return nil, nil, nil
	}
	if err := s.checkValues(); err != nil {
		return nil, nil, err
	}
	if stored := decoder.GetStoredValue(s.nextIndex - 1); len(stored) != row.ValueSize {
		return stored, decoder.Table, nil
	}
	return nil, nil, nil
}

func (s *blockSource) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return newUnreadableError(s.reader.GetIndex().GetBounds(s.current).Intersect(s.interval), err)
}

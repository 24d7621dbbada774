package storage

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// maxReadSize bounds one read of a block file. Reads start at one block and double up to it, so
// that a small page reads little and a cold scan reads much.
const maxReadSize = 512 << 10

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
	next() (*page.Row, error)
	// loadValue sets the value of the last row.
	loadValue() error
}

// Most of what a page spends on a delta row does not depend on its size, and a large value costs
// little more to send from a delta than from a file. Beyond largeRowWork, only one byte in
// largeRowDiscount counts towards a rewrite.
const largeRowWork, largeRowDiscount = 4 << 10, 16

// deltaSource yields the rows of one delta.
type deltaSource struct {
	iterator  *pebble.Iterator
	interval  position.Interval
	isStarted bool
	row       page.Row
	readBytes int64
}

func (s *deltaSource) reset(iterator *pebble.Iterator, d *delta, interval position.Interval) {
	iterator.SetBounds(encodeRowBounds(d.generation, interval))
	*s = deltaSource{iterator: iterator, interval: interval}
}

func (s *deltaSource) next() (*page.Row, error) {
	var isValid bool
	if s.isStarted {
		// The whole key is its prefix. Unlike Next, this seeks past the old versions of a hot key.
		isValid = s.iterator.NextPrefix()
	} else {
		isValid, s.isStarted = s.iterator.First(), true
	}
	if !isValid {
		return nil, s.wrapError(s.iterator.Error())
	}
	if err := decodeIteratorRow(s.iterator, &s.row); err != nil {
		return nil, s.wrapError(err)
	}
	work := computeRowWork(&s.row)
	s.readBytes += min(work, largeRowWork+work/largeRowDiscount)
	return &s.row, nil
}

func (s *deltaSource) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return &unreadableError{interval: s.interval, cause: storeerr.Classify(err), isInDelta: true}
}

func (*deltaSource) loadValue() error { return nil }

// blockSource yields the records of a file. It decompresses values only for blocks that need them.
type blockSource struct {
	reader   *blockReader
	contents *fileContents
	path     string
	interval position.Interval
	// block is the current block, and limit follows the last one.
	block, limit int
	// data holds the current block and any that were read with it.
	data      []byte
	readSize  int
	rows      []page.Row
	hasValues bool
}

func (s *blockSource) reset(reader *blockReader, file *blockFile, interval position.Interval) error {
	contents, err := file.open()
	if err != nil {
		return newUnreadableError(interval, err)
	}
	first, limit := contents.index.findRange(interval)
	*s = blockSource{reader: reader, contents: contents, path: file.path, interval: interval, block: first - 1, limit: limit}
	return nil
}

func (s *blockSource) next() (*page.Row, error) {
	for len(s.rows) == 0 {
		if s.block+1 == s.limit {
			return nil, nil
		}
		if err := s.enterBlock(s.block + 1); err != nil {
			return nil, err
		}
	}
	row := &s.rows[0]
	s.rows = s.rows[1:]
	return row, nil
}

// readBlock makes data start with a block that follows the current one.
func (s *blockSource) readBlock(block int) (err error) {
	index := &s.contents.index
	if len(s.data) > 0 {
		s.data = s.data[min(index.sumSize(s.block, block), len(s.data)):]
	}
	s.block = block
	if len(s.data) == 0 {
		size := index.sumSize(block, index.findReadLimit(block, s.limit, s.readSize))
		s.readSize = min(2*size, maxReadSize)
		s.data, err = s.reader.read(s.contents, block, size)
	}
	return s.wrapError(err)
}

// enterBlock sets rows to those of a block that follows the current one.
func (s *blockSource) enterBlock(block int) error {
	if err := s.readBlock(block); err != nil {
		return err
	}
	rows, err := s.reader.decodeKeys(s.contents, block, s.data)
	s.rows, s.hasValues = page.TrimRows(rows, s.interval), false
	return s.wrapError(err)
}

// readStoredBlock returns the verified bytes of a block that follows the current one.
func (s *blockSource) readStoredBlock(block int) ([]byte, error) {
	if err := s.readBlock(block); err != nil {
		return nil, err
	}
	index := &s.contents.index
	return s.data[:index.sumSize(block, block+1)], s.wrapError(index.checkBlock(block, s.data))
}

func (s *blockSource) loadValue() error {
	if s.hasValues {
		return nil
	}
	if err := s.reader.decoder.DecodeValues(s.data); err != nil {
		return s.wrapError(err)
	}
	s.hasValues = true
	return nil
}

func (s *blockSource) wrapError(err error) error {
	if err == nil {
		return nil
	}
	bounds := position.Interval{Start: s.contents.index.getBound(s.block), End: s.contents.index.getBound(s.block + 1)}
	return newUnreadableError(bounds.Intersect(s.interval), fmt.Errorf("block %d of %s: %w", s.block, s.path, err))
}

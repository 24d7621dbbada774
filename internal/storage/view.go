package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/page"
	"github.com/telwick/telwick/position"
)

const (
	// maxPageRows and maxPageReadBytes bound the work of a page, skipped rows included.
	maxPageRows      = 8192
	maxPageReadBytes = 2 << 20
	// sliceBytes is the size of about a millisecond of background work.
	sliceBytes = 512 << 10
	// rowWorkBytes is the fixed cost of a row, expressed in bytes.
	rowWorkBytes = 128
)

// View is the contents of a span at one moment. No later commit or Replace changes it. It is not
// safe for concurrent use.
type View struct {
	engine   *Engine
	span     Span
	iterator *pebble.Iterator
}

// OpenView captures span. It does no I/O.
func (e *Engine) OpenView(span Span) (*View, error) {
	if err := e.checkUsable(); err != nil {
		return nil, err
	}
	if span.Interval.IsEmpty() || span.Keyspace >= keyspaceCount {
		return nil, fmt.Errorf("open view: %v is empty or invalid", span)
	}
	iterator, err := e.db.NewIter(&pebble.IterOptions{
		LowerBound: encodeRowBound(span.Keyspace, span.Interval.Start),
		UpperBound: encodeRowBound(span.Keyspace, span.Interval.End),
	})
	if err != nil {
		return nil, err
	}
	return &View{engine: e, span: span, iterator: iterator}, nil
}

// Close releases the view.
func (v *View) Close() error { return classifyError(v.iterator.Close()) }

// readRow returns the row at the iterator, or false at the end of the span.
func (v *View) readRow() (row, bool, error) {
	if !v.iterator.Valid() {
		return row{}, false, classifyError(v.iterator.Error())
	}
	value, err := v.iterator.ValueAndErr()
	if err != nil {
		return row{}, false, classifyError(err)
	}
	r, err := decodeRow(v.iterator.Key(), value)
	return r, err == nil, err
}

// PageOptions selects and bounds the records of a page.
type PageOptions struct {
	Prefix   []byte
	KeysOnly bool
	// Verify checks stored bytes before they are sent.
	Verify bool
	// MaxRecords and MaxBytes bound the records and their key and value bytes; 0 means no bound.
	// A page admits one record of any size.
	MaxRecords, MaxBytes int
}

// ReadPage returns the live records in [start, next), where start is the start of the span and
// start < next <= its end. The body outlives the view.
func (v *View) ReadPage(options PageOptions) (body *page.Body, next position.Position, err error) {
	body = page.NewBody(computeSizeHint(options))
	var previous row
	var rowCount, readBytes, recordCount, recordBytes int
	for v.iterator.First(); ; v.iterator.Next() {
		r, ok, err := v.readRow()
		if err != nil {
			body.Release()
			return nil, next, fmt.Errorf("read page of %v: %w", v.span, err)
		}
		if !ok {
			next = v.span.Interval.End
			break
		}
		readBytes += len(r.key) + len(r.value)
		if options.KeysOnly {
			r.value = nil
		}
		isSelected := r.version != 0 && bytes.HasPrefix(r.key, options.Prefix)
		isFull := isSelected && recordCount > 0 && (recordCount == options.MaxRecords ||
			options.MaxBytes > 0 && recordBytes+len(r.key)+len(r.value) > options.MaxBytes ||
			body.Size()+page.ComputeRowSize(r.key, r.value) > page.TargetBodySize)
		if isFull || rowCount == maxPageRows || rowCount > 0 && readBytes > maxPageReadBytes {
			next = position.FindSeparator(previous.getPosition(), r.getPosition())
			break
		}
		if isSelected {
			body.AppendRow(r.hash, r.key, r.value, r.version)
			recordCount++
			recordBytes += len(r.key) + len(r.value)
		}
		rowCount++
		previous.hash, previous.key = r.hash, append(previous.key[:0], r.key...)
	}
	body.Seal()
	return body, next, nil
}

// computeSizeHint returns the buffer size for a page: all of it if the page is likely to fill.
func computeSizeHint(options PageOptions) int {
	if options.KeysOnly || len(options.Prefix) > 0 || options.MaxRecords > 0 || options.MaxBytes > 0 {
		return 0
	}
	return page.TargetBodySize
}

// Iterate calls visit for every live record in order, at background priority. The arguments are
// valid only during the call, which must not block.
func (v *View) Iterate(ctx context.Context, visit func(hash uint64, key, value []byte, version uint64) error) error {
	return v.visitInSlices(ctx, admission.ClassCheck, func(r row) error {
		value, _, err := page.DecompressValue(nil, r.value)
		if err != nil {
			return err
		}
		return visit(r.hash, r.key, value, r.version)
	}, nil)
}

// visitInSlices calls visit for every live row inside scheduler slices, and afterSlice, if it is
// not nil, outside them.
func (v *View) visitInSlices(ctx context.Context, class admission.Class, visit func(row) error, afterSlice func() error) error {
	isDone := false
	visitSlice := func() error {
		for workBytes := 0; workBytes < sliceBytes; v.iterator.Next() {
			r, ok, err := v.readRow()
			if isDone = !ok; isDone {
				return err
			}
			if r.version != 0 {
				if err := visit(r); err != nil {
					return err
				}
			}
			workBytes += rowWorkBytes + len(r.key) + len(r.value)
		}
		return nil
	}
	for v.iterator.First(); !isDone; {
		var err error
		if v.span.Keyspace == KeyspaceSystem {
			// The control plane must not wait behind scans.
			err = errors.Join(ctx.Err(), visitSlice())
		} else {
			err = v.engine.runSlice(ctx, class, visitSlice)
		}
		if err == nil && afterSlice != nil {
			err = afterSlice()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// measure returns the key and value bytes of the live records.
func (v *View) measure() (size int64, err error) {
	err = v.visitInSlices(v.engine.ctx, admission.ClassCheck, func(r row) error {
		size += int64(len(r.key) + len(r.value))
		return nil
	}, nil)
	return size, err
}

// FindMedian returns a bound inside the span that divides its bytes about evenly. It reports
// false if the span holds fewer than two records.
func (v *View) FindMedian() (median position.Position, isFound bool, err error) {
	remainingBytes, err := v.measure()
	if err != nil {
		return median, false, err
	}
	errDone := errors.New("median found")
	var previous position.Position
	var visitedBytes int64
	err = v.visitInSlices(v.engine.ctx, admission.ClassCheck, func(r row) error {
		current := r.getPosition()
		size := int64(len(r.key) + len(r.value))
		if visitedBytes > 0 && (visitedBytes+size >= remainingBytes || size == remainingBytes) {
			median, isFound = position.FindSeparator(previous, current), true
			return errDone
		}
		previous, visitedBytes, remainingBytes = current, visitedBytes+size, remainingBytes-size
		return nil
	}, nil)
	if errors.Is(err, errDone) {
		err = nil
	}
	return median, isFound, err
}

// EstimateSize returns the approximate key and value bytes in span. It measures a small span, and
// extrapolates a large one from its first records or takes the size of its tables.
func (e *Engine) EstimateSize(span Span) (size int64, err error) {
	view, err := e.OpenView(span)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	readBytes := 0
	for view.iterator.First(); ; view.iterator.Next() {
		r, ok, err := view.readRow()
		if !ok {
			return size, err
		}
		if r.version != 0 {
			size += int64(len(r.key) + len(r.value))
		}
		if readBytes += rowWorkBytes + len(r.key) + len(r.value); readBytes < sliceBytes {
			continue
		}
		sampled := position.Interval{Start: span.Interval.Start, End: r.getPosition()}.Fraction() / span.Interval.Fraction()
		if sampled > 1.0/64 {
			return int64(float64(size) / sampled), nil
		}
		tableBytes, err := e.db.EstimateDiskUsage(encodeRowBound(span.Keyspace, span.Interval.Start), encodeRowBound(span.Keyspace, span.Interval.End))
		return max(size, int64(tableBytes)), classifyError(err)
	}
}

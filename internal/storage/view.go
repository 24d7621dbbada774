package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/storeerr"
)

// sliceBytes is the size of the records that take about half a millisecond to read and decode.
const sliceBytes = 256 << 10

// View is the contents of a span at one moment. No later commit, rewrite or Replace changes it.
// It is not safe for concurrent use.
type View struct {
	engine   *Engine
	span     Span
	segments []*segment
	// iterators[0] pins the deltas. The others are its clones, one for each sealed delta of a segment.
	iterators []*pebble.Iterator
}

// OpenView captures span. It does no I/O.
func (e *Engine) OpenView(span Span) (*View, error) {
	if err := e.checkUsable(); err != nil {
		return nil, err
	}
	if span.Interval.IsEmpty() || span.Keyspace >= keyspaceCount {
		return nil, fmt.Errorf("open view: %v is empty or invalid", span)
	}
	e.tableMutex.RLock()
	defer e.tableMutex.RUnlock()
	iterator, err := e.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	view := &View{engine: e, span: span, segments: e.findSegments(span), iterators: []*pebble.Iterator{iterator}}
	acquireFiles(view.segments)
	return view, nil
}

// Close releases the view.
func (v *View) Close() (err error) {
	releaseFiles(v.segments)
	for _, iterator := range v.iterators {
		err = errors.Join(err, iterator.Close())
	}
	v.segments, v.iterators = nil, nil
	return storeerr.Classify(err)
}

// getIterator returns the iterator for the delta at index in listDeltas, after those for earlier ones.
func (v *View) getIterator(index int) (*pebble.Iterator, error) {
	if index == len(v.iterators) {
		clone, err := v.iterators[0].Clone(pebble.CloneOptions{})
		if err != nil {
			return nil, err
		}
		v.iterators = append(v.iterators, clone)
	}
	return v.iterators[index], nil
}

// Iterate calls visit for every live record in order, at background priority. The arguments are
// valid only during the call, which must not block.
func (v *View) Iterate(ctx context.Context, visit func(hash uint64, key, value []byte, version uint64) error) error {
	c := v.openCursor(v.span.Interval)
	return c.walk(ctx, walker{class: admission.ClassCheck, visit: c.visitRecords(func(row *page.Row) error {
		return visit(row.Hash, row.Key, row.Value, row.Version)
	})})
}

// visitRecords adapts visit, so that it sees only live rows, with their values.
func (c *cursor) visitRecords(visit func(*page.Row) error) func(*page.Row) error {
	return func(row *page.Row) error {
		if row.Version == 0 {
			return nil
		}
		if err := c.loadValue(); err != nil {
			return err
		}
		return visit(row)
	}
}

// walker consumes a cursor in scheduler slices.
type walker struct {
	class admission.Class
	// sliceBytes is the work of one slice, if it is not the default.
	sliceBytes int64
	// visit runs inside slices. afterSlice, which is optional, runs outside them and may block.
	visit      func(*page.Row) error
	afterSlice func() error
}

// walk visits every row of the cursor, and closes it.
func (c *cursor) walk(ctx context.Context, w walker) error {
	defer c.close()
	if w.sliceBytes == 0 {
		w.sliceBytes = sliceBytes
	}
	isDone := false
	visitSlice := func() error {
		for workBytes := int64(0); workBytes < w.sliceBytes; {
			row, err := c.next()
			if isDone = row == nil; isDone {
				return err
			}
			if err := w.visit(row); err != nil {
				return err
			}
			workBytes += computeRowWork(row)
		}
		return nil
	}
	for !isDone {
		err := c.view.engine.runSlice(ctx, c.view.span.Keyspace, w.class, visitSlice)
		if err == nil && w.afterSlice != nil {
			err = w.afterSlice()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

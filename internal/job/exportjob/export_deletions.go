package exportjob

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// baseReaders compares the pages of a change scan with the keys of the export that they follow, because a node
// does not know whether a changed record had an earlier value. It is safe for concurrent use.
type baseReaders struct {
	base *archive.Export

	mutex sync.Mutex
	// idle holds a reader for each sequence of pages that goes on, by the position at which it does.
	idle map[position.Position]*baseReader
}

func newBaseReaders(base *archive.Export) *baseReaders {
	return &baseReaders{base: base, idle: map[position.Position]*baseReader{}}
}

// countDeleted returns the number of the base's keys in the interval of p that are absent there.
func (c *baseReaders) countDeleted(ctx context.Context, p *kvclient.Page) (count int64, err error) {
	reader := c.takeReader(p)
	if p.Deletions.AreNone || (p.Deletions.Proof == page.ProofDeletedKeys && len(p.Deletions.Keys) == 0) {
		reader.close()
		return 0, nil
	}
	count, err = reader.countDeleted(ctx, p)
	c.releaseReader(reader, p, err)
	return count, err
}

func (c *baseReaders) takeReader(p *kvclient.Page) *baseReader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reader := cmp.Or(c.idle[p.Interval.Start], &baseReader{base: c.base})
	delete(c.idle, p.Interval.Start)
	return reader
}

// releaseReader takes a reader that has read the interval of p, or has failed with err.
func (c *baseReaders) releaseReader(reader *baseReader, p *kvclient.Page, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// An unavailable partition can postpone a continuation, so the number of readers needs a bound.
	if err == nil && p.IsContinued && len(c.idle) < kvclient.MaxWorkers {
		c.idle[p.Interval.End] = reader
	} else {
		reader.close()
	}
}

func (c *baseReaders) close() {
	for _, reader := range c.idle {
		reader.close()
	}
}

// baseReader reads the keys of consecutive intervals. It opens no file before an interval reaches it.
type baseReader struct {
	base *archive.Export
	// cursor is nil, or reads up to end. row is its next row, or nil.
	cursor archive.Cursor
	end    position.Position
	row    *page.Row
}

func (r *baseReader) countDeleted(ctx context.Context, p *kvclient.Page) (int64, error) {
	if p.Deletions.Proof == page.ProofDeletedKeys {
		keys := p.Deletions.Keys
		_, listedCount, err := r.countRows(ctx, p.Interval, len(keys), func(index int) []byte { return keys[index] })
		return listedCount, err
	}
	rowCount, changedCount, err := r.countRows(ctx, p.Interval, len(p.Records), func(index int) []byte { return p.Records[index].Key })
	deletedCount := rowCount - changedCount - int64(len(p.Deletions.Versions))
	if err == nil && deletedCount < 0 {
		err = job.NewInputError("the base %s lacks records that the cluster reports as unchanged in %s: start a new chain without --base",
			r.base.Store, archive.FormatInterval(p.Interval))
	}
	return deletedCount, err
}

// countRows returns the number of rows in interval, and how many of them have one of the keyCount keys of getKey,
// which are in position order.
func (r *baseReader) countRows(ctx context.Context, interval position.Interval, keyCount int, getKey func(int) []byte) (rowCount, matchCount int64, err error) {
	var listed page.Row // Its key is nil before the first one, and precedes every row.
	for nextIndex := 0; ; r.row, err = r.cursor.Next(ctx) {
		if err == nil && r.row == nil {
			err = r.openNextFile(ctx, interval)
		}
		if err != nil {
			return 0, 0, fmt.Errorf("read the keys of %s: %w", r.base.Store, err)
		}
		if r.row == nil || interval.End.CompareKey(r.row.Hash, r.row.Key) <= 0 {
			return rowCount, matchCount, nil
		}
		rowCount++
		for ; nextIndex < keyCount && listed.Compare(r.row) < 0; nextIndex++ {
			listed.Key = getKey(nextIndex)
			listed.Hash = position.HashKey(listed.Key)
		}
		if bytes.Equal(listed.Key, r.row.Key) {
			matchCount++
		}
	}
}

// openNextFile moves on to the next row, through the files that overlap interval.
func (r *baseReader) openNextFile(ctx context.Context, interval position.Interval) (err error) {
	for err == nil && r.row == nil && r.end.Less(interval.End) {
		r.close()
		rest := position.Interval{Start: position.Max(r.end, interval.Start), End: position.End()}
		r.end = r.base.FindFiles(rest)[0].Interval.End
		r.cursor = r.base.NewCursor(position.Interval{Start: rest.Start, End: r.end})
		r.row, err = r.cursor.Next(ctx)
	}
	return err
}

func (r *baseReader) close() {
	if r.cursor != nil {
		r.cursor.Close()
		r.cursor = nil
	}
}

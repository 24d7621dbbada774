package job

import (
	"bytes"
	"context"
	"sync"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// cursor yields records in position order.
type cursor interface {
	// Next returns the next record, which is valid until the next call, or nil after the last one.
	Next(context.Context) (*page.Row, error)
	Close()
}

// Source is one side of a comparison. Exactly one field is set.
type Source struct {
	Cluster *kvclient.Client
	Export  *archive.Export
}

func (s Source) newCursor(interval position.Interval) cursor {
	if s.Export != nil {
		return s.Export.NewCursor(interval)
	}
	return &clusterCursor{cluster: s.Cluster, unread: interval, options: kvclient.ScanOptions{PageBytes: pageSize}}
}

// clusterCursor yields the records of unread, one page at a time.
type clusterCursor struct {
	cluster *kvclient.Client
	unread  position.Interval
	options kvclient.ScanOptions
	page    *kvclient.Page
	records []page.Record
	row     page.Row
}

// fillRecords leaves c.records empty only at the end of the interval.
func (c *clusterCursor) fillRecords(ctx context.Context) (err error) {
	for len(c.records) == 0 {
		c.Close()
		if c.unread.IsEmpty() {
			return nil
		}
		c.options.Interval = &c.unread
		if c.page, err = c.cluster.ReadPage(ctx, c.unread.Start, c.options); err != nil {
			return err
		}
		c.unread.Start, c.records = c.page.Interval.End, c.page.Records
	}
	return nil
}

func (c *clusterCursor) Next(ctx context.Context) (*page.Row, error) {
	if err := c.fillRecords(ctx); err != nil || len(c.records) == 0 {
		return nil, err
	}
	c.row.Record, c.records = c.records[0], c.records[1:]
	c.row.Hash = position.HashKey(c.row.Key)
	return &c.row, nil
}

func (c *clusterCursor) Close() {
	if c.page != nil {
		c.page.Release()
		c.page = nil
	}
}

// blockDecoders lets many waiting runs share the memory of the few that are being decoded.
var blockDecoders = sync.Pool{New: func() any { return new(block.Decoder) }}

// blockCursor yields the records of consecutive blocks.
type blockCursor struct {
	decoder *block.Decoder
	unread  []byte
	rows    []page.Row
}

func newBlockCursor(blocks []byte) *blockCursor {
	return &blockCursor{decoder: blockDecoders.Get().(*block.Decoder), unread: blocks}
}

func (c *blockCursor) Next(context.Context) (_ *page.Row, err error) {
	for len(c.rows) == 0 {
		if len(c.unread) == 0 {
			return nil, nil
		}
		if c.rows, err = c.decoder.Decode(c.unread); err != nil {
			return nil, err
		}
		c.unread = c.unread[c.decoder.Header().Size():]
	}
	row := &c.rows[0]
	c.rows = c.rows[1:]
	return row, nil
}

func (c *blockCursor) Close() { blockDecoders.Put(c.decoder) }

// mergeCursors calls visit for each key of either cursor, in position order, with nil for the side
// that lacks it. It closes both cursors.
func mergeCursors(ctx context.Context, left, right cursor, visit func(left, right *page.Row) error) (err error) {
	defer left.Close()
	defer right.Close()
	var leftRow, rightRow *page.Row
	for order := 0; ; {
		if order <= 0 {
			if leftRow, err = left.Next(ctx); err != nil {
				return err
			}
		}
		if order >= 0 {
			if rightRow, err = right.Next(ctx); err != nil {
				return err
			}
		}
		switch {
		case leftRow == nil && rightRow == nil:
			return nil
		case rightRow == nil || (leftRow != nil && leftRow.Compare(rightRow) < 0):
			order, err = -1, visit(leftRow, nil)
		case leftRow == nil || !bytes.Equal(leftRow.Key, rightRow.Key):
			order, err = 1, visit(nil, rightRow)
		default:
			order, err = 0, visit(leftRow, rightRow)
		}
		if err != nil {
			return err
		}
	}
}

// searchExport reads interval until isFound returns true for a key, and reports whether it did.
func searchExport(ctx context.Context, export *archive.Export, interval position.Interval, isFound func(key []byte) bool) (bool, error) {
	rows := export.NewCursor(interval)
	defer rows.Close()
	for {
		row, err := rows.Next(ctx)
		if row == nil || isFound(row.Key) {
			return row != nil, err
		}
	}
}

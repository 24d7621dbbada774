package job

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// Cursor yields records in position order.
type Cursor interface {
	// Next returns the next record, which is valid until the next call, or nil after the last one.
	Next(context.Context) (*page.Row, error)
	Close()
}

// Source is one side of a comparison. Exactly one field is set.
type Source struct {
	Cluster *kvclient.Client
	Export  *archive.Export
}

// NewCursor applies only options.Prefix to an export.
func (s Source) NewCursor(interval position.Interval, options kvclient.ScanOptions) Cursor {
	if s.Export != nil {
		return prefixCursor{s.Export.NewCursor(interval), options.Prefix}
	}
	return &ClusterCursor{Cluster: s.Cluster, Unread: interval, Options: options}
}

// prefixCursor yields the records of a cursor whose keys start with prefix.
type prefixCursor struct {
	Cursor
	prefix []byte
}

func (c prefixCursor) Next(ctx context.Context) (*page.Row, error) {
	for {
		row, err := c.Cursor.Next(ctx)
		if row == nil || bytes.HasPrefix(row.Key, c.prefix) {
			return row, err
		}
	}
}

// SplitScope returns the positions of scope in part, in order, cut at the bounds of count equal intervals.
func SplitScope(scope *position.Set, part segment.Segment, count int) (intervals []position.Interval) {
	for _, share := range part.Split(count) {
		for _, interval := range scope.Intervals() {
			if interval.Overlaps(share) {
				intervals = append(intervals, interval.Intersect(share))
			}
		}
	}
	return intervals
}

// IsIntervalEmpty reports whether cluster has no key in interval.
func IsIntervalEmpty(ctx context.Context, cluster *kvclient.Client, interval position.Interval) (bool, error) {
	key, err := FindFirstKey(ctx, cluster, interval, nil)
	return key == nil, err
}

// FindFirstKey returns nil if cluster has no key with prefix in interval.
func FindFirstKey(ctx context.Context, cluster *kvclient.Client, interval position.Interval, prefix []byte) ([]byte, error) {
	keys := &ClusterCursor{Cluster: cluster, Unread: interval, Options: kvclient.ScanOptions{KeysOnly: true, PageRecords: 1, Prefix: prefix}}
	defer keys.Close()
	row, err := keys.Next(ctx)
	if row == nil {
		return nil, err
	}
	return bytes.Clone(row.Key), nil
}

// ClusterCursor yields the records of Unread, one page at a time.
type ClusterCursor struct {
	Cluster *kvclient.Client
	Unread  position.Interval
	Options kvclient.ScanOptions
	page    *kvclient.Page
	Records []page.Record
	row     page.Row
}

// FillRecords leaves c.Records empty only at the end of the interval.
func (c *ClusterCursor) FillRecords(ctx context.Context) (err error) {
	for len(c.Records) == 0 {
		c.Close()
		if c.Unread.IsEmpty() {
			return nil
		}
		c.Options.Interval = &c.Unread
		c.page, err = c.Cluster.ReadPage(ctx, c.Unread.Start, c.Options)
		if err != nil {
			return err
		}
		c.Unread.Start, c.Records = c.page.Interval.End, c.page.Records
	}
	return nil
}

// Next implements Cursor.
func (c *ClusterCursor) Next(ctx context.Context) (*page.Row, error) {
	if err := c.FillRecords(ctx); err != nil || len(c.Records) == 0 {
		return nil, err
	}
	c.row.Record, c.Records = c.Records[0], c.Records[1:]
	c.row.Hash = position.HashKey(c.row.Key)
	return &c.row, nil
}

// Close releases the current page.
func (c *ClusterCursor) Close() {
	if c.page != nil {
		c.page.Release()
		c.page = nil
	}
}

// blockDecoders lets many waiting runs share the memory of the few that are being decoded.
var blockDecoders = sync.Pool{New: func() any { return new(block.Decoder) }}

// BlockCursor yields the records of consecutive blocks.
type BlockCursor struct {
	Decoder *block.Decoder
	// Rows are the remaining rows of CurrentBlock.
	CurrentBlock, unread []byte
	Rows                 []page.Row
}

// NewBlockCursor borrows a decoder until Close.
func NewBlockCursor(blocks []byte) *BlockCursor {
	return &BlockCursor{Decoder: blockDecoders.Get().(*block.Decoder), unread: blocks}
}

// Next implements Cursor.
func (c *BlockCursor) Next(context.Context) (_ *page.Row, err error) {
	for len(c.Rows) == 0 {
		if len(c.unread) == 0 {
			return nil, nil
		}
		c.Rows, err = c.Decoder.Decode(c.unread)
		if err != nil {
			return nil, err
		}
		size := c.Decoder.Header().Size()
		c.CurrentBlock, c.unread = c.unread[:size], c.unread[size:]
	}
	row := &c.Rows[0]
	c.Rows = c.Rows[1:]
	return row, nil
}

// Close returns the decoder to its pool.
func (c *BlockCursor) Close() { blockDecoders.Put(c.Decoder) }

// MergeCursors calls visit for each key of either cursor, in position order, with nil for the side
// that lacks it. It closes both cursors.
func MergeCursors(ctx context.Context, left, right Cursor, visit func(left, right *page.Row) error) (err error) {
	defer left.Close()
	defer right.Close()
	var leftRow, rightRow *page.Row
	for order := 0; ; {
		if order <= 0 {
			leftRow, err = left.Next(ctx)
			if err != nil {
				return err
			}
		}
		if order >= 0 {
			rightRow, err = right.Next(ctx)
			if err != nil {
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

// SearchExport reads interval until isFound returns true for a key, and reports whether it did.
func SearchExport(ctx context.Context, export *archive.Export, interval position.Interval, isFound func(key []byte) bool) (bool, error) {
	rows := export.NewCursor(interval)
	defer rows.Close()
	for {
		row, err := rows.Next(ctx)
		if row == nil || isFound(row.Key) {
			return row != nil, err
		}
	}
}

// HasSelectedRecord reports whether interval of export has a key that isSelected accepts. It skips damaged files.
func HasSelectedRecord(ctx context.Context, export *archive.Export, interval position.Interval, isSelected func(key []byte) bool) (bool, error) {
	for _, part := range export.ListParts(interval) {
		isFound, err := SearchExport(ctx, export, part, isSelected)
		if isFound || (err != nil && !errors.Is(err, archive.ErrCorrupt)) {
			return isFound, err
		}
	}
	return false, nil
}

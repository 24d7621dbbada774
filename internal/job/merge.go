package job

import (
	"bytes"
	"context"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/page"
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
	Cluster *client.Client
	Export  *archive.Export
}

func (s Source) newCursor(interval position.Interval) cursor {
	if s.Export != nil {
		return s.Export.NewCursor(interval)
	}
	return &clusterCursor{cluster: s.Cluster, unread: interval, options: client.ScanOptions{PageBytes: pageSize}}
}

// clusterCursor yields records, and then the pages of unread.
type clusterCursor struct {
	cluster *client.Client
	unread  position.Interval
	options client.ScanOptions
	page    *client.Page
	records []page.Record
	row     page.Row
}

func (c *clusterCursor) Next(ctx context.Context) (_ *page.Row, err error) {
	for len(c.records) == 0 {
		if c.Close(); c.unread.IsEmpty() {
			return nil, nil
		}
		c.options.Interval = &c.unread
		if c.page, err = c.cluster.ReadPage(ctx, c.unread.Start, c.options); err != nil {
			return nil, err
		}
		c.unread.Start, c.records = c.page.Interval.End, c.page.Records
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
		case rightRow == nil || leftRow != nil && leftRow.Compare(rightRow) < 0:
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

// splitOrder returns count equal intervals that cover the order.
func splitOrder(count int) []position.Interval {
	intervals := make([]position.Interval, count)
	for i := range intervals {
		intervals[i] = position.Segment(uint64(i), uint64(count))
	}
	return intervals
}

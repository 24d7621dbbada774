package kvclient

import (
	"context"
	"iter"
	"sync"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// Scan yields the matching records in position order, and ends after the last one or with one
// error. The caller owns the records. To resume after a record, start a new scan at
// position.OfKey(record.Key).Successor().
func (c *Client) Scan(ctx context.Context, options ScanOptions) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for p, err := range c.ScanPages(ctx, options) {
			if err != nil {
				yield(Record{}, err)
				return
			}
			for _, record := range p.Records {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

// ScanPages yields consecutive pages, and ends after the one that is Done or with one error. It
// reads one page ahead. The caller owns the pages; see Page.Release.
func (c *Client) ScanPages(ctx context.Context, options ScanOptions) iter.Seq2[*Page, error] {
	return func(yield func(*Page, error) bool) {
		var reader sync.WaitGroup
		defer reader.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages := make(chan *Page)
		var err error
		reader.Go(func() {
			defer cancel()
			defer close(pages)
			err = c.readPagesInOrder(ctx, options, &reader, pages)
		})
		for p := range pages {
			if !yield(p, nil) {
				return
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

func (c *Client) readPagesInOrder(ctx context.Context, options ScanOptions, group *sync.WaitGroup, pages chan<- *Page) (err error) {
	checkPage := func(*Page) error { return nil }
	if options.checksRollbacks() && options.validate() == nil {
		if checkPage, err = c.startScanMonitor(ctx, group, options.getInterval().Intersect(position.OfPrefix(options.Prefix))); err != nil {
			return err
		}
	}
	for from, isDone := options.getInterval().Start, false; !isDone; {
		p, err := c.ReadPage(ctx, from, options)
		if err == nil {
			err = checkPage(p)
		}
		if err != nil {
			return err
		}
		from, isDone = p.Interval.End, p.Done
		if err := sendPage(ctx, pages, p); err != nil {
			return err
		}
	}
	return nil
}

func sendPage(ctx context.Context, pages chan<- *Page, p *Page) error {
	select {
	case pages <- p:
		return nil
	case <-ctx.Done():
		return newInterruptedError(interruption.GetError(ctx), nil)
	}
}

// LocateLeaderNode returns the node that, as far as the client knows, leads the partition of p and
// answers, or nil. It sends no request.
func (c *Client) LocateLeaderNode(p position.Position) *pb.NodeRecord {
	node := c.table.GetNode(c.table.Locate(p).GetLeaderNodeId())
	if !c.isUsable(node) {
		return nil
	}
	return node
}

func (c *Client) isUsable(node *pb.NodeRecord) bool {
	return node != nil && !node.IsDown && c.health.isResponsive(node.Id)
}

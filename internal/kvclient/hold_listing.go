package kvclient

import (
	"cmp"
	"context"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// HoldQuery selects legal holds.
type HoldQuery struct {
	Interval position.Interval
	// Case, unless it is empty, selects the holds of that case.
	Case string
	// Cut, unless it is empty, names the cut to read.
	Cut string
	// IsNeeded, unless it is nil, selects the partitions to ask. The pages then have gaps.
	IsNeeded func(position.Interval) bool
	// IsObserved passes the watermark of each page to the WatermarkObserver, for a job that acts on the holds before its next check. It excludes Cut.
	IsObserved bool

	isSummary bool
}

// HoldPage has the holds that overlap Interval, at one moment, in the order of hold.Compare.
type HoldPage struct {
	Interval position.Interval
	// Holds start in Interval, and Inherited are the prefix holds that start before it.
	Holds, Inherited []hold.Hold

	summary hold.Summary
}

// ListHolds yields the holds that overlap query.Interval, in order. It ends after an error.
func (c *Client) ListHolds(ctx context.Context, query HoldQuery) iter.Seq2[hold.Hold, error] {
	return func(yield func(hold.Hold, error) bool) {
		for page, err := range c.ListHoldPages(ctx, query) {
			if err != nil {
				yield(hold.Hold{}, err)
				return
			}
			if page.Interval.Start == query.Interval.Start {
				page.Holds = append(page.Inherited, page.Holds...)
			}
			for _, h := range page.Holds {
				if !yield(h, nil) {
					return
				}
			}
		}
	}
}

// maxCollectedPageCount bounds the requests of one CollectHolds.
const maxCollectedPageCount = 1024

// CollectHolds joins the first pages of query until they have minCount holds. Inherited has those of each joined page.
func (c *Client) CollectHolds(ctx context.Context, query HoldQuery, minCount int) (HoldPage, error) {
	joined, pageCount := HoldPage{Interval: query.Interval}, 0
	for page, err := range c.ListHoldPages(ctx, query) {
		if err != nil {
			return HoldPage{}, err
		}
		joined.Interval.End, joined.Holds, joined.Inherited = page.Interval.End, append(joined.Holds, page.Holds...), append(joined.Inherited, page.Inherited...)
		if pageCount++; len(joined.Holds) >= minCount || pageCount == maxCollectedPageCount {
			break
		}
	}
	return joined, nil
}

// SummarizeHolds returns the summary of the result of ListHolds, without reading it. It ignores query.Case.
func (c *Client) SummarizeHolds(ctx context.Context, query HoldQuery) (summary hold.Summary, err error) {
	query.isSummary, query.Case = true, ""
	for page, err := range c.ListHoldPages(ctx, query) {
		if err != nil {
			return hold.Summary{}, err
		}
		if summary.Add(page.summary); page.Interval.Start == query.Interval.Start {
			summary.Add(hold.Summarize(page.Inherited...))
		}
	}
	return summary, nil
}

// SummarizeEnforcedHolds is SummarizeHolds, but counts a prefix hold in each partition that enforces it. So a split can change the result.
// Its pages reach the WatermarkObserver.
func (c *Client) SummarizeEnforcedHolds(ctx context.Context, interval position.Interval) (summary hold.Summary, err error) {
	for page, err := range c.ListHoldPages(ctx, HoldQuery{Interval: interval, IsObserved: true, isSummary: true}) {
		if err != nil {
			return hold.Summary{}, err
		}
		summary.Add(page.summary)
		summary.Add(hold.Summarize(page.Inherited...))
	}
	return summary, nil
}

// ListHoldPages yields consecutive pages that cover query.Interval. It ends after an error.
func (c *Client) ListHoldPages(ctx context.Context, query HoldQuery) iter.Seq2[HoldPage, error] {
	return func(yield func(HoldPage, error) bool) {
		if err := c.CheckHoldsAreSupported(ctx); err != nil {
			yield(HoldPage{}, err)
			return
		}
		var parts []position.Interval
		for part := range c.divideByRoute(query.Interval) {
			if query.IsNeeded == nil || query.IsNeeded(part) {
				parts = append(parts, part)
			}
		}
		// Most partitions need one page, so only the first pages are concurrent. Their number grows, so that a caller
		// that stops early wastes at most as many as it has read.
		for groupSize := 1; len(parts) > 0; groupSize = min(2*groupSize, c.GetFanOut()) {
			if query.isSummary {
				groupSize = c.GetFanOut()
			}
			group := parts[:min(groupSize, len(parts))]
			parts = parts[len(group):]
			firstPages, err := c.fetchFirstHoldPages(ctx, query, group)
			for i := 0; i < len(group) && err == nil; i++ {
				for page := firstPages[i]; err == nil; {
					if !yield(page, nil) {
						return
					}
					if group[i].Start = page.Interval.End; group[i].IsEmpty() {
						break
					}
					page, err = c.fetchHoldPage(ctx, query, group[i])
				}
			}
			if err != nil {
				yield(HoldPage{}, err)
				return
			}
		}
	}
}

func (c *Client) fetchFirstHoldPages(ctx context.Context, query HoldQuery, parts []position.Interval) ([]HoldPage, error) {
	pages := make([]HoldPage, len(parts))
	requests, ctx := errgroup.WithContext(ctx)
	for i, part := range parts {
		requests.Go(func() (err error) {
			pages[i], err = c.fetchHoldPage(ctx, query, part)
			return err
		})
	}
	return pages, requests.Wait()
}

// fetchHoldPage returns a page that starts where part does.
func (c *Client) fetchHoldPage(ctx context.Context, query HoldQuery, part position.Interval) (page HoldPage, err error) {
	request := &pb.HoldQuery{From: part.Start.Encode(), End: part.End.Encode(), CaseId: query.Case, IsSummary: query.isSummary}
	e := exchange[*pb.ListHoldsResponse]{
		client: c, kind: kindGet, state: new(c.newRetryState()),
		locate: func() (*pb.Route, error) { return c.table.Locate(part.Start), nil },
		send: func(_ uint64, target wire.Target, done func(*pb.ListHoldsResponse, error)) wire.StartedCall {
			return wire.MethodListHolds.Start(c.calls, target, request, c.getAttemptTimeout(), done)
		},
	}
	if query.Cut != "" {
		if request.CutId, err = parseCutID(query.Cut); err != nil {
			return page, err
		}
		e.routeToPins(ctx, request.CutId, part.Start)
	}
	response, err := e.run(ctx)
	if err == nil && query.IsObserved {
		err = c.observeWatermark(e.watermark)
	}
	if err != nil {
		return page, err
	}
	sent := response.GetPage()
	page = HoldPage{Interval: part, summary: hold.Summary{Count: sent.GetCount(), Digest: sent.GetDigest()}}
	var nextErr, holdsErr, inheritedErr error
	page.Interval.End, nextErr = position.Decode(sent.GetNext())
	page.Holds, holdsErr = hold.Decode(sent.GetHolds())
	page.Inherited, inheritedErr = hold.Decode(sent.GetInheritedHolds())
	if err := cmp.Or(nextErr, holdsErr, inheritedErr); err != nil || page.Interval.IsEmpty() || part.End.Less(page.Interval.End) {
		return HoldPage{}, wrapf(ErrUnavailable, "the page of holds for %v is malformed, or ends at %v: %v", part, page.Interval.End, err)
	}
	return page, nil
}

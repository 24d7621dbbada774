package kvclient

import (
	"context"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// FetchRoutes returns the routes of interval, as new as those of a node at the call. It sends no request for
// an interval of one hash, so that a listing takes one round trip: the reply to that page describes its partition.
func (c *Client) FetchRoutes(ctx context.Context, interval position.Interval) ([]*pb.Route, error) {
	if _, err := c.GetClusterID(ctx); err != nil {
		return nil, err
	}
	// A shared lookup may have started before the call, and its limiter would delay each first page.
	for state := c.newRetryState(); interval.End.IsEnd() || interval.Start.Hash() != interval.End.Hash(); {
		if state.lastErr = c.fetchDirectory(c.calls, nil, nil); state.lastErr == nil {
			break
		} else if !IsRetryable(state.lastErr) {
			return nil, classifyError(state.lastErr)
		}
		if err := c.waitForRetry(ctx, &state); err != nil {
			return nil, err
		}
	}
	return c.table.FindRoutes(interval), nil
}

// waitForRetry backs off after state.lastErr. It returns an error only if the call must end.
func (c *Client) waitForRetry(ctx context.Context, state *retryState) error {
	_ = wakeup.Sleep(ctx, state.backoff.NextDelay(c.budget, state.lastErr)) // The next line reports an ended ctx.
	return c.checkInterruption(ctx, state)
}

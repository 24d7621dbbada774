package kvclient

import (
	"context"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// FetchRoutes returns the routes of interval, as new as those of a node at the call. It sends no request for
// an interval of one hash, so that a listing takes one round trip: the reply to that page describes its partition.
func (c *Client) FetchRoutes(ctx context.Context, interval position.Interval) ([]*pb.Route, error) {
	if _, err := c.GetClusterID(ctx); err != nil {
		return nil, err
	}
	if interval.End.IsEnd() || interval.Start.Hash() != interval.End.Hash() {
		if err := c.fetchDirectory(c.calls, nil, nil); err != nil {
			return nil, classifyError(err)
		}
	}
	return c.table.FindRoutes(interval), nil
}

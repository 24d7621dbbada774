package kvclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// Clock shows the cluster's time.
type Clock = clusterclock.Clock

// FetchClock needs only one node. The client must be connected.
func (c *Client) FetchClock(ctx context.Context) (Clock, error) {
	for state := c.newRetryState(); ; {
		if err := c.checkInterruption(ctx, &state); err != nil {
			return Clock{}, err
		}
		clock, err := c.measureClock(ctx)
		if err == nil {
			return clock, nil
		}
		state.lastErr = err
		if err := c.requireLevel2(ctx, "reading the cluster's clock", ErrInvalidArgument); err != nil {
			return Clock{}, err
		}
		c.refreshDirectory()
		_ = wakeup.Sleep(ctx, min(state.backoff.NextDelay(c.budget, err), time.Until(state.deadline))) // The loop checks the context.
	}
}

func (c *Client) measureClock(ctx context.Context) (Clock, error) {
	// A directory without its controller can list any node as down.
	nodes := append(c.listServingNodes(), slices.DeleteFunc(c.table.ListNodes(), func(node *pb.NodeRecord) bool { return !node.IsDown || node.IsRemoved() })...)
	if len(nodes) == 0 {
		return Clock{}, wrapf(ErrUnavailable, "no node is known")
	}
	attemptCtx, cancel := context.WithTimeout(ctx, c.getAttemptTimeout())
	defer cancel()
	clock, _, err := clusterclock.Measure(attemptCtx, clusterclock.StartAt(time.Now()), nodes, c.fetchNodeTime)
	return clock, err
}

func (c *Client) fetchNodeTime(ctx context.Context, node *pb.NodeRecord) (time.Time, error) {
	reply, err := wire.MethodGetTime.Call(ctx, c.calls, c.getTarget(node), &pb.Empty{})
	if err != nil && !errors.Is(err, context.Canceled) {
		c.startPathProbe(node.Id)
	}
	return time.Unix(0, reply.GetUnixNs()), err
}

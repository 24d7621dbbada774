package kvclient

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// Clock shows the cluster's time.
type Clock = clusterclock.Clock

// FetchClock needs only one node. Without a majority it continues the client's last measurement, or else that node's copy of the
// cluster's clock. Without either, the node's wall clock must agree with the host's. The client must be connected.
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
	var inherited atomic.Pointer[clusterclock.Sample]
	fetchTime := func(ctx context.Context, node *pb.NodeRecord) (time.Time, error) {
		sendTime := time.Now()
		reply, err := wire.MethodGetTime.Call(ctx, c.calls, c.getTarget(node), &pb.Empty{})
		if err != nil && !errors.Is(err, context.Canceled) {
			c.startPathProbe(node.Id)
		}
		if reply.GetClusterUnixNs() != 0 {
			inherited.Store(&clusterclock.Sample{Time: time.Unix(0, reply.ClusterUnixNs), SendTime: sendTime, ReceiveTime: time.Now()})
		}
		return time.Unix(0, reply.GetUnixNs()), err
	}
	prior, isKnown := c.majorityClock.Get()
	clock, hasMajority, err := clusterclock.Measure(attemptCtx, prior, nodes, fetchTime)
	switch sample := inherited.Load(); {
	case err != nil:
		return Clock{}, err
	case hasMajority:
		c.majorityClock.Set(&clock)
	case isKnown:
		return prior, nil
	case sample != nil:
		return prior.Adjust(*sample), nil
	case clock.Sub(prior).Abs() > clusterclock.MaxSkew:
		return Clock{}, wrapf(ErrUnavailable, "only a minority of the nodes answers, and its clock is %v from this host's", clock.Sub(prior).Round(time.Second))
	}
	return clock, nil
}

package kvclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// A node's clock within clockTolerance of the round trip confirms the local one.
	clockTolerance = time.Second
	// Otherwise the median of up to clockSampleCount nodes that answer within clockTimeout decides.
	clockSampleCount = 5
	clockTimeout     = 2 * time.Second
)

// Clock continues one reading of the cluster's clock with the local monotonic one, which stops while the host sleeps.
type Clock struct {
	localTime time.Time
	offset    time.Duration
}

// Now returns the cluster's time, in UTC.
func (c Clock) Now() time.Time { return c.localTime.UTC().Add(c.offset + time.Since(c.localTime)) }

// ToLocal returns the local time for the cluster's time t.
func (c Clock) ToLocal(t time.Time) time.Time { return time.Now().Add(t.Sub(c.Now())) }

// GetOffset returns how far the cluster's clock was ahead of the local one.
func (c Clock) GetOffset() time.Duration { return c.offset }

// FetchClock needs only one node. The client must be connected.
func (c *Client) FetchClock(ctx context.Context) (Clock, error) {
	for state := c.newRetryState(); ; {
		if err := c.checkInterruption(ctx, &state); err != nil {
			return Clock{}, err
		}
		offset, err := c.fetchClockOffset(ctx)
		if err == nil {
			return Clock{localTime: time.Now(), offset: offset}, nil
		}
		state.lastErr = err
		if err := c.requireLevel2(ctx, "reading the cluster's clock", ErrInvalidArgument); err != nil {
			return Clock{}, err
		}
		c.refreshDirectory()
		_ = wakeup.Sleep(ctx, min(state.backoff.NextDelay(c.budget, err), time.Until(state.deadline))) // The loop checks the context.
	}
}

func (c *Client) fetchClockOffset(ctx context.Context) (time.Duration, error) {
	// A directory without its controller can list any node as down.
	nodes := append(c.listServingNodes(), slices.DeleteFunc(c.table.ListNodes(), func(node *pb.NodeRecord) bool { return !node.IsDown || node.IsRemoved() })...)
	if len(nodes) == 0 {
		return 0, wrapf(ErrUnavailable, "no node is known")
	}
	attemptCtx, cancel := context.WithTimeout(ctx, c.getAttemptTimeout())
	defer cancel()
	first, err := rpc.CallHedged(attemptCtx, nodes, jobHedgeDelay, c.measureClockOffset)
	if err != nil || first == 0 {
		return 0, err
	}
	sampleCtx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	samples, errs := rpc.CallEach(nodes[:min(len(nodes), clockSampleCount)], func(node *pb.NodeRecord) (time.Duration, error) {
		return c.measureClockOffset(sampleCtx, node)
	})
	var offsets []time.Duration
	for i, sample := range samples {
		if errs[i] == nil {
			offsets = append(offsets, sample)
		}
	}
	switch {
	case len(offsets) == 0:
		return first, nil
	case len(offsets)%2 == 0: // The local clock breaks a tie.
		offsets = append(offsets, 0)
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2], nil
}

// measureClockOffset returns 0 if the node confirms the local clock.
func (c *Client) measureClockOffset(ctx context.Context, node *pb.NodeRecord) (time.Duration, error) {
	sendTime := time.Now()
	reply, err := wire.MethodGetTime.Call(ctx, c.calls, c.getTarget(node), &pb.Empty{})
	if err != nil {
		if !errors.Is(err, context.Canceled) {
			c.startPathProbe(node.Id)
		}
		return 0, err
	}
	uncertainty := time.Since(sendTime) / 2
	if offset := time.Unix(0, reply.UnixNs).Sub(sendTime.Add(uncertainty)); offset.Abs() > uncertainty+clockTolerance {
		return offset, nil
	}
	return 0, nil
}

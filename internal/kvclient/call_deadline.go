package kvclient

import (
	"context"
	"math"
	"time"

	"github.com/telwick/telwick/internal/base/interruption"
)

// maxReservedTime covers a congested leader's queue and commit; see callDeadline.
const maxReservedTime = time.Second

var (
	errTooLate = interruption.NewError(context.DeadlineExceeded, "the call would not finish before its deadline")
	// errQueueTooLong is a constant, because an overloaded client returns it more often than anything else.
	errQueueTooLong = newInterruptedError(errTooLate, wrapf(ErrOverloaded, "earlier calls are waiting in the client"))
)

// callDeadline says how long a call may wait under overload. It keeps the second half of its time, up to maxReservedTime,
// for its last request. A write that was sent later would take the capacity of the cluster, and end with an unknown outcome.
type callDeadline struct {
	// endTime is when the caller stops waiting. After lastSendTime, overload ends the call without effect.
	endTime, lastSendTime time.Time
	// isTimeout is true if endTime is from Config.Timeout, which a slow link extends.
	isTimeout bool
	// callerEndTime is the caller's deadline, or zero. isExpected is true if it is from WithExpectedDeadline.
	callerEndTime time.Time
	isExpected    bool
}

type expectedDeadlineKey struct{}

// WithExpectedDeadline returns a context whose calls are refused under overload as if it ended at deadline. Nothing else ends them then.
func WithExpectedDeadline(ctx context.Context, deadline time.Time) context.Context {
	return context.WithValue(ctx, expectedDeadlineKey{}, deadline)
}

// newCallDeadline is for a call that starts at now.
func (c *Client) newCallDeadline(ctx context.Context, now time.Time) callDeadline {
	var d callDeadline
	if d.callerEndTime, d.isExpected = ctx.Value(expectedDeadlineKey{}).(time.Time); !d.isExpected {
		d.callerEndTime, _ = ctx.Deadline()
	}
	d.startTimeout(now, c.timeout)
	return d
}

func (d *callDeadline) startTimeout(now time.Time, timeout time.Duration) {
	d.endTime, d.isTimeout = d.callerEndTime, d.callerEndTime.IsZero() || d.callerEndTime.Sub(now) > timeout
	if d.isTimeout {
		d.endTime = now.Add(timeout)
	}
	d.lastSendTime = d.endTime.Add(-min(d.endTime.Sub(now)/2, maxReservedTime))
}

// restartTimeout follows the refusal, redirect or timeout of a bulk write, which can wait in each leader's queue for most of a timeout.
// It gets another if other requests of its call succeed, or if the caller of a gateway waits for the whole of one.
func (s *retryState) restartTimeout(c *Client) {
	d, now := &s.callDeadline, time.Now()
	isAwaited := d.isExpected && d.callerEndTime.Sub(now) > c.timeout
	if s.group != nil {
		isAwaited = !s.group.hasFailed() && (isAwaited || s.group.hasSucceededWithin(c.timeout))
	}
	if d.isTimeout && isAwaited {
		d.startTimeout(now, c.timeout)
		s.deadline = now.Add(c.timeout)
	}
}

// getTimeoutMs returns pb.WriteRequest.TimeoutMs. A request that has outlasted endTime has other callers, or an extension.
func (d callDeadline) getTimeoutMs() uint32 {
	remaining := time.Until(d.endTime)
	if remaining <= 0 {
		return 0
	}
	return uint32(min(remaining.Milliseconds()+1, math.MaxUint32))
}

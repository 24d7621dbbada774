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
}

type expectedDeadlineKey struct{}

// WithExpectedDeadline returns a context whose calls are refused under overload as if it ended at deadline. Nothing else ends them then.
func WithExpectedDeadline(ctx context.Context, deadline time.Time) context.Context {
	return context.WithValue(ctx, expectedDeadlineKey{}, deadline)
}

// newCallDeadline is for a call that starts at now.
func (c *Client) newCallDeadline(ctx context.Context, now time.Time) callDeadline {
	endTime, hasDeadline := ctx.Value(expectedDeadlineKey{}).(time.Time)
	if !hasDeadline {
		endTime, hasDeadline = ctx.Deadline()
	}
	isTimeout := !hasDeadline || endTime.Sub(now) > c.timeout
	if isTimeout {
		endTime = now.Add(c.timeout)
	}
	return callDeadline{endTime: endTime, lastSendTime: endTime.Add(-min(endTime.Sub(now)/2, maxReservedTime)), isTimeout: isTimeout}
}

// getTimeoutMs returns pb.WriteRequest.TimeoutMs. A request that has outlasted endTime has other callers, or an extension.
func (d callDeadline) getTimeoutMs() uint32 {
	remaining := time.Until(d.endTime)
	if remaining <= 0 {
		return 0
	}
	return uint32(min(remaining.Milliseconds()+1, math.MaxUint32))
}

package kvclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/base/wakeup"
)

const (
	minLargePutSize = 128 << 10
	// maxLargePutWindow fits the write memory of the smallest node, which would refuse more only after receiving it.
	maxLargePutWindow = 4 * limits.MaxWriteRequestSize
)

// largePutWindows bounds the bytes of large puts in flight to each node.
type largePutWindows struct {
	mu       sync.Mutex
	byNodeID map[uint64]*semaphore.Weighted
}

func (w *largePutWindows) getWindow(nodeID uint64) *semaphore.Weighted {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byNodeID == nil {
		w.byNodeID = map[uint64]*semaphore.Weighted{}
	}
	if w.byNodeID[nodeID] == nil {
		w.byNodeID[nodeID] = semaphore.NewWeighted(maxLargePutWindow)
	}
	return w.byNodeID[nodeID]
}

// sendLargePut holds a part of the leader's window until o ends, or its partition turns out to be unavailable.
func (c *Client) sendLargePut(ctx context.Context, o *operation) error {
	// The first lookup must not count against the wait for the window.
	if _, err := c.GetClusterID(ctx); err != nil {
		return err
	}
	size := int64(o.getSize())
	nodeID := c.LocateLeader(o.mutation.Key)
	waitCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	deadline := c.newCallDeadline(ctx, time.Now())
	go func() {
		if !deadline.isTimeout {
			if wakeup.Sleep(waitCtx, time.Until(deadline.lastSendTime)) == nil {
				cancel(errTooLate)
			}
			return
		}
		for timeout := c.timeout; timeout > 0 && wakeup.Sleep(waitCtx, timeout) == nil; {
			timeout = c.getTimeoutExtension(transferKey{nodeID: nodeID})
		}
		cancel(c.newTimeoutError())
	}()
	window := c.largePuts.getWindow(nodeID)
	if window.Acquire(waitCtx, size) != nil {
		if errors.Is(context.Cause(waitCtx), errTooLate) {
			return errQueueTooLong
		}
		return newInterruptedError(interruption.GetError(waitCtx), nil)
	}
	// The timeout restarts. Under overload, every put would otherwise be sent just before its deadline.
	state := c.newRetryState()
	if !deadline.isTimeout {
		state.callDeadline = deadline
	}
	state.releaseWindow = sync.OnceFunc(func() { window.Release(size) })
	defer state.releaseWindow()
	c.callers.addCalls(1)
	defer c.callers.addCalls(-1)
	c.sendWrites(ctx, []*operation{o}, state)
	return o.err
}

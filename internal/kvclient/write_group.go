package kvclient

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// writeGroup runs the requests of a write that is not atomic. Its error claims no effect only if none of them may have applied.
type writeGroup struct {
	writer   Writer
	requests errgroup.Group
	cancel   context.CancelCauseFunc

	err           atomic.Pointer[error]
	mayHaveEffect atomic.Bool
	// lastSuccessTime is nil until a request succeeds.
	lastSuccessTime atomic.Pointer[time.Time]
}

// newWriteGroup also returns the context for the group's requests. The caller must call wait.
func (w Writer) newWriteGroup(ctx context.Context, maxRequestCount int) (*writeGroup, context.Context) {
	g := &writeGroup{writer: w}
	g.requests.SetLimit(maxRequestCount)
	ctx, g.cancel = context.WithCancelCause(ctx)
	return g, ctx
}

// start runs send, which calls writeInterval or writeOperations, concurrently.
func (g *writeGroup) start(send func()) {
	g.requests.Go(func() error {
		send()
		return nil
	})
}

func (g *writeGroup) recordSuccess() {
	g.mayHaveEffect.Store(true)
	g.lastSuccessTime.Store(new(time.Now()))
}

// recordFailure lets the other requests finish after a refusal, because cancelling them would make their outcomes unknown.
func (g *writeGroup) recordFailure(err error) {
	if errors.Is(err, ErrOutcomeUnknown) {
		g.mayHaveEffect.Store(true)
	}
	if errors.Is(err, ErrPermissionDenied) {
		g.err.Store(&err) // It outlasts the other causes.
	} else if g.err.CompareAndSwap(nil, &err) && errors.Is(err, ErrUnavailable) {
		g.cancel(err)
	}
}

// hasFailed reports that no further request may start.
func (g *writeGroup) hasFailed() bool { return g.err.Load() != nil }

func (g *writeGroup) hasSucceededWithin(duration time.Duration) bool {
	lastTime := g.lastSuccessTime.Load()
	return lastTime != nil && time.Since(*lastTime) < duration
}

func (g *writeGroup) wait() error {
	_ = g.requests.Wait() // No function returns an error.
	g.cancel(nil)
	if err := g.err.Load(); err != nil {
		return markOutcomeUnknown(*err, g.mayHaveEffect.Load())
	}
	return nil
}

// writeInterval is Writer.writeToEachOwner, unless the group has failed.
func (g *writeGroup) writeInterval(ctx context.Context, interval position.Interval, newRequest func(part position.Interval) *pb.WriteRequest,
	handleResponse func(*pb.WriteResponse)) {
	if g.hasFailed() {
		return
	}
	err := g.writer.writeToEachOwner(ctx, interval, newRequest, func(_ *pb.WriteRequest, response *pb.WriteResponse) {
		g.recordSuccess()
		handleResponse(response)
	})
	if err != nil {
		g.recordFailure(err)
	}
}

// writeOperations sends operations as one request, unless the group has failed.
func (g *writeGroup) writeOperations(ctx context.Context, operations []*operation) {
	if g.hasFailed() {
		return
	}
	state := g.writer.newRetryState()
	state.group = g
	g.writer.Client.sendWrites(ctx, operations, state)
	if slices.ContainsFunc(operations, func(o *operation) bool { return o.err == nil }) {
		g.recordSuccess()
	}
	for _, o := range operations {
		if o.failsBatch() {
			g.recordFailure(o.err)
		}
	}
}

package node

import (
	"context"
	"errors"
	"sync"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const maxQueuedEvents = 4096

var errStopped = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node is stopping")

// executor holds the node's goroutines and the queue through which they reach the event loop. It
// is thread-safe.
type executor struct {
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	events     chan func()
	onFatal    func(error)
	// The loop waits for events on loopWaiter, and the goroutine that syncs for requests on syncWaiter.
	loopWaiter, syncWaiter wakeup.Waiter
}

func newExecutor(machine Machine, onFatal func(error)) (*executor, error) {
	loopWaiter, err := machine.NewWaiter()
	if err != nil {
		return nil, err
	}
	syncWaiter, err := machine.NewWaiter()
	if err != nil {
		loopWaiter.Close()
		return nil, err
	}
	e := &executor{events: make(chan func(), maxQueuedEvents), onFatal: onFatal, loopWaiter: loopWaiter, syncWaiter: syncWaiter}
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	context.AfterFunc(e.ctx, loopWaiter.Notify)
	context.AfterFunc(e.ctx, syncWaiter.Notify)
	return e, nil
}

func (e *executor) spawn(run func()) { e.goroutines.Go(run) }

func (e *executor) stop() {
	e.cancel(errStopped)
	e.goroutines.Wait()
	e.loopWaiter.Close()
	e.syncWaiter.Close()
}

// fail stops the node after an error of its log or its store.
func (e *executor) fail(err error) {
	e.cancel(err)
	if errors.Is(context.Cause(e.ctx), err) {
		e.onFatal(err)
	}
}

// post queues event for the loop. It blocks while the queue is full, and so must not be called
// from the loop. It drops the event if the node has stopped.
func (e *executor) post(event func()) {
	select {
	case e.events <- event:
		e.loopWaiter.Notify()
	case <-e.ctx.Done():
	}
}

// tryPost is post, except that it reports false if the queue is full.
func (e *executor) tryPost(event func()) bool {
	select {
	case e.events <- event:
		e.loopWaiter.Notify()
		return true
	default:
		return false
	}
}

// callLoop runs start on the loop, and waits until done is called.
func callLoop[Result any](ctx context.Context, e *executor, start func(done func(Result, error))) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	outcomes := make(chan outcome, 1)
	e.post(func() { start(func(result Result, err error) { outcomes <- outcome{result, err} }) })
	var zero Result
	select {
	case received := <-outcomes:
		return received.result, received.err
	case <-ctx.Done():
		return zero, pb.ToError(ctx.Err())
	case <-e.ctx.Done():
		return zero, errStopped
	}
}

// queryLoop returns the result of query on the loop, or the zero value if the node has stopped.
func queryLoop[Result any](e *executor, query func() Result) Result {
	result, _ := callLoop(e.ctx, e, func(done func(Result, error)) { done(query(), nil) })
	return result
}

// callReplica is callLoop for a request to one running replica, whose effects it then performs.
func callReplica[Result any](ctx context.Context, l *loop, partitionID uint64, start func(r *replica, done func(Result, error))) (Result, error) {
	return callLoop(ctx, l.executor, func(done func(Result, error)) {
		r := l.replicas.findRunning(partitionID)
		if r == nil {
			var zero Result
			done(zero, l.routes.newMissingError(partitionID))
			return
		}
		start(r, done)
		l.runEffects(r)
	})
}

package node

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	tickInterval    = 100 * time.Millisecond
	ticksPerSecond  = uint64(time.Second / tickInterval)
	maxQueuedEvents = 4096
	// maxEventsPerRound bounds the delay between an event and the output that it causes.
	maxEventsPerRound = 512
)

func (n *Node) runLoop() {
	if err := catchFatalError(n.processEvents); err != nil {
		n.fail(err)
	}
	n.server.FlushReplies()
	n.systemTerm.Store(0)
	for _, g := range n.groups.running {
		g.stop(errStopped)
	}
}

// processEvents runs rounds until the node stops. A round takes every queued event, and then
// advances each affected group once, which is what batches proposals, messages and syncs.
func (n *Node) processEvents() error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	immediately := make(chan struct{})
	close(immediately)
	for {
		n.config.Hooks.Reach(testhook.LoopRound)
		var hasWork <-chan struct{}
		if len(n.dirtyGroups) > 0 || n.throttle.hasDueTurn() {
			hasWork = immediately
		}
		select {
		case <-n.ctx.Done():
			return nil
		case <-hasWork:
		case event := <-n.events:
			event()
		case <-n.syncer.timer.C:
			n.syncer.isTimerSet = false
		case <-ticker.C:
			n.advanceTick()
		}
		for range min(len(n.events), maxEventsPerRound) {
			(<-n.events)()
		}
		n.server.HoldReplies()
		n.advanceThrottle()
		n.advanceGroups()
		n.flushUrgentPeers()
		n.server.FlushReplies()
		n.startSync()
		n.storeNextDueGroup()
	}
}

func (n *Node) advanceGroups() {
	// Advancing a group can mark groups for the next round.
	groupCount := len(n.dirtyGroups)
	for i := range groupCount {
		g := n.dirtyGroups[i]
		g.isDirty = false
		if !g.isStopped {
			g.advance()
		}
	}
	n.dirtyGroups = append(n.dirtyGroups[:0], n.dirtyGroups[groupCount:]...)
}

func (n *Node) advanceTick() {
	n.tick++
	n.dueGroups = deleteFirst(n.dueGroups, len(n.dueGroups))
	for _, g := range n.groups.running {
		g.advanceTick()
	}
	n.tickHealth()
	n.tickPeers()
	if n.tick%ticksPerSecond == 0 {
		n.expireEarlyVotes()
		n.expireChecks()
		n.reopenDamagedGroups()
	}
}

// post queues event for the loop. It blocks while the queue is full, and so must not be called
// from the loop. It drops the event if the node has stopped.
func (n *Node) post(event func()) {
	select {
	case n.events <- event:
	case <-n.ctx.Done():
	}
}

// callLoop runs start on the loop, and waits until the loop calls done.
func callLoop[Result any](ctx context.Context, n *Node, start func(done func(Result, error))) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	outcomes := make(chan outcome, 1)
	n.post(func() { start(func(result Result, err error) { outcomes <- outcome{result, err} }) })
	var zero Result
	select {
	case received := <-outcomes:
		return received.result, received.err
	case <-ctx.Done():
		return zero, pb.ToError(ctx.Err())
	case <-n.ctx.Done():
		return zero, errStopped
	}
}

// queryLoop returns the result of query on the loop, or the zero value if the node has stopped.
func queryLoop[Result any](n *Node, query func() Result) Result {
	result, _ := callLoop(n.ctx, n, func(done func(Result, error)) { done(query(), nil) })
	return result
}

// callGroup is callLoop for a request to one running group.
func callGroup[Result any](ctx context.Context, n *Node, partitionID uint64, start func(g *group, done func(Result, error))) (Result, error) {
	return callLoop(ctx, n, func(done func(Result, error)) {
		if g := n.groups.running[partitionID]; g != nil {
			start(g, done)
			return
		}
		var zero Result
		done(zero, n.newMissingError(partitionID))
	})
}

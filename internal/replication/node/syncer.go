package node

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// stalledSyncTicks is how long a sync may take before the node hands over its leaderships. A
// leader with a stalled disk would otherwise keep its followers and apply nothing.
const stalledSyncTicks = ticksPerSecond

// syncer numbers the syncs of the shared log. At most one runs, and the next one covers everything
// that any group appended meanwhile.
type syncer struct {
	requests chan struct{}
	// finishedCount <= startedCount <= finishedCount+1, and requestedCount <= startedCount+1.
	requestedCount, startedCount, finishedCount uint64
	startTick                                   uint64
	waitingGroups                               []*group

	pacer syncPacer
	// timer wakes the loop when a held sync is due.
	timer      *time.Timer
	isTimerSet bool
}

// deferredResponses are Raft messages that must not take effect before a sync has finished.
type deferredResponses struct {
	syncNumber uint64
	messages   []*raftpb.Message
}

// requireSync makes the group's next responses wait until its log is durable as it stands.
func (g *group) requireSync() {
	syncer := &g.node.syncer
	syncer.requestedCount = syncer.startedCount + 1
	g.requiredSyncNumber = syncer.requestedCount
}

// respondWhenDurable delivers messages once the group's required sync has finished.
func (g *group) respondWhenDurable(messages []*raftpb.Message) {
	syncer := &g.node.syncer
	if g.requiredSyncNumber <= syncer.finishedCount {
		g.deliverResponses(messages)
		return
	}
	if len(g.deferred) == 0 {
		syncer.waitingGroups = append(syncer.waitingGroups, g)
	}
	g.deferred = append(g.deferred, deferredResponses{g.requiredSyncNumber, messages})
}

func (n *Node) startSync() {
	syncer := &n.syncer
	if syncer.requestedCount == syncer.startedCount || syncer.startedCount > syncer.finishedCount {
		return
	}
	now := time.Now()
	if delay := syncer.pacer.getDelay(now, n.config.Log.GetUnsyncedSize()); delay > 0 {
		if !syncer.isTimerSet {
			syncer.isTimerSet = true
			syncer.timer.Reset(delay)
		}
		return
	}
	if syncer.isTimerSet {
		syncer.isTimerSet = false
		syncer.timer.Stop()
	}
	syncer.pacer.recordStart(now)
	syncer.startedCount++
	syncer.startTick = n.tick
	syncer.requests <- struct{}{}
}

func (n *Node) isSyncStalled() bool {
	return n.syncer.startedCount > n.syncer.finishedCount && n.tick-n.syncer.startTick >= stalledSyncTicks
}

func (n *Node) runSyncer() {
	finishSync := n.finishSync
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.syncer.requests:
		}
		startTime := time.Now()
		if err := n.config.Log.Sync(); err != nil {
			n.fail(fmt.Errorf("sync the Raft log: %w", err))
			return
		}
		n.metrics.syncSeconds.Observe(time.Since(startTime).Seconds())
		n.post(finishSync)
	}
}

func (n *Node) finishSync() {
	syncer := &n.syncer
	syncer.finishedCount++
	n.health.current.recordSync(time.Since(syncer.pacer.lastStartTime))
	stillWaiting := syncer.waitingGroups[:0]
	for _, g := range syncer.waitingGroups {
		deliveredCount := 0
		for ; deliveredCount < len(g.deferred) && g.deferred[deliveredCount].syncNumber <= syncer.finishedCount; deliveredCount++ {
			g.deliverResponses(g.deferred[deliveredCount].messages)
		}
		if g.deferred = deleteFirst(g.deferred, deliveredCount); len(g.deferred) > 0 {
			stillWaiting = append(stillWaiting, g)
		}
	}
	syncer.waitingGroups = stillWaiting
}

// deleteFirst removes the first count elements of queue, and keeps its capacity.
func deleteFirst[Element any](queue []Element, count int) []Element {
	if count == 0 {
		return queue
	}
	remainingCount := copy(queue, queue[count:])
	clear(queue[remainingCount:])
	return queue[:remainingCount]
}

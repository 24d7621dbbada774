package node

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/replication/raftlog"
)

// syncCoordinator syncs the shared log for all groups. At most one sync runs, and the next one
// covers everything that any group appended meanwhile. The loop owns all but the method run.
type syncCoordinator struct {
	executor  *executor
	log       *raftlog.Log
	durations prometheus.Observer
	starts    chan struct{}
	// onSync gets the log's position after each sync, before the loop learns of it.
	onSync func(position uint64)
	// onFinish is posted to the loop after each sync, and calls finish.
	onFinish func()

	// next holds the requests for the next sync, and current those for the last one that started.
	next, current                   []syncRequest
	nextCallbacks, currentCallbacks []func()
	isRequested, isRunning          bool

	pacer syncPacer
	// timer wakes the loop when a delayed sync is due.
	timer      *time.Timer
	isTimerSet bool
}

type syncRequest struct {
	replica *replica
	syncID  uint64
}

func newSyncCoordinator(executor *executor, log *raftlog.Log, durations prometheus.Observer, onSync func(uint64), onFinish func()) *syncCoordinator {
	return &syncCoordinator{executor: executor, log: log, durations: durations, starts: make(chan struct{}, 1), onSync: onSync, onFinish: onFinish, timer: time.NewTimer(0)}
}

func (c *syncCoordinator) add(request syncRequest, entryCount int) {
	c.next, c.isRequested = append(c.next, request), true
	c.pacer.entryCount += entryCount
}

// afterNextSync calls callback once the log is durable as it stands after this round.
func (c *syncCoordinator) afterNextSync(callback func()) {
	c.nextCallbacks, c.isRequested = append(c.nextCallbacks, callback), true
}

// requestIfUnsynced asks for a sync of the changes that no group waits for.
func (c *syncCoordinator) requestIfUnsynced() {
	c.isRequested = c.isRequested || (!c.isRunning && c.log.GetUnsyncedSize() > 0)
}

func (c *syncCoordinator) startIfDue() {
	if !c.isRequested || c.isRunning {
		return
	}
	now := time.Now()
	if delay := c.pacer.getDelay(now, c.log.GetUnsyncedSize()); delay > 0 {
		if !c.isTimerSet {
			c.isTimerSet = true
			c.timer.Reset(delay)
		}
		return
	}
	if c.isTimerSet {
		c.isTimerSet = false
		c.timer.Stop()
	}
	c.pacer.recordStart(now)
	clear(c.current)
	c.current, c.next = c.next, c.current[:0]
	c.currentCallbacks, c.nextCallbacks = c.nextCallbacks, nil
	c.isRequested, c.isRunning = false, true
	c.starts <- struct{}{}
}

// finish returns the requests that the sync has covered, which are valid until the next starts.
func (c *syncCoordinator) finish() []syncRequest {
	c.isRunning = false
	for _, callback := range c.currentCallbacks {
		callback()
	}
	return c.current
}

// run performs the syncs until the node stops.
func (c *syncCoordinator) run(disk Disk) {
	syncLog := c.log.Sync
	for {
		select {
		case <-c.executor.ctx.Done():
			return
		case <-c.starts:
		}
		startTime := time.Now()
		if err := disk.TimeLogSync(syncLog); err != nil {
			c.executor.fail(fmt.Errorf("sync the Raft log: %w", err))
			return
		}
		c.durations.Observe(time.Since(startTime).Seconds())
		c.onSync(c.log.GetSyncedPosition())
		c.executor.post(c.onFinish)
	}
}

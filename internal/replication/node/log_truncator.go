package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/replication/statemachine"
)

const (
	// pinnedRoundLimit is the number of flushes that must free nothing before entries are rewritten.
	pinnedRoundLimit = 5
	// maxRewritePasses bounds the segments whose entries one round reads in order to rewrite them.
	maxRewritePasses = 16
	// orphanSearchSeconds is the period of the search for logs without a replica, until it succeeds.
	orphanSearchSeconds = 5
)

// logTruncator frees the space of the shared log. It has a goroutine of its own, because it reads
// and flushes the store.
type logTruncator struct {
	loop *loop
	// pinnedRoundCount is the number of flushes after which the log has still started at pinnedAddress.
	pinnedAddress    int64
	pinnedRoundCount int
}

func (t *logTruncator) run() {
	executor := t.loop.executor
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	hasOrphanedLogs := true
	for second := 1; ; second++ {
		select {
		case <-executor.ctx.Done():
			return
		case <-ticker.C:
		}
		if err := t.reclaimLog(); err != nil {
			executor.fail(fmt.Errorf("truncate the Raft log: %w", err))
			return
		}
		// The files of released segments are freed by the next sync.
		executor.post(t.loop.syncs.requestIfUnsynced)
		if hasOrphanedLogs && second%orphanSearchSeconds == 0 {
			hasOrphanedLogs = !queryLoop(executor, t.dropOrphanedLogs)
		}
	}
}

// reclaimLog frees log space, and flushes the store only if what is already durable is not enough.
func (t *logTruncator) reclaimLog() error {
	log, engine := t.loop.config.Log, t.loop.config.Engine
	if queryLoop(t.loop.executor, t.shouldKeepLog) || !t.runWithoutReads(log.ReclaimApplied) {
		return nil
	}
	if err := t.updateDurableIndexes(); err != nil {
		return err
	}
	// An early flush would add a sublevel to the backlog, and can block commits behind a stalled flush.
	if !t.runWithoutReads(log.ReclaimApplied) || engine.IsBacklogged() {
		return nil
	}
	if err := engine.Flush(); err != nil {
		return err
	}
	if err := t.updateDurableIndexes(); err != nil {
		return err
	}
	// A follower that is behind its storage releases the log by itself. Rewriting its entries would
	// take tens of MiB of memory, so that is left for a group that applies nothing.
	isPinned := t.runWithoutReads(func() bool {
		return log.ReclaimApplied() && t.recordPinnedRound(log.GetStartAddress()) >= pinnedRoundLimit
	})
	for pass := 0; isPinned && pass < maxRewritePasses; pass++ {
		reads := queryLoop(t.loop.executor, log.PrepareRewrites)
		for _, read := range reads {
			if _, err := read.Run(); err != nil {
				return err
			}
		}
		isPinned = len(reads) > 0 && t.runWithoutReads(func() bool { return log.Reclaim(reads) })
	}
	return nil
}

// runWithoutReads returns the result of reclaim on the loop, while no worker reads the log.
func (t *logTruncator) runWithoutReads(reclaim func() (needsFlush bool)) (needsFlush bool) {
	l := t.loop
	needsFlush, _ = callLoop(l.executor.ctx, l.executor, func(done func(bool, error)) {
		l.logReads.runWhenIdle(func() { done(reclaim(), nil) })
	})
	return needsFlush
}

func (t *logTruncator) recordPinnedRound(address int64) (roundCount int) {
	if address != t.pinnedAddress {
		t.pinnedAddress, t.pinnedRoundCount = address, 0
	}
	t.pinnedRoundCount++
	return t.pinnedRoundCount
}

// shouldKeepLog reports whether a follower is catching up, and the log may grow meanwhile. At a high
// write rate, each snapshot would otherwise be older than the log when it is installed.
func (t *logTruncator) shouldKeepLog() bool {
	if !t.loop.config.Log.CanPostponeReclaim() || t.loop.config.Disk.IsFull() {
		return false
	}
	for r := range t.loop.replicas.running {
		if r.group.HasFollowerCatchingUp() {
			return true
		}
	}
	return false
}

func (t *logTruncator) updateDurableIndexes() error {
	l := t.loop
	// The replicas are listed first, so that none gets the index of the one that it replaced.
	replicas := queryLoop(l.executor, func() []*replica { return slices.Collect(l.replicas.running) })
	indexes, err := statemachine.ReadDurableIndexes(l.config.Engine)
	if err != nil {
		return err
	}
	l.executor.post(func() {
		for _, r := range replicas {
			if index, ok := indexes[r.group.PartitionID()]; ok && r.isRunning() {
				r.group.SetDurableIndex(index)
			}
		}
	})
	return nil
}

// dropOrphanedLogs drops the logs that have no replica, and reports whether it could. A crash can
// undo a split whose right side has acknowledged entries, so it waits until every replica has
// replayed the splits that it may have applied before.
func (t *logTruncator) dropOrphanedLogs() bool {
	log, replicas := t.loop.config.Log, &t.loop.replicas
	if len(replicas.incoming) > 0 || slices.ContainsFunc(replicas.ordered, func(r *replica) bool { return r.group.MayReplaySplit() }) {
		return false
	}
	for _, id := range log.ListGroups() {
		if r := replicas.find(id.PartitionID); r == nil || r.group.ReplicaID() != id.ReplicaID {
			log.OpenGroup(id).Drop()
			t.loop.lifecycle.vacated = nil // The replica must not pass for one that the node has never held.
		}
	}
	return true
}

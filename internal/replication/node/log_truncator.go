package node

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

const (
	// pinnedRoundLimit is the number of flushes that must free nothing before entries are rewritten.
	pinnedRoundLimit = 5
	// maxRewritePasses bounds the log files whose entries one round reads in order to rewrite them.
	maxRewritePasses = 16
	// orphanSearchSeconds is the period of the search for logs without a replica, until it succeeds.
	orphanSearchSeconds = 5
	// Entries for followers may take 1/spareSizeDivisor of the disk space above the reserve. Each takes
	// 24 bytes of memory, so that there is at most one for each writeMemoryPerEntry bytes of Config.WriteMemory.
	spareSizeDivisor, writeMemoryPerEntry = 4, 8
)

// logTruncator frees the space of the shared log. It has a goroutine of its own, because it reads
// and flushes the store. Its methods that take the loop run on it.
type logTruncator struct {
	*shared
	// pinnedRoundCount is the number of flushes after which the log has still started at pinnedAddress.
	pinnedAddress    int64
	pinnedRoundCount int
	// reportedAddress is the log's start at the last call of reportReclaim. The loop owns it.
	reportedAddress int64
	absences        absenceTracker
}

func (t *logTruncator) run() {
	executor := t.executor
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	executor.post((*loop).dropRemovedLogs)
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
		// Released log files are freed by the next sync.
		executor.post(func(l *loop) { l.syncs.requestIfUnsynced() })
		if hasOrphanedLogs && second%orphanSearchSeconds == 0 {
			hasOrphanedLogs = !t.dropOrphanedLogs()
		}
	}
}

// reclaimLog frees log space, and flushes the store only if what is already durable is not enough.
func (t *logTruncator) reclaimLog() error {
	log, engine := t.config.Log, t.config.Engine
	reclaimApplied := func(l *loop) bool {
		t.retainForFollowers(l)
		return log.ReclaimApplied()
	}
	if !t.runWithoutReads(reclaimApplied) {
		return nil
	}
	if err := t.updateDurableIndexes(); err != nil {
		return err
	}
	// An early flush would add a sublevel to the backlog, and can block commits behind a stalled flush.
	if !t.runWithoutReads(reclaimApplied) || engine.IsBacklogged() {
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
	isPinned := t.runWithoutReads(func(l *loop) bool {
		return reclaimApplied(l) && t.recordPinnedRound(log.GetStartAddress()) >= pinnedRoundLimit
	})
	for pass := 0; isPinned && pass < maxRewritePasses; pass++ {
		reads := queryLoop(t.executor, func(*loop) []*raftlog.Read { return log.PrepareRewrites() })
		for _, read := range reads {
			if _, err := read.Run(); err != nil {
				return err
			}
		}
		isPinned = len(reads) > 0 && t.runWithoutReads(func(l *loop) bool {
			t.retainForFollowers(l)
			return log.Reclaim(reads)
		})
	}
	return nil
}

// runWithoutReads returns the result of reclaim on the loop, while no worker reads the log.
func (t *logTruncator) runWithoutReads(reclaim func(*loop) (needsFlush bool)) (needsFlush bool) {
	needsFlush, _ = callLoop(t.executor.ctx, t.executor, func(l *loop, done func(bool, error)) {
		l.logReads.runWhenIdle(func() { done(reclaim(l), nil) })
	})
	if t.config.Hooks != nil && t.config.Hooks.OnLogReclaim != nil {
		t.reportReclaim()
	}
	return needsFlush
}

// reportReclaim shows a simulation what the logs have discarded, and what the store then holds durably.
func (t *logTruncator) reportReclaim() {
	discardedIndexes := queryLoop(t.executor, func(l *loop) map[uint64]uint64 {
		if t.config.Log.GetStartAddress() == t.reportedAddress {
			return nil
		}
		t.reportedAddress = t.config.Log.GetStartAddress()
		indexes := map[uint64]uint64{}
		for _, r := range l.replicas.ordered {
			indexes[r.group.PartitionID()] = r.log.GetStoredBaseIndex()
		}
		return indexes
	})
	if discardedIndexes == nil {
		return
	}
	durableIndexes, _ := statemachine.ReadDurableIndexes(t.config.Engine) // After an injected error, there is nothing to report.
	for partitionID, durableIndex := range durableIndexes {
		t.config.Hooks.OnLogReclaim(partitionID, discardedIndexes[partitionID], durableIndex)
	}
}

func (t *logTruncator) recordPinnedRound(address int64) (roundCount int) {
	if address != t.pinnedAddress {
		t.pinnedAddress, t.pinnedRoundCount = address, 0
	}
	t.pinnedRoundCount++
	return t.pinnedRoundCount
}

// retainForFollowers keeps the entries that followers are about to need, and those that absent nodes miss. At a high
// write rate, each snapshot would otherwise be older than the log when it is installed.
func (t *logTruncator) retainForFollowers(l *loop) {
	log, addresses := t.config.Log, t.absences.update(l)
	t.metrics.archivedLogBytes.Set(float64(log.GetArchivedSize()))
	if t.config.Disk.IsFull() {
		log.RetainEntries(raftlog.Retention{})
		return
	}
	totalBytes, freeBytes := t.config.Disk.GetSpace() // It counts the archive as free.
	spareSize := int64(freeBytes) - int64(limits.ComputeDiskReserve(totalBytes)) + log.GetSize()
	minAddress := log.GetStartAddress() + log.GetSize() - t.config.Hooks.GetSize(testhook.LogAbsenceSize, math.MaxInt64)
	log.RetainEntries(raftlog.Retention{
		NeededIndexes: l.listNeededEntries, AbsenceAddresses: slices.DeleteFunc(addresses, func(address int64) bool { return address < minAddress }),
		MaxSize: spareSize / spareSizeDivisor, MaxEntryCount: int(t.config.WriteMemory / writeMemoryPerEntry),
	})
}

// listNeededEntries yields logs, each with the first index that a follower needs.
func (l *loop) listNeededEntries(yield func(*raftlog.Group, uint64) bool) {
	for send, index := range l.snapshots.sentIndexes {
		if send.replica.isRunning() && !yield(send.replica.log, index+1) {
			return
		}
	}
	for r := range l.replicas.running {
		for _, index := range r.group.ListNeededIndexes() {
			if !yield(r.log, index) {
				return
			}
		}
	}
}

func (t *logTruncator) updateDurableIndexes() error {
	// The replicas are listed first, so that none gets the index of the one that it replaced.
	replicas := queryReplicas(t.executor, func(_ *loop, r *replica) (*replica, bool) { return r, true })
	indexes, err := statemachine.ReadDurableIndexes(t.config.Engine)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(replicas, maxReplicasPerRound) {
		queryLoop(t.executor, func(*loop) bool {
			for _, r := range chunk {
				if index, ok := indexes[r.group.PartitionID()]; ok && r.isRunning() {
					r.group.SetDurableIndex(index)
				}
			}
			return true
		})
	}
	return nil
}

// dropRemovedLogs repeats the drops that a crash has undone, before a rewrite can carry those entries past a purge.
func (l *loop) dropRemovedLogs() {
	for _, id := range l.config.Log.ListGroups() {
		if id.ReplicaID <= l.lifecycle.tombstones[id.PartitionID] && l.replicas.find(id.PartitionID) == nil {
			l.config.Log.OpenGroup(id).Drop()
		}
	}
}

// dropOrphanedLogs drops the logs that have no replica, and reports whether it could. Such a replica
// must not pass for one that the node has never held, so it first loses the fence that it could inherit.
func (t *logTruncator) dropOrphanedLogs() (isDone bool) {
	vacated := t.vacated
	var orphanIDs []raftlog.GroupID
	isKnown := queryLoop(t.executor, func(l *loop) (isKnown bool) {
		orphanIDs, isKnown = l.listOrphanedLogs()
		for _, id := range orphanIDs {
			// A tombstone already prevents the replica's return.
			if id.ReplicaID > l.lifecycle.tombstones[id.PartitionID] {
				route := cmp.Or(l.routes.local.GetRoute(id.PartitionID), l.routes.cluster.GetRoute(id.PartitionID))
				vacated.forget(id.ReplicaID, route.GetPartition())
			}
		}
		return isKnown
	})
	if !isKnown || len(orphanIDs) == 0 {
		return isKnown
	}
	saved := vacated.current.Load()
	if err := errors.Join(vacated.save(), t.config.Engine.Flush()); err != nil {
		t.config.Logger.Warn("the logs of removed replicas are kept", "error", err)
		return false
	}
	return queryLoop(t.executor, func(l *loop) bool {
		currentIDs, isKnown := l.listOrphanedLogs()
		if !isKnown || !slices.Equal(currentIDs, orphanIDs) || vacated.current.Load() != saved {
			return false
		}
		for _, id := range orphanIDs {
			t.config.Log.OpenGroup(id).Drop()
		}
		return true
	})
}

// listOrphanedLogs returns the logs that have no replica. A crash can undo a split whose right side has
// acknowledged entries, so they are unknown until every replica has replayed the splits that it may have applied before.
func (l *loop) listOrphanedLogs() (ids []raftlog.GroupID, isKnown bool) {
	replicas := &l.replicas
	if len(replicas.incoming) > 0 || slices.ContainsFunc(replicas.ordered, func(r *replica) bool { return r.group.MayReplaySplit() }) {
		return nil, false
	}
	return slices.DeleteFunc(l.config.Log.ListGroups(), func(id raftlog.GroupID) bool {
		r := replicas.find(id.PartitionID)
		return r != nil && r.group.ReplicaID() == id.ReplicaID
	}), true
}

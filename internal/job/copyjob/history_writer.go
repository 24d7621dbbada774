package copyjob

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// historyWriter stores what a copy has seen of the source in its held lock, under one generation. So the destination shows
// every write of the source that it has, whichever checkpoint a successor resumes. It is safe for concurrent use.
type historyWriter struct {
	lock    *destinationLock
	monitor *continuity.Monitor

	mutex sync.Mutex
	// commits has the unfinished ones. Those that overlap run in this order, so that no older history replaces a newer one.
	commits       []*historyCommit
	storedDigests map[position.Interval]uint64
}

// historyCommit stores the history within one partition of the destination. Callers can share it until it has started.
type historyCommit struct {
	partition position.Interval
	needed    position.Set
	isStarted bool
	// done is closed once err is set.
	done chan struct{}
	err  error
}

func newHistoryWriter(lock *destinationLock, monitor *continuity.Monitor) *historyWriter {
	return &historyWriter{lock: lock, monitor: monitor, storedDigests: map[position.Interval]uint64{}}
}

// storeHistory must follow a read of the source in intervals, and precede the writes that result from it.
func (w *historyWriter) storeHistory(ctx context.Context, intervals ...position.Interval) error {
	partitions := w.lock.cluster.ListKnownPartitions(position.NewSet(intervals...))
	// A failure in one partition cancels no commit of another, because the callers that share it would report the cancellation.
	return job.ProcessConcurrently(ctx, w.lock.cluster.GetFanOut(), partitions, func(_ context.Context, partition position.Interval) error {
		commit, predecessors, isNew := w.joinCommit(partition, intervals)
		if !isNew {
			if err := commit.waitUntilDone(ctx); err != nil {
				return err
			}
			return commit.err
		}
		commit.err = w.runCommit(ctx, commit, predecessors)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.commits = slices.DeleteFunc(w.commits, func(other *historyCommit) bool { return other == commit })
		close(commit.done)
		return commit.err
	})
}

// joinCommit adds intervals to the next commit of partition. The caller must run a new one.
func (w *historyWriter) joinCommit(partition position.Interval, intervals []position.Interval) (commit *historyCommit, predecessors []*historyCommit, isNew bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, other := range w.commits {
		if other.partition == partition && !other.isStarted {
			commit = other
		} else if other.partition.Overlaps(partition) {
			predecessors = append(predecessors, other)
		}
	}
	if isNew = commit == nil; isNew {
		commit = &historyCommit{partition: partition, done: make(chan struct{})}
		w.commits = append(w.commits, commit)
	}
	for _, interval := range intervals {
		commit.needed.Add(interval)
	}
	return commit, predecessors, isNew
}

func (c *historyCommit) waitUntilDone(ctx context.Context) error {
	select {
	case <-c.done:
		return nil
	case <-ctx.Done():
		return interruption.GetError(ctx)
	}
}

// runCommit fails with a predecessor, whose request may still apply.
func (w *historyWriter) runCommit(ctx context.Context, commit *historyCommit, predecessors []*historyCommit) error {
	for _, predecessor := range predecessors {
		if err := predecessor.waitUntilDone(ctx); err != nil {
			return err
		} else if predecessor.err != nil {
			return predecessor.err
		}
	}
	w.mutex.Lock()
	commit.isStarted = true
	w.mutex.Unlock()
	interval := commit.partition.Intersect(w.lock.options.Segment.Interval())
	parts, err := divideHistory(w.monitor.SummarizeInterval(interval), interval, &commit.needed)
	if err != nil {
		return err
	}
	var outdated []*pb.WriteLock
	digests := map[position.Interval]uint64{}
	w.mutex.Lock()
	for _, part := range parts {
		if digest := xxh3.Hash(part.encoded); digest != w.storedDigests[part.interval] {
			held := w.lock.held.WithInterval(part.interval)
			held.SourceWatermarks, held.MayHaveRecords = part.encoded, true
			outdated, digests[part.interval] = append(outdated, held), digest
		}
	}
	w.mutex.Unlock()
	if err := w.lock.cluster.ReplaceLocks(ctx, outdated, func(held *pb.WriteLock) *pb.WriteLock { return held }); err != nil {
		return fmt.Errorf("store the history of the source: %w", err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.Copy(w.storedDigests, digests)
	return nil
}

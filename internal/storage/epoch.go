package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// An epoch is the generations that share their high bits. Writes go to the current epoch, and no
// table of Pebble holds rows of two. Compactions therefore never merge new rows with those of
// earlier epochs, and their cost does not grow with the total size of the deltas.
//
// A range deletion inside an earlier epoch would make Pebble compact it again. So the rows of a
// merged or removed delta stay there, unreferenced, until dropUnusedEpochs deletes the whole epoch.
const epochShift = 32

// segmentsPerCommit bounds the time for which startEpoch holds the commit lock to about 200 µs.
const segmentsPerCommit = 32

func getEpoch(generation uint64) uint64 { return generation >> epochShift }

func (e *Engine) getCurrentEpoch() uint64 { return getEpoch(e.lastGeneration.Load()) }

// encodeEpochStart returns the lower bound of the row keys of an epoch.
func encodeEpochStart(epoch uint64) []byte { return appendRowPrefix(nil, epoch<<epochShift) }

// findTableLimit is Pebble's SpanPolicyFunc. It ends each table before the next epoch, and keeps
// rows apart from the other keys, which every flush changes.
func findTableLimit(firstKey []byte) (policy pebble.SpanPolicy, limit []byte, err error) {
	switch {
	case len(firstKey) >= rowPrefixSize && firstKey[0] == prefixRow:
		limit = encodeEpochStart(getEpoch(binary.BigEndian.Uint64(firstKey[1:])) + 1)
	case len(firstKey) == 0 || firstKey[0] < prefixRow:
		limit = []byte{prefixRow}
	}
	return policy, limit, nil
}

// loadEpoch makes new generations follow those of every earlier epoch, which may still have rows.
func (e *Engine) loadEpoch() error {
	e.compactor.ended = wakeup.NewSignal()
	return e.visitPrefix(prefixEpoch, pebble.IterOptions{}, func(_, value []byte) error {
		epoch, size := binary.Uvarint(value)
		if size <= 0 || epoch == 0 {
			return fmt.Errorf("%w: epoch %x", ErrCorrupt, value)
		}
		e.lastGeneration.Store(max(e.lastGeneration.Load(), epoch<<epochShift))
		e.compactor.next.Store(epoch - 1)
		e.compactor.limit.Store(epoch)
		return nil
	})
}

// epochCompactor tracks the ended epochs that are not compacted yet.
type epochCompactor struct {
	// The epochs in [next, limit) are waiting.
	next, limit atomic.Uint64
	// ended wakes runEpochCompactions.
	ended wakeup.Signal
}

func (c *epochCompactor) isBusy() bool { return c.next.Load() < c.limit.Load() }

// runEpochCompactions merges the flushed tables of each ended epoch, so that a read of one of its
// deltas visits one table. It starts with the last epoch that ended before Open.
func (e *Engine) runEpochCompactions() {
	c := &e.compactor
	for {
		for ; c.isBusy() && e.checkUsable() == nil; c.next.Add(1) {
			// After a failure the tables stay as they are, which only slows reads.
			e.logFailure("compacting an epoch failed", e.compactEpochs(c.next.Load(), c.next.Load()+1))
		}
		e.health.changed.Notify()
		select {
		case <-c.ended:
		case <-e.ctx.Done():
			return
		}
	}
}

// sumWaitingBytes returns the size of level 0 from the first waiting epoch on, or 0 if none waits.
// Tables that snapshots have added to earlier epochs are sorted, and need no compaction.
func (e *Engine) sumWaitingBytes() (size int64) {
	if !e.compactor.isBusy() {
		return 0
	}
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(encodeEpochStart(e.compactor.next.Load()), []byte{prefixRow + 1}))
	if err != nil {
		e.logFailure("listing tables failed", err)
		return 0
	}
	for _, table := range levels[0] {
		size += int64(table.Size)
	}
	return size
}

func (e *Engine) compactEpochs(first, limit uint64) error {
	// Compact would flush too, but without the commit lock.
	if err := e.flushAndReleaseFiles(); err != nil {
		return err
	}
	// The upper bound is inclusive.
	return e.db.Compact(e.ctx, encodeEpochStart(first), appendRowPrefix(nil, limit<<epochShift-1), false)
}

// startEpoch seals the active delta of every segment, and directs writes to the next epoch.
func (e *Engine) startEpoch() error {
	defer acquireLock(e.rewriteLock)()
	epoch := e.getCurrentEpoch() + 1
	e.lastGeneration.Store(epoch << epochShift)
	for keyspace := range keyspaceCount {
		// A row's key does not name its keyspace, so keyspaces never share a generation.
		generation := e.newDelta().generation
		for span := (Span{Keyspace: keyspace, Interval: position.All()}); !span.Interval.IsEmpty(); e.yieldIfDue() {
			var err error
			if span.Interval.Start, err = e.sealFirstSegments(span, generation); err != nil {
				return err
			}
		}
	}
	e.metrics.epochs.Inc()
	e.compactor.limit.Store(epoch)
	e.compactor.ended.Notify()
	return nil
}

// sealFirstSegments gives the first segments of span the active generation, and returns their end.
func (e *Engine) sealFirstSegments(span Span, generation uint64) (end position.Position, err error) {
	defer acquireLock(e.commitLock)()
	removed := e.findSegments(span)
	removed = removed[:min(len(removed), segmentsPerCommit)]
	added := slices.Clone(removed)
	for i, s := range removed {
		// Replace may have created s in this epoch already.
		if getEpoch(s.active.generation) < getEpoch(generation) {
			added[i] = s.seal(generation)
		}
	}
	writes := e.db.NewBatch()
	if err := writes.Set([]byte{prefixEpoch}, binary.AppendUvarint(nil, getEpoch(generation)), nil); err != nil {
		return end, err
	}
	return joinSpans(removed).Interval.End, e.replaceSegments(writes, removed, added)
}

// findDeletionEpoch returns the first epoch in which the rows of a dropped delta are deleted at once:
// the oldest of any active delta, or 0 while space is low. The caller holds the commit lock.
func (e *Engine) findDeletionEpoch() uint64 {
	if e.isSpaceLow.Load() {
		return 0
	}
	return e.findMinEpoch(func(s *segment) uint64 { return getEpoch(s.active.generation) })
}

// deleteDeltas adds to writes the deletion of the rows of deltas in interval, except those before
// deletionEpoch, which wait for dropUnusedEpochs. The rows of a generation that is active in any
// segment cannot wait: a merge or a run may extend that generation over interval.
func deleteDeltas(writes *pebble.Batch, deltas []*delta, interval position.Interval, deletionEpoch uint64) (err error) {
	for _, d := range deltas {
		if getEpoch(d.generation) >= deletionEpoch {
			err = errors.Join(err, deleteRows(writes, d.generation, interval))
		}
	}
	return err
}

// findMinEpoch returns the least epoch of any segment. The caller holds a lock of the table.
func (e *Engine) findMinEpoch(getSegmentEpoch func(*segment) uint64) uint64 {
	epoch := uint64(math.MaxUint64)
	for _, segments := range e.table {
		for _, s := range segments {
			epoch = min(epoch, getSegmentEpoch(s))
		}
	}
	return epoch
}

// findOldestEpoch returns the oldest epoch in which a segment has a delta.
func (e *Engine) findOldestEpoch() uint64 {
	e.tableMutex.RLock()
	defer e.tableMutex.RUnlock()
	return e.findMinEpoch((*segment).getOldestEpoch)
}

// findFirstStoredEpoch returns the oldest epoch that has rows, used or not, or else the current one.
func (e *Engine) findFirstStoredEpoch() (uint64, error) {
	epoch := e.getCurrentEpoch()
	if err := e.checkUsable(); err != nil {
		return epoch, err
	}
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: encodeEpochStart(0), UpperBound: encodeEpochStart(epoch)})
	if err != nil {
		return epoch, err
	}
	if iterator.First() {
		epoch = getEpoch(binary.BigEndian.Uint64(iterator.Key()[1:]))
	}
	return epoch, storeerr.Classify(iterator.Close())
}

// dropUnusedEpochs deletes the rows of the epochs before the oldest one that a segment or a staged
// snapshot uses, unless the call that returned droppedLimit has. It returns the first remaining epoch.
func (e *Engine) dropUnusedEpochs(droppedLimit uint64) (limit uint64, err error) {
	if e.findOldestEpoch() <= droppedLimit {
		return droppedLimit, nil
	}
	// A flush writes a table for each epoch that the deletion covers, so it must not start at 0.
	firstEpoch, err := e.findFirstStoredEpoch()
	if errors.Is(err, ErrCorrupt) {
		// Only the deletion removes a corrupt table that no segment reads.
		firstEpoch = 0
	} else if err != nil {
		return droppedLimit, err
	}
	// A snapshot that commits its key later also commits its rows after this deletion.
	defer acquireLock(e.commitLock)()
	limit = e.findOldestEpoch()
	err = e.visitStagedGenerations(func(generation uint64) error {
		limit = min(limit, getEpoch(generation))
		return nil
	})
	if err != nil || limit <= droppedLimit {
		return droppedLimit, err
	}
	if firstEpoch >= limit {
		return limit, nil
	}
	writes := e.db.NewBatch()
	if err := writes.DeleteRange(encodeEpochStart(firstEpoch), encodeEpochStart(limit), nil); err != nil {
		return droppedLimit, err
	}
	return limit, e.commit(writes)
}

func (e *Engine) hasActiveDeltaBefore(epoch uint64) bool {
	e.tableMutex.RLock()
	defer e.tableMutex.RUnlock()
	return e.findMinEpoch(func(s *segment) uint64 { return getEpoch(s.active.generation) }) < epoch
}

package storage

import (
	"fmt"
	"maps"

	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/position"
)

// Replacement describes the installation or the removal of a replica.
type Replacement struct {
	// Clear is emptied. It may be empty itself.
	Clear Span
	// Staged is nil, or the new records of a span inside Clear. An incremental one updates exactly Clear, instead of emptying it.
	Staged      *Staged
	PartitionID uint64
	// Metadata replaces all metadata of the partition.
	Metadata map[string][]byte
	// RemovedPartitionIDs holds further partitions whose metadata is deleted.
	RemovedPartitionIDs []uint64
	// AddedMetadata holds, by partition ID, the metadata of further partitions that have none.
	AddedMetadata map[uint64]map[string][]byte
	// DeletedRevocableKeys names the values that AddedMetadata supersedes.
	DeletedRevocableKeys []RevocableKey
	// LastWriteTime is 0, or the Unix time in milliseconds after which the records of Clear have missed writes.
	// They are purged as if they had died then.
	LastWriteTime int64
}

// Replace applies a replacement atomically. It is durable on return, with every earlier commit.
// The caller must not write or open views in replacement.Clear meanwhile.
func (e *Engine) Replace(replacement Replacement) error {
	cleared, staged := replacement.Clear, replacement.Staged
	if err := e.deltas.Err(); err != nil {
		return err
	}
	if staged != nil && (staged.isConsumed || staged.span.Keyspace != cleared.Keyspace ||
		cleared.Interval.Intersect(staged.span.Interval) != staged.span.Interval) {
		return fmt.Errorf("replace %v: staged %v is outside it or already used", cleared, staged.span)
	}
	writes := e.deltas.NewBatch()
	for _, partitionID := range append([]uint64{replacement.PartitionID}, replacement.RemovedPartitionIDs...) {
		writes.DeleteAllMetadata(partitionID)
	}
	allMetadata := map[uint64]map[string][]byte{replacement.PartitionID: replacement.Metadata}
	maps.Copy(allMetadata, replacement.AddedMetadata)
	for partitionID, metadata := range allMetadata {
		for name, value := range metadata {
			writes.SetMetadata(partitionID, name, value)
		}
	}
	for _, key := range replacement.DeletedRevocableKeys {
		writes.DeleteRevocable(key)
	}
	if err := e.table.replaceSpan(writes, cleared, staged); err != nil {
		return fmt.Errorf("replace %v: %w", cleared, err)
	}
	e.purger.writeTimes.observeTime(replacement.LastWriteTime)
	// The log may hold values that never reached the span.
	if staged == nil && !cleared.Interval.IsEmpty() {
		e.purger.requestFinalPurge()
	}
	return e.table.flushAndReleaseFiles()
}

// replaceSpan commits writes together with the new segments of cleared. A segment that reaches
// outside cleared is cut, which copies no data.
func (t *segmentTable) replaceSpan(writes *deltastore.Batch, cleared Span, staged *Staged) error {
	t.deltas.CommitLock.Lock()
	defer t.deltas.CommitLock.Unlock()
	return t.replaceSpanLocked(writes, cleared, staged)
}

func (t *segmentTable) replaceSpanLocked(writes *deltastore.Batch, cleared Span, staged *Staged) error {
	if staged != nil && staged.IsIncremental() {
		return t.installIncrementLocked(writes, cleared, staged)
	}
	removed := t.findSegments(cleared)
	if len(removed) == 0 {
		return writes.Commit()
	}
	deletionEpoch := t.findDeletionEpoch()
	for _, s := range removed {
		deleteDeltas(writes, s.listDeltas(), s.span.Interval.Intersect(cleared.Interval), deletionEpoch)
	}
	var added []*segment
	empty, remaining := &segment{span: cleared, active: t.newDelta()}, cleared.Interval
	addEmptyPart := func(interval position.Interval) {
		if !interval.IsEmpty() {
			added = append(added, empty.cut(interval))
		}
	}
	if staged != nil {
		addEmptyPart(position.Interval{Start: remaining.Start, End: staged.span.Interval.Start})
		for _, s := range staged.segments {
			// New rows in the epoch of a long transfer's start would count as overdue for a rewrite, and slow the writes.
			if s.getActiveEpoch() < empty.getActiveEpoch() {
				s = s.seal(empty.active.generation)
			}
			added = append(added, s)
		}
		remaining.Start = staged.span.Interval.End
		writes.UnmarkStaged(staged.generation)
	}
	addEmptyPart(remaining)
	if err := t.replaceSegments(writes, removed, addRemainders(removed, added)); err != nil || staged == nil {
		return err
	}
	staged.isConsumed = true
	releaseFiles(staged.segments)
	return nil
}

package storage

import (
	"errors"
	"slices"

	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/position"
)

// segmentsPerCommit bounds the time for which startEpoch holds the commit lock to about 200 µs.
const segmentsPerCommit = 32

// startEpoch seals the active delta of every segment, and directs writes to the next epoch. No
// rewrite or merge may run meanwhile.
func (t *segmentTable) startEpoch(yieldIfDue func()) (err error) {
	t.deltas.BeginEpoch()
	for keyspace := range keyspaceCount {
		// A row's key does not name its keyspace, so keyspaces never share a generation.
		generation := t.deltas.NewGeneration()
		for span := (Span{Keyspace: keyspace, Interval: position.All()}); !span.Interval.IsEmpty(); yieldIfDue() {
			span.Interval.Start, err = t.sealFirstSegments(span, generation)
			if err != nil {
				return err
			}
		}
	}
	t.deltas.EndEarlierEpochs()
	return nil
}

// sealFirstSegments gives the first segments of span the active generation, and returns their end.
func (t *segmentTable) sealFirstSegments(span Span, generation deltastore.Generation) (end position.Position, err error) {
	t.deltas.CommitLock.Lock()
	defer t.deltas.CommitLock.Unlock()
	removed := t.findSegments(span)
	removed = removed[:min(len(removed), segmentsPerCommit)]
	added := slices.Clone(removed)
	for i, s := range removed {
		// Replace may have created s in this epoch already.
		if s.getActiveEpoch() < generation.GetEpoch() {
			added[i] = s.seal(generation)
		}
	}
	writes := t.deltas.NewBatch()
	writes.SetEpoch(generation.GetEpoch())
	return joinSpans(removed).Interval.End, t.replaceSegments(writes, removed, added)
}

// findDeletionEpoch returns the first epoch in which the rows of a dropped delta are deleted at once:
// the oldest of any active delta, or 0 while space is low. The caller holds the commit lock.
func (t *segmentTable) findDeletionEpoch() deltastore.Epoch {
	if t.isSpaceLow.Load() {
		return 0
	}
	minActiveEpoch, _ := t.findMinEpochs()
	return minActiveEpoch
}

// deleteDeltas adds to writes the deletion of the rows of deltas in interval, except those before
// deletionEpoch, which wait for dropUnusedEpochs. The rows of a generation that is active in any
// segment cannot wait: a merge or a run may extend that generation over interval.
func deleteDeltas(writes *deltastore.Batch, deltas []*delta, interval position.Interval, deletionEpoch deltastore.Epoch) {
	for _, d := range deltas {
		if d.generation.GetEpoch() >= deletionEpoch {
			writes.DeleteRows(d.generation, interval)
		}
	}
}

// dropUnusedEpochs deletes the rows of the epochs before the oldest one that a segment or a staged
// snapshot uses, unless the call that returned droppedLimit has. It returns the first remaining epoch.
func (t *segmentTable) dropUnusedEpochs(droppedLimit deltastore.Epoch) (limit deltastore.Epoch, err error) {
	_, limit = t.findMinEpochs()
	if limit <= droppedLimit {
		return droppedLimit, nil
	}
	// A flush writes a table for each epoch that the deletion covers, so it must not start at 0.
	firstEpoch, err := t.deltas.FindFirstStoredEpoch()
	if errors.Is(err, ErrCorrupt) {
		// Only the deletion removes a corrupt table that no segment reads.
		firstEpoch = 0
	} else if err != nil {
		return droppedLimit, err
	}
	return t.deleteUnusedEpochs(firstEpoch, droppedLimit)
}

// deleteUnusedEpochs is dropUnusedEpochs for a store whose rows start in firstEpoch.
func (t *segmentTable) deleteUnusedEpochs(firstEpoch, droppedLimit deltastore.Epoch) (limit deltastore.Epoch, err error) {
	// A snapshot that commits its key later also commits its rows after this deletion.
	t.deltas.CommitLock.Lock()
	defer t.deltas.CommitLock.Unlock()
	_, limit = t.findMinEpochs()
	staged, err := t.deltas.ListStagedGenerations()
	for _, generation := range staged {
		limit = min(limit, generation.GetEpoch())
	}
	if err != nil || limit <= droppedLimit {
		return droppedLimit, err
	}
	if firstEpoch >= limit {
		return limit, nil
	}
	writes := t.deltas.NewBatch()
	writes.DeleteEpochs(firstEpoch, limit)
	return limit, writes.Commit()
}

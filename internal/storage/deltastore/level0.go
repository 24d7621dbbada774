package deltastore

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// measureLevel0 records the depth of level 0. That is its greatest overlap, by which Pebble schedules compactions:
// tables that each overlap only their predecessors add sublevels, which cost little and which it never compacts.
// The tables of different epochs do not overlap, so those that wait for a compaction also count by their size.
func (s *Store) measureLevel0() {
	// Pebble reports a compaction's end before it lists the result. Metrics waits for the mutex that covers both.
	s.db.Metrics()
	levels, err := s.db.SSTables()
	if err != nil {
		s.LogFailure("listing tables failed", err)
		return
	}
	s.pinnedSize.Store(estimatePinnedSize(levels))
	depth := computeMaxOverlap(levels[0])
	s.Backlog.isLevel0Full.Store(depth >= stallSublevelCount)
	s.Backlog.sublevelCount.Store(max(depth, int32(s.sumWaitingBytes()/s.Backlog.memtableSize)))
}

// computeMaxOverlap returns the greatest number of tables whose bounds contain one key.
func computeMaxOverlap(tables []pebble.SSTableInfo) (maxCount int32) {
	type boundary struct {
		key []byte
		// order sorts the boundaries at one key: exclusive ends, starts, and inclusive ends.
		order, increment int32
	}
	boundaries := make([]boundary, 0, 2*len(tables))
	for _, table := range tables {
		end := boundary{key: table.Largest.UserKey, order: 1, increment: -1}
		if table.Largest.IsExclusiveSentinel() {
			end.order = -1
		}
		boundaries = append(boundaries, boundary{key: table.Smallest.UserKey, increment: 1}, end)
	}
	slices.SortFunc(boundaries, func(a, b boundary) int { return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(a.order, b.order)) })
	var count int32
	for _, b := range boundaries {
		count += b.increment
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// sumWaitingBytes returns the size of level 0 from the first waiting epoch on, or 0 if none waits.
// Tables that snapshots have added to earlier epochs are sorted, and need no compaction.
func (s *Store) sumWaitingBytes() (size int64) {
	if s.epochs.isEmpty() {
		return 0
	}
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(Epoch(s.epochs.next.Load()).encodeStart(), []byte{prefixRow + 1}))
	if err != nil {
		s.LogFailure("listing tables failed", err)
		return 0
	}
	for _, table := range levels[0] {
		size += int64(table.Size)
	}
	return size
}

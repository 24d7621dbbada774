package storage

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/base/limits"
)

// On a small disk, a rewrite's file and an epoch's compaction must fit in the reserve together.
const (
	segmentsPerReserve  = 8
	memtablesPerReserve = 16
	minScaledSize       = 1 << 20
	// Space is low below lowSpaceReserves times the reserve, so that dead records go before puts are refused.
	lowSpaceReserves = 2
	// An epoch's compaction needs as much free space as the epoch takes.
	epochsPerFreeSpace = 4
)

// diskSpace is a measurement of the store's disk. A file system without a size has unlimited space.
type diskSpace struct{ freeBytes, reserveBytes int64 }

func (o *Options) measureSpace() diskSpace {
	usage, err := o.FS.GetDiskUsage(o.Directory)
	if err != nil || usage.TotalBytes == 0 {
		usage.TotalBytes, usage.AvailBytes = math.MaxInt64, math.MaxInt64
	}
	return diskSpace{int64(usage.AvailBytes), int64(limits.ComputeDiskReserve(usage.TotalBytes))}
}

// isLow reports whether reclaiming space matters more than the writes that it costs.
func (s diskSpace) isLow() bool { return s.freeBytes < lowSpaceReserves*s.reserveBytes }

// limitSize lowers size until count of it fit in the reserve.
func (s diskSpace) limitSize(size, count int64) int64 {
	return min(size, max(s.reserveBytes/count, minScaledSize))
}

// compactDeletedRows frees the rows of ended epochs that flushed range deletions cover. Pebble drops
// some of their tables by itself, and keeps the others until later writes cause a compaction.
func (e *Engine) compactDeletedRows() error {
	levels, err := e.db.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter(encodeEpochStart(0), encodeEpochStart(e.getCurrentEpoch())))
	if err != nil {
		return err
	}
	for _, table := range levels[0] {
		start, end := table.Smallest.UserKey, table.Largest.UserKey
		if table.Properties.NumRangeDeletions > 0 && bytes.Compare(start, encodeEpochStart(e.getCurrentEpoch())) < 0 {
			lastKey := appendRowPrefix(nil, e.getCurrentEpoch()<<epochShift-1)
			err = errors.Join(err, e.db.Compact(e.ctx, start, slices.MinFunc([][]byte{end, lastKey}, bytes.Compare), false))
		}
	}
	return err
}

package storage

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// assumedRecordSize is the size that a deletion is assumed to remove in a segment without a file.
const assumedRecordSize = 256

// segment is the unit of rewriting. Its records are those of file, overridden by the rows of
// the sealed deltas and then of active, each restricted to span. A segment in the table never
// changes, except for its statistics; another one replaces it.
type segment struct {
	span Span
	// file is nil if all records are in the deltas. It reaches outside span after Replace has cut
	// the segment, and the records there are dead.
	file *blockFile
	// fileBytes is the raw size of the blocks of file that overlap span. It is less than the raw
	// size of file if the file may hold dead records, so that a rewrite eventually drops them.
	fileBytes int64
	// sealed are the deltas that no longer receive writes, newest first.
	sealed []*delta
	// active receives writes.
	active *delta
	// isFrozen is true if a rewrite is merging the sealed deltas, or has left some to merge.
	isFrozen bool

	// ingestTime is set if PutRun created the segment.
	ingestTime time.Time
	// history is set when the segment enters the table, unless it continues that of another.
	*history
}

// history is what a segment has learned since its file and span last changed.
type history struct {
	// scannedBytes is the size of the delta rows that pages have read.
	scannedBytes atomic.Int64
	// retryTime belongs to the maintenance goroutine.
	retryTime        time.Time
	measurementMutex sync.Mutex
	measurements     map[position.Interval]measurement
}

// delta is a set of recent writes: the Pebble rows of one generation, within a segment's span.
// The generation leads the key, so that no iterator steps over the rows of a merged delta.
type delta struct {
	generation uint64
	// changedBytes estimates the bytes that were written or deleted. It is 0 only without rows.
	changedBytes atomic.Int64
	// addedBytes estimates the growth of the segment. It counts an overwrite as an insertion.
	addedBytes atomic.Int64
}

func (e *Engine) newDelta() *delta { return &delta{generation: e.lastGeneration.Add(1)} }

// scale returns the same generation with a share of the statistics.
func (d *delta) scale(share float64) *delta {
	scaled := &delta{generation: d.generation}
	if changedBytes := d.changedBytes.Load(); changedBytes > 0 {
		scaled.changedBytes.Store(max(1, int64(float64(changedBytes)*share)))
	}
	scaled.addedBytes.Store(int64(float64(d.addedBytes.Load()) * share))
	return scaled
}

// listDeltas returns the deltas, newest first.
func (s *segment) listDeltas() []*delta {
	return append([]*delta{s.active}, s.sealed...)
}

// getOldestEpoch returns the epoch of the oldest delta.
func (s *segment) getOldestEpoch() uint64 {
	if len(s.sealed) == 0 {
		return getEpoch(s.active.generation)
	}
	return getEpoch(s.sealed[len(s.sealed)-1].generation)
}

// seal returns the segment with the same records and an empty active delta of a later generation.
// The caller holds the commit lock.
func (s *segment) seal(generation uint64) *segment {
	next := &segment{
		span: s.span, file: s.file, fileBytes: s.fileBytes, sealed: s.sealed, active: &delta{generation: generation},
		isFrozen: s.isFrozen, ingestTime: s.ingestTime, history: s.history,
	}
	if s.active.changedBytes.Load() > 0 {
		next.sealed = s.listDeltas()
	}
	return next
}

func (s *segment) sumDeltaBytes() (changedBytes, addedBytes int64) {
	for _, d := range s.listDeltas() {
		changedBytes += d.changedBytes.Load()
		addedBytes += d.addedBytes.Load()
	}
	return changedBytes, addedBytes
}

func (s *segment) sumSealedBytes() (changedBytes int64) {
	for _, d := range s.sealed {
		changedBytes += d.changedBytes.Load()
	}
	return changedBytes
}

// computeStaleBytes estimates the bytes that a rewrite would merge or drop.
func (s *segment) computeStaleBytes() int64 {
	staleBytes, _ := s.sumDeltaBytes()
	if s.file != nil {
		staleBytes += int64(s.file.RawSize) - s.fileBytes
	}
	return staleBytes
}

// isCut reports whether the file may hold records outside the span.
func (s *segment) isCut() bool { return s.file != nil && s.fileBytes < int64(s.file.RawSize) }

// isEmpty is certain only while the commit lock is held.
func (s *segment) isEmpty() bool {
	return s.file == nil && len(s.sealed) == 0 && s.active.changedBytes.Load() == 0
}

// countWrite adds a row to the statistics of the active delta, and returns its weight in bytes.
func (s *segment) countWrite(row *page.Row) int64 {
	size := int64(len(row.Key) + len(row.Value))
	if row.Version != 0 {
		s.active.addedBytes.Add(size)
	} else {
		if size = assumedRecordSize; s.file != nil {
			size = int64(s.file.RawSize / max(s.file.RecordCount, 1))
		}
		s.active.addedBytes.Add(-size)
	}
	s.active.changedBytes.Add(size + rowOverheadBytes)
	return size + rowOverheadBytes
}

// computeShare estimates the share of the segment's delta rows that is in interval.
func (s *segment) computeShare(interval position.Interval) float64 {
	if interval == s.span.Interval {
		return 1
	}
	return interval.Fraction() / max(s.span.Interval.Fraction(), math.SmallestNonzeroFloat64)
}

// cut returns the part of the segment in interval. It shares the file and the generations.
func (s *segment) cut(interval position.Interval) *segment {
	share := s.computeShare(interval)
	part := &segment{
		span: Span{Keyspace: s.span.Keyspace, Interval: interval},
		file: s.file, active: s.active.scale(share), isFrozen: s.isFrozen,
		fileBytes: int64(float64(s.fileBytes) * share),
	}
	for _, d := range s.sealed {
		part.sealed = append(part.sealed, d.scale(share))
	}
	// The caller holds the commit lock, so this does not load the index.
	if s.file != nil {
		if contents := s.file.contents.Load(); contents != nil {
			part.fileBytes = contents.index.sumRawSize(contents.index.findRange(interval))
		}
		part.fileBytes = min(part.fileBytes, int64(s.file.RawSize)-1)
	}
	return part
}

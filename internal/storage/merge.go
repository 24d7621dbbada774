package storage

import (
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/position"
)

// mergeDelay is how long segments wait for more ingested neighbours, unless they fill half a file.
const mergeDelay = 5 * time.Second

// mergeSmallSegments joins the small files that runs leave, and reports whether it joined any.
func (m *maintainer) mergeSmallSegments() (hasMerged bool) {
	e := m.engine
	e.ingestion.unmergedCount.Store(0)
	for _, sources := range e.planMerges(time.Now()) {
		hasMerged = m.checkRewrite(joinSpans(sources), e.mergeSegments(sources)) || hasMerged
	}
	return hasMerged
}

// planMerges returns the sequences of consecutive segments that are due to become one.
func (e *Engine) planMerges(now time.Time) (merges [][]*segment) {
	segments := e.listSegments(Span{Keyspace: KeyspaceData, Interval: position.All()})
	for len(segments) > 0 {
		count, size, isGrowing := 0, int64(0), false
		for ; count < len(segments) && size < e.sizes.segment*3/4 && e.canMerge(segments[count], now); count++ {
			if joinDeltas(segments[:count+1]) == nil {
				break
			}
			size += segments[count].fileBytes
			isGrowing = isGrowing || now.Sub(segments[count].ingestTime) < mergeDelay
		}
		if count > 1 && (size >= e.sizes.segment/2 || !isGrowing) {
			merges = append(merges, segments[:count])
		}
		segments = segments[max(count, 1):]
	}
	return merges
}

// canMerge reports whether s is small, and its file holds nothing outside its span.
func (e *Engine) canMerge(s *segment, now time.Time) bool {
	return s.file != nil && !s.isCut() && s.fileBytes < e.sizes.segment/4 && len(s.sealed) == 0 && !s.isFrozen && !now.Before(s.retryTime)
}

// joinDeltas returns one delta with the rows of all active deltas of segments, or nil if those
// are in several generations. That is certain only while the commit lock is held.
func joinDeltas(segments []*segment) *delta {
	joined := &delta{generation: segments[0].active.generation}
	for _, s := range segments {
		changedBytes := s.active.changedBytes.Load()
		if changedBytes == 0 {
			continue
		}
		if joined.changedBytes.Load() > 0 && joined.generation != s.active.generation {
			return nil
		}
		joined.generation = s.active.generation
		joined.changedBytes.Add(changedBytes)
		joined.addedBytes.Add(s.active.addedBytes.Load())
	}
	return joined
}

// mergeSegments replaces sources with one segment, whose file has their blocks as they are.
func (e *Engine) mergeSegments(sources []*segment) error {
	defer acquireLock(e.rewriteLock)()
	span := joinSpans(sources)
	view, err := e.OpenView(span)
	if err != nil {
		return err
	}
	// The view holds references to the files, and reads no rows, so closing it cannot fail.
	defer view.Close()
	if !slices.Equal(view.segments, sources) {
		return errSegmentChanged
	}
	writer := e.newFileWriter()
	defer writer.abort()
	for _, s := range sources {
		if err := e.copyBlocks(writer, s); err != nil {
			return fmt.Errorf("merge %v: %w", span, err)
		}
	}
	merged, err := writer.finishFile(span)
	if err != nil {
		return fmt.Errorf("merge %v: %w", span, err)
	}
	defer merged.file.release()
	defer acquireLock(e.commitLock)()
	if merged.active = joinDeltas(sources); merged.active == nil {
		return errSegmentChanged
	}
	if err := e.replaceSegments(e.db.NewBatch(), sources, []*segment{merged}); err != nil {
		return err
	}
	e.metrics.merges.Inc()
	return nil
}

// copyBlocks verifies the blocks of s and appends them to writer.
func (e *Engine) copyBlocks(writer *fileWriter, s *segment) error {
	contents, err := s.file.open()
	if err != nil {
		return newUnreadableError(s.span.Interval, err)
	}
	index, reader := &contents.index, e.acquireBlockReader()
	defer e.releaseBlockReader(reader)
	block := 0
	copySlice := func() error {
		limit := index.findReadLimit(block, index.getBlockCount(), maxReadSize)
		data, err := reader.readChecked(contents, block, limit)
		for ; err == nil && block < limit; block++ {
			data, err = writer.addFirstBlock(position.Max(index.getBound(block), s.span.Interval.Start), data)
		}
		return newUnreadableError(s.span.Interval, err)
	}
	for block < index.getBlockCount() {
		if err := e.runSlice(e.ctx, s.span.Keyspace, admission.ClassCompaction, copySlice); err != nil {
			return err
		}
		if err := writer.writeChunks(); err != nil {
			return err
		}
	}
	return nil
}

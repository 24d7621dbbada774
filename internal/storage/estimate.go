package storage

import (
	"errors"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/position"
)

const (
	// minIndexedBlocks is the number of blocks from which an index describes a span well enough.
	minIndexedBlocks = 32
	// minWholeFileBlocks is the same for a whole segment, of whose blocks few or none reach outside.
	minWholeFileBlocks = 8
	minWriteShare      = 1.0 / 8
	// maxMeasurements bounds the measurements that a segment remembers.
	maxMeasurements = 1024
)

// measurement is the size of a part of a segment when its deltas had the given statistics.
type measurement struct{ size, changedBytes, addedBytes int64 }

// EstimateSize returns the approximate key and value bytes in span. Recent overwrites count as
// growth, up to half of the size.
func (e *Engine) EstimateSize(span Span) (size int64, err error) {
	view, err := e.OpenView(span)
	if err != nil {
		return 0, err
	}
	for _, s := range view.segments {
		partSize, partErr := view.estimatePart(s, s.span.Interval.Intersect(span.Interval))
		size, err = size+partSize, errors.Join(err, partErr)
	}
	return size, errors.Join(err, view.Close())
}

// estimatePart extrapolates from the index or from the last measurement. It measures again only
// after writes of half the size, or all of a large one, so that its cost is proportional to the writes.
func (v *View) estimatePart(s *segment, interval position.Interval) (int64, error) {
	changedBytes, addedBytes := s.sumDeltaBytes()
	s.measurementMutex.Lock()
	last, isKnown := s.measurements[interval]
	s.measurementMutex.Unlock()
	var err error
	if !isKnown {
		last.size, err = s.sumFileBytes(interval)
		if err != nil {
			return 0, err
		}
	}
	share, newBytes := s.computeShare(interval), changedBytes-last.changedBytes
	maxNewBytes := last.size / 2
	if blockCount := last.size / v.reader.sizes.Block; blockCount >= minIndexedBlocks || (blockCount >= minWholeFileBlocks && interval == s.span.Interval) {
		// A large part is costly to measure, so only its share of the segment's writes counts. The
		// floor covers a tag, which takes writes but has no share of the hashes.
		isKnown, newBytes, maxNewBytes = true, int64(float64(newBytes)*max(share, minWriteShare)), last.size
	}
	if isKnown && newBytes <= maxNewBytes {
		return max(0, last.size+min(int64(float64(addedBytes-last.addedBytes)*share), last.size/2)), nil
	}
	size, err := v.measureSize(interval)
	if err != nil {
		return 0, err
	}
	s.measurementMutex.Lock()
	defer s.measurementMutex.Unlock()
	if s.measurements == nil || len(s.measurements) == maxMeasurements {
		s.measurements = map[position.Interval]measurement{}
	}
	s.measurements[interval] = measurement{size: size, changedBytes: changedBytes, addedBytes: addedBytes}
	return size, nil
}

// sumFileBytes returns the raw size of the blocks that overlap interval.
func (s *segment) sumFileBytes(interval position.Interval) (int64, error) {
	if s.file == nil || interval == s.span.Interval {
		return s.fileBytes, nil
	}
	index, err := s.file.LoadIndex()
	if err != nil {
		return 0, err
	}
	return index.SumRawSize(index.FindRange(interval)), nil
}

// visitSizes calls visit for each live record in interval, without decompressing values.
func (v *View) visitSizes(interval position.Interval, visit func(row *block.Row, size int64) error) error {
	return v.openCursor(interval).walk(v.reader.deltas.Context(), walker{class: admission.ClassCheck, visit: func(row *block.Row) error {
		if row.Version == 0 {
			return nil
		}
		return visit(row, int64(len(row.Key)+row.ValueSize))
	}})
}

func (v *View) measureSize(interval position.Interval) (total int64, err error) {
	err = v.visitSizes(interval, func(_ *block.Row, size int64) error {
		total += size
		return nil
	})
	return total, err
}

// HasSize reports whether the live records in interval have at least minSize key and value bytes. Unlike
// EstimateSize it is exact, and reads up to that many bytes.
func (v *View) HasSize(interval position.Interval, minSize int64) (bool, error) {
	errReached := errors.New("size reached")
	err := v.visitSizes(interval, func(_ *block.Row, size int64) error {
		if minSize -= size; minSize <= 0 {
			return errReached
		}
		return nil
	})
	if errors.Is(err, errReached) {
		return true, nil
	}
	return false, err
}

// FindMedian returns a bound inside the span that divides its bytes about evenly. It reports
// false if a small span holds fewer than two records.
func (v *View) FindMedian() (median position.Position, isFound bool, err error) {
	const minIndexedBytes = 4 * minIndexedBlocks * block.TargetSize
	fileBytes := make([]int64, len(v.segments))
	var totalFileBytes, totalChangedBytes int64
	for i, s := range v.segments {
		fileBytes[i], err = s.sumFileBytes(s.span.Interval.Intersect(v.span.Interval))
		if err != nil {
			return median, false, err
		}
		changedBytes := s.active.computeDistinctBytes() + s.sumSealedBytes()
		totalFileBytes, totalChangedBytes = totalFileBytes+fileBytes[i], totalChangedBytes+changedBytes
	}
	if totalFileBytes < minIndexedBytes || totalChangedBytes > totalFileBytes/2 {
		return v.findMedianRecord()
	}
	i, remainingBytes := 0, totalFileBytes/2
	for ; fileBytes[i] < remainingBytes; i++ {
		remainingBytes -= fileBytes[i]
	}
	s := v.segments[i]
	index, err := s.file.LoadIndex()
	if err != nil {
		return median, false, err
	}
	first, limit := index.FindRange(s.span.Interval.Intersect(v.span.Interval))
	blockIndex := first
	for blockIndex+1 < limit && index.SumRawSize(first, blockIndex) < remainingBytes {
		blockIndex++
	}
	median = position.Max(index.GetBound(blockIndex), s.span.Interval.Start)
	return median, v.span.Interval.Start.Less(median), nil
}

func (v *View) findMedianRecord() (median position.Position, isFound bool, err error) {
	remainingBytes, err := v.measureSize(v.span.Interval)
	if err != nil {
		return median, false, err
	}
	errFound := errors.New("median found")
	var previous block.Row
	var visitedBytes int64
	err = v.visitSizes(v.span.Interval, func(row *block.Row, size int64) error {
		if visitedBytes > 0 && (visitedBytes+size >= remainingBytes || size == remainingBytes) {
			median = position.FindSeparator(previous.Position(), row.Position())
			return errFound
		}
		previous.Hash, previous.Key = row.Hash, append(previous.Key[:0], row.Key...)
		visitedBytes, remainingBytes = visitedBytes+size, remainingBytes-size
		return nil
	})
	if errors.Is(err, errFound) {
		return median, true, nil
	}
	return median, false, err
}

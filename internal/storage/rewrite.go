package storage

import (
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// rewriteSliceBytes take about as long to rewrite as a page with deltas takes to build. The
// scheduler alternates slices whatever their length, so pages would starve shorter ones.
const rewriteSliceBytes = 1 << 20

// blockCodec compresses new blocks. journal/write-latency.md compares it with zstd.
const blockCodec = page.CodecMinLZ

// Rewrite merges every earlier write in span into files now. Maintenance does so by itself when it
// pays; tests and benchmarks call Rewrite to reach that state at a known time.
func (e *Engine) Rewrite(span Span) error {
	for remaining := span; !remaining.Interval.IsEmpty(); {
		s := e.listSegments(remaining)[0]
		if s.computeStaleBytes() > 0 || s.isFrozen {
			err := e.rewriteSegment(s)
			if err != nil && !errors.Is(err, errSegmentChanged) {
				return err
			}
			// The rewrite of a segment that was already frozen leaves its active delta.
			if err != nil || s.isFrozen {
				continue
			}
		}
		// A rewrite may have ended inside s.
		remaining.Interval.Start = position.Min(s.span.Interval.End, e.listSegments(remaining)[0].span.Interval.End)
	}
	return nil
}

// rewriteSegment merges the file and the sealed deltas of s into one new file. If they do not fit,
// the rest stays as a frozen segment for the next rewrite, so that a rewrite needs free space for
// one file only. Writes and reads continue meanwhile.
func (e *Engine) rewriteSegment(s *segment) error {
	defer acquireLock(e.rewriteLock)()
	s, err := e.freezeDelta(s)
	if err != nil {
		return err
	}
	view, err := e.OpenView(s.span)
	if err != nil {
		return err
	}
	r := rewriter{
		writer: e.newFileWriter(), encoder: page.BlockEncoder{Codec: blockCodec, TargetSize: int(e.sizes.block)},
		remainingBytes: e.computeFileTarget(s),
	}
	defer r.writer.abort()
	var output *segment
	if err = errSegmentChanged; len(view.segments) == 1 && view.segments[0] == s {
		output, err = r.writeFile(view)
	}
	if output != nil {
		defer output.file.release()
	}
	if err = errors.Join(err, view.Close()); err != nil {
		return fmt.Errorf("rewrite %v: %w", s.span, err)
	}
	e.options.Hooks.Reach(testhook.RewriteBeforeInstall)
	return e.installRewrite(s, output)
}

// freezeDelta directs new writes of s to a new generation, and returns the segment that replaces
// s. A segment that is already frozen stays as it is, so that retries do not add deltas.
func (e *Engine) freezeDelta(s *segment) (*segment, error) {
	if s.isFrozen {
		return s, nil
	}
	defer acquireLock(e.commitLock)()
	frozen := s.seal(e.newDelta().generation)
	frozen.isFrozen = true
	return frozen, e.replaceSegments(e.db.NewBatch(), []*segment{s}, []*segment{frozen})
}

// computeFileTarget returns the size that divides the output of a rewrite into equal files.
func (e *Engine) computeFileTarget(s *segment) int64 {
	segmentSize := e.sizes.segment
	expectedBytes := s.fileBytes + s.sumSealedBytes()
	if expectedBytes <= segmentSize {
		return segmentSize * 5 / 4
	}
	// The margin keeps an underestimate from leaving a last file of a few records.
	return expectedBytes / (expectedBytes/segmentSize + 1) * 9 / 8
}

// installRewrite replaces the start of s with output.
func (e *Engine) installRewrite(s, output *segment) error {
	defer acquireLock(e.commitLock)()
	writes := e.db.NewBatch()
	if err := deleteDeltas(writes, s.sealed, output.span.Interval, e.findDeletionEpoch()); err != nil {
		return err
	}
	output.active = s.active.scale(s.computeShare(output.span.Interval))
	added := []*segment{output}
	if rest := (position.Interval{Start: output.span.Interval.End, End: s.span.Interval.End}); !rest.IsEmpty() {
		added = append(added, s.cut(rest))
	}
	if err := e.replaceSegments(writes, []*segment{s}, added); err != nil {
		return err
	}
	e.metrics.rewrites.Inc()
	e.metrics.rewrittenBytes.Add(float64(output.fileBytes))
	if s.file != nil {
		s.file.isRewritten.Store(true)
	}
	return nil
}

// errFileFull ends the walk of a rewrite.
var errFileFull = errors.New("file is full")

// rewriter encodes records into the blocks of one file.
type rewriter struct {
	writer  *fileWriter
	encoder page.BlockEncoder
	// remainingBytes is the work of the records that the file still admits.
	remainingBytes int64
	previous       page.Row
	// blockBound is the lower bound of the block in the encoder.
	blockBound position.Position
}

// writeFile returns a segment that covers the start of the view's only segment, which is frozen.
func (r *rewriter) writeFile(view *View) (*segment, error) {
	span := view.span
	c := view.openCursor(span.Interval)
	addRecord := c.visitRecords(r.addRecord)
	err := c.walk(view.engine.ctx, walker{
		class: admission.ClassCompaction, sliceBytes: rewriteSliceBytes, afterSlice: r.writer.writeChunks,
		visit: func(row *page.Row) error {
			// A row of the active delta stays in Pebble, and is durable no later than the new file. What
			// it hides is dropped now, so that deletions free a disk that is too full for the old records.
			if c.isAtActiveDelta() {
				return nil
			}
			return addRecord(row)
		},
	})
	switch {
	case errors.Is(err, errFileFull):
		span.Interval.End = r.blockBound
	case err != nil:
		return nil, err
	case r.encoder.RecordCount() > 0:
		r.writer.finishBlock(r.blockBound, &r.encoder)
	}
	return r.writer.finishFile(span)
}

func (r *rewriter) addRecord(row *page.Row) error {
	if !r.encoder.CanAdd(row.Key, row.Value) {
		r.writer.finishBlock(r.blockBound, &r.encoder)
		r.blockBound = position.FindSeparator(r.previous.Position(), row.Position())
		if r.remainingBytes <= 0 {
			return errFileFull
		}
	}
	r.encoder.Add(row.Hash, row.Key, row.Value, row.Version)
	r.remainingBytes -= computeRowWork(row)
	r.previous.Hash, r.previous.Key = row.Hash, append(r.previous.Key[:0], row.Key...)
	return nil
}

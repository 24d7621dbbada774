package storage

import (
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/page"
	"github.com/telwick/telwick/internal/testhook"
	"github.com/telwick/telwick/position"
)

// rewriteSliceBytes is the size of the records that take about half a millisecond to compress.
const rewriteSliceBytes = 64 << 10

// Rewrite merges every earlier write in span into files now. Maintenance does so by itself when it
// pays; tests and benchmarks call Rewrite to reach that state at a known time.
func (e *Engine) Rewrite(span Span) error {
	for remaining := span; !remaining.Interval.IsEmpty(); {
		s := e.listSegments(remaining)[0]
		if s.computeStaleBytes() > 0 || s.frozen != nil {
			err := e.rewriteSegment(s)
			if err != nil && !errors.Is(err, errSegmentChanged) {
				return err
			}
			// The rewrite of a segment that was already frozen leaves its active delta.
			if err != nil || s.frozen != nil {
				continue
			}
		}
		remaining.Interval.Start = s.span.Interval.End
	}
	return nil
}

// rewriteSegment merges the file and the frozen delta of s into one or more new segments. Writes
// and reads continue meanwhile.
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
	if e.appendZstd == nil {
		e.appendZstd = newZstdEncoder()
	}
	r := rewriter{
		engine: e, writer: e.newFileWriter(), encoder: page.BlockEncoder{TargetSize: int(e.sizes.block), AppendZstd: e.appendZstd},
		remaining: s.span, targetBytes: e.computeFileTarget(s),
	}
	defer func() {
		r.writer.abort()
		releaseFiles(r.outputs)
	}()
	if err = errSegmentChanged; len(view.segments) == 1 && view.segments[0] == s {
		// The active delta stays in Pebble, so the rewrite reads a segment without it.
		view.segments = []*segment{{span: s.span, file: s.file, active: s.frozen}}
		err = r.writeFiles(view)
	}
	if err = errors.Join(err, view.Close()); err != nil {
		return fmt.Errorf("rewrite %v: %w", s.span, err)
	}
	e.options.Hooks.Reach(testhook.RewriteBeforeInstall)
	return e.installRewrite(s, r.outputs)
}

// freezeDelta directs new writes of s to a new generation, and returns the segment that replaces
// s. A segment that is already frozen stays as it is, so that it never has more than two deltas.
func (e *Engine) freezeDelta(s *segment) (*segment, error) {
	if s.frozen != nil {
		return s, nil
	}
	defer acquireLock(e.commitLock)()
	frozen := &segment{span: s.span, file: s.file, fileBytes: s.fileBytes, frozen: s.active, active: e.newDelta()}
	return frozen, e.replaceSegments(e.db.NewBatch(), []*segment{s}, []*segment{frozen})
}

// computeFileTarget returns the size that divides the output of a rewrite into equal files.
func (e *Engine) computeFileTarget(s *segment) int64 {
	segmentSize := e.sizes.segment
	expectedBytes := s.fileBytes + s.frozen.changedBytes.Load()
	if expectedBytes <= segmentSize {
		return segmentSize * 5 / 4
	}
	// The margin keeps an underestimate from leaving a last file of a few records.
	return expectedBytes / (expectedBytes/segmentSize + 1) * 9 / 8
}

func (e *Engine) installRewrite(s *segment, outputs []*segment) error {
	writes := e.db.NewBatch()
	if err := deleteRows(writes, s.frozen.generation, s.span.Interval); err != nil {
		return err
	}
	defer acquireLock(e.commitLock)()
	for _, output := range outputs {
		output.active = s.active.scale(1 / float64(len(outputs)))
	}
	if err := e.replaceSegments(writes, []*segment{s}, outputs); err != nil {
		return err
	}
	e.metrics.rewrites.Inc()
	e.metrics.rewrittenBytes.Add(float64(s.fileBytes + s.frozen.changedBytes.Load()))
	if s.file != nil {
		s.file.isRewritten.Store(true)
	}
	return nil
}

// rewriter encodes records into blocks and files.
type rewriter struct {
	engine      *Engine
	writer      *fileWriter
	encoder     page.BlockEncoder
	targetBytes int64
	outputs     []*segment
	// remaining is the span that outputs do not cover yet.
	remaining Span

	previous page.Row
	// blockBound is the lower bound of the block in the encoder.
	blockBound position.Position
	// fileBytes is the work of the records in the current file. isFileFull ends it at blockBound.
	fileBytes  int64
	isFileFull bool
}

func (r *rewriter) writeFiles(view *View) error {
	c := view.openCursor(view.span.Interval)
	err := c.walk(r.engine.ctx, walker{
		class: admission.ClassCompaction, sliceBytes: rewriteSliceBytes,
		visit: c.visitRecords(r.addRecord), afterSlice: r.writePending,
	})
	if err != nil {
		return err
	}
	if r.encoder.RecordCount() > 0 {
		r.writer.finishBlock(r.blockBound, &r.encoder)
	}
	return r.finishFile(r.remaining.Interval.End)
}

func (r *rewriter) addRecord(row *page.Row) error {
	if !r.encoder.CanAdd(row.Key, row.Value) {
		r.writer.finishBlock(r.blockBound, &r.encoder)
		r.blockBound = position.FindSeparator(r.previous.Position(), row.Position())
		if r.isFileFull = r.fileBytes >= r.targetBytes; r.isFileFull {
			r.fileBytes = 0
		}
	}
	r.encoder.Add(row.Hash, row.Key, row.Value, row.Version)
	r.fileBytes += computeRowWork(row)
	r.previous.Hash, r.previous.Key = row.Hash, append(r.previous.Key[:0], row.Key...)
	if r.isFileFull {
		return errEndSlice
	}
	return nil
}

func (r *rewriter) writePending() error {
	if r.isFileFull {
		r.isFileFull = false
		return r.finishFile(r.blockBound)
	}
	return r.writer.writeChunks()
}

func (r *rewriter) finishFile(end position.Position) error {
	span := r.remaining
	span.Interval.End, r.remaining.Interval.Start = end, end
	output, err := r.writer.finishFile(span)
	if err == nil {
		r.outputs = append(r.outputs, output)
	}
	return err
}

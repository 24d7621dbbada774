package storage

import (
	"errors"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/position"
)

// rewriteSliceBytes take about as long to rewrite as a page with deltas takes to build. The
// scheduler alternates slices whatever their length, so pages would starve shorter ones.
const rewriteSliceBytes = 1 << 20

// blockCodec compresses new blocks. journal/write-latency.md compares it with zstd.
const blockCodec = block.CodecMinLZ

// errFileFull ends the walk of a rewrite.
var errFileFull = errors.New("file is full")

// rewriter encodes records into the blocks of one file.
type rewriter struct {
	writer  *blockfile.Writer
	encoder block.Encoder
	// usage holds the codes of the file. Its table omits the others, which may be parts of erased values.
	usage symbols.Usage
	// remainingBytes is the work of the records that the file still admits.
	remainingBytes int64
	recordCount    int
	previous       block.Row
	// blockBound is the lower bound of the block in the encoder.
	blockBound position.Position
}

// writeFile returns a segment that covers the start of the view's only segment, which is frozen.
func (r *rewriter) writeFile(view *View, tables *tableSelector) (_ *segment, err error) {
	s := view.segments[0]
	r.encoder.Table, err = tables.selectTable(view, min(r.remainingBytes, s.fileBytes+s.sumSealedBytes()))
	if err != nil {
		return nil, err
	}
	r.encoder.MaxSymbolValueSize = view.reader.maxSymbolValueSize
	span := view.span
	c := view.openCursor(span.Interval)
	r.encoder.AddedUsage, r.encoder.CopiedUsage, r.encoder.Cache = &r.usage, &r.usage, view.reader.encodedValues
	err = c.walk(view.reader.deltas.Context(), walker{
		class: admission.ClassCompaction, sliceBytes: rewriteSliceBytes, afterSlice: r.writer.WriteChunks,
		visit: func(row *block.Row) error {
			// A row of the active delta stays in Pebble, and is durable no later than the new file. What
			// it hides is dropped now, so that deletions free a disk that is too full for the old records.
			if row.Version == 0 || c.isAtActiveDelta() {
				return nil
			}
			return r.addRecord(c, row)
		},
	})
	switch {
	case errors.Is(err, errFileFull):
		span.Interval.End = r.blockBound
	case err != nil:
		return nil, err
	case r.encoder.RecordCount() > 0:
		r.writer.FinishBlock(r.blockBound, &r.encoder)
	}
	if err := r.writer.CheckRecordCount(r.recordCount); err != nil {
		return nil, err
	}
	r.writer.SetTable(r.encoder.Table, r.usage.ToSet())
	file, err := r.writer.Finish()
	return newFileSegment(span, file), err
}

func (r *rewriter) addRecord(c *cursor, row *block.Row) error {
	if !r.encoder.CanAddSizes(len(row.Key), row.ValueSize) {
		r.writer.FinishBlock(r.blockBound, &r.encoder)
		r.blockBound = position.FindSeparator(r.previous.Position(), row.Position())
		if r.remainingBytes <= 0 {
			return errFileFull
		}
	}
	r.remainingBytes -= computeRowWork(row)
	r.recordCount++
	r.previous.Hash, r.previous.Key = row.Hash, append(r.previous.Key[:0], row.Key...)
	return c.encodeRow(&r.encoder, row)
}

package storage

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/position"
)

// A snapshot is a sequence of frames. For each segment in order, it has frames of blocks, then their symbol
// table if they need one, then frames of delta rows, then one frame that ends the segment. It ends with the segment
// that reaches the end of the span.
//
// A frame is the checksum (8 bytes), format version (1), kind (1), payload size (4) and payload.
// The checksum is the XXH3 of the rest of the frame, seeded with the frame's index.
const (
	snapshotVersion   = 3
	frameChecksumSize = 8
	frameHeaderSize   = 14
	maxFrameSize      = page.MaxBodySize
)

type frameKind uint8

const (
	// frameBlocks holds, for each block, the size of its lower bound (2), the bound and the block.
	frameBlocks frameKind = iota
	// frameRows holds uncompressed rows.
	frameRows
	// frameSegmentEnd holds the size of the segment's start (2), the start and the end.
	frameSegmentEnd
	// frameTable holds a symbol table.
	frameTable
	// frameUpdates precedes all other frames of a resumed snapshot; see snapshot_resume.go.
	frameUpdates
	// frameIncrement is the only kind in an incremental snapshot; see snapshot_increment.go.
	frameIncrement
)

// WriteSnapshot writes the contents of the view to w, in scheduler slices. It sends no dead
// record, because the receiver would not know its age, and could not purge it in time.
func (v *View) WriteSnapshot(ctx context.Context, w io.Writer) error {
	return v.ResumeSnapshot(ctx, w, StagedPrefix{End: v.span.Interval.Start})
}

// ResumeSnapshot is WriteSnapshot for a receiver that has prefix. The view must reflect every write of its origin.
func (v *View) ResumeSnapshot(ctx context.Context, w io.Writer, prefix StagedPrefix) (err error) {
	sender := snapshotSender{view: v, writer: w, frame: make([]byte, frameHeaderSize)}
	if prefix.End != v.span.Interval.Start {
		err = sender.sendUpdates(ctx, frameUpdates, prefix.End, prefix.Origin.NextVersion)
	}
	for _, s := range v.segments {
		interval := s.span.Interval.Intersect(position.Interval{Start: prefix.End, End: v.span.Interval.End})
		if err == nil && !interval.IsEmpty() {
			err = sender.sendSegment(ctx, s, interval)
		}
	}
	if err != nil {
		return fmt.Errorf("write snapshot of %v: %w", v.span, err)
	}
	return nil
}

// EstimateStoredSize returns about the disk space that a snapshot of the view takes at its receiver. It does no I/O.
func (v *View) EstimateStoredSize() int64 { return estimateStoredSize(v.segments, v.span.Interval) }

func estimateStoredSize(segments []*segment, interval position.Interval) (size int64) {
	for _, s := range segments {
		_, addedBytes := s.sumDeltaBytes()
		storedSize := float64(max(addedBytes, 0))
		if s.file != nil {
			liveBytes := max(s.fileBytes+min(addedBytes, 0), 0)
			storedSize += float64(s.file.IndexOffset) * float64(liveBytes) / float64(max(s.file.RawSize, 1))
		}
		size += int64(storedSize * s.computeShare(s.span.Interval.Intersect(interval)))
	}
	return size
}

type snapshotSender struct {
	view       *View
	writer     io.Writer
	frame      []byte
	frameIndex uint64
	// recordCount counts the records that FinishBlock has taken for the current segment.
	recordCount int
	// readErr is the error that has ended the current segment early.
	readErr error
}

// sendSegment sends the part of source in interval, as one or more segments. If a block is unreadable, it ends a
// segment before that block and then fails, so that a replica with other damage can resume the transfer.
func (s *snapshotSender) sendSegment(ctx context.Context, source *segment, interval position.Interval) error {
	changedBytes, _ := source.sumDeltaBytes()
	for !interval.IsEmpty() {
		end, err := interval.End, error(nil)
		switch {
		case source.file == nil:
			err = s.sendRows(ctx, interval)
		case changedBytes == 0 && !source.isCut() && interval == source.span.Interval:
			end, err = s.sendStoredFile(ctx, source)
		default:
			end, err = s.sendMergedFile(ctx, source, interval)
		}
		if err != nil {
			return err
		}
		s.appendBound(interval.Start)
		s.frame, interval.Start = end.AppendEncoded(s.frame), end
		if err := cmp.Or(s.sendFrame(frameSegmentEnd), s.readErr); err != nil {
			return err
		}
	}
	return nil
}

func (s *snapshotSender) sendRows(ctx context.Context, interval position.Interval) error {
	c := s.view.openCursor(interval)
	return c.walk(ctx, walker{class: admission.ClassRepair, afterSlice: func() error { return s.sendFrame(frameRows) },
		visit: c.visitRecords(func(row *block.Row) error {
			s.frame = page.AppendRow(s.frame, row.Hash, row.Key, row.Value, row.Version)
			return nil
		})})
}

// deferReadError returns err, unless it is a read error that sendSegment can return after the current segment.
func (s *snapshotSender) deferReadError(err error, hasBlocks bool) error {
	if _, isUnreadable := errors.AsType[*unreadableError](err); !isUnreadable || !hasBlocks {
		return err
	}
	s.readErr = err
	return nil
}

// sendStoredFile sends the file of source, all of whose records are live, and returns the end of the sent blocks.
func (s *snapshotSender) sendStoredFile(ctx context.Context, source *segment) (end position.Position, err error) {
	reader := s.view.reader.files.AcquireReader()
	defer reader.Release()
	blockIndex, limit, err := reader.Reset(source.file, position.All())
	end, err = source.span.Interval.End, newUnreadableError(source.span.Interval, err)
	fillFrame := func() error {
		for ; blockIndex < limit && len(s.frame) < blockfile.MaxReadSize; blockIndex++ {
			data, _, err := reader.ReadStored(blockIndex)
			if err != nil {
				end = reader.GetIndex().GetBound(blockIndex)
				return s.deferReadError(newUnreadableError(reader.GetIndex().GetBounds(blockIndex).Intersect(source.span.Interval), err), blockIndex > 0)
			}
			s.appendBound(reader.GetIndex().GetBound(blockIndex))
			s.frame = append(s.frame, data...)
		}
		return nil
	}
	for err == nil && s.readErr == nil && blockIndex < limit {
		err = s.view.reader.runner.runSlice(ctx, s.view.span.Keyspace, admission.ClassRepair, fillFrame)
		if err == nil {
			err = s.sendFrame(frameBlocks)
		}
	}
	if err != nil {
		return end, err
	}
	table, codes := reader.GetTable()
	return end, s.sendTable(table, codes)
}

// sendMergedFile sends the first records of interval as a rewrite would store them, and returns their end. Rows would
// take several times the bytes, and the receiver would commit, flush, compact and rewrite them beside its writes.
func (s *snapshotSender) sendMergedFile(ctx context.Context, source *segment, interval position.Interval) (end position.Position, err error) {
	table, err := source.file.LoadTable()
	if err != nil {
		return end, newUnreadableError(interval, err)
	}
	r := newRewriter(s.view, s, int64(float64(source.fileBytes+source.computeStaleBytes())*source.computeShare(interval)))
	s.recordCount = 0
	sendBlocks := func() error { return s.sendFrame(frameBlocks) }
	w := walker{class: admission.ClassRepair, sliceBytes: blockfile.MaxReadSize, afterSlice: sendBlocks}
	end, err = r.encodeRecords(ctx, s.view.openCursor(interval), table, w, func() bool { return false })
	if err := s.deferReadError(err, s.recordCount > 0); err != nil {
		return end, err
	}
	if err := block.CheckRecordCount(s.recordCount, r.recordCount); err != nil {
		return end, err
	}
	if err := sendBlocks(); err != nil {
		return end, err
	}
	return end, s.sendTable(r.encoder.Table, new(r.usage.ToSet()))
}

// FinishBlock implements blockSink.
func (s *snapshotSender) FinishBlock(bound position.Position, encoder *block.Encoder) {
	var header block.Header
	s.frame, header = encoder.Finish(appendBound(s.frame, bound))
	s.recordCount += header.RecordCount
}

// sendTable does nothing if table is nil.
func (s *snapshotSender) sendTable(table *symbols.Table, codes *symbols.Set) error {
	if table != nil {
		s.frame = block.AppendTable(s.frame, table, *codes)
	}
	return s.sendFrame(frameTable)
}

func (s *snapshotSender) appendBound(bound position.Position) { s.frame = appendBound(s.frame, bound) }

func appendBound(dst []byte, bound position.Position) []byte { return appendField(dst, bound.Encode()) }

// appendField appends the size of field (2 bytes) and field.
func appendField(dst, field []byte) []byte {
	return append(binary.LittleEndian.AppendUint16(dst, uint16(len(field))), field...)
}

// sendFrame sends the frame unless it is empty, and starts the next one.
func (s *snapshotSender) sendFrame(kind frameKind) error {
	if len(s.frame) == frameHeaderSize {
		return nil
	}
	_, err := s.writer.Write(s.sealFrame(kind))
	return err
}

// sealFrame returns the frame, which is valid until the next one gets a payload.
func (s *snapshotSender) sealFrame(kind frameKind) []byte {
	frame := s.frame
	binary.LittleEndian.AppendUint32(append(frame[:frameChecksumSize], snapshotVersion, byte(kind)), uint32(len(frame)-frameHeaderSize))
	binary.LittleEndian.PutUint64(frame, xxh3.HashSeed(frame[frameChecksumSize:], s.frameIndex))
	s.frame, s.frameIndex = frame[:frameHeaderSize], s.frameIndex+1
	return frame
}

package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/tokenbucket"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// Staged is a received snapshot that Replace has not installed. Its files and its delta rows are
// stored, under a generation that no segment of the table uses.
type Staged struct {
	deltas     *deltastore.Store
	span       Span
	generation deltastore.Generation
	segments   []*segment
	// isConsumed is true after Discard or Replace.
	isConsumed bool
}

// dropStagedRows deletes the rows of snapshots that will not be installed.
func dropStagedRows(deltas *deltastore.Store, generations ...deltastore.Generation) error {
	writes := deltas.NewBatch()
	for _, generation := range generations {
		writes.DeleteRows(generation, position.All())
		writes.UnmarkStaged(generation)
	}
	return writes.LockAndCommit()
}

// Discard frees the snapshot. It does nothing after Replace has installed it.
func (s *Staged) Discard() {
	if s.isConsumed {
		return
	}
	s.isConsumed = true
	releaseFiles(s.segments)
	if s.deltas.Err() == nil {
		// This fails only with the store, and then the next Open drops the rows.
		_ = dropStagedRows(s.deltas, s.generation)
	}
}

// ReceiveSnapshot reads exactly what WriteSnapshot wrote for span, and stages it.
func (e *Engine) ReceiveSnapshot(ctx context.Context, span Span, reader io.Reader) (*Staged, error) {
	if err := e.deltas.Err(); err != nil {
		return nil, err
	}
	staged := &Staged{deltas: e.deltas, span: span, generation: e.deltas.NewGeneration()}
	r := snapshotReceiver{staged: staged, reader: reader, runner: e.reader.runner, writer: e.files.NewWriter(), writes: e.deltas.NewBatch(), remaining: span}
	r.segment = &segment{active: &delta{generation: staged.generation}}
	r.rowLimiter = tokenbucket.New(0, backlogPollInterval)
	defer r.writer.Abort()
	r.writes.MarkStaged(staged.generation)
	err := r.commitRows(ctx)
	for frameIndex := uint64(0); err == nil && !r.remaining.Interval.IsEmpty(); frameIndex++ {
		err = r.receiveFrame(ctx, frameIndex)
	}
	if err != nil {
		staged.Discard()
		return nil, fmt.Errorf("receive snapshot of %v: %w", span, storeerr.Classify(err))
	}
	return staged, nil
}

const backlogPollInterval = 10 * time.Millisecond

type snapshotReceiver struct {
	// rowLimiter limits commitRows during a backlog.
	rowLimiter tokenbucket.Bucket

	staged *Staged
	runner sliceRunner
	reader io.Reader
	frame  []byte
	writer *blockfile.Writer
	writes *deltastore.Batch
	// segment collects the delta statistics of the segment that is being received.
	segment *segment
	// remaining is the span that the staged segments do not cover yet.
	remaining Span
}

func (r *snapshotReceiver) receiveFrame(ctx context.Context, frameIndex uint64) error {
	kind, payload, err := r.readFrame(frameIndex)
	if err != nil {
		return err
	}
	runSlice := func(add func([]byte) error) error {
		return r.runner.runSlice(ctx, r.remaining.Keyspace, admission.ClassRepair, func() error { return add(payload) })
	}
	switch kind {
	case frameBlocks:
		if err := runSlice(r.addBlocks); err != nil {
			return err
		}
		return r.writer.WriteChunks()
	case frameRows:
		if err := runSlice(r.addRows); err != nil {
			return err
		}
		return r.commitRows(ctx)
	case frameTable:
		table, _, err := block.DecodeTable(payload)
		if err == nil {
			r.writer.SetTable(table, table.Codes())
		}
		return err
	case frameSegmentEnd:
		return r.finishSegment(payload)
	}
	return fmt.Errorf("frame %d has the unknown kind %d", frameIndex, kind)
}

func (r *snapshotReceiver) readFrame(frameIndex uint64) (frameKind, []byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(r.reader, header[:]); err != nil {
		return 0, nil, err
	}
	version, kind, size := header[frameChecksumSize], frameKind(header[frameChecksumSize+1]), int(binary.LittleEndian.Uint32(header[frameChecksumSize+2:]))
	if version != snapshotVersion || size > maxFrameSize {
		return 0, nil, fmt.Errorf("frame of %d bytes in format version %d is not supported: expected version %d", size, version, snapshotVersion)
	}
	r.frame = slices.Grow(append(r.frame[:0], header[:]...), size)[:frameHeaderSize+size]
	if _, err := io.ReadFull(r.reader, r.frame[frameHeaderSize:]); err != nil {
		return 0, nil, err
	}
	if xxh3.HashSeed(r.frame[frameChecksumSize:], frameIndex) != binary.LittleEndian.Uint64(r.frame) {
		return 0, nil, fmt.Errorf("%w: checksum mismatch in frame %d", ErrCorrupt, frameIndex)
	}
	return kind, r.frame[frameHeaderSize:], nil
}

func parseBound(payload []byte) (bound position.Position, rest []byte, err error) {
	if len(payload) < 2 || int(binary.LittleEndian.Uint16(payload)) > len(payload)-2 {
		return bound, nil, fmt.Errorf("%w: truncated bound", ErrCorrupt)
	}
	end := 2 + int(binary.LittleEndian.Uint16(payload))
	bound, err = position.Decode(payload[2:end])
	return bound, payload[end:], err
}

func (r *snapshotReceiver) addBlocks(payload []byte) error {
	const maxFileSize = 4 * defaultSegmentSize
	for index := r.writer.GetIndex(); len(payload) > 0; {
		bound, data, err := parseBound(payload)
		if err != nil {
			return err
		}
		header, err := block.Check(data)
		if err != nil {
			return err
		}
		if count := index.GetBlockCount(); bound.IsEnd() || (count > 0 && !index.GetBound(count-1).Less(bound)) {
			return fmt.Errorf("block bound %v is out of order", bound)
		}
		if count := index.GetBlockCount(); max(int64(index.SumSize(0, count)), index.SumRawSize(0, count)) > maxFileSize {
			return fmt.Errorf("segment exceeds %d bytes", maxFileSize)
		}
		r.writer.AddEncodedBlock(bound, data, &header)
		payload = data[header.Size():]
	}
	return nil
}

func (r *snapshotReceiver) addRows(payload []byte) (err error) {
	var row block.Row
	for len(payload) > 0 {
		payload, err = page.ParseRow(payload, &row)
		if err != nil {
			return err
		}
		if !r.remaining.Interval.ContainsKey(row.Hash, row.Key) {
			return fmt.Errorf("row %v is outside %v", row.Position(), r.remaining)
		}
		r.segment.countWrite(&row)
		r.writes.SetRow(r.staged.generation, &row)
	}
	return nil
}

// commitRows waits for Pebble to catch up, so that a snapshot does not slow writes. Under a lasting
// backlog it keeps minRateShare of the write rate limit.
func (r *snapshotReceiver) commitRows(ctx context.Context) error {
	const minRateShare = 1.0 / 8
	backlog := &r.staged.deltas.Backlog
	for backlog.GetLevel() > admission.BacklogSlowsRepair && r.staged.deltas.Err() == nil {
		r.rowLimiter.SetRate(min(backlog.GetWriteRateLimit(), backlog.GetMaxLimitedWriteRate()) * minRateShare)
		if r.rowLimiter.GetDelay(time.Now()) == 0 {
			r.rowLimiter.Take(time.Now(), r.writes.Len())
			break
		}
		if err := wakeup.Sleep(ctx, backlogPollInterval); err != nil {
			return err
		}
	}
	defer r.writes.Reset()
	return r.writes.LockAndCommit()
}

func (r *snapshotReceiver) finishSegment(payload []byte) error {
	start, encodedEnd, startErr := parseBound(payload)
	end, endErr := position.Decode(encodedEnd)
	if err := errors.Join(startErr, endErr); err != nil {
		return err
	}
	span := Span{Keyspace: r.remaining.Keyspace, Interval: position.Interval{Start: start, End: end}}
	if start != r.remaining.Interval.Start || span.Interval.IsEmpty() || r.remaining.Interval.End.Less(end) {
		return fmt.Errorf("segment %v does not start %v", span.Interval, r.remaining)
	}
	file, err := r.writer.Finish()
	if err != nil {
		return err
	}
	finished := newFileSegment(span, file)
	finished.active, r.segment.active = r.segment.active, &delta{generation: r.staged.generation}
	// The blocks at either end may reach outside the span.
	r.staged.segments = append(r.staged.segments, finished.cut(span.Interval))
	r.remaining.Interval.Start = end
	return nil
}

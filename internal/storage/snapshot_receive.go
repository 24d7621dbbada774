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
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/tokenbucket"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// ReceiveSnapshot reads exactly what WriteSnapshot wrote for the span of staged, and stages it. The
// sender's view has origin. After an error, staged is suspended if the stream was interrupted, and otherwise discarded.
func (e *Engine) ReceiveSnapshot(ctx context.Context, staged *Staged, origin SnapshotOrigin, reader io.Reader) error {
	r := snapshotReceiver{
		staged: staged, origin: origin, reader: reader, records: e.reader, hooks: e.options.Hooks, writer: e.files.NewWriter(),
		remaining: staged.span, rowLimiter: tokenbucket.New(0, backlogPollInterval), flushTime: time.Now(),
	}
	defer r.writer.Abort()
	err := e.deltas.Err()
	if err == nil {
		r.writes = e.deltas.NewBatch()
	}
	for frameIndex := uint64(0); err == nil && !r.remaining.Interval.IsEmpty(); frameIndex++ {
		err = r.receiveFrame(ctx, frameIndex)
	}
	if err == nil {
		return nil
	}
	if r.isStreamBroken || ctx.Err() != nil {
		staged.Suspend()
	} else {
		staged.Discard()
	}
	return fmt.Errorf("receive snapshot of %v: %w", r.staged.span, storeerr.Classify(err))
}

const (
	// stagingFlushInterval bounds the part of a transfer that a crash of the receiver loses.
	stagingFlushInterval = 10 * time.Second
	backlogPollInterval  = 10 * time.Millisecond
)

type snapshotReceiver struct {
	// rowLimiter limits commitRows during a backlog.
	rowLimiter tokenbucket.Bucket

	staged  *Staged
	origin  SnapshotOrigin
	records *recordReader
	hooks   *testhook.Hooks
	reader  io.Reader
	frame   []byte
	writer  *blockfile.Writer
	writes  *deltastore.Batch
	// segment collects the delta statistics of the segment that is being received.
	segment *segment
	// remaining is the span that the frames have not covered yet.
	remaining      Span
	flushTime      time.Time
	isStreamBroken bool
}

func (r *snapshotReceiver) receiveFrame(ctx context.Context, frameIndex uint64) error {
	kind, payload, err := r.readFrame(frameIndex)
	if err != nil {
		r.isStreamBroken = true
		return err
	}
	if frameIndex == 0 {
		if err := r.begin(ctx, kind); err != nil {
			return err
		}
	}
	if (kind == frameIncrement) != r.staged.IsIncremental() {
		return fmt.Errorf("frame %d of kind %d does not continue the snapshot", frameIndex, kind)
	}
	if kind == frameUpdates || kind == frameIncrement {
		return r.applyUpdates(ctx, payload)
	}
	if r.remaining.Interval.Start != r.staged.getEnd() {
		return fmt.Errorf("the updates end at %v, inside the staged prefix", r.remaining.Interval.Start)
	}
	runSlice := func(add func([]byte) error) error {
		return r.records.runner.runSlice(ctx, r.remaining.Keyspace, admission.ClassRepair, func() error { return add(payload) })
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
		if err := r.finishSegment(payload); err != nil {
			return err
		}
		return r.storePrefix()
	}
	return fmt.Errorf("frame %d has the unknown kind %d", frameIndex, kind)
}

// begin drops the rows of an unfinished segment if the sender resumes, and otherwise all that is staged.
func (r *snapshotReceiver) begin(ctx context.Context, firstKind frameKind) error {
	staged, isResumed := r.staged, firstKind == frameUpdates
	if _, hasPrefix := staged.GetPrefix(); hasPrefix && isResumed {
		if rest := (position.Interval{Start: staged.getEnd(), End: position.End()}); !rest.IsEmpty() {
			r.writes.DeleteRows(staged.generation, rest)
		}
	} else {
		staged.clear()
		staged.generation, staged.startTime = r.records.deltas.NewGeneration(), r.hooks.Now()
		r.writes.MarkStaged(staged.generation, nil)
	}
	if firstKind == frameIncrement && staged.hasBase {
		staged.startIncrement()
	}
	staged.isResumed, r.segment = isResumed, &segment{active: &delta{generation: staged.generation}}
	return r.commitRows(ctx)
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

// parseField undoes appendField.
func parseField(payload []byte) (field, rest []byte, err error) {
	if len(payload) < 2 || int(binary.LittleEndian.Uint16(payload)) > len(payload)-2 {
		return nil, nil, fmt.Errorf("%w: truncated field", ErrCorrupt)
	}
	end := 2 + int(binary.LittleEndian.Uint16(payload))
	return payload[2:end], payload[end:], nil
}

func parseBound(payload []byte) (bound position.Position, rest []byte, err error) {
	field, rest, err := parseField(payload)
	if err == nil {
		bound, err = position.Decode(field)
	}
	return bound, rest, err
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
		r.addRow(r.segment, &row)
	}
	return nil
}

func (r *snapshotReceiver) addRow(target *segment, row *block.Row) {
	target.countWrite(row)
	r.writes.SetRow(r.staged.generation, row)
}

func (r *snapshotReceiver) commitRowsAbove(ctx context.Context, minSize int) error {
	if r.writes.Len() < minSize {
		return nil
	}
	return r.commitRows(ctx)
}

// commitRows waits for Pebble to catch up, so that a snapshot does not slow writes. Under a lasting
// backlog it keeps minRateShare of the write rate limit.
func (r *snapshotReceiver) commitRows(ctx context.Context) error {
	const minRateShare = 1.0 / 8
	backlog := &r.records.deltas.Backlog
	for backlog.GetLevel() > admission.BacklogSlowsRepair && r.records.deltas.Err() == nil {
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
	if err := checkPrefix(span.Interval, r.remaining.Interval); err != nil {
		return fmt.Errorf("segment %w", err)
	}
	// The sender may have had no time to convert a loaded file.
	needsConversion := r.writer.GetIndex().GetBlockCount() > 0 && !r.writer.HasSymbolBlocks()
	file, err := r.writer.Finish()
	if err != nil {
		return err
	}
	if needsConversion {
		file.NeedsConversion.Store(true)
	}
	finished := newFileSegment(span, file)
	finished.active, r.segment.active = r.segment.active, &delta{generation: r.staged.generation}
	// The blocks at either end may reach outside the span.
	r.staged.segments = append(r.staged.segments, finished.cut(span.Interval))
	r.remaining.Interval.Start = end
	return nil
}

// storePrefix records the staged segments, all of which now equal the sender's view. Their files are
// durable, and their rows precede the record, so a crash leaves a prefix that is whole.
func (r *snapshotReceiver) storePrefix() error {
	r.staged.origin = r.origin
	value, err := r.staged.encode()
	if value == nil || err != nil {
		return err
	}
	defer r.writes.Reset()
	r.writes.MarkStaged(r.staged.generation, value)
	err = r.writes.LockAndCommit()
	// A store with a backlog flushes soon by itself.
	if err == nil && time.Since(r.flushTime) >= stagingFlushInterval && r.records.deltas.Backlog.GetLevel() <= admission.BacklogSlowsRepair {
		err, r.flushTime = r.records.deltas.Flush(), time.Now()
	}
	r.hooks.Reach(testhook.SnapshotAfterSegment)
	return err
}

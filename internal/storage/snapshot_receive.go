package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// Staged is a received snapshot that Replace has not installed. Its files and its delta rows are
// stored, under a generation that no segment of the table uses.
type Staged struct {
	engine     *Engine
	span       Span
	generation uint64
	segments   []*segment
	// isConsumed is true after Discard or Replace.
	isConsumed bool
}

// The key of a staged generation makes Open drop its rows, unless Replace has deleted the key.
func encodeStagedKey(generation uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixStagedGeneration}, generation)
}

func deleteStagedDelta(writes *pebble.Batch, generation uint64) error {
	return errors.Join(deleteRows(writes, generation, position.All()), writes.Delete(encodeStagedKey(generation), nil))
}

func (e *Engine) visitStagedGenerations(visit func(generation uint64) error) error {
	return e.visitPrefix(prefixStagedGeneration, pebble.IterOptions{}, func(key, _ []byte) error {
		if len(key) != len(encodeStagedKey(0)) {
			return fmt.Errorf("%w: staged generation key %x", ErrCorrupt, key)
		}
		return visit(binary.BigEndian.Uint64(key[1:]))
	})
}

func (e *Engine) dropStagedDeltas() error {
	writes := e.db.NewBatch()
	if err := e.visitStagedGenerations(func(generation uint64) error { return deleteStagedDelta(writes, generation) }); err != nil {
		return err
	}
	return e.commit(writes)
}

// Discard frees the snapshot. It does nothing after Replace has installed it.
func (s *Staged) Discard() {
	if s.isConsumed {
		return
	}
	s.isConsumed = true
	releaseFiles(s.segments)
	if s.engine.checkUsable() == nil {
		// These fail only with the engine, and then the next Open drops the rows.
		writes := s.engine.db.NewBatch()
		release := acquireLock(s.engine.commitLock)
		_ = errors.Join(deleteStagedDelta(writes, s.generation), s.engine.commit(writes))
		release()
	}
}

// ReceiveSnapshot reads exactly what WriteSnapshot wrote for span, and stages it.
func (e *Engine) ReceiveSnapshot(ctx context.Context, span Span, reader io.Reader) (*Staged, error) {
	if err := e.checkUsable(); err != nil {
		return nil, err
	}
	staged := &Staged{engine: e, span: span, generation: e.newDelta().generation}
	r := snapshotReceiver{staged: staged, reader: reader, writer: e.newFileWriter(), writes: e.db.NewBatch(), remaining: span}
	r.segment = &segment{active: &delta{generation: staged.generation}}
	defer r.writer.abort()
	err := errors.Join(r.writes.Set(encodeStagedKey(staged.generation), nil, nil), r.commitRows(ctx))
	for frameIndex := uint64(0); err == nil && !r.remaining.Interval.IsEmpty(); frameIndex++ {
		err = r.receiveFrame(ctx, frameIndex)
	}
	if err != nil {
		staged.Discard()
		return nil, fmt.Errorf("receive snapshot of %v: %w", span, storeerr.Classify(err))
	}
	return staged, nil
}

type snapshotReceiver struct {
	// credit is the bytes that commitRows may commit during a backlog.
	credit float64

	staged *Staged
	reader io.Reader
	frame  []byte
	writer *fileWriter
	writes *pebble.Batch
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
		return r.staged.engine.runSlice(ctx, r.remaining.Keyspace, admission.ClassRepair, func() error { return add(payload) })
	}
	switch kind {
	case frameBlocks:
		if err := runSlice(r.addBlocks); err != nil {
			return err
		}
		return r.writer.writeChunks()
	case frameRows:
		if err := runSlice(r.addRows); err != nil {
			return err
		}
		return r.commitRows(ctx)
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
	for index := &r.writer.index; len(payload) > 0; {
		bound, block, err := parseBound(payload)
		if err != nil {
			return err
		}
		header, err := page.CheckBlock(block)
		if err != nil {
			return err
		}
		if count := index.getBlockCount(); bound.IsEnd() || count > 0 && !index.getBound(count-1).Less(bound) {
			return fmt.Errorf("block bound %v is out of order", bound)
		}
		if totals := index.getTotals(); max(totals.Offset, totals.RawOffset) > maxFileSize {
			return fmt.Errorf("segment exceeds %d bytes", maxFileSize)
		}
		r.writer.addEncodedBlock(bound, block[:header.Size()], &header)
		payload = block[header.Size():]
	}
	return nil
}

func (r *snapshotReceiver) addRows(payload []byte) (err error) {
	var row page.Row
	var key []byte
	for len(payload) > 0 && err == nil {
		if payload, err = row.Parse(payload); err != nil {
			return err
		}
		if !r.remaining.Interval.ContainsKey(row.Hash, row.Key) {
			return fmt.Errorf("row %v is outside %v", row.Position(), r.remaining)
		}
		r.segment.countWrite(&row)
		key = appendRowKey(key[:0], r.staged.generation, row.Hash, row.Key)
		err = setRow(r.writes, key, row.Value, row.Version)
	}
	return err
}

// commitRows waits for Pebble to catch up, so that a snapshot does not slow writes. Under a lasting
// backlog it keeps minRateShare of the write rate limit.
func (r *snapshotReceiver) commitRows(ctx context.Context) error {
	const pollInterval, maxBacklogShare, minRateShare = 10 * time.Millisecond, 0.75, 1.0 / 8
	e := r.staged.engine
	for r.credit -= float64(r.writes.Len()); r.credit < 0 && e.checkUsable() == nil; {
		if !e.isBackloggedBy(maxBacklogShare) {
			r.credit = 0
			break
		}
		r.credit += min(e.GetWriteRateLimit(), e.getMaxLimitedWriteRate()) * minRateShare * pollInterval.Seconds()
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer r.writes.Reset()
	defer acquireLock(e.commitLock)()
	return e.commit(r.writes)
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
	finished, err := r.writer.finishFile(span)
	if err != nil {
		return err
	}
	finished.active, r.segment.active = r.segment.active, &delta{generation: r.staged.generation}
	// The blocks at either end may reach outside the span.
	r.staged.segments = append(r.staged.segments, finished.cut(span.Interval))
	r.remaining.Interval.Start = end
	return nil
}

package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// A resumed snapshot starts with update frames, which make the staged prefix equal to the sender's view.
// They list each of the view's records in order: as its version (a uvarint) if that precedes the prefix's
// origin, and otherwise as a 0 and the row. The receiver deletes the records that are not listed.
// So neither end needs a log or deletion markers, and the sender may be another replica than before.
//
// A frame's payload is the digest of the records that it lists by version (8 bytes), its end bound, and the list.
const (
	updateFrameSize = 64 << 10
	digestSize      = 8
	// A record costs several times more as a row than in a block. So a transfer starts anew after more than
	// minUpdateLimit writes, if they also exceed 1/updateLimitDivisor of the records.
	minUpdateLimit, updateLimitDivisor = 4096, 8
)

var errPrefixDiffers = errors.New("the staged prefix lacks a record that the sender expects in it")

// ShouldResume reports whether updating prefix to the view, which holds writeCount writes since the origin of prefix,
// is cheaper than sending it again.
func (v *View) ShouldResume(prefix StagedPrefix, writeCount uint64) bool {
	var recordCount uint64
	for _, s := range v.segments {
		if s.file != nil {
			recordCount += uint64(s.file.RecordCount)
		}
	}
	isPrefix := checkPrefix(position.Interval{Start: v.span.Interval.Start, End: prefix.End}, v.span.Interval) == nil
	return isPrefix && writeCount <= max(minUpdateLimit, recordCount/updateLimitDivisor)
}

func addToDigest(digest uint64, row *block.Row) uint64 {
	return xxh3.HashSeed(row.Key, digest+row.Version+uint64(row.ValueSize)<<40)
}

// sendUpdates sends the update frames of kind for the records before end, of which the receiver has those before sinceVersion.
func (s *snapshotSender) sendUpdates(ctx context.Context, kind frameKind, end position.Position, sinceVersion uint64) error {
	var list []byte
	var digest uint64
	// A frame ends inside a slice, which must not block.
	var finished bytes.Buffer
	finishFrame := func(end position.Position) {
		encoded := list
		if kind == frameIncrement {
			encoded = compressList(list)
		}
		s.frame = append(appendBound(binary.LittleEndian.AppendUint64(s.frame, digest), end), encoded...)
		finished.Write(s.sealFrame(kind))
		list, digest = list[:0], 0
	}
	sendFinished := func() error {
		_, err := finished.WriteTo(s.writer)
		return err
	}
	c := s.view.openCursor(position.Interval{Start: s.view.span.Interval.Start, End: end})
	c.keepsEncoded = true
	err := c.walk(ctx, walker{class: admission.ClassRepair, afterSlice: sendFinished, visit: func(row *block.Row) error {
		if row.Version == 0 {
			return nil
		}
		if len(list) >= updateFrameSize {
			finishFrame(row.Position())
		}
		isChanged := row.Version >= sinceVersion
		if isChanged || kind == frameIncrement {
			if err := c.loadValue(); err != nil {
				return err
			}
		}
		if isChanged {
			list = page.AppendRow(append(list, 0), row.Hash, row.Key, row.Value, row.Version)
		} else {
			list = binary.AppendUvarint(list, row.Version)
		}
		if kind == frameIncrement {
			digest = addToContentDigest(digest, row)
		} else if !isChanged {
			digest = addToDigest(digest, row)
		}
		return nil
	}})
	if err != nil {
		return err
	}
	finishFrame(end)
	return sendFinished()
}

// applyUpdates applies one update frame.
func (r *snapshotReceiver) applyUpdates(ctx context.Context, payload []byte) error {
	end, list, err := parseBound(payload[min(digestSize, len(payload)):])
	if err != nil {
		return err
	}
	interval, limit, apply := position.Interval{Start: r.remaining.Interval.Start, End: end}, r.staged.getEnd(), r.updatePrefix
	if r.staged.IsIncremental() {
		limit, apply = r.remaining.Interval.End, r.applyIncrement
	}
	if err := checkPrefix(interval, position.Interval{Start: interval.Start, End: limit}); err != nil {
		return err
	}
	r.remaining.Interval.Start = end
	return apply(ctx, interval, list, binary.LittleEndian.Uint64(payload))
}

// updatePrefix applies the list of one frame. If it is interrupted, the prefix can still be updated from its
// origin: each later record is replaced or deleted, and a missing earlier one is detected.
func (r *snapshotReceiver) updatePrefix(ctx context.Context, interval position.Interval, list []byte, expectedDigest uint64) error {
	view, err := r.staged.openView(r.records)
	if err != nil {
		return err
	}
	merger, err := r.mergeList(ctx, view, interval, list, r.staged.segments)
	if err == nil && (len(merger.list) > 0 || merger.digest != expectedDigest) {
		return errPrefixDiffers
	}
	return err
}

// mergeList commits to the active deltas of targets the rows that turn interval of view into list. It closes view.
func (r *snapshotReceiver) mergeList(ctx context.Context, view *View, interval position.Interval, list []byte, targets []*segment) (*updateMerger, error) {
	merger := &updateMerger{list: list, interval: interval, write: func(row *block.Row) {
		index, _ := findOverlap(targets, position.Interval{Start: row.Position(), End: interval.End})
		r.addRow(targets[index], row)
	}}
	commitRows := func() error { return r.commitRowsAbove(ctx, sliceBytes) }
	c := view.openCursor(interval)
	c.keepsEncoded = true
	err := c.walk(ctx, walker{class: admission.ClassRepair, visit: merger.mergeStaged, afterSlice: commitRows})
	if err == nil {
		_, err = merger.writeRowsThrough(nil)
	}
	if err := errors.Join(err, view.Close()); err != nil {
		return nil, err
	}
	return merger, r.commitRows(ctx)
}

// updateMerger merges the staged records of interval with the list of an update frame.
type updateMerger struct {
	interval position.Interval
	list     []byte
	// digest covers the staged records that stay.
	digest uint64
	write  func(*block.Row)
}

// mergeStaged keeps, replaces or deletes the next staged row.
func (m *updateMerger) mergeStaged(staged *block.Row) error {
	isReplaced, err := m.writeRowsThrough(staged)
	if err != nil || isReplaced || staged.Version == 0 {
		return err
	}
	version, size := binary.Uvarint(m.list)
	if version == staged.Version {
		m.list, m.digest = m.list[size:], addToDigest(m.digest, staged)
	} else {
		m.write(&block.Row{Hash: staged.Hash, Record: page.Record{Key: staged.Key}})
	}
	return nil
}

// writeRowsThrough writes the rows at the start of the list, up to the key of last unless that is nil.
// It reports whether one has that key.
func (m *updateMerger) writeRowsThrough(last *block.Row) (hasKey bool, err error) {
	for len(m.list) > 0 && m.list[0] == 0 && !hasKey {
		var row block.Row
		rest, err := page.ParseRow(m.list[1:], &row)
		if err != nil {
			return false, err
		}
		if !m.interval.ContainsKey(row.Hash, row.Key) {
			return false, fmt.Errorf("row %v is outside %v", row.Position(), m.interval)
		}
		if last != nil && row.Compare(last) > 0 {
			break
		}
		m.write(&row)
		m.list, hasKey = rest, last != nil && row.Compare(last) == 0
	}
	return hasKey, nil
}

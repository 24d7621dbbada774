package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/position"
)

// SnapshotOrigin names the writes that a snapshot reflects: those of a history's branch before
// NextVersion. A snapshot with the zero value cannot be resumed.
type SnapshotOrigin struct{ BranchID, NextVersion uint64 }

// StagedPrefix is the part of a span, up to End, that an interrupted transfer has staged.
type StagedPrefix struct {
	End    position.Position
	Origin SnapshotOrigin
}

// Staged is a snapshot, or its first segments, that Replace has not installed. Its files and its delta
// rows are stored, under a generation that no segment of the table uses. It is not safe for concurrent use.
type Staged struct {
	area       *stagingArea
	span       Span
	generation deltastore.Generation
	segments   []*segment
	origin     SnapshotOrigin
	// startTime is on the wall clock, so that it bounds the age of the values across restarts.
	startTime time.Time
	isResumed bool
	// hasBase is true after OfferBase. increment is nil unless the sender has used that base. There are no segments then.
	hasBase   bool
	increment *increment
	// isConsumed is true after Discard or Replace.
	isConsumed bool
}

// GetPrefix returns what a sender need not send again, if there is anything.
func (s *Staged) GetPrefix() (prefix StagedPrefix, isFound bool) {
	return StagedPrefix{End: s.getEnd(), Origin: s.origin}, len(s.segments) > 0 && s.origin != SnapshotOrigin{}
}

// IsResumed reports whether the last ReceiveSnapshot has kept the records of an earlier one.
func (s *Staged) IsResumed() bool { return s.isResumed }

func (s *Staged) getEnd() position.Position {
	if len(s.segments) == 0 {
		return s.span.Interval.Start
	}
	return s.segments[len(s.segments)-1].span.Interval.End
}

// openView captures the segments that s has so far.
func (s *Staged) openView(reader *recordReader) (*View, error) {
	rows, err := reader.deltas.OpenView()
	if err != nil {
		return nil, err
	}
	acquireFiles(s.segments)
	return &View{reader: reader, span: s.span, segments: s.segments, rows: rows}, nil
}

// Suspend ends the caller's use of s. The engine keeps its prefix for a later StageSnapshot, also
// across a restart, and discards it if none comes.
func (s *Staged) Suspend() {
	if _, hasPrefix := s.GetPrefix(); !hasPrefix || s.isConsumed || s.area.table.deltas.Flush() != nil {
		s.Discard()
		return
	}
	s.area.add(s)
}

// Discard frees the snapshot. It does nothing after Replace has installed it.
func (s *Staged) Discard() {
	if !s.isConsumed && s.generation != 0 {
		s.area.onDiscard()
		s.clear()
	}
	s.isConsumed = true
}

// clear frees what s has stored.
func (s *Staged) clear() {
	releaseFiles(s.segments)
	if deltas := s.area.table.deltas; s.generation != 0 && deltas.Err() == nil {
		writes := deltas.NewBatch()
		writes.DeleteRows(s.generation, position.All())
		writes.UnmarkStaged(s.generation)
		// This fails only with the store. The next Open then finds the rows, and a resumption the missing files.
		_ = writes.LockAndCommit()
	}
	s.segments, s.generation = nil, 0
}

// storedStaged is the start of the stored value of a staged generation. The bounds of its span
// follow, and then each segment with its size (2 bytes).
type storedStaged struct {
	Origin                SnapshotOrigin
	StartUnixMilliseconds int64
	Keyspace              Keyspace
}

// encode returns nil for a snapshot that cannot be resumed.
func (s *Staged) encode() ([]byte, error) {
	if _, hasPrefix := s.GetPrefix(); !hasPrefix {
		return nil, nil
	}
	encoded, err := binary.Append(nil, binary.LittleEndian, storedStaged{s.origin, s.startTime.UnixMilli(), s.span.Keyspace})
	encoded = appendBound(appendBound(encoded, s.span.Interval.Start), s.span.Interval.End)
	for _, staged := range s.segments {
		value, encodeErr := staged.encode()
		encoded, err = appendField(encoded, value), errors.Join(err, encodeErr)
	}
	return encoded, err
}

// decode undoes encode, and acquires the files. After an error, the caller discards s.
func (s *Staged) decode(encoded []byte) error {
	var stored storedStaged
	size, storedErr := binary.Decode(encoded, binary.LittleEndian, &stored)
	start, encoded, startErr := parseBound(encoded[size:])
	end, encoded, endErr := parseBound(encoded)
	if err := errors.Join(storedErr, startErr, endErr); err != nil {
		return err
	}
	s.span = Span{Keyspace: stored.Keyspace, Interval: position.Interval{Start: start, End: end}}
	s.origin, s.startTime = stored.Origin, time.UnixMilli(stored.StartUnixMilliseconds)
	for remaining := s.span; len(encoded) > 0; remaining.Interval.Start = s.getEnd() {
		value, rest, fieldErr := parseField(encoded)
		span, storedSegment, _, segmentErr := decodeSegment(encodeSegmentKey(remaining), value)
		if err := errors.Join(fieldErr, segmentErr); err != nil {
			return err
		}
		if err := checkPrefix(span.Interval, remaining.Interval); err != nil {
			return err
		}
		staged := &segment{span: span, fileBytes: storedSegment.FileBytes, active: s.area.table.loadDelta(s.generation, span.Interval)}
		if storedSegment.File.Number != 0 {
			staged.file = s.area.table.files.AcquireStored(storedSegment.File)
		}
		s.segments, encoded = append(s.segments, staged), rest
	}
	return nil
}

// checkPrefix returns an error unless interval is a part of remaining that starts with it.
func checkPrefix(interval, remaining position.Interval) error {
	if interval.Start != remaining.Start || interval.IsEmpty() || remaining.End.Less(interval.End) {
		return fmt.Errorf("%v does not start %v", interval, remaining)
	}
	return nil
}

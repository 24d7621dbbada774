package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/position"
)

// QuarantineDifference is Quarantine for a disk on which that has failed for lack of space. It omits the records
// that staged has with the same version and value, so the caller may clear span only by installing staged.
func (e *Engine) QuarantineDifference(span Span, name string, staged *Staged) (path string, err error) {
	stagedView, err := staged.openView(e.reader)
	if err != nil {
		return "", err
	}
	defer stagedView.Close()
	return e.runQuarantineWriter(span, name, func(w *quarantineWriter) (string, error) {
		usage, err := w.fs.GetDiskUsage(w.directory)
		if err != nil {
			return "", err
		}
		sink := differenceSink{quarantineWriter: w, staged: stagedView.openCursor(staged.span.Interval)}
		defer sink.staged.close()
		// The replacement frees the old records, which gives back the space of staged.
		reserve, freeBytes := limits.ComputeDiskReserve(usage.TotalBytes), usage.AvailBytes+uint64(stagedView.EstimateStoredSize())
		// The copy must not make the node refuse puts. A node that already does keeps half of its reserve.
		if freeBytes < reserve {
			reserve /= 2
		}
		sink.maxKeptBytes, sink.maxWrittenBytes = freeBytes-min(freeBytes, reserve), usage.AvailBytes/2
		sink.stagedRow, sink.err = sink.staged.nextWithoutYield()
		return w.writeCopy(e.deltas.Context(), name+"-differing.jsonl", func(ctx context.Context) error {
			return errors.Join(w.view.VisitReadable(ctx, &sink), sink.Flush())
		})
	})
}

// differenceSink passes on the records that a staged snapshot lacks.
type differenceSink struct {
	*quarantineWriter
	staged *cursor
	// stagedRow is the last row of staged, or nil at its end.
	stagedRow *block.Row
	// skipped is the last unreadable interval. Its delta rows are kept, since the linked file has older records.
	skipped position.Interval
	// err is the first error of staged.
	err error
	// maxKeptBytes bounds writtenBytes together with the linked files.
	writtenBytes, maxWrittenBytes, maxKeptBytes uint64
}

func (s *differenceSink) AddRecord(row *block.Row) {
	for s.err == nil && s.stagedRow != nil && s.stagedRow.Compare(row) < 0 {
		s.stagedRow, s.err = s.staged.nextWithoutYield()
	}
	hasVersion := s.err == nil && s.stagedRow != nil && s.stagedRow.Compare(row) == 0 && s.stagedRow.Version == row.Version
	if hasVersion && !s.skipped.ContainsKey(row.Hash, row.Key) {
		if s.err = s.staged.loadValue(); s.err == nil && bytes.Equal(s.stagedRow.Value, row.Value) {
			return
		}
	}
	s.quarantineWriter.AddRecord(row)
}

func (s *differenceSink) SkipInterval(interval position.Interval, cause error) error {
	s.skipped = interval
	return s.linkDamagedFile(interval, interval, cause)
}

func (s *differenceSink) Flush() error {
	s.writtenBytes += uint64(len(s.lines))
	if s.writtenBytes > s.maxWrittenBytes || s.writtenBytes+s.linkedBytes > s.maxKeptBytes {
		return fmt.Errorf("%w: the differing records need at least %d bytes and the damaged files %d, and %d may stay in use",
			errCopyExceedsSpace, s.writtenBytes, s.linkedBytes, s.maxKeptBytes)
	}
	if s.err != nil {
		// The cause is not wrapped, since it would pass for damage to the quarantined span.
		return errors.New("read the staged snapshot: " + s.err.Error())
	}
	return s.writeLines()
}

package storage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/position"
)

// QuarantineDirectory is the subdirectory of the store with the data of corrupt replicas.
const QuarantineDirectory = "set-aside"

// QuarantineHistorySuffix extends the name of quarantined data to that of the file of StoreQuarantineHistory.
const QuarantineHistorySuffix = ".history"

// spanSuffix extends the path of a linked block file to that of a JSON file with the quarantined intervals.
// It ends in blockfile.Suffix, so that a copy of all block files includes it.
const spanSuffix = ".span" + blockfile.Suffix

var errCopyExceedsSpace = fmt.Errorf("%w beside the reserve", syscall.ENOSPC)

// Quarantine writes the readable records of span to a JSON Lines file, which `telwick import` reads,
// and links each block file with an unreadable part beside it. Nothing deletes them automatically.
// If that file does not fit, it links every block file, and writes only the records of the deltas.
// It fails, and leaves no copy, after a temporary error or if even those would fill the disk.
func (e *Engine) Quarantine(span Span, name string) (path string, err error) {
	return e.runQuarantineWriter(span, name, func(w *quarantineWriter) (string, error) {
		path, err := w.writeCopy(e.deltas.Context(), name+".jsonl", w.copyRecords)
		if errors.Is(err, errCopyExceedsSpace) {
			return w.writeLinkedCopy(e.deltas.Context())
		}
		return path, err
	})
}

// QuarantineBelowReserve is Quarantine for a node that would refuse puts even without a copy, once staged has
// replaced span. Its linked copy may take half of the reserve. On any other node it takes none.
func (e *Engine) QuarantineBelowReserve(span Span, name string, staged *Staged) (path string, err error) {
	return e.runQuarantineWriter(span, name, func(w *quarantineWriter) (string, error) {
		usage, err := w.fs.GetDiskUsage(w.directory)
		stagedBytes := uint64(estimateStoredSize(staged.segments, staged.span.Interval))
		w.mayUseHalfOfReserve = err == nil && usage.AvailBytes+stagedBytes < limits.ComputeDiskReserve(usage.TotalBytes)
		return w.writeLinkedCopy(e.deltas.Context())
	})
}

// StoreQuarantineHistory durably stores content beside the data that was quarantined under name.
func (e *Engine) StoreQuarantineHistory(name string, content []byte) error {
	fs := e.options.FS
	directory := fs.PathJoin(e.options.Directory, QuarantineDirectory)
	return errors.Join(durable.WriteFile(fs, fs.PathJoin(directory, name+QuarantineHistorySuffix), content), durable.SyncDirectory(fs, directory))
}

func (e *Engine) runQuarantineWriter(span Span, name string, write func(*quarantineWriter) (path string, err error)) (string, error) {
	fs := e.options.FS
	directory := fs.PathJoin(e.options.Directory, QuarantineDirectory)
	if err := durable.EnsureDurableDirectory(fs, directory); err != nil {
		return "", err
	}
	view, err := e.OpenView(span)
	if err != nil {
		return "", err
	}
	// Close only repeats a read error.
	defer view.Close()
	appendRecord := jsonl.AppendRecord
	if e.options.MarksQuarantinedRecords != nil && e.options.MarksQuarantinedRecords() {
		appendRecord = jsonl.AppendQuarantinedRecord
	}
	return write(&quarantineWriter{view: view, fs: fs, directory: directory, name: name, logger: e.options.Logger, appendRecord: appendRecord})
}

type quarantineWriter struct {
	view            *View
	fs              vfs.FS
	directory, name string
	file            vfs.File
	logger          *slog.Logger
	lines           []byte
	appendRecord    func(dst, key, value []byte, version uint64) []byte
	// createdPaths holds the file and the links of the current writeCopy.
	createdPaths []string
	// linkedIntervals holds what each of its links keeps, by path.
	linkedIntervals     map[string]*position.Set
	mayUseHalfOfReserve bool
}

func (w *quarantineWriter) writeLinkedCopy(ctx context.Context) (path string, err error) {
	return w.writeCopy(ctx, w.name+"-recent.jsonl", w.linkFilesAndCopyDeltas)
}

// writeCopy durably creates fileName, which visit fills. After an error, it removes that file and the links.
func (w *quarantineWriter) writeCopy(ctx context.Context, fileName string, visit func(context.Context) error) (path string, err error) {
	path = w.fs.PathJoin(w.directory, fileName)
	file, err := w.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	w.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: blockfile.WriteChunkSize})
	w.lines, w.createdPaths = w.lines[:0], []string{path}
	w.linkedIntervals = map[string]*position.Set{}
	if err = visit(ctx); err == nil {
		err = w.writeSpans()
	}
	err = errors.Join(err, w.file.Sync(), w.file.Close(), durable.SyncDirectory(w.fs, w.directory))
	if err == nil {
		return path, nil
	}
	for _, createdPath := range w.createdPaths {
		err = errors.Join(err, w.fs.Remove(createdPath))
	}
	return "", err
}

func (w *quarantineWriter) copyRecords(ctx context.Context) error {
	var expectedSize float64
	for _, s := range w.view.segments {
		expectedSize += float64(s.fileBytes) * s.computeShare(s.span.Interval.Intersect(w.view.span.Interval))
	}
	if err := w.checkFreeSpace(uint64(expectedSize)); err != nil {
		return err
	}
	return w.view.VisitReadable(ctx, w)
}

// linkFilesAndCopyDeltas copies all records of a segment only if its file cannot be linked.
func (w *quarantineWriter) linkFilesAndCopyDeltas(ctx context.Context) error {
	for _, s := range w.view.segments {
		openCursor := w.view.openCursor
		if s.file != nil && w.linkFile(s.file, w.view.span.Interval) == nil {
			openCursor = w.view.openDeltaCursor
		}
		if err := w.view.visitReadableSegment(ctx, s, openCursor, w); err != nil {
			return err
		}
	}
	// The links keep the space that the replacement of the span would free.
	return w.checkFreeSpace(0)
}

// writeSpans restricts the salvage of each linked file to the intervals of which the copy has the newer records.
func (w *quarantineWriter) writeSpans() error {
	for linkPath, intervals := range w.linkedIntervals {
		content, err := json.Marshal(intervals.Intervals())
		if err != nil {
			return err
		}
		w.createdPaths = append(w.createdPaths, linkPath+spanSuffix)
		if err := durable.WriteFile(w.fs, linkPath+spanSuffix, content); err != nil {
			return err
		}
	}
	return nil
}

// linkFile keeps the records that file has in interval.
func (w *quarantineWriter) linkFile(file *blockfile.File, interval position.Interval) error {
	path := w.fs.PathJoin(w.directory, w.name+"-"+w.fs.PathBase(file.Path()))
	if w.linkedIntervals[path] == nil {
		err := w.fs.Link(file.Path(), path)
		if err == nil {
			w.createdPaths = append(w.createdPaths, path)
		} else if !errors.Is(err, os.ErrExist) {
			return err
		}
		w.linkedIntervals[path] = position.NewSet()
	}
	w.linkedIntervals[path].Add(interval)
	return nil
}

func (w *quarantineWriter) AddRecord(row *block.Row) {
	w.lines = w.appendRecord(w.lines, row.Key, row.Value, row.Version)
}

func (w *quarantineWriter) Flush() error {
	if err := w.checkFreeSpace(uint64(len(w.lines))); err != nil {
		return err
	}
	_, err := w.file.Write(w.lines)
	w.lines = w.lines[:0]
	return err
}

// SkipInterval links the file that is unreadable in interval.
func (w *quarantineWriter) SkipInterval(interval position.Interval, cause error) error {
	w.logger.Warn("quarantined copy lacks an unreadable interval", "interval", interval, "error", cause)
	first, _ := findOverlap(w.view.segments, interval)
	file := w.view.segments[first].file
	if file == nil {
		return nil
	}
	err := w.linkFile(file, w.view.span.Interval)
	if err == nil || IsTemporary(err) {
		return err
	}
	// Such a file may be intact, and nothing of it has been copied.
	if errors.Is(cause, os.ErrPermission) {
		return fmt.Errorf("the node's user can neither read nor link the block file %s; correct its owner or mode: %w", file.Path(), err)
	}
	w.logger.Warn("linking an unreadable block file into the quarantine failed", "error", err)
	return nil
}

// checkFreeSpace fails if size more bytes would take a part of the reserve that the copy may not use. A file system
// that does not report its usage passes.
func (w *quarantineWriter) checkFreeSpace(size uint64) error {
	usage, err := w.fs.GetDiskUsage(w.directory)
	reserve := limits.ComputeDiskReserve(usage.TotalBytes)
	if w.mayUseHalfOfReserve {
		reserve /= 2
	}
	if err == nil && usage.AvailBytes < reserve+size {
		return fmt.Errorf("%w: the copy needs %d more bytes, and %d are free, of which %d are reserved", errCopyExceedsSpace, size, usage.AvailBytes, reserve)
	}
	return nil
}

package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// MaxCommitInterval is how often a run must call Commit, with or without files, to keep
	// another run from taking over.
	MaxCommitInterval = time.Second
	leaseDuration     = 5 * MaxCommitInterval
	leasePollInterval = MaxCommitInterval / 5

	// Snapshots are minSnapshotPeriod or more checkpoints apart, and add an average of at most
	// snapshotFilesPerCheckpoint files to each, which keeps the log's total size linear.
	minSnapshotPeriod          = 8
	snapshotFilesPerCheckpoint = 32
)

// ErrFenced reports that another run has taken over the export.
var ErrFenced = errors.New("another export has taken over the destination")

// Run is one process's turn at writing an export.
//
// Whoever creates the next checkpoint owns the export. A store never replaces a file, so a run
// that was taken over fails its next commit, however long it was paused. The lease only decides
// when a takeover is attempted; correctness depends on no clock.
//
// A data file becomes visible only after a checkpoint lists it, and every later run publishes it.
// So no request of a killed or paused run, however late, adds a file that the manifest does not list.
//
// CreateFile and MergeFiles are safe for concurrent use. The other methods are not.
type Run struct {
	store   blob.Store
	lock    io.Closer
	owner   owner
	segment segment.Segment
	// baseSequence precedes every sequence of the segment.
	baseSequence int
	// number is the sequence of the run's first checkpoint.
	number       int
	lastSequence int
	// snapshotSequence is that of the run's last snapshot, or number.
	snapshotSequence int
	earlierRuns      []stagingRange
	indexes          fileIndexes
	// continuations holds the names of the committed files with FileWriter.IsContinuation.
	continuations map[string]bool
	isCatchUp     bool

	Header Header
	// Files holds the committed files of all runs, in position order.
	Files []File
	// CatchUpFiles is for the manifest that Finish writes.
	CatchUpFiles []File
}

// deleteUncommittedFiles spares the files of later runs, in case this one has been taken over.
func (r *Run) deleteUncommittedFiles(ctx context.Context, listing map[string]int64) error {
	isOwnData := func(name string) bool {
		run, isData := parseNumber(dataFileName, name)
		return isData && run <= r.number
	}
	// Every committed file is published. Staged files only take space, so a store that cannot list
	// them does not fail the export.
	_ = r.store.DiscardStaged(ctx, func(name string) bool {
		sequence, isCheckpoint := parseNumber(checkpointName, name)
		return isOwnData(name) || (isCheckpoint && sequence <= r.lastSequence)
	})
	isCommitted := collectNames(r.Files)
	return deleteFiles(ctx, r.store, listing, func(name string) bool { return isOwnData(name) && !isCommitted[name] })
}

// CreateFile starts a data file whose interval begins at start.
func (r *Run) CreateFile(start position.Position) (*FileWriter, error) {
	index := r.indexes.allocate()
	name := formatDataFileName(r.number, index, r.Header.Format)
	output, err := r.store.Create(name)
	if err != nil {
		return nil, err
	}
	file := File{Name: name, Interval: position.Interval{Start: start, End: start}}
	return &FileWriter{
		file: file, index: index, format: r.Header.Format, output: output, checksum: xxh3.New(), creationTime: time.Now(),
		isIncremental: r.Header.IsIncremental(), isCatchUp: r.isCatchUp,
	}, nil
}

// Commit adds staged files to the export, atomically. After an error the run must end.
func (r *Run) Commit(ctx context.Context, files []StagedFile) error {
	return r.commit(ctx, checkpoint{Files: files})
}

// Release is the last Commit of an interrupted run. It lets any machine resume without delay.
func (r *Run) Release(ctx context.Context, files []StagedFile) error {
	return r.commit(ctx, checkpoint{Files: files, IsReleased: true})
}

// encodeCheckpoint completes entry with the state of the run.
func (r *Run) encodeCheckpoint(entry checkpoint) []byte {
	entry.Header, entry.Owner, entry.Runs = r.Header, r.owner, append(slices.Clone(r.earlierRuns), r.indexes.getRange(r.number))
	entry.FormatVersion = checkpointFormatVersion
	if entry.IsSnapshot {
		published := make([]StagedFile, len(r.Files))
		for i, file := range r.Files {
			published[i].File = file
		}
		entry.Files = slices.Concat(published, entry.Files)
	}
	content, _ := json.Marshal(entry) // No field can fail.
	return content
}

func (r *Run) commit(ctx context.Context, entry checkpoint) error {
	name := formatCheckpointName(r.lastSequence + 1)
	entry.IsSnapshot = r.lastSequence-r.snapshotSequence >= max(minSnapshotPeriod, len(r.Files)/snapshotFilesPerCheckpoint)
	if err := createExclusively(ctx, r.store, name, r.encodeCheckpoint(entry)); err != nil {
		return err
	}
	// A finished export has no checkpoints, so the name may have been free for that reason.
	if _, err := blob.ReadFile(ctx, r.store, ManifestName); err == nil {
		return errors.Join(ErrFenced, r.store.Delete(ctx, name))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.lastSequence++
	if err := r.addFiles(ctx, entry.Files); err != nil || !entry.IsSnapshot {
		return err
	}
	return r.truncateLog(ctx)
}

// addFiles publishes committed files, and deletes those that they replace.
func (r *Run) addFiles(ctx context.Context, files []StagedFile) error {
	if err := publishFiles(ctx, r.store, files); err != nil {
		return err
	}
	var added position.Set
	for _, file := range files {
		added.Add(file.Interval)
	}
	var replacedNames []string
	r.Files = slices.DeleteFunc(r.Files, func(file File) bool {
		isReplaced := added.Covers(file.Interval)
		if isReplaced {
			replacedNames = append(replacedNames, file.Name)
			delete(r.continuations, file.Name)
		}
		return isReplaced
	})
	for _, file := range files {
		r.Files, r.continuations[file.Name] = append(r.Files, file.File), file.isContinuation
		r.indexes.markCommitted(file.index)
	}
	sortFiles(r.Files)
	return deleteNames(ctx, r.store, replacedNames)
}

// truncateLog deletes the run's checkpoints before the snapshot that it has just written. Its first
// checkpoint stays, because that name fences the previous run.
func (r *Run) truncateLog(ctx context.Context) error {
	var names []string
	for sequence := max(r.snapshotSequence, r.number+1); sequence < r.lastSequence; sequence++ {
		names = append(names, formatCheckpointName(sequence))
	}
	r.snapshotSequence = r.lastSequence
	return deleteNames(ctx, r.store, names)
}

// createExclusively returns ErrFenced if name holds other content. Equal content means that a
// repeated request met the result of its own first attempt.
func createExclusively(ctx context.Context, store blob.Store, name string, content []byte) error {
	err := blob.WriteFile(ctx, store, name, content)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	existing, err := blob.ReadFile(ctx, store, name)
	if err == nil && !bytes.Equal(existing, content) {
		return ErrFenced
	}
	return err
}

// DiscardFiles discards what this run staged but could not commit. It requires that Commit returned
// ErrFenced, because after any other error the checkpoint may exist.
func (r *Run) DiscardFiles(ctx context.Context) error {
	return r.store.DiscardStaged(ctx, func(name string) bool {
		run, isData := parseNumber(dataFileName, name)
		return isData && run == r.number
	})
}

// Finish writes the manifest, provided that the committed files cover the run's segment.
func (r *Run) Finish(ctx context.Context) (*Manifest, error) {
	manifest := &Manifest{Header: r.Header, EndTime: time.Now().UTC(), RecordCount: CountRecords(r.Files), Files: r.Files, CatchUpFiles: r.CatchUpFiles}
	listing, err := manifest.checkFiles(ctx, r.store, r.segment.Interval())
	if err != nil {
		return nil, err
	}
	if err := r.deleteUncommittedFiles(ctx, listing); err != nil {
		return nil, err
	}
	for _, earlier := range r.earlierRuns {
		_ = earlier.discardFiles(ctx, r.store, r.Header.Format) // As in deleteUncommittedFiles.
	}
	return manifest, manifest.write(ctx, r.store, listing)
}

// Close releases the lock of the store.
func (r *Run) Close() {
	if r.lock != nil {
		r.lock.Close()
	}
}

// busyError refuses a whole export that another run is writing.
type busyError struct{ error }

func (e busyError) Unwrap() error { return e.error }

func (r *Run) newBusyError() error {
	if r.segment.IsWhole() {
		return busyError{newRefusal("another export is writing to %s", r.store)}
	}
	return newRefusal("another export is writing segment %s to %s", r.segment, r.store)
}

func newRefusal(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, format, arguments...)
}

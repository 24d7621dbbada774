package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// MaxCommitInterval is how often a run must call Commit, with or without files, to keep
	// another run from taking over.
	MaxCommitInterval = time.Second
	leaseDuration     = 5 * MaxCommitInterval
	leasePollInterval = MaxCommitInterval / 5
)

// ErrFenced reports that another run has taken over the export.
var ErrFenced = errors.New("another export has taken over the destination")

// Run is one process's turn at writing an export.
//
// Whoever creates the next checkpoint owns the export. A store never replaces a file, so a run
// that was taken over fails its next commit, however long it was paused. The lease only decides
// when a takeover is attempted; correctness depends on no clock.
//
// A data file becomes visible only after a checkpoint lists it, and every later run keeps it. So
// no request of a killed or paused run, however late, adds a file that the manifest does not list.
//
// CreateFile is safe for concurrent use. The other methods are not.
type Run struct {
	store blob.Store
	lock  io.Closer
	owner owner
	// number is the sequence of the run's first checkpoint.
	number       int
	lastSequence int
	fileCount    atomic.Int64

	Header Header
	// Files holds the committed files of all runs.
	Files []File
}

// StartRun takes over the export in store, or starts one with header. Before it changes an
// unfinished export, it passes its header to checkResume. The caller must Close the run.
func StartRun(ctx context.Context, store blob.Store, header Header, checkResume func(Header) error) (_ *Run, err error) {
	host, _ := os.Hostname() // Without a name, a takeover waits for the lease.
	header.FormatVersion = formatVersion
	run := &Run{store: store, Header: header, owner: owner{Host: host, ProcessID: os.Getpid(), Nonce: rand.Text()}}
	if run.lock, err = store.Lock(); errors.Is(err, blob.ErrLocked) {
		return nil, run.newBusyError()
	} else if errors.Is(err, syscall.ENOTDIR) {
		return nil, newRefusal("%v", err)
	} else if err != nil {
		return nil, err
	}
	// The last request of a killed run can still win the next checkpoint, hence a second attempt.
	if err = run.takeOver(ctx, checkResume); errors.Is(err, ErrFenced) {
		if err = run.takeOver(ctx, checkResume); errors.Is(err, ErrFenced) {
			err = run.newBusyError()
		}
	}
	if err != nil {
		run.Close()
		return nil, err
	}
	return run, nil
}

func (r *Run) takeOver(ctx context.Context, checkResume func(Header) error) error {
	listing, err := r.store.List(ctx)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return newRefusal("the destination is not an existing bucket or directory: %v", err)
	} else if err != nil {
		return err
	}
	if _, isFinished := listing[ManifestName]; isFinished {
		return newRefusal("%s already holds a finished export: choose a new --output", r.store)
	}
	log, err := readLog(ctx, r.store, listing)
	if err != nil {
		return err
	}
	if err := checkForeignFiles(r.store, listing, log); err != nil {
		return err
	}
	r.number, r.lastSequence = log.lastSequence+1, log.lastSequence
	if log.last != nil {
		r.Header = log.last.Header
		if err := checkResume(r.Header); err != nil {
			return err
		}
		if err := r.waitForLease(ctx, log.last); err != nil {
			return err
		}
	}
	if err := r.Commit(ctx, nil); err != nil {
		return err
	}
	if err := r.checkConditionalWrites(ctx); err != nil {
		return err
	}
	return r.adoptFiles(ctx, log, listing)
}

// checkForeignFiles refuses files that a reader would take for a part of the export.
func checkForeignFiles(store blob.Store, listing map[string]int64, log *checkpointLog) error {
	for name := range listing {
		if isData := dataFileName.MatchString(name); isData && log.last == nil || !isData && strings.HasSuffix(name, ".jsonl") {
			return newRefusal("%s holds %s, which belongs to no resumable export: choose a new --output", store, name)
		}
	}
	return nil
}

// waitForLease returns nil once the run that wrote last has ended, or has been silent for too long.
func (r *Run) waitForLease(ctx context.Context, last *checkpoint) error {
	isLocal := last.Owner.Host == r.owner.Host && r.owner.Host != ""
	if last.IsReleased || isLocal && (r.lock != nil || errors.Is(syscall.Kill(last.Owner.ProcessID, 0), syscall.ESRCH)) {
		return nil
	}
	for range leaseDuration / leasePollInterval {
		select {
		case <-time.After(leasePollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if _, err := blob.ReadFile(ctx, r.store, formatCheckpointName(r.number)); err == nil {
			return r.newBusyError()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// checkConditionalWrites refuses a server that ignores If-None-Match, on which two runs could
// commit side by side.
func (r *Run) checkConditionalWrites(ctx context.Context) error {
	name := formatCheckpointName(r.number)
	if err := blob.WriteFile(ctx, r.store, name, r.encodeCheckpoint(nil, false)); err == nil {
		return newRefusal("%s replaced %s despite If-None-Match: an export needs conditional writes", r.store, name)
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// adoptFiles sets r.Files, once no earlier run can commit any more. It publishes the files that an
// earlier run only committed, and leaves the intervals of lost files to be exported again.
func (r *Run) adoptFiles(ctx context.Context, log *checkpointLog, earlierListing map[string]int64) error {
	unpublished := slices.DeleteFunc(slices.Clone(log.files), func(file StagedFile) bool { return file.isIn(earlierListing) })
	if err := publishFiles(ctx, r.store, unpublished); err != nil {
		return err
	}
	listing, err := r.store.List(ctx)
	if err != nil {
		return err
	}
	r.Files = log.selectPresentFiles(listing)
	return r.deleteUncommittedFiles(ctx, listing)
}

// deleteUncommittedFiles spares the files of later runs, in case this one has been taken over.
func (r *Run) deleteUncommittedFiles(ctx context.Context, listing map[string]int64) error {
	isCommitted := collectNames(r.Files)
	isObsoleteData := func(name string) bool {
		run, isData := parseNumber(dataFileName, name)
		return isData && run <= r.number && !isCommitted[name]
	}
	// Staged files only take space, so a store that cannot list them does not fail the export.
	_ = r.store.DiscardStaged(ctx, func(name string) bool {
		sequence, isCheckpoint := parseNumber(checkpointName, name)
		return isObsoleteData(name) || isCheckpoint && sequence <= r.lastSequence
	})
	return deleteFiles(ctx, r.store, listing, isObsoleteData)
}

// CreateFile starts a data file whose interval begins at start.
func (r *Run) CreateFile(start position.Position) (*FileWriter, error) {
	name := formatDataFileName(r.number, int(r.fileCount.Add(1)), r.Header.Format)
	output, err := r.store.Create(name)
	if err != nil {
		return nil, err
	}
	file := File{Name: name, Interval: position.Interval{Start: start, End: start}}
	return &FileWriter{file: file, format: r.Header.Format, output: output, checksum: xxh3.New(), creationTime: time.Now()}, nil
}

// Commit adds staged files to the export, atomically. After an error the run must end.
func (r *Run) Commit(ctx context.Context, files []StagedFile) error {
	return r.commit(ctx, files, false)
}

// Release is the last Commit of an interrupted run. It lets any machine resume without delay.
func (r *Run) Release(ctx context.Context, files []StagedFile) error {
	return r.commit(ctx, files, true)
}

func (r *Run) encodeCheckpoint(files []StagedFile, isReleased bool) []byte {
	content, _ := json.Marshal(checkpoint{Header: r.Header, Owner: r.owner, IsReleased: isReleased, Files: files}) // No field can fail.
	return content
}

func (r *Run) commit(ctx context.Context, files []StagedFile, isReleased bool) error {
	name := formatCheckpointName(r.lastSequence + 1)
	if err := r.createExclusively(ctx, name, r.encodeCheckpoint(files, isReleased)); err != nil {
		return err
	}
	// A finished export has no checkpoints, so the name may have been free for that reason.
	if _, err := blob.ReadFile(ctx, r.store, ManifestName); err == nil {
		return errors.Join(ErrFenced, r.store.Delete(ctx, name))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.lastSequence++
	for _, file := range files {
		r.Files = append(r.Files, file.File)
	}
	return publishFiles(ctx, r.store, files)
}

// createExclusively returns ErrFenced if name holds other content. Equal content means that a
// repeated request met the result of its own first attempt.
func (r *Run) createExclusively(ctx context.Context, name string, content []byte) error {
	err := blob.WriteFile(ctx, r.store, name, content)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	existing, err := blob.ReadFile(ctx, r.store, name)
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

// Finish writes the manifest, provided that the committed files cover the order.
func (r *Run) Finish(ctx context.Context) (*Manifest, error) {
	manifest := &Manifest{Header: r.Header, EndTime: time.Now().UTC(), RecordCount: CountRecords(r.Files), Files: r.Files}
	if err := manifest.validate("checkpoints"); err != nil {
		return nil, err
	}
	if missing := FindMissing(r.Files); !missing.IsEmpty() {
		return nil, fmt.Errorf("no committed file holds the interval %s", FormatInterval(missing.Intervals()[0]))
	}
	listing, err := r.store.List(ctx)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(r.Files, func(file File) bool { return !file.isIn(listing) }); index >= 0 {
		return nil, fmt.Errorf("%s/%s was removed or truncated during the export", r.store, r.Files[index].Name)
	}
	if err := r.deleteUncommittedFiles(ctx, listing); err != nil {
		return nil, err
	}
	content, _ := json.MarshalIndent(manifest, "", "  ") // No field can fail.
	if err := r.createExclusively(ctx, ManifestName, append(content, '\n')); err != nil {
		return nil, err
	}
	// The export is finished whatever happens now: readers ignore checkpoints beside a manifest.
	_ = r.store.DiscardStaged(ctx, func(name string) bool { return name == ManifestName })
	_ = deleteFiles(ctx, r.store, listing, checkpointName.MatchString)
	return manifest, nil
}

// Close releases the lock of the store.
func (r *Run) Close() {
	if r.lock != nil {
		r.lock.Close()
	}
}

func (r *Run) newBusyError() error { return newRefusal("another export is writing to %s", r.store) }

func newRefusal(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, format, arguments...)
}

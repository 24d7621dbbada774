package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/telwick/telwick/internal/job/blob"
)

// StartRun takes over the export in store, or starts one with header. Before it changes an
// unfinished export, it passes its header to checkResume. The caller must Close the run.
func StartRun(ctx context.Context, store blob.Store, header Header, checkResume func(Header) error) (*Run, error) {
	run := newRun(store, header)
	if err := run.start(ctx, checkResume); err != nil {
		return nil, err
	}
	return run, nil
}

func newOwner() owner {
	host, _ := os.Hostname() // Without a name, a takeover waits for the lease.
	return owner{Host: host, ProcessID: os.Getpid(), Nonce: rand.Text()}
}

func newRun(store blob.Store, header Header) *Run {
	header.FormatVersion = header.getVersion()
	return &Run{store: store, Header: header, continuations: map[string]bool{}, owner: newOwner()}
}

func lockStore(store blob.Store) (io.Closer, error) {
	lock, err := store.Lock()
	if errors.Is(err, syscall.ENOTDIR) {
		return nil, newRefusal("%v", err)
	}
	return lock, err
}

func (r *Run) start(ctx context.Context, checkResume func(Header) error) (err error) {
	r.lock, err = lockStore(r.store)
	if errors.Is(err, blob.ErrLocked) {
		return r.newBusyError()
	} else if err != nil {
		return err
	}
	// The last request of a killed run can still win the next checkpoint, hence a second attempt.
	err = r.acquireOwnership(ctx, checkResume)
	if errors.Is(err, ErrFenced) {
		err = r.acquireOwnership(ctx, checkResume)
	}
	if errors.Is(err, ErrFenced) {
		err = r.newBusyError()
	}
	if err != nil {
		r.Close()
	}
	return err
}

// finishedError refuses a destination that has a manifest.
type finishedError struct{ error }

func (e finishedError) Unwrap() error { return e.error }

func newFinishedError(store blob.Store) error {
	return finishedError{newRefusal("%s already holds a finished export: choose a new --output", store)}
}

// readWritableLog is readLog for a store that must be empty or hold an unfinished export.
func readWritableLog(ctx context.Context, store blob.Store) (*checkpointLog, map[string]int64, error) {
	log, listing, err := readLog(ctx, store)
	_, isFinished := listing[ManifestName]
	switch {
	case isFinished:
		return nil, nil, newFinishedError(store)
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
		return nil, nil, newRefusal("the destination is not an existing bucket or directory: %v", err)
	case err != nil:
		return nil, nil, err
	}
	return log, listing, checkForeignFiles(store, listing, log)
}

func (r *Run) acquireOwnership(ctx context.Context, checkResume func(Header) error) error {
	log, listing, err := readWritableLog(ctx, r.store)
	if err != nil {
		return err
	}
	r.lastSequence = max(log.lastSequence, r.baseSequence)
	r.number = r.lastSequence + 1
	r.snapshotSequence = r.number
	if log.last != nil {
		r.Header, r.earlierRuns = log.last.Header, log.last.Runs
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
	_, err := waitForFile(ctx, r.store, formatCheckpointName(r.number), leaseDuration)
	if err == nil {
		return r.newBusyError()
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// waitForFile returns the content of a file, or fs.ErrNotExist if it does not appear within timeout.
func waitForFile(ctx context.Context, store blob.Store, name string, timeout time.Duration) ([]byte, error) {
	for ; ; timeout -= leasePollInterval {
		content, err := blob.ReadFile(ctx, store, name)
		if timeout <= 0 || !errors.Is(err, fs.ErrNotExist) {
			return content, err
		}
		select {
		case <-time.After(leasePollInterval):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// checkConditionalWrites refuses a server that ignores If-None-Match, on which two runs could
// commit side by side.
func (r *Run) checkConditionalWrites(ctx context.Context) error {
	name := formatCheckpointName(r.number)
	if err := blob.WriteFile(ctx, r.store, name, r.encodeCheckpoint(checkpoint{})); err == nil {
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
	for name := range listing {
		// A live run deletes its old checkpoints, so the name may have been free for that reason.
		if sequence, ok := parseNumber(checkpointName, name); ok && sequence > r.number {
			return ErrFenced
		}
	}
	r.Files = log.selectPresentFiles(listing)
	return r.deleteUncommittedFiles(ctx, listing)
}

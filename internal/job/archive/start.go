package archive

import (
	"context"
	"crypto/rand"
	"errors"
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
func StartRun(ctx context.Context, store blob.Store, header Header, checkResume func(Header) error) (_ *Run, err error) {
	host, _ := os.Hostname() // Without a name, a takeover waits for the lease.
	header.FormatVersion = header.Format.getVersion()
	run := &Run{store: store, Header: header, continuations: map[string]bool{}, owner: owner{Host: host, ProcessID: os.Getpid(), Nonce: rand.Text()}}
	run.lock, err = store.Lock()
	switch {
	case errors.Is(err, blob.ErrLocked):
		return nil, run.newBusyError()
	case errors.Is(err, syscall.ENOTDIR):
		return nil, newRefusal("%v", err)
	case err != nil:
		return nil, err
	}
	// The last request of a killed run can still win the next checkpoint, hence a second attempt.
	err = run.acquireOwnership(ctx, checkResume)
	if errors.Is(err, ErrFenced) {
		err = run.acquireOwnership(ctx, checkResume)
	}
	if errors.Is(err, ErrFenced) {
		err = run.newBusyError()
	}
	if err != nil {
		run.Close()
		return nil, err
	}
	return run, nil
}

func (r *Run) acquireOwnership(ctx context.Context, checkResume func(Header) error) error {
	log, listing, err := readLog(ctx, r.store)
	_, isFinished := listing[ManifestName]
	switch {
	case isFinished:
		return newRefusal("%s already holds a finished export: choose a new --output", r.store)
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
		return newRefusal("the destination is not an existing bucket or directory: %v", err)
	case err != nil:
		return err
	}
	if err := checkForeignFiles(r.store, listing, log); err != nil {
		return err
	}
	r.number, r.lastSequence = log.lastSequence+1, log.lastSequence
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

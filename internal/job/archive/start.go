package archive

import (
	"cmp"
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

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/job/blob"
)

// StartSession takes over the export in store, or starts one with header. Before it changes an
// unfinished export, it passes its header to checkResume. The caller must Close the session.
func StartSession(ctx context.Context, store blob.Store, header Header, checkResume func(Header) error) (*Session, error) {
	session := newSession(store, header)
	if err := session.start(ctx, checkResume); err != nil {
		return nil, err
	}
	return session, nil
}

func newOwner() owner {
	host, _ := os.Hostname() // Without a name, a takeover waits for the lease.
	return owner{Host: host, ProcessID: os.Getpid(), Nonce: rand.Text()}
}

func newSession(store blob.Store, header Header) *Session {
	header.FormatVersion = header.getVersion()
	return &Session{store: store, Header: header, unpublished: map[string]string{}, owner: newOwner()}
}

func lockStore(store blob.Store) (io.Closer, error) {
	lock, err := store.Lock()
	if errors.Is(err, syscall.ENOTDIR) {
		return nil, newRefusal("%v", err)
	}
	return lock, err
}

func (s *Session) start(ctx context.Context, checkResume func(Header) error) (err error) {
	s.lock, err = lockStore(s.store)
	if errors.Is(err, blob.ErrLocked) {
		return s.newBusyError()
	} else if err != nil {
		return err
	}
	// The last request of a killed session can still win the next checkpoint, hence a second attempt.
	err = s.acquireOwnership(ctx, checkResume)
	if errors.Is(err, ErrFenced) {
		err = s.acquireOwnership(ctx, checkResume)
	}
	if errors.Is(err, ErrFenced) {
		err = s.newBusyError()
	}
	if err != nil {
		s.Close()
	}
	return err
}

// finishedError refuses a destination that has a manifest.
type finishedError struct{ error }

func (e finishedError) Unwrap() error { return e.error }

func newFinishedError(store blob.Store) error {
	return finishedError{newRefusal("%s already holds a finished export: choose a new --output", store)}
}

// readWritableLog is readLog for a store that must have no finished export.
func readWritableLog(ctx context.Context, store blob.Store, updateNumber int) (*checkpointLog, map[string]int64, error) {
	log, listing, err := readLog(ctx, store, updateNumber)
	_, isFinished := listing[ManifestName]
	switch {
	case isFinished:
		return nil, nil, newFinishedError(store)
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
		return nil, nil, newRefusal("the destination is not an existing bucket or directory: %v", err)
	case err != nil:
		return nil, nil, err
	}
	return log, listing, checkUnmarked(store, listing)
}

func (s *Session) acquireOwnership(ctx context.Context, checkResume func(Header) error) error {
	log, listing, err := readWritableLog(ctx, s.store, s.getUpdateNumber())
	if err != nil {
		return err
	}
	// A part that has lost its log is in a resumable export, and starts again.
	if err := checkForeignFiles(s.store, listing, log.last != nil || s.baseSequence > 0); err != nil {
		return err
	}
	s.lastSequence = max(log.lastSequence, s.baseSequence)
	s.number = s.lastSequence + 1
	s.snapshotSequence = s.number
	if log.last != nil && !log.last.IsDiscarded {
		s.Header, s.earlierSessions = log.last.Header, log.last.Sessions
		if err := checkResume(s.Header); err != nil {
			return err
		}
		if err := s.waitForLease(ctx, log.last); err != nil {
			return err
		}
	} else if s.plan != nil {
		if err := s.plan(&s.Header); err != nil {
			return err
		}
	}
	s.hasEnded = false // An earlier attempt may have been fenced.
	if err := s.Commit(ctx, nil); err != nil {
		return err
	}
	name := formatCheckpointName(s.number)
	if err := checkCreationIsExclusive(ctx, s.store, name, s.encodeCheckpoint(checkpoint{})); err != nil {
		return cmp.Or(s.checkUnfinished(ctx, name), err) // The writer of the manifest deletes every checkpoint.
	}
	return s.adoptFiles(ctx, log, listing)
}

// checkForeignFiles refuses files that a reader would take for a part of the export.
func checkForeignFiles(store blob.Store, listing map[string]int64, isResumable bool) error {
	for name := range listing {
		isData := dataFileName.MatchString(name) || isLineFile(name)
		if (isData && !isResumable) || (!isData && strings.HasSuffix(name, ".jsonl")) || IsContinuousFileName(name) {
			return newRefusal("%s holds %s, which belongs to no resumable export: choose a new --output", store, name)
		}
	}
	return nil
}

// waitForLease returns nil once the session that wrote last has ended, or has been silent for too long.
// It returns ErrFenced if that session ends meanwhile, so that the caller reads the log again.
func (s *Session) waitForLease(ctx context.Context, last *checkpoint) error {
	if last.IsReleased || (s.lock != nil && last.Owner.isOnHostOf(s.owner)) || last.Owner.hasExited(s.owner) {
		return nil
	}
	name := formatCheckpointName(s.number)
	content, err := waitForFile(ctx, s.store, name, leaseDuration)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if next, err := decodeDocument[checkpoint](name, content, checkpointFormatVersion); err == nil && next.IsReleased {
		return ErrFenced
	}
	return s.newBusyError()
}

// waitForFile returns the content of a file, or fs.ErrNotExist if it does not appear within timeout.
func waitForFile(ctx context.Context, store blob.Store, name string, timeout time.Duration) ([]byte, error) {
	for ; ; timeout -= leasePollInterval {
		content, err := readDocument(ctx, store, name)
		if timeout <= 0 || !errors.Is(err, fs.ErrNotExist) {
			return content, err
		}
		select {
		case <-time.After(leasePollInterval):
		case <-ctx.Done():
			return nil, interruption.GetError(ctx)
		}
	}
}

// checkCreationIsExclusive refuses a server that ignores If-None-Match, on which two sessions could
// commit side by side. The file called name must exist.
func checkCreationIsExclusive(ctx context.Context, store blob.Store, name string, content []byte) error {
	if err := blob.WriteFile(ctx, store, name, content); err == nil {
		return newRefusal("%s replaced %s despite If-None-Match: an export needs conditional writes", store, name)
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// adoptFiles sets s.Files, once no earlier session can commit any more. It publishes the files that an
// earlier session only committed, and leaves the intervals of lost files to be exported again.
func (s *Session) adoptFiles(ctx context.Context, log *checkpointLog, earlierListing map[string]int64) error {
	unpublished := slices.DeleteFunc(slices.Clone(log.files), func(file StagedFile) bool { return file.isIn(earlierListing) })
	if err := publishFiles(ctx, s.store, unpublished); err != nil {
		return err
	}
	listing, err := s.store.List(ctx)
	if err != nil {
		return err
	}
	for name := range listing {
		// A live session deletes its old checkpoints, so the name may have been free for that reason.
		if sequence, ok := parseNumber(checkpointName, name); ok && sequence > s.number && findPart(sequence).updateNumber == s.getUpdateNumber() {
			return ErrFenced
		}
	}
	// Those later checkpoints are deleted after the manifest is written, so this check must follow the listing.
	if err := s.checkUnfinished(ctx, formatCheckpointName(s.number)); err != nil {
		return err
	}
	s.Files = log.selectPresentFiles(listing)
	return s.deleteUncommittedFiles(ctx, listing)
}

package raftlog

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

// allocatorRetryDelay separates attempts after a failure, such as a full disk. Meanwhile the last
// log file grows.
const allocatorRetryDelay = time.Second

// allocator prepares and recycles log files on its own goroutine, so that neither the event
// loop nor Sync waits for file creation or a directory sync.
type allocator struct {
	files        directory
	expiry       *expiry
	maxSpareSize int64
	logger       *slog.Logger
	// At most one request is outstanding, so sends on requests and prepared never block.
	requests chan fileRequest
	prepared chan *logFile
	wakeups  wakeup.Signal
	stopping chan struct{}
	stopped  chan struct{}

	mu       sync.Mutex
	released []*logFile
	// freedSequence is the last log file that has left the archive.
	freedSequence atomic.Uint64

	// The goroutine owns the fields below.
	request *fileRequest
	// These are oldest first. retiring holds the log files that still have their names, and archived those that may still be read.
	retiring, archived, spares []*logFile
	// leftoverSequences names the spare files of the previous process.
	leftoverSequences []uint64
	spareSize         int64
	// firstNamedSequence is the first log file that still has its name.
	firstNamedSequence uint64
}

type fileRequest struct {
	sequence uint64
	capacity int64
}

func startAllocator(files directory, expiry *expiry, leftoverSequences []uint64, maxSpareSize int64, logger *slog.Logger) *allocator {
	a := &allocator{
		files: files, expiry: expiry, leftoverSequences: leftoverSequences, maxSpareSize: maxSpareSize, logger: logger,
		requests: make(chan fileRequest, 1), prepared: make(chan *logFile, 1),
		wakeups: wakeup.NewSignal(), stopping: make(chan struct{}), stopped: make(chan struct{}),
	}
	a.firstNamedSequence = expiry.firstFileSequence
	a.publishFirstFile()
	a.wakeups.Notify()
	go a.run()
	return a
}

func (a *allocator) stop() error {
	close(a.stopping)
	<-a.stopped
	if len(a.prepared) > 0 {
		a.released = append(a.released, <-a.prepared)
	}
	return closeFiles(slices.Concat(a.released, a.retiring, a.archived))
}

// recycle takes over log files that a replay no longer needs, oldest first. It does not block.
func (a *allocator) recycle(logFiles []*logFile) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.released = append(a.released, logFiles...)
	a.wakeups.Notify()
}

// freeThrough permits closing the recycled log files up to sequence. It does not block.
func (a *allocator) freeThrough(sequence uint64) {
	a.freedSequence.Store(sequence)
	a.wakeups.Notify()
}

func (a *allocator) run() {
	defer close(a.stopped)
	var retry <-chan time.Time
	for {
		select {
		case <-a.stopping:
			return
		case request := <-a.requests:
			a.request = &request
		case <-a.wakeups:
		case <-retry:
		}
		if err := errors.Join(a.retireReleased(), a.freeArchived(), a.removeSealedSpares(), a.prepareRequested(), a.removeLeftover()); err != nil {
			a.logger.Warn("raft log file allocation failed; retrying", "error", err)
			retry = time.After(allocatorRetryDelay)
		}
		a.publishFirstFile()
	}
}

// retireReleased gives released log files the names of spare files. It syncs the directory after each one,
// so that a crash leaves no gap in the sequence.
func (a *allocator) retireReleased() error {
	a.mu.Lock()
	a.retiring, a.released = append(a.retiring, a.released...), nil
	a.mu.Unlock()
	for len(a.retiring) > 0 {
		oldest := a.retiring[0]
		if err := a.files.rename(a.files.getPath(oldest.sequence, fileSuffix), a.files.getPath(oldest.sequence, spareSuffix)); err != nil {
			return err
		}
		a.retiring, a.archived, a.firstNamedSequence = a.retiring[1:], append(a.archived, oldest), oldest.sequence+1
	}
	return nil
}

// freeArchived turns the freed files into spare files. It removes at most one, because a request must not wait for gigabytes.
func (a *allocator) freeArchived() (err error) {
	for err == nil && len(a.archived) > 0 && a.archived[0].sequence <= a.freedSequence.Load() {
		oldest := a.archived[0]
		a.archived, err = a.archived[1:], oldest.file.Close()
		if err == nil && (oldest.isUnreadable || a.spareSize+oldest.capacity > a.maxSpareSize) {
			// A file that cannot be removed stays a spare, so that it expires.
			if err = a.removeSpare(oldest.sequence); err == nil {
				a.wakeups.Notify()
				return nil
			}
		}
		a.spares = append(a.spares, oldest)
		a.spareSize += oldest.capacity
	}
	return err
}

func (a *allocator) removeLeftover() error {
	if len(a.leftoverSequences) == 0 {
		return nil
	}
	if err := a.removeSpare(a.leftoverSequences[0]); err != nil {
		return err
	}
	a.leftoverSequences = a.leftoverSequences[1:]
	a.wakeups.Notify()
	return nil
}

func (a *allocator) removeSpare(sequence uint64) error {
	if err := a.files.fs.Remove(a.files.getPath(sequence, spareSuffix)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// prepareRequested removes the spare file after a failure, because its cached pages may then differ from the disk.
func (a *allocator) prepareRequested() error {
	if a.request == nil {
		return nil
	}
	fileSequence := a.request.sequence
	if len(a.spares) > 0 {
		fileSequence = a.spares[0].sequence
	}
	if !a.expiry.startFile(a.request.sequence, fileSequence) {
		return nil // SealFiles has just woken the allocator again.
	}
	next, err := a.files.createFile(a.files.getPath(fileSequence, spareSuffix), a.request.sequence, a.request.capacity)
	if err != nil {
		if removeErr := a.removeSpare(fileSequence); removeErr != nil {
			return errors.Join(err, removeErr)
		}
	}
	if len(a.spares) > 0 {
		a.dropFirstSpare()
	}
	if err != nil {
		return err
	}
	a.request = nil
	a.prepared <- next
	return nil
}

func (a *allocator) dropFirstSpare() {
	a.spareSize -= a.spares[0].capacity
	a.spares = a.spares[1:]
}

package raftlog

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

// allocatorRetryDelay separates attempts after a failure, such as a full disk. Meanwhile the last
// segment grows.
const allocatorRetryDelay = time.Second

// allocator prepares and recycles segment files on its own goroutine, so that neither the event
// loop nor Sync waits for file creation or a directory sync.
type allocator struct {
	files        directory
	expiry       *expiry
	maxSpareSize int64
	logger       *slog.Logger
	// At most one request is outstanding, so sends on requests and prepared never block.
	requests chan segmentRequest
	prepared chan *segment
	wakeups  wakeup.Signal
	stopping chan struct{}
	stopped  chan struct{}

	mu       sync.Mutex
	released []*segment

	// The goroutine owns the fields below.
	request *segmentRequest
	// retiring holds the closed segments that still have their names, oldest first.
	retiring  []*segment
	spares    []*segment
	spareSize int64
	// retiredSequence is the last segment that has lost its name, or 0.
	retiredSequence uint64
}

type segmentRequest struct {
	sequence uint64
	capacity int64
}

func startAllocator(files directory, expiry *expiry, maxSpareSize int64, logger *slog.Logger) *allocator {
	a := &allocator{
		files: files, expiry: expiry, maxSpareSize: maxSpareSize, logger: logger,
		requests: make(chan segmentRequest, 1), prepared: make(chan *segment, 1),
		wakeups: wakeup.NewSignal(), stopping: make(chan struct{}), stopped: make(chan struct{}),
	}
	go a.run()
	return a
}

func (a *allocator) stop() error {
	close(a.stopping)
	<-a.stopped
	if len(a.prepared) > 0 {
		a.released = append(a.released, <-a.prepared)
	}
	return closeSegments(a.released)
}

// recycle takes over segments that the log no longer needs, oldest first. It does not block.
func (a *allocator) recycle(segments []*segment) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.released = append(a.released, segments...)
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
		if err := errors.Join(a.retireReleased(), a.removeSealedSpares(), a.prepareRequested()); err != nil {
			a.logger.Warn("raft log segment allocation failed; retrying", "error", err)
			retry = time.After(allocatorRetryDelay)
		}
	}
}

// retireReleased turns released segments into spare files. It syncs the directory after each one,
// so that a crash leaves no gap in the sequence.
func (a *allocator) retireReleased() error {
	a.mu.Lock()
	released := a.released
	a.released = nil
	a.mu.Unlock()
	a.retiring = append(a.retiring, released...)
	err := closeSegments(released)
	for len(a.retiring) > 0 && err == nil {
		oldest := a.retiring[0]
		sparePath := a.files.getPath(oldest.sequence, spareSuffix)
		if err := a.files.rename(a.files.getPath(oldest.sequence, segmentSuffix), sparePath); err != nil {
			return err
		}
		a.retiring, a.retiredSequence = a.retiring[1:], oldest.sequence
		if a.spareSize+oldest.capacity > a.maxSpareSize {
			// A file that cannot be removed stays a spare, so that it expires.
			err = a.files.fs.Remove(sparePath)
			if err == nil {
				continue
			}
		}
		a.spares = append(a.spares, oldest)
		a.spareSize += oldest.capacity
	}
	return err
}

func (a *allocator) prepareRequested() error {
	if a.request == nil {
		return nil
	}
	fileSequence := a.request.sequence
	if len(a.spares) > 0 {
		fileSequence = a.spares[0].sequence
	}
	if !a.expiry.startFile(a.request.sequence, fileSequence) {
		return nil // SealSegments has just woken the allocator again.
	}
	next, err := a.files.createSegment(a.files.getPath(fileSequence, spareSuffix), a.request.sequence, a.request.capacity)
	if err != nil {
		return err
	}
	if len(a.spares) > 0 {
		a.dropFirstSpare()
	}
	a.request = nil
	a.prepared <- next
	return nil
}

func (a *allocator) dropFirstSpare() {
	a.spareSize -= a.spares[0].capacity
	a.spares = a.spares[1:]
}

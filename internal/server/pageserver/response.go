package pageserver

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// stallTimeout is how long a client may accept nothing while other requests wait for memory.
	stallTimeout = time.Second
	// maxStallTime is how long a client may accept nothing otherwise.
	maxStallTime = time.Minute
)

// response builds and sends one page.
type response struct {
	pageBuild
	conn     *wire.Conn
	transfer *wire.Transfer
	flow     *admission.Flow

	// queuedSize is the part of the page that transfer has not taken.
	queuedSize int
	isBlocked  bool
	err        error
}

// buildAndSend does all CPU work in scheduler slices, and all waiting outside them. If neither the
// send window nor the client makes it wait, a page is sent while it is still in the CPU's cache.
func (r *response) buildAndSend(ctx context.Context) error {
	for {
		if err := r.Scheduler.Run(ctx, r.class, r.runSteps); err != nil || r.err != nil {
			return errors.Join(err, r.err)
		}
		if err := r.sendAdmittedSteps(ctx); err != nil {
			return err
		}
		if r.isBlocked {
			r.releaseSlot()
			if err := r.waitForClient(); err != nil {
				return err
			}
		}
		if r.transfer.IsDone() {
			return nil
		}
	}
}

// sendAdmittedSteps waits for the send window before each step, until the page is sent or its client blocks it.
func (r *response) sendAdmittedSteps(ctx context.Context) error {
	for r.err == nil && !r.isBlocked && !r.transfer.IsDone() {
		size, err := r.flow.Acquire(ctx, r.class, r.queuedSize)
		if err != nil {
			return err
		}
		r.Scheduler.RunNow(r.class, func() { r.sendStep(size) })
	}
	return r.err
}

func (r *response) runSteps() {
	for r.runStep() {
		r.Scheduler.YieldInClass(r.class)
	}
}

// runStep builds the page or sends a part of it, and reports whether it can go on without waiting.
func (r *response) runStep() (hasMore bool) {
	if r.body == nil {
		r.err = r.build()
		return r.err == nil
	}
	r.isBlocked = false
	size, isAdmitted := r.flow.TryAcquire(r.class, r.queuedSize)
	if isAdmitted {
		r.sendStep(size)
	}
	return isAdmitted && r.err == nil && !r.isBlocked && !r.transfer.IsDone()
}

func (r *response) sendStep(size int) {
	size, r.isBlocked, r.err = r.transfer.Advance(size)
	r.queuedSize -= size
	r.flow.RecordWrite(size)
}

func (r *response) build() error {
	header, err := r.buildPage()
	if err != nil {
		return err
	}
	err = errors.Join(r.conn.QueueMessage(header), r.body.Send(r.transfer))
	r.queuedSize = r.transfer.GetQueuedSize()
	return err
}

// waitForClient waits until the client has taken some of the page. A client that stops reading
// keeps its memory only while nobody else needs it.
func (r *response) waitForClient() error {
	start := time.Now()
	defer func() { r.clientWaitTime += time.Since(start) }()
	for {
		err := errors.Join(r.conn.SetWriteDeadline(time.Now().Add(stallTimeout)), r.transfer.Wait())
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if r.memory.IsContended() || time.Since(start) >= maxStallTime {
			r.metrics.stalledClients.Inc()
			return err
		}
	}
}

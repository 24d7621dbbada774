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

	// unadmittedSize is the part of the body that the pacer has not admitted, and tokens the bytes
	// that it has admitted and the socket has not taken.
	unadmittedSize, tokens int
	isBlocked              bool
	err                    error
}

// buildAndSend does all CPU work in scheduler slices, and all waiting outside them. If neither the
// pacer nor the client makes it wait, a page is sent while it is still in the CPU's cache.
func (r *response) buildAndSend(ctx context.Context) error {
	for {
		if err := r.Scheduler.Run(ctx, r.class, r.runSteps); err != nil || r.err != nil {
			return errors.Join(err, r.err)
		}
		if r.isBlocked {
			r.releaseSlot()
			r.err = r.waitForClient()
		}
		switch {
		case r.err != nil:
			return r.err
		case r.transfer.IsDone():
			return nil
		case !r.isBlocked:
			size := r.getStepSize()
			if err := r.Scheduler.WaitToSend(ctx, r.class, size); err != nil {
				return err
			}
			r.addTokens(size)
		}
	}
}

func (r *response) runSteps() {
	for r.runStep() {
		r.Scheduler.YieldIfDue()
	}
}

// runStep builds the page or sends a part of it, and reports whether it can go on without waiting.
func (r *response) runStep() (hasMore bool) {
	if r.body == nil {
		r.err = r.build()
		return r.err == nil
	}
	r.isBlocked = false
	if r.tokens <= 0 && r.unadmittedSize > 0 {
		size := r.getStepSize()
		if !r.Scheduler.TryToSend(size) {
			return false
		}
		r.addTokens(size)
	}
	var sentSize int
	sentSize, r.isBlocked, r.err = r.transfer.Advance(min(r.tokens, admission.MaxSendStepSize))
	r.tokens -= sentSize
	return r.err == nil && !r.isBlocked && !r.transfer.IsDone()
}

func (r *response) getStepSize() int { return min(r.unadmittedSize, r.Scheduler.GetSendStepSize()) }

func (r *response) addTokens(size int) {
	r.unadmittedSize -= size
	r.tokens += size
}

func (r *response) build() error {
	header, err := r.buildPage()
	if err != nil {
		return err
	}
	err = errors.Join(r.conn.QueueMessage(header), r.body.Send(r.transfer))
	r.unadmittedSize = r.transfer.GetQueuedSize()
	if r.conn.IsLoopback() {
		r.addTokens(r.unadmittedSize)
	}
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

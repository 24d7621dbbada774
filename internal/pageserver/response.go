package pageserver

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/page"
	"github.com/telwick/telwick/internal/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	// stallTimeout is how long a client may accept nothing while other requests wait for memory.
	stallTimeout = time.Second
	// maxStallTime is how long a client may accept nothing otherwise.
	maxStallTime = time.Minute
)

// response builds and sends one page.
type response struct {
	*connection
	reader   Reader
	grant    *admission.Grant
	interval position.Interval

	body *page.Body
	// unpaidSize is the part of the body that the pacer has not admitted, and credit the bytes
	// that it has admitted and the socket has not taken.
	unpaidSize, credit int
	isBlocked          bool
	err                error
}

// buildAndSend does all CPU work in scheduler slices, and all waiting outside them. If neither the
// pacer nor the client makes it wait, a page is sent while it is still in the CPU's cache.
func (r *response) buildAndSend(ctx context.Context) error {
	for {
		if err := r.Scheduler.RunSteps(ctx, admission.ClassPage, r.runStep); err != nil || r.err != nil {
			return errors.Join(err, r.err)
		}
		if r.isBlocked {
			r.err = r.waitForClient()
		}
		switch {
		case r.err != nil:
			return r.err
		case r.transfer.IsDone():
			r.Scheduler.ObserveQueueingDelay(r.conn.MeasureQueueingDelay())
			r.metrics.countPage(r.body)
			return nil
		case !r.isBlocked:
			r.Scheduler.ObserveQueueingDelay(r.conn.MeasureQueueingDelay())
			size := r.getStepSize()
			if err := r.Scheduler.WaitToSend(ctx, admission.ClassPage, size); err != nil {
				return err
			}
			r.addCredit(size)
		}
	}
}

// runStep builds the page or sends a part of it, and reports whether it can go on without waiting.
func (r *response) runStep() (hasMore bool) {
	if r.body == nil {
		r.err = r.build()
		return r.err == nil
	}
	r.isBlocked = false
	if r.credit <= 0 && r.unpaidSize > 0 {
		size := r.getStepSize()
		if !r.Scheduler.TryToSend(size) {
			return false
		}
		r.addCredit(size)
	}
	var sentSize int
	sentSize, r.isBlocked, r.err = r.transfer.Advance(r.credit)
	r.credit -= sentSize
	return r.err == nil && !r.isBlocked && !r.transfer.IsDone()
}

func (r *response) getStepSize() int { return min(r.unpaidSize, r.Scheduler.GetSendStepSize()) }

func (r *response) addCredit(size int) {
	r.unpaidSize -= size
	r.credit += size
}

func (r *response) build() error {
	body, next, routes, err := r.reader.ReadPage(r.interval, storage.PageOptions{
		Prefix: r.request.Prefix, KeysOnly: r.request.KeysOnly, Verify: r.request.Verify,
		MaxRecords: int(r.request.MaxRecords), MaxBytes: int(r.request.MaxBytes),
	})
	if err != nil {
		return err
	}
	r.body = body
	r.grant.Shrink(int64(body.Size()))
	header := &pb.PageHeader{ClusterId: r.ClusterID, From: r.request.From, Next: next.Encode(), BodySize: uint32(body.Size()), Routes: routes}
	err = errors.Join(r.conn.QueueMessage(header), body.Send(r.transfer))
	r.unpaidSize = r.transfer.GetQueuedSize()
	return err
}

// waitForClient waits until the client has taken some of the page. A client that stops reading
// keeps its memory only while nobody else needs it.
func (r *response) waitForClient() error {
	for start := time.Now(); ; {
		err := errors.Join(r.conn.SetWriteDeadline(time.Now().Add(stallTimeout)), r.transfer.Wait())
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if r.Scheduler.IsMemoryContended() || time.Since(start) >= maxStallTime {
			r.metrics.stalledClients.Inc()
			return err
		}
	}
}

func (r *response) release() {
	r.transfer.Reset()
	if r.body != nil {
		r.body.Release()
	}
	r.grant.Release()
}

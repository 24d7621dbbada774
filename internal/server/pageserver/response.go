package pageserver

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// admissionTimeout bounds the wait for the barrier, a slot and memory, so that the server
	// refuses a request before the client abandons it.
	admissionTimeout = 5 * time.Second
	// A request that has waited longer than longQueueTime gets at most shortPageBytes of keys and
	// values, so that an overloaded node gives every job some progress, and its queue stays short.
	longQueueTime  = 500 * time.Millisecond
	shortPageBytes = 512 << 10
	// stallTimeout is how long a client may accept nothing while other requests wait for memory.
	stallTimeout = time.Second
	// maxStallTime is how long a client may accept nothing otherwise.
	maxStallTime = time.Minute
)

// response builds and sends one page.
type response struct {
	*connection
	interval position.Interval

	reader       Reader
	slot, memory *admission.Grant

	body *page.Body
	// unadmittedSize is the part of the body that the pacer has not admitted, and tokens the bytes
	// that it has admitted and the socket has not taken.
	unadmittedSize, tokens int
	isBlocked              bool
	err                    error
}

// waitForAdmission passes the barrier first, so that a partition without a quorum holds nothing.
func (r *response) waitForAdmission(ctx context.Context) (err error) {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	r.reader, err = r.Source(ctx, r.interval.Start)
	if err != nil {
		return err
	}
	queueStart := time.Now()
	r.slot, err = r.Scheduler.AcquirePageSlot(ctx, r.request.ClientId)
	if err == nil {
		r.memory, err = r.Scheduler.AcquirePage(ctx, r.request.ClientId, page.MaxBodySize)
	}
	r.metrics.admissionSeconds.Observe(time.Since(start).Seconds())
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return pb.NewOverloadError(overloadRetryDelay, "node could not start the page within %d s", int(admissionTimeout.Seconds()))
	case err != nil || time.Since(queueStart) <= longQueueTime:
		return err
	case r.conn.IsClosedByPeer():
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "client closed the connection while its request waited")
	}
	r.request.MaxBytes = min(cmp.Or(r.request.MaxBytes, shortPageBytes), shortPageBytes)
	return nil
}

// buildAndSend does all CPU work in scheduler slices, and all waiting outside them. If neither the
// pacer nor the client makes it wait, a page is sent while it is still in the CPU's cache.
func (r *response) buildAndSend(ctx context.Context) error {
	for {
		if err := r.Scheduler.Run(ctx, admission.ClassPage, r.runSteps); err != nil || r.err != nil {
			return errors.Join(err, r.err)
		}
		if r.isBlocked {
			r.slot.Release()
			r.err = r.waitForClient()
		}
		switch {
		case r.err != nil:
			return r.err
		case r.transfer.IsDone():
			r.metrics.countPage(r.body)
			return nil
		case !r.isBlocked:
			size := r.getStepSize()
			if err := r.Scheduler.WaitToSend(ctx, admission.ClassPage, size); err != nil {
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
	body, changes, next, routes, err := r.readPage()
	if err != nil {
		return err
	}
	r.body = body
	r.memory.Shrink(int64(min(body.Size()+proto.Size(changes), page.MaxBodySize)))
	header := &pb.PageHeader{
		ClusterId: r.ClusterID, From: r.request.From, Next: next.Encode(), BodySize: uint32(body.Size()),
		Routes: routes, Watermark: r.reader.GetWatermark(), Changes: changes,
	}
	header.Checksum = header.ComputeChecksum(&r.request, body.GetChecksum())
	err = errors.Join(r.conn.QueueMessage(header), body.Send(r.transfer))
	r.unadmittedSize = r.transfer.GetQueuedSize()
	if r.conn.IsLoopback() {
		r.addTokens(r.unadmittedSize)
	}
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
	for _, grant := range []*admission.Grant{r.memory, r.slot} {
		if grant != nil {
			grant.Release()
		}
	}
}

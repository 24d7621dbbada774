package gateway

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

const (
	// drainIdlePeriod lets the headers of a request arrive, and a small response leave.
	drainIdlePeriod   = 2 * time.Second
	drainPollInterval = 100 * time.Millisecond
)

// requestActivity tracks the data requests in progress, except while they wait for their client's input.
// A request with a lease counts as a user of its budget even then, until the lease aborts it.
type requestActivity struct {
	beginCount, endCount atomic.Uint64
	// polledEndCount is endCount at the previous pollWork.
	polledEndCount atomic.Uint64
}

func (a *requestActivity) beginWork() { a.beginCount.Add(1) }

func (a *requestActivity) endWork() { a.endCount.Add(1) }

// pollWork reports whether any work has been in progress since its previous call.
func (a *requestActivity) pollWork() bool {
	return a.polledEndCount.Swap(a.endCount.Load()) != a.beginCount.Load()
}

// trackBody returns a request whose work pauses during each read of its body.
func (a *requestActivity) trackBody(request *http.Request) *http.Request {
	if request.ContentLength == 0 {
		return request
	}
	tracked := *request // net/http inspects the type of the original's Body.
	tracked.Body = trackedBody{request.Body, a}
	return &tracked
}

type trackedBody struct {
	io.ReadCloser
	activity *requestActivity
}

func (b trackedBody) Read(buffer []byte) (int, error) {
	b.activity.endWork()
	defer b.activity.beginWork()
	return b.ReadCloser.Read(buffer)
}

// WaitForRequests returns once no data request has been in progress for drainIdlePeriod, after
// transferTimeout, or when ctx ends. Unused connections and health or reflection streams do not count.
func (g *Gateway) WaitForRequests(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	budgets := []*budget{g.pageMemory, g.listingMemory, g.bodyMemory, g.batchMemory}
	hasUsers := func(b *budget) bool { return b.userCount.Load() > 0 }
	startTime := time.Now()
	for lastBusyTime := startTime; time.Since(lastBusyTime) < drainIdlePeriod && wakeup.Sleep(ctx, drainPollInterval) == nil; {
		for _, b := range budgets {
			b.isDraining.Store(time.Since(startTime) >= drainIdlePeriod)
		}
		if g.activity.pollWork() || slices.ContainsFunc(budgets, hasUsers) {
			lastBusyTime = time.Now()
		}
	}
}

package writejob

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	initialWindowSize = 768 << 10
	// maxQueueingDelay keeps a write well within the second after which the client also sends it to
	// other replicas. On a full link, those copies would delay every write further.
	maxQueueingDelay = 300 * time.Millisecond
)

// writeWindow limits the bytes of the writes in flight to what the link and the cluster complete
// in their least latency plus maxQueueingDelay. It is safe for concurrent use.
type writeWindow struct {
	mutex        sync.Mutex
	released     sync.Cond
	inFlightSize int
	// size is the sum of the completed writes, each of which decays with that period. So it settles
	// at the throughput times the period.
	size       float64
	updateTime time.Time
	minLatency time.Duration
	hasQueued  bool
}

func newWriteWindow() *writeWindow {
	w := &writeWindow{size: initialWindowSize}
	w.released.L = &w.mutex
	return w
}

// send calls write once it fits, or is alone. It needs no context, because it only waits for
// other writes.
func (w *writeWindow) send(size int, write func() error) error {
	w.mutex.Lock()
	for w.inFlightSize > 0 && float64(w.inFlightSize+size) > w.size {
		w.released.Wait()
	}
	w.inFlightSize += size
	w.mutex.Unlock()
	defer w.release(size, time.Now())
	return write()
}

func (w *writeWindow) release(size int, startTime time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	latency := now.Sub(startTime)
	w.minLatency = min(cmp.Or(w.minLatency, latency), latency)
	// Until writes first queue, a window that is in use doubles in each round trip.
	w.hasQueued = w.hasQueued || latency > w.minLatency+maxQueueingDelay/3
	if w.hasQueued || float64(w.inFlightSize) < w.size/2 {
		w.size *= math.Exp(-now.Sub(cmp.Or(w.updateTime, now)).Seconds() / (w.minLatency + maxQueueingDelay).Seconds())
	}
	w.size, w.inFlightSize, w.updateTime = w.size+float64(size), w.inFlightSize-size, now
	w.released.Broadcast()
}

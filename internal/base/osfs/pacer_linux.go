package osfs

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// While the log is written, other files get minBulkRate bytes per second, plus bulkBytesPerLogByte
	// for each byte of the log. That exceeds the write amplification, so pacing builds no backlog.
	minBulkRate         = 48 << 20
	bulkBytesPerLogByte = 8
	maxBulkBurst        = 512 << 10
	// logWindow is the period over which the log's rate is measured. A log that has not been written
	// for that long has no sync to protect.
	logWindow = 100 * time.Millisecond
)

// diskPacer spreads the disk requests of flushes, compactions, rewrites and removals over time, so
// that a sync of the log rarely finds one ahead of it.
type diskPacer struct {
	limiter *rate.Limiter

	mu                       sync.Mutex
	windowStart, lastLogTime time.Time
	windowLogSize            int
}

func newDiskPacer() *diskPacer {
	return &diskPacer{limiter: rate.NewLimiter(minBulkRate, maxBulkBurst)}
}

func (p *diskPacer) countLogWrite(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastLogTime = time.Now()
	p.windowLogSize += size
	if elapsed := p.lastLogTime.Sub(p.windowStart); elapsed >= logWindow {
		p.limiter.SetLimit(rate.Limit(minBulkRate + bulkBytesPerLogByte*float64(p.windowLogSize)/elapsed.Seconds()))
		p.windowStart, p.windowLogSize = p.lastLogTime, 0
	}
}

// wait blocks until the disk may take one more request, which costs as much as a write of
// size bytes.
func (p *diskPacer) wait(size int) {
	p.mu.Lock()
	isLogActive := time.Since(p.lastLogTime) < logWindow
	p.mu.Unlock()
	if isLogActive {
		time.Sleep(p.limiter.ReserveN(time.Now(), min(size, maxBulkBurst)).Delay())
	}
}

package osfs

import (
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/tokenbucket"
)

const (
	// While the log is written, other files get minBulkRate bytes per second, plus bulkBytesPerLogByte
	// for each byte of the log. That exceeds the write amplification, so pacing builds no backlog.
	minBulkRate         = 48 << 20
	bulkBytesPerLogByte = 8
	burstDuration       = 5 * time.Millisecond
	// logWindow is the period over which the log's rate is measured. A log that has not been written
	// for that long has no sync to protect.
	logWindow = 100 * time.Millisecond
)

// diskPacer spreads the disk requests of flushes, compactions, rewrites and removals over time, so
// that a sync of the log rarely finds one ahead of it.
type diskPacer struct {
	mu                       sync.Mutex
	bucket                   tokenbucket.Bucket
	windowStart, lastLogTime time.Time
	windowLogSize            int
}

func newDiskPacer() *diskPacer {
	return &diskPacer{bucket: tokenbucket.New(minBulkRate, burstDuration)}
}

func (p *diskPacer) countLogWrite(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastLogTime = time.Now()
	p.windowLogSize += size
	if elapsed := p.lastLogTime.Sub(p.windowStart); elapsed >= logWindow {
		p.bucket.SetRate(minBulkRate + bulkBytesPerLogByte*float64(p.windowLogSize)/elapsed.Seconds())
		p.windowStart, p.windowLogSize = p.lastLogTime, 0
	}
}

// wait blocks until the disk may take one more request, which costs as much as a write of
// size bytes.
func (p *diskPacer) wait(size int) { time.Sleep(p.reserve(size)) }

// reserve is wait, except that it returns the delay.
func (p *diskPacer) reserve(size int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); now.Sub(p.lastLogTime) < logWindow {
		return p.bucket.Reserve(now, size)
	}
	return 0
}

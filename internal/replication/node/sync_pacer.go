package node

import (
	"slices"
	"time"
)

const (
	// syncInterval is the longest that a sync is held after the start of the previous one.
	syncInterval = 2 * time.Millisecond
	// A sync that covers amortizedEntryCount entries or amortizedSize bytes is never held.
	amortizedEntryCount = 12
	amortizedSize       = 32 << 10
	// One sync in explorationPeriod is held for the whole interval.
	explorationPeriod = 32
)

// syncPacer holds a sync back so that it covers more writes, because a sync costs more CPU than
// all other work of a write. Holding is useless once every writer is waiting for the sync, so the
// pacer learns how many entries an interval can collect, and starts the sync when it has as many.
// A single sequential writer is therefore not delayed.
type syncPacer struct {
	// entryCount is the number of entries that the next sync covers.
	entryCount    int
	lastStartTime time.Time
	syncCount     int
	// collectedCounts holds the entry counts of the last syncs that were held for the whole interval.
	collectedCounts [4]int
}

// getDelay returns how much longer to hold the next sync.
func (p *syncPacer) getDelay(now time.Time, unsyncedSize int64) time.Duration {
	targetCount := min(slices.Max(p.collectedCounts[:]), amortizedEntryCount)
	if p.isExploring() {
		targetCount = amortizedEntryCount
	}
	// A sync without entries stores a vote or a snapshot's position, which is rare and urgent.
	if p.entryCount == 0 || p.entryCount >= targetCount || unsyncedSize >= amortizedSize {
		return 0
	}
	return syncInterval - now.Sub(p.lastStartTime)
}

func (p *syncPacer) isExploring() bool { return p.syncCount%explorationPeriod == 0 }

func (p *syncPacer) recordStart(now time.Time) {
	if p.isExploring() {
		p.collectedCounts[p.syncCount/explorationPeriod%len(p.collectedCounts)] = p.entryCount
	}
	p.syncCount++
	p.entryCount, p.lastStartTime = 0, now
}

package kvclient

import (
	"math"
	"time"

	"github.com/telwick/telwick/internal/protocol/wire"
)

// chooseReplica is nodeHealth.chooseReplica for a page.
func (f *pageFetch) chooseReplica(candidates []candidate) (wire.Target, time.Duration) {
	c := f.client
	for _, unprobed := range f.health.markSlow(candidates) {
		if c.isUsable(unprobed.node) {
			go func() { _, _, _ = c.queryPageServer(c.lifetime, unprobed.target) }()
		}
	}
	target, _ := c.health.chooseReplica(kindPage, false, candidates)
	timing := f.health.getHedgeTiming(target.NodeID, candidates)
	f.timing.Store(&timing)
	if c.findLocal(target) != nil {
		return target, timing.transfer // This process sends itself no notices.
	}
	return target, timing.silence
}

// postponeHedge keeps the exchange from asking another replica before hedgeTime.
func (f *pageFetch) postponeHedge(hedgeTime time.Time) {
	f.hedgeMu.Lock()
	defer f.hedgeMu.Unlock()
	if hedgeTime.After(f.hedgeTime) {
		f.hedgeTime = hedgeTime
	}
}

// getTimerExtension returns how much longer an exchange with deadline waits after its timer has expired, which can be
// negative. isHedge is false for the timer of a backoff. f may be nil.
func (f *pageFetch) getTimerExtension(deadline time.Time, isHedge bool) time.Duration {
	remaining := time.Until(deadline)
	switch {
	case f == nil:
	case remaining <= 0 && f.receivingCount.Load() > 0:
		return math.MaxInt64 // The deadline limits the time without progress.
	case isHedge:
		f.hedgeMu.Lock()
		defer f.hedgeMu.Unlock()
		return min(time.Until(f.hedgeTime), remaining)
	}
	return 0
}

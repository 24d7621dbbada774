package node

import (
	"time"

	"github.com/telwick/telwick/internal/replication/group"
)

const (
	// targetWriteLatency is for the 99th percentile on the leader. It leaves 3 ms of the limit of 10 ms to
	// the client and its network.
	targetWriteLatency = 7 * time.Millisecond
	minSyncInterval    = time.Millisecond
	maxSyncInterval    = 5 * time.Millisecond
	// One slow write undoes the increases of 99 others, so the interval settles where 1% are slow.
	syncIntervalIncrease = time.Microsecond
	syncIntervalDecrease = 99 * syncIntervalIncrease
	// hedgeMargin is how long a follower may take beyond the sync interval before the standby is asked.
	hedgeMargin = 2 * time.Millisecond
)

// batchingController decides how much latency the writes that a node leads give up to save CPU: none
// while the node has an idle core, and otherwise what is left under targetWriteLatency. The loop owns it.
type batchingController struct {
	interval    time.Duration
	hasIdleCore bool
}

func newBatchingController(hasIdleCore bool) batchingController {
	return batchingController{interval: (minSyncInterval + maxSyncInterval) / 2, hasIdleCore: hasIdleCore}
}

func (c *batchingController) observeWrite(latency time.Duration) {
	if latency > targetWriteLatency {
		c.interval = max(c.interval-syncIntervalDecrease, minSyncInterval)
	} else {
		c.interval = min(c.interval+syncIntervalIncrease, maxSyncInterval)
	}
}

func (c *batchingController) getSyncInterval() group.SyncInterval {
	if c.hasIdleCore {
		return 0
	}
	return group.SyncInterval(c.interval / group.SyncIntervalUnit)
}

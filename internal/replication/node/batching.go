package node

import (
	"time"

	"github.com/telwick/telwick/internal/replication/group"
)

const (
	// targetWriteLatency is for the 99th percentile on the leader. It leaves 3 ms of the limit of 10 ms to
	// the client and its network.
	targetWriteLatency = 7 * time.Millisecond
	// A shorter interval than minSyncInterval would add syncs to a disk that is already slow.
	minSyncInterval = 2 * time.Millisecond
	maxSyncInterval = 5 * time.Millisecond
	// One slow write undoes the increases of 99 others, so the interval settles where 1% are slow.
	syncIntervalIncrease = time.Microsecond
	syncIntervalDecrease = 99 * syncIntervalIncrease
	// From saturatingConcurrency, sequential writers are limited by the node's CPU, and so gain from
	// saturatedSyncInterval. Fewer are limited by the latency.
	saturatingConcurrency = 16
	saturatedSyncInterval = 2 * time.Millisecond
	// hedgeMargin is how long a follower may take beyond the sync interval before the standby is asked.
	hedgeMargin = 2 * time.Millisecond
)

// batchingController decides how much latency the writes that a node leads give up to save CPU: none
// while the node has an idle core, and otherwise what is left under targetWriteLatency. The loop owns it.
type batchingController struct {
	interval    time.Duration
	hasIdleCore bool
	// mutationTime is the sum of the latencies of the mutations in this tick, and concurrency is a decaying
	// maximum of their mean number in a tick.
	mutationTime time.Duration
	concurrency  int
}

func newBatchingController(hasIdleCore bool) batchingController {
	return batchingController{interval: (minSyncInterval + maxSyncInterval) / 2, hasIdleCore: hasIdleCore}
}

func (c *batchingController) observeWrite(latency time.Duration, mutationCount int) {
	c.mutationTime += latency * time.Duration(mutationCount)
	if latency > targetWriteLatency {
		c.interval = max(c.interval-syncIntervalDecrease, minSyncInterval)
	} else {
		c.interval = min(c.interval+syncIntervalIncrease, maxSyncInterval)
	}
}

func (c *batchingController) tick() {
	c.concurrency, c.mutationTime = max(int(c.mutationTime/group.TickInterval), c.concurrency*7/8), 0
}

func (c *batchingController) getSequentialSyncInterval() group.SyncInterval {
	if c.concurrency < saturatingConcurrency {
		return 0
	}
	return group.SyncInterval(saturatedSyncInterval / group.SyncIntervalUnit)
}

func (c *batchingController) getSyncInterval() group.SyncInterval {
	if c.hasIdleCore {
		return 0
	}
	return group.SyncInterval(c.interval / group.SyncIntervalUnit)
}

// Package writepolicy divides the write latency target between batching and bulk writes. It has no I/O and no clock.
//
// Small writes wait for a cycle, whose period is up to half of the target. While bulk writes wait, the period
// is short, and they get the latency that is left: 1% of the writes that a node leads may be slow.
package writepolicy

import (
	"cmp"
	"time"
)

// DefaultTarget is the default write p99 that clients see.
const DefaultTarget = 10 * time.Millisecond

// MaxTarget keeps a cycle well below a tick.
const MaxTarget = 50 * time.Millisecond

const (
	// leaderShare of the target leaves the rest to the client and its network.
	leaderShare = 0.7
	// A write that is not slow undoes slowWriteShare of the step of a slow one, so that share is slow at equilibrium.
	slowWriteShare = 0.01
	// A write is slow only above slowLatencyFactor times the least recent latency, which no decision can lower.
	slowLatencyFactor = 2
	// historyDuration is how long a write of either kind affects the decisions.
	historyDuration = 5 * time.Second
	// The link is busy if bulk data has waited for it for busyLinkShare of about the last linkDecayTime. A reply
	// then waits in the link's queue, which the leader's latencies do not show.
	busyLinkShare = 0.5
	linkDecayTime = time.Second
)

// These rates are the bytes per second of the bulk writes that one node leads.
const (
	minBulkRate, initialBulkRate, maxBulkRate = 2 << 20, 8 << 20, 4 << 30
	// backlogBulkRate is not 0, because an idle store can keep a backlog that only its next flush lowers.
	backlogBulkRate = 256 << 10
	bulkRateStep    = 0.1
	// The unanswered bulk writes are limited to those of a round trip and bulkQueueTime, so that a slow sync builds no queue.
	bulkQueueTime = 4 * time.Millisecond
)

// Load is the state of a node that is not a write's latency.
type Load struct {
	// Target is the write p99 that clients should see. With 0 no write waits, and bulk writes follow DefaultTarget.
	Target time.Duration
	// HasWaitingBulkWrites is true while the policy, and not the client, limits a load.
	HasWaitingBulkWrites bool
	// IsBacklogged is true while the store is about to slow all writes.
	IsBacklogged bool
	// SendWaitTime is the total time for which bulk data has waited for the link.
	SendWaitTime time.Duration
}

// Decision applies to the writes that a node leads.
type Decision struct {
	// CyclePeriod is the time between two proposals of the writes that are not sequential. With 0 each is proposed at once.
	CyclePeriod        time.Duration
	BulkBytesPerSecond float64
	// BulkWindowSize bounds the bytes of unanswered bulk writes, beyond the first.
	BulkWindowSize float64
	// HasSpareLatency is true while the period could still fall, so that the node may save CPU in other ways too.
	HasSpareLatency bool
}

// Controller learns the decisions from the latencies of small writes. It is not safe for concurrent use.
type Controller struct {
	load     Load
	period   periodSelector
	bulkRate float64
	// baseLatency is the least recent latency.
	baseLatency time.Duration
	// writeTime is that of the last small write, and bulkTime when a bulk write last waited.
	writeTime, bulkTime time.Time
	// recentSendWaitTime decays over linkDecayTime, and was updated at decisionTime.
	recentSendWaitTime time.Duration
	decisionTime       time.Time
}

// NewController returns a controller that has seen no write.
func NewController() *Controller { return &Controller{bulkRate: initialBulkRate} }

// ObserveWrite takes the latency, on its leader, of a request that its size did not slow. holdTime is the part before its cycle.
func (c *Controller) ObserveWrite(now time.Time, latency, holdTime time.Duration) {
	// The base rises slowly, so that it follows a disk or a network that has become slower.
	elapsed := min(now.Sub(c.writeTime), historyDuration)
	c.baseLatency = min(latency, c.baseLatency+scale(latency, elapsed.Seconds()/historyDuration.Seconds()))
	c.writeTime = now
	c.period.observeOverlap(elapsed, latency)
	share := cycleShare
	if c.recentSendWaitTime > scale(linkDecayTime, busyLinkShare) {
		share = leaderShare
	}
	c.period.observeLatency(elapsed, latency, holdTime, c.load.Target, c.getSlowLatency(share))

	stepCount := slowWriteShare
	if latency > c.getSlowLatency(leaderShare) {
		stepCount = slowWriteShare - 1
	}
	switch {
	case elapsed == historyDuration || now.Sub(c.bulkTime) >= historyDuration:
		c.bulkRate = initialBulkRate
	case stepCount < 0 || (c.load.HasWaitingBulkWrites && !c.load.IsBacklogged):
		c.bulkRate = min(max(c.bulkRate*(1+stepCount*bulkRateStep), minBulkRate), maxBulkRate)
	}
}

func (c *Controller) getSlowLatency(targetShare float64) time.Duration {
	return max(scale(cmp.Or(c.load.Target, DefaultTarget), targetShare), slowLatencyFactor*c.baseLatency)
}

// ComputeDecision also keeps load for the writes that follow.
func (c *Controller) ComputeDecision(now time.Time, load Load) Decision {
	decay := max(1-now.Sub(c.decisionTime).Seconds()/linkDecayTime.Seconds(), 0)
	c.recentSendWaitTime = scale(c.recentSendWaitTime, decay) + load.SendWaitTime - c.load.SendWaitTime
	c.load, c.decisionTime = load, now
	if load.HasWaitingBulkWrites {
		c.bulkTime = now
	}
	hasBulkLoad := now.Sub(c.bulkTime) < bulkLoadDuration
	decision := Decision{CyclePeriod: c.period.selectPeriod(load.Target, now.Sub(c.writeTime), hasBulkLoad), BulkBytesPerSecond: c.bulkRate}
	decision.HasSpareLatency = load.Target > 0 && !hasBulkLoad && !c.period.isShortest()
	switch {
	case now.Sub(c.writeTime) >= historyDuration:
		decision.BulkBytesPerSecond = maxBulkRate
	case load.IsBacklogged:
		decision.BulkBytesPerSecond = backlogBulkRate
	}
	decision.BulkWindowSize = decision.BulkBytesPerSecond * (c.baseLatency + bulkQueueTime).Seconds()
	return decision
}

func scale(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

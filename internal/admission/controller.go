package admission

import (
	"math"
	"time"
)

const (
	// slowWriteLatency leaves time for the client's own round trip within the 10 ms target.
	slowWriteLatency = 7 * time.Millisecond
	// queueingThreshold is the extra round-trip time above which bulk data may be delaying writes.
	queueingThreshold = time.Millisecond
	// saturationThreshold is the extra round-trip time that shows the link to be full.
	saturationThreshold = 10 * time.Millisecond

	// MinLinkShare is the part of the link's measured capacity that bulk sends always keep.
	MinLinkShare = 1.0 / 3
	// MinSendRate is the lowest limit on bulk sends, in bytes per second.
	MinSendRate     = 1 << 20
	initialSendRate = 8 << 20

	// The first startupIntervalCount intervals at the limit measure the capacity of the link.
	startupIntervalCount = 24
	startupGrowth        = 0.25
	// The startup is repeated after this many intervals at the minimum share, about five minutes,
	// because a passing delay may have ended it early.
	remeasureIntervalCount = 6000
	// A link that is full for this many intervals at MinLinkShare has less capacity than measured.
	persistentSaturationCount = 4
	// capacityRecovery doubles a lowered capacity in two minutes, in case the cause has passed.
	capacityRecovery = 1.0003
)

// intervalSample is what the pacer observed since the last change of its limit.
type intervalSample struct {
	duration time.Duration
	sentRate float64
	// wasLimited is set if a sender had to wait for the pacer.
	wasLimited                 bool
	writeCount, slowWriteCount int64
	queueingDelay              time.Duration
}

// rateController chooses the limit on bulk sends, between MinLinkShare of the link and all of it.
// It lowers the limit only when writes are slow and bulk connections see a queue, so a slow disk
// alone throttles nothing, and no cause of slow writes but a full link takes the minimum share.
type rateController struct {
	limit float64
	// peakRate is the highest rate that was reached, averaged over a few intervals. capacity equals
	// it, unless the link has recently been full at a lower rate.
	averageRate, peakRate, capacity float64
	// startupCount is the number of startup intervals left.
	startupCount int
	// minShareCount counts the intervals at the minimum share since the last startup.
	minShareCount int
	// saturatedCount counts consecutive saturated intervals at the minimum share.
	saturatedCount int
	// saturatedDelay is the queueing delay in the first of them.
	saturatedDelay time.Duration
	// uncongestedTime is the time since the last decrease.
	uncongestedTime time.Duration
}

func newRateController() rateController {
	return rateController{limit: initialSendRate, startupCount: startupIntervalCount, uncongestedTime: time.Minute}
}

func (c *rateController) update(s intervalSample) {
	slowShare := float64(s.slowWriteCount) / float64(max(s.writeCount, s.slowWriteCount, 1))
	// A receiver may delay its acknowledgement until the next burst on the connection, which
	// inflates round trips by more the lower the limit is.
	acknowledgementDelay := time.Duration(3 * float64(computeBurstSize(c.limit)) / c.limit * float64(time.Second))
	isSaturated := slowShare > 0.25 && s.queueingDelay > saturationThreshold+acknowledgementDelay
	c.estimateCapacity(s, isSaturated)
	c.uncongestedTime = min(c.uncongestedTime+s.duration, time.Minute)
	switch {
	case isSaturated:
		c.limit = max(min(c.limit, s.sentRate)*0.7, c.limit/2)
		c.startupCount, c.uncongestedTime = 0, 0
	case c.startupCount > 0:
		if s.wasLimited {
			c.limit = max(c.limit, min(c.limit*(1+startupGrowth), 2*s.sentRate))
			c.startupCount--
		}
	case slowShare > 0 && s.queueingDelay > queueingThreshold:
		// Alone with the growth below, this settles where about 1 write in 200 is slow.
		c.limit = min(c.limit, c.peakRate) * (1 - min(0.4*slowShare, 0.1))
		c.uncongestedTime = 0
	case s.wasLimited:
		// Growth is slow just after congestion, and doubles every two seconds without it.
		c.limit *= 1 + min(0.002*math.Exp2(c.uncongestedTime.Seconds()/2), startupGrowth)
	}
	if minLimit := max(c.capacity*MinLinkShare, MinSendRate); c.limit <= minLimit {
		c.limit = minLimit
		if c.minShareCount++; c.minShareCount >= remeasureIntervalCount {
			c.minShareCount, c.startupCount = 0, startupIntervalCount
		}
	}
}

func (c *rateController) estimateCapacity(s intervalSample, isSaturated bool) {
	c.averageRate += (s.sentRate - c.averageRate) / 8
	if isSaturated && c.startupCount > 0 {
		// The average lags behind the growth of the startup.
		c.averageRate = max(c.averageRate, 0.7*s.sentRate)
	}
	if c.averageRate > c.peakRate {
		c.peakRate, c.capacity = c.averageRate, c.averageRate
	}
	switch {
	case !isSaturated:
		if s.writeCount > 0 {
			c.saturatedCount = 0
		}
		c.capacity = min(max(c.capacity*capacityRecovery, c.averageRate), c.peakRate)
	case c.limit <= c.capacity*MinLinkShare*1.01:
		if c.saturatedCount == 0 {
			c.saturatedDelay = s.queueingDelay
		}
		if c.saturatedCount++; c.saturatedCount > persistentSaturationCount {
			// A queue that is draining was left by an earlier, higher limit.
			if c.saturatedCount = 0; s.queueingDelay > c.saturatedDelay-saturationThreshold {
				c.capacity = max(c.capacity/2, MinSendRate)
			}
		}
	}
}

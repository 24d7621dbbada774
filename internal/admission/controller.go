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
	// A link is full if round trips grow by saturationDelay and writes take saturationLatency. Round
	// trips alone also grow when a client's link is full.
	saturationDelay   = 10 * time.Millisecond
	saturationLatency = 20 * time.Millisecond

	// MinLinkShare is the part of the link's capacity that bulk sends always keep.
	MinLinkShare = 1.0 / 3
	// MinSendRate is the lowest limit on bulk sends, in bytes per second.
	MinSendRate     = 1 << 20
	initialSendRate = 8 << 20
	// assumedCapacity, 1 Gbit/s, holds until the link carries more or is full at less. Filling the
	// link to measure it delays writes, and noise ends such a measurement at a random rate.
	assumedCapacity = 125e6
	// averagedIntervalCount is the time constant of the average send rate. Sockets accept a short
	// burst faster than the link carries it.
	averagedIntervalCount = 6

	// maxGrowth is the largest growth of the limit in one interval.
	maxGrowth = 0.25
	// rampGrowth is lower, because write latency reports a full link about 4 intervals late.
	rampGrowth = 0.07
	// A ramp ends at the second consecutive saturated interval, because one can be noise.
	rampSaturationCount = 2
	// A link that is full for this many intervals at MinLinkShare has less capacity than estimated.
	persistentSaturationCount = 4
	// A fault can make the link seem slower than it is, so a lowered capacity is tested by another
	// ramp. The delay before it doubles each time that the link proves to be full.
	minRampDelay = 5 * time.Second
	maxRampDelay = 5 * time.Minute
)

// intervalSample is what the pacer observed since the last change of its limit.
type intervalSample struct {
	duration time.Duration
	sentRate float64
	// wasLimited is set if a sender had to wait for the pacer.
	wasLimited                 bool
	writeCount, slowWriteCount int64
	meanWriteLatency           time.Duration
	queueingDelay              time.Duration
}

// rateController chooses the limit on bulk sends, between MinLinkShare of the link and all of it.
// It lowers the limit only when writes are slow and bulk connections see a queue, so a slow disk
// alone throttles nothing, and no cause of slow writes but a full link takes the minimum share.
type rateController struct {
	limit float64
	// peakRate is the highest averageRate, and at least assumedCapacity. capacity equals it, unless
	// the link has been full at a lower rate.
	averageRate, peakRate, capacity float64
	// isRamping is set while the limit rises to the minimum share of peakRate.
	isRamping bool
	// baseLatency is the mean latency of writes before the ramp.
	baseLatency time.Duration
	// minShareTime is the time at the minimum share since capacity was lowered.
	minShareTime, rampDelay time.Duration
	// saturatedCount counts consecutive saturated intervals of a ramp or at the minimum share.
	saturatedCount int
	// saturatedDelay is the queueing delay in the first of them.
	saturatedDelay time.Duration
	// uncongestedTime is the time since the last decrease.
	uncongestedTime time.Duration
}

func newRateController() rateController {
	return rateController{limit: initialSendRate, peakRate: assumedCapacity, isRamping: true, uncongestedTime: time.Minute}
}

func (c *rateController) update(s intervalSample) {
	c.averageRate += (s.sentRate - c.averageRate) / averagedIntervalCount
	c.peakRate, c.capacity = max(c.peakRate, c.averageRate), max(c.capacity, c.averageRate)
	if c.isRamping {
		c.continueRamp(s)
		return
	}
	slowShare := float64(s.slowWriteCount) / float64(max(s.writeCount, s.slowWriteCount, 1))
	// A receiver may delay its acknowledgement until the next burst on the connection, which
	// inflates round trips by more the lower the limit is.
	acknowledgementDelay := time.Duration(3 * float64(computeBurstSize(c.limit)) / c.limit * float64(time.Second))
	isSaturated := s.meanWriteLatency > saturationLatency && s.queueingDelay > saturationDelay+acknowledgementDelay
	c.countSaturation(s, isSaturated)
	c.uncongestedTime = min(c.uncongestedTime+s.duration, time.Minute)
	switch {
	case isSaturated:
		c.limit, c.uncongestedTime = max(min(c.limit, s.sentRate)*0.7, c.limit/2), 0
	case slowShare > 0 && s.queueingDelay > queueingThreshold:
		// Alone with the growth below, this settles where about 1 write in 200 is slow.
		c.limit, c.uncongestedTime = min(c.limit, c.peakRate)*(1-min(0.4*slowShare, 0.1)), 0
	case s.wasLimited:
		// Growth is slow just after congestion, and doubles every two seconds without it.
		c.limit *= 1 + min(0.002*math.Exp2(c.uncongestedTime.Seconds()/2), maxGrowth)
	}
	if minLimit := max(c.capacity*MinLinkShare, MinSendRate); c.limit <= minLimit {
		c.limit = minLimit
		c.minShareTime += min(s.duration, 2*controlInterval)
		if c.capacity < c.peakRate && c.minShareTime >= c.rampDelay {
			c.isRamping, c.saturatedCount, c.baseLatency = true, 0, s.meanWriteLatency
		}
	}
}

// continueRamp takes a rise of write latency as the sign of a full link, because a connection that
// was idle reports the round trip of its previous page.
func (c *rateController) continueRamp(s intervalSample) {
	if c.baseLatency == 0 || !s.wasLimited && s.writeCount > 0 {
		c.baseLatency = s.meanWriteLatency
	}
	switch {
	// After a saturated interval, one in which no write ends is saturated too.
	case s.meanWriteLatency > 2*c.baseLatency+saturationLatency || c.saturatedCount > 0 && s.writeCount == 0:
		if c.saturatedCount++; c.saturatedCount == rampSaturationCount {
			c.isRamping, c.rampDelay = false, min(max(2*c.rampDelay, minRampDelay), maxRampDelay)
			c.lowerCapacity(c.averageRate)
		}
	case s.wasLimited:
		c.limit, c.saturatedCount = min(c.limit*(1+rampGrowth), c.peakRate*MinLinkShare), 0
		if c.limit == c.peakRate*MinLinkShare {
			c.isRamping, c.capacity, c.rampDelay = false, c.peakRate, minRampDelay
		}
	}
}

// countSaturation lowers the capacity while the link is full even at the minimum share.
func (c *rateController) countSaturation(s intervalSample, isSaturated bool) {
	switch {
	case !isSaturated && s.writeCount > 0:
		c.saturatedCount = 0
	case isSaturated && c.limit <= c.capacity*MinLinkShare*1.01:
		if c.saturatedCount == 0 {
			c.saturatedDelay = s.queueingDelay
		}
		if c.saturatedCount++; c.saturatedCount > persistentSaturationCount {
			// A queue that is draining was left by an earlier, higher limit.
			if c.saturatedCount = 0; s.queueingDelay > c.saturatedDelay-saturationDelay {
				c.lowerCapacity(c.capacity / 2)
			}
		}
	}
}

func (c *rateController) lowerCapacity(capacity float64) {
	c.capacity, c.limit = capacity, max(capacity*MinLinkShare, MinSendRate)
	c.minShareTime, c.uncongestedTime, c.saturatedCount = 0, 0, 0
}

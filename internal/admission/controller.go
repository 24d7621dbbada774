package admission

import (
	"math"
	"time"
)

const (
	// MinSendRate is the lowest limit on bulk transfers, in bytes per second.
	MinSendRate     = 1 << 20
	initialSendRate = 8 << 20

	// The target grows by at least minGrowthRate of itself per second. That rate doubles every
	// growthDoublingTime, up to maxGrowthRate, at which a queue reaches about 3 ms before it is detected.
	minGrowthRate      = 0.01
	maxGrowthRate      = 1.25
	growthDoublingTime = 500 * time.Millisecond
	// Each decrease divides the growth rate by growthDivisor.
	growthDivisor = 16

	// minDecrease is the share of the target that a queue removes. It doubles, up to maxDecrease, while
	// the queue keeps recurring within recurrenceTime.
	minDecrease    = 0.1
	maxDecrease    = 0.5
	recurrenceTime = 200 * time.Millisecond
	// drainShare of the target is the limit at the first signal of a queue. Each further one more than squares it.
	drainShare = 0.7
	// drainEndCount consecutive undelayed probes end a drain, so that one period of noise counts as one queue.
	drainEndCount = 3
	// maxDrainEmptyCount scattered ones also end it, because the target may be far too high.
	maxDrainEmptyCount = 16

	// The time constants of averageRate and peakRate. Sockets accept a short burst faster than the link carries it.
	averagingTime = 400 * time.Millisecond
	peakDecayTime = time.Minute
	// A link has spare capacity while the limit is below maxSpareShare of peakRate.
	maxSpareShare = 0.8
)

// rateController keeps the limit on bulk transfers just below the rate at which a queue forms.
//
// Every queue is drained at once, by a temporary decrease. The target falls only if the queue formed at
// the known capacity, or if it recurs. A pause or a burst of writes
// therefore costs only its own duration.
type rateController struct {
	// limit equals target, except while a queue drains.
	limit, target float64
	// capacity is the target at which a queue last recurred.
	capacity   float64
	growthRate float64
	// peakRate is the recent maximum of averageRate, which the link has carried.
	averageRate, peakRate float64
	// queueCount counts the queues that have followed each other within recurrenceTime.
	queueCount int
	profile    evidenceProfile
	// isDelayed is set from a delayed probe, and isDraining from a standing queue, until the queue is empty.
	isDelayed, isDraining bool
	// drainEmptyCount counts the undelayed probes since the last drain began.
	drainEmptyCount int
	// emptyCount counts consecutive undelayed probes.
	emptyCount int
	// uncongestedTime is the time spent sending since the last queue.
	uncongestedTime time.Duration
}

func newRateController() rateController {
	return rateController{limit: initialSendRate, target: initialSendRate, growthRate: maxGrowthRate, profile: quietProfile, uncongestedTime: recurrenceTime}
}

// observeInterval takes a period of uninterrupted transfers. The target grows only if they reached it,
// so that it never exceeds a tested rate by much.
func (c *rateController) observeInterval(duration time.Duration, rate float64) {
	const maxDuration = 2 * controlInterval
	duration = min(duration, maxDuration)
	c.averageRate += (rate - c.averageRate) * float64(duration) / float64(averagingTime)
	c.peakRate = max(c.peakRate*(1-float64(duration)/float64(peakDecayTime)), c.averageRate)
	if c.isDelayed {
		return
	}
	c.uncongestedTime = min(c.uncongestedTime+duration, recurrenceTime)
	if rate >= c.profile.minUtilization*c.target {
		c.target *= 1 + c.growthRate*duration.Seconds()
		c.limit = c.target
		c.growthRate = min(c.growthRate*math.Exp2(float64(duration)/float64(growthDoublingTime)), maxGrowthRate)
		if share := c.target / c.capacity; share > 1-minDecrease && share < 1 {
			c.growthRate = min(c.growthRate, c.profile.maxApproachRate)
		}
	}
}

// hasSpareCapacity reports that the node sends well below a rate that the link has carried, and has no old queue to drain.
func (c *rateController) hasSpareCapacity() bool {
	return c.limit < maxSpareShare*c.peakRate && (!c.isDraining || c.drainEmptyCount > 0)
}

func (c *rateController) observeQueue(signal queueSignal, profile evidenceProfile) {
	c.profile = profile
	c.isDelayed = signal != queueEmpty
	if c.isDelayed {
		c.emptyCount = 0
	}
	switch signal {
	case queueEmpty:
		c.emptyCount++
		c.drainEmptyCount++
		c.limit = max(c.limit, min(2*c.limit, c.target*drainShare))
		if c.emptyCount >= drainEndCount || c.drainEmptyCount >= maxDrainEmptyCount {
			c.limit, c.isDraining = c.target, false
		}
	case queueStanding:
		if !c.isDraining {
			c.drainEmptyCount = 0
			c.lowerTarget()
		}
		share := min(c.limit/c.target, 1)
		c.limit, c.isDraining, c.uncongestedTime = max(c.target*drainShare*share*share, MinSendRate), true, 0
	case queueUnknown:
	}
}

func (c *rateController) lowerTarget() {
	if c.uncongestedTime >= recurrenceTime {
		c.queueCount = 0
	}
	c.queueCount++
	decrease := minDecrease
	if c.queueCount >= 2 {
		c.capacity, decrease = c.target, min(minDecrease*math.Exp2(float64(c.queueCount-2)), maxDecrease)
	} else if math.Abs(c.target-c.capacity) >= c.profile.capacityTolerance*c.capacity {
		return
	}
	c.target, c.growthRate = max(c.target*(1-decrease), MinSendRate), max(c.growthRate/growthDivisor, minGrowthRate)
}

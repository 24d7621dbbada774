package admission

import (
	"math"
	"time"
)

const (
	// MinSendRate is the lowest limit on bulk transfers, in bytes per second.
	MinSendRate     = 1 << 20
	initialSendRate = 8 << 20

	// The target grows by minGrowthRate of itself per second after a decrease. That rate doubles every
	// growthDoublingTime, up to maxGrowthRate, at which a queue reaches about 4 ms before it is detected.
	minGrowthRate      = 0.01
	maxGrowthRate      = 2
	growthDoublingTime = 500 * time.Millisecond

	// minDecrease is the share of the target that a queue removes. It doubles, up to maxDecrease, while
	// the queue keeps recurring within recurrenceTime.
	minDecrease    = 0.08
	maxDecrease    = 0.5
	recurrenceTime = 200 * time.Millisecond
	// capacityTolerance is the share by which the rates of two queues on one link may differ.
	capacityTolerance = 0.03
	// drainShare of the target is the limit at the first signal of a queue. Each further one more than squares it.
	drainShare = 0.7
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
	capacity             float64
	growthRate, decrease float64
	// isDelayed is set from a delayed probe, and isDraining from a standing queue, until the queue is empty.
	isDelayed, isDraining bool
	// uncongestedTime is the time spent sending since the last queue.
	uncongestedTime time.Duration
}

func newRateController() rateController {
	return rateController{limit: initialSendRate, target: initialSendRate, growthRate: maxGrowthRate, uncongestedTime: recurrenceTime}
}

// observeInterval takes a period of uninterrupted transfers. The target grows only if they reached it,
// so that it never exceeds a tested rate by much.
func (c *rateController) observeInterval(duration time.Duration, rate float64) {
	const minUtilization, maxDuration = 0.85, 2 * controlInterval
	if c.isDelayed {
		return
	}
	duration = min(duration, maxDuration)
	c.uncongestedTime = min(c.uncongestedTime+duration, recurrenceTime)
	if rate >= minUtilization*c.target {
		c.target *= 1 + c.growthRate*duration.Seconds()
		c.limit = c.target
		c.growthRate = min(c.growthRate*math.Exp2(float64(duration)/float64(growthDoublingTime)), maxGrowthRate)
	}
}

func (c *rateController) observeQueue(signal queueSignal) {
	c.isDelayed = signal != queueEmpty
	switch signal {
	case queueEmpty:
		c.limit, c.isDraining = c.target, false
	case queueStanding:
		if !c.isDraining {
			c.lowerTarget()
		}
		share := min(c.limit/c.target, 1)
		c.limit, c.isDraining, c.uncongestedTime = max(c.target*drainShare*share*share, MinSendRate), true, 0
	case queueUnknown:
	}
}

func (c *rateController) lowerTarget() {
	switch {
	case c.uncongestedTime < recurrenceTime:
		c.capacity, c.decrease = c.target, min(max(2*c.decrease, minDecrease), maxDecrease)
	case math.Abs(c.target-c.capacity) < capacityTolerance*c.capacity:
		c.decrease = minDecrease
	default:
		c.decrease = 0
		return
	}
	c.target, c.growthRate = max(c.target*(1-c.decrease), MinSendRate), minGrowthRate
}

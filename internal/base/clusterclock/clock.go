// Package clusterclock defines the cluster's time: the median of the nodes' wall clocks, continued with the local monotonic clock.
package clusterclock

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/testhook"
)

// MaxSkew is the largest difference between two clocks that counts as agreement, and the largest correction that is no step.
const MaxSkew = time.Second

// Clock continues one reading with the local monotonic clock, which stops while the host sleeps. It is immutable.
type Clock struct {
	// The reading was readingTime at localTime.
	localTime, readingTime time.Time
	// The true time is between the reading plus minError, and the reading plus maxError.
	minError, maxError time.Duration
}

// StartAt returns a clock that now shows wallTime.
func StartAt(wallTime time.Time) Clock {
	return Clock{localTime: time.Now(), readingTime: wallTime.Round(0).UTC()}
}

// Now returns the time, in UTC.
func (c Clock) Now() time.Time { return c.FromLocal(time.Now()) }

// FromLocal returns what c shows at localTime, a result of time.Now.
func (c Clock) FromLocal(localTime time.Time) time.Time {
	return c.readingTime.Add(localTime.Sub(c.localTime))
}

// ToLocal is the inverse of FromLocal.
func (c Clock) ToLocal(t time.Time) time.Time { return time.Now().Add(t.Sub(c.Now())) }

// GetBounds returns the earliest and the latest time that localTime may be, given the round trips of the measurement.
func (c Clock) GetBounds(localTime time.Time) (earliest, latest time.Time) {
	t := c.FromLocal(localTime)
	return t.Add(c.minError), t.Add(c.maxError)
}

// Sub returns how far c is ahead of other.
func (c Clock) Sub(other Clock) time.Duration { return c.readingTime.Sub(other.FromLocal(c.localTime)) }

// Sample is the time that another process has read between the local times SendTime and ReceiveTime.
type Sample struct{ Time, SendTime, ReceiveTime time.Time }

func (c Clock) computeOffsets(s Sample) (minOffset, maxOffset time.Duration) {
	return s.Time.Sub(c.FromLocal(s.ReceiveTime)), s.Time.Sub(c.FromLocal(s.SendTime))
}

// Adjust returns the clock nearest to c that can be the median of samples, which must not be empty.
// So c breaks the tie of an even count, and a slow answer does not disturb a clock that is right.
func (c Clock) Adjust(samples ...Sample) Clock {
	var minOffsets, maxOffsets []time.Duration
	var roundTrip time.Duration
	for _, sample := range samples {
		minOffset, maxOffset := c.computeOffsets(sample)
		minOffsets, maxOffsets, roundTrip = append(minOffsets, minOffset), append(maxOffsets, maxOffset), max(roundTrip, maxOffset-minOffset)
	}
	slices.Sort(minOffsets)
	slices.Sort(maxOffsets)
	minOffset, maxOffset := minOffsets[(len(samples)-1)/2], maxOffsets[len(samples)/2]
	offset := min(max(0, minOffset), maxOffset)
	return Clock{c.localTime, c.readingTime.Add(offset), max(minOffset-offset, -roundTrip), min(maxOffset-offset, roundTrip)}
}

// Estimate holds the latest Clock of a node. It is safe for concurrent use, and a nil one shows the wall clock.
type Estimate struct {
	// Hooks is nil outside simulations.
	Hooks *testhook.Hooks
	clock atomic.Pointer[Clock]
}

// Get returns the node's wall clock unless isKnown.
func (e *Estimate) Get() (clock Clock, isKnown bool) {
	if e == nil {
		return StartAt(time.Now()), false
	}
	if stored := e.clock.Load(); stored != nil {
		return *stored, true
	}
	return StartAt(e.Hooks.Now()), false
}

// Set replaces the clock. nil makes it unknown.
func (e *Estimate) Set(clock *Clock) { e.clock.Store(clock) }

// Clone returns an independent copy.
func (e *Estimate) Clone() *Estimate {
	clone := &Estimate{Hooks: e.Hooks}
	clone.Set(e.clock.Load())
	return clone
}

// Now returns the time of Get.
func (e *Estimate) Now() time.Time {
	clock, _ := e.Get()
	return clock.Now()
}

// GetSkew returns how far the node's wall clock is ahead of the cluster's, or 0 if that is unknown or within MaxSkew.
func (e *Estimate) GetSkew() time.Duration {
	clock, isKnown := e.Get()
	if !isKnown {
		return 0
	}
	startTime := time.Now()
	wallTime := e.Hooks.Now().Round(0)
	minOffset, maxOffset := clock.computeOffsets(Sample{wallTime, startTime, time.Now()})
	if minOffset-clock.maxError > MaxSkew || maxOffset-clock.minError < -MaxSkew {
		return minOffset
	}
	return 0
}

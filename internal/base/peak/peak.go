// Package peak tracks the longest of recent delays, from which adaptive timeouts are derived.
package peak

import (
	"math"
	"time"
)

const (
	halfLife = 20 * time.Second
	// maxIncrease limits the effect of one observation, so that a single pause does not pass for load.
	maxIncrease = 100 * time.Millisecond
)

// Tracker holds a maximum that decays with time. The zero value has no observation. It is not safe for concurrent use.
type Tracker struct {
	delay       time.Duration
	observeTime time.Time
}

// Observe records a delay that has ended at now.
func (t *Tracker) Observe(now time.Time, delay time.Duration) {
	if current := t.GetDelay(now); delay > current {
		t.delay, t.observeTime = min(delay, current+maxIncrease), now
	}
}

// GetDelay returns the maximum as of now.
func (t *Tracker) GetDelay(now time.Time) time.Duration {
	return time.Duration(float64(t.delay) * math.Exp2(-now.Sub(t.observeTime).Seconds()/halfLife.Seconds()))
}

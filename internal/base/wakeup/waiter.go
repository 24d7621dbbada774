package wakeup

import "time"

// Waiter blocks one goroutine until a notification or a deadline.
type Waiter interface {
	// Notify ends the current or the next Wait. It is thread-safe, and never blocks.
	Notify()
	// Wait returns after Notify or at deadline, unless that is zero. It may also return earlier.
	Wait(deadline time.Time)
	// Close must follow the last Wait.
	Close()
}

type channelWaiter struct {
	Signal
	timer *time.Timer
}

// NewWaiter returns a waiter that uses only the runtime, and so also works on simulated time.
func NewWaiter() Waiter { return &channelWaiter{NewSignal(), time.NewTimer(0)} }

func (w *channelWaiter) Wait(deadline time.Time) {
	if deadline.IsZero() {
		w.timer.Stop()
	} else {
		w.timer.Reset(time.Until(deadline))
	}
	select {
	case <-w.Signal:
	case <-w.timer.C:
	}
}

func (w *channelWaiter) Close() { w.timer.Stop() }

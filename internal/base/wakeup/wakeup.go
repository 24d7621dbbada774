// Package wakeup holds the waits that background loops share.
package wakeup

import (
	"context"
	"time"
)

// Signal wakes one consumer, which receives from it. Notifications that arrive while the consumer
// is busy coalesce into one.
type Signal chan struct{}

// NewSignal returns a signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns at the next notification or after timeout. It returns the error of ctx if that ends first.
func (s Signal) Wait(ctx context.Context, timeout time.Duration) error {
	select {
	case <-s:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Sleep returns after duration. It returns the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error { return Signal(nil).Wait(ctx, duration) }

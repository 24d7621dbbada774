//go:build !linux

package wakeup

// NewPolledWaiter is NewWaiter on this system.
func NewPolledWaiter() (Waiter, error) { return NewWaiter(), nil }

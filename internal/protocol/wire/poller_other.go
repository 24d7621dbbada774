//go:build !linux

package wire

import "errors"

// poller does not exist on this system, so each connection has a reading goroutine.
type poller struct{}

func newPoller() (*poller, error) { return nil, errors.ErrUnsupported }

func (*poller) add(int) error                  { return errors.ErrUnsupported }
func (*poller) remove(int)                     {}
func (*poller) requeue(int) error              { return errors.ErrUnsupported }
func (*poller) setWakeups(bool)                {}
func (*poller) visitReady(func(int, bool)) int { return 0 }
func (*poller) run(func())                     {}
func (*poller) interrupt()                     {}
func (*poller) close()                         {}

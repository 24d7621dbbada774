//go:build !linux

package wire

import "time"

// MeasureQueueingDelay returns 0: only Linux reports a connection's minimum round-trip time.
func (c *Conn) MeasureQueueingDelay() time.Duration { return 0 }

//go:build !linux

package wire

import "time"

// GetMinRoundTripTime returns 0: only Linux reports it.
func (c *Conn) GetMinRoundTripTime() time.Duration { return 0 }

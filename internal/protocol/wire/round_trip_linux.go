package wire

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetMinRoundTripTime returns the shortest that TCP has recently measured, or 0 on another network.
func (c *Conn) GetMinRoundTripTime() (roundTripTime time.Duration) {
	if c.socket.raw != nil {
		_ = c.socket.raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				roundTripTime = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
			}
		})
	}
	return roundTripTime
}

package wire

import (
	"time"

	"golang.org/x/sys/unix"
)

// MeasureQueueingDelay returns by how much TCP's smoothed round-trip time exceeds its minimum. It
// returns 0 where the network does not report them, and on loopback, which has no link to fill.
func (c *Conn) MeasureQueueingDelay() (delay time.Duration) {
	if c.socket.raw != nil && !c.IsLoopback() {
		_ = c.socket.raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > info.Min_rtt {
				delay = time.Duration(info.Rtt-info.Min_rtt) * time.Microsecond
			}
		})
	}
	return delay
}

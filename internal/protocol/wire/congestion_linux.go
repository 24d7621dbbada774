package wire

import (
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// selectCongestionControl selects Reno, which every Linux kernel has, for a loopback address. There
// is no link to model, and BBR's pacing timers would take a fifth of a node's CPU during scans.
func selectCongestionControl(_, address string, socket syscall.RawConn) error {
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().IsLoopback() {
		return socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // The default works too.
		})
	}
	return nil
}

package gateway

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// tcpStateCWR is TCP_CA_CWR, which follows a drop in this host's own queue or an ECN mark.
// A retransmission timeout ends it, so it does not last for a peer that is gone.
const tcpStateCWR = 2

// getSendState returns the zero value if the state of socket is unknown.
func getSendState(socket net.Conn) (state sendState) {
	conn, ok := socket.(syscall.Conn)
	if !ok {
		return state
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				state = decodeSendState(info)
			}
		})
	}
	return state
}

func decodeSendState(info *unix.TCPInfo) sendState {
	isWindowOpen := uint64(info.Snd_wnd) >= uint64(info.Unacked+1)*uint64(info.Snd_mss)
	return sendState{isKnown: true, acknowledgedSize: int64(info.Bytes_acked), isCongested: info.Ca_state == tcpStateCWR && info.Notsent_bytes > 0 && isWindowOpen}
}

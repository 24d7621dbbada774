package gateway

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPeerThatReadsDuringOneBlockedWriteMakesProgress(t *testing.T) {
	const readSize, readCount = 1 << 20, 8
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer peer.Close()
	require.NoError(t, peer.SetReadBuffer(readSize/8))
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()

	conn := &countedConn{Conn: socket}
	meter := newTransferMeter(conn, readSize)
	go func() { _, _ = conn.Write(make([]byte, 4*readCount*readSize)) }()
	for range readCount {
		_, err := io.CopyN(io.Discard, peer, readSize)
		require.NoError(t, err)
		meter.recordSample()
		require.False(t, meter.isTooSlow())
	}
	require.Eventually(t, func() bool {
		meter.recordSample()
		return meter.isTooSlow()
	}, time.Minute, time.Millisecond, "the peer has stopped reading")
}

func TestStallInTheSendQueueIsNotChargedToThePeer(t *testing.T) {
	const segmentSize, tcpStateLoss = 1448, 4
	for name, testCase := range map[string]struct {
		info      unix.TCPInfo
		isTooSlow bool
	}{
		// The first two were recorded from readers behind a full tbf queue.
		"local drop":          {unix.TCPInfo{Ca_state: tcpStateCWR, Notsent_bytes: 975952, Snd_wnd: 577536}, false},
		"probe after a drop":  {unix.TCPInfo{Ca_state: tcpStateCWR, Notsent_bytes: 974504, Snd_wnd: 577536, Unacked: 1}, false},
		"closed window":       {unix.TCPInfo{Ca_state: tcpStateCWR, Notsent_bytes: 975952}, true},
		"window in flight":    {unix.TCPInfo{Ca_state: tcpStateCWR, Notsent_bytes: 975952, Snd_wnd: 4*segmentSize - 1, Unacked: 3}, true},
		"HTTP/2 flow control": {unix.TCPInfo{Ca_state: tcpStateCWR, Snd_wnd: 577536}, true},
		"unreachable peer":    {unix.TCPInfo{Ca_state: tcpStateLoss, Notsent_bytes: 975952, Snd_wnd: 577536, Unacked: 1}, true},
	} {
		testCase.info.Snd_mss = segmentSize
		meter := newTransferMeter(nil, 1<<20)
		for range time.Second / transferSampleInterval {
			meter.recordSendState(decodeSendState(&testCase.info))
		}
		require.Equal(t, testCase.isTooSlow, meter.isTooSlow(), name)
	}
}

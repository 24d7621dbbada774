package wire

import "net"

const (
	// A request of over largeRequestSize takes a second connection, so that no small one waits behind it.
	largeRequestSize = 128 << 10
	// That connection has minLargeWindow bytes in flight, plus those of one round trip at largeWindowRate
	// per second. Congestion control alone would fill the queue of the node's link.
	minLargeWindow  = 96 << 10
	largeWindowRate = 256 << 20
)

func (c *Conn) limitBytesInFlight() {
	tcp, isTCP := c.socket.Conn.(*net.TCPConn)
	if roundTripTime := c.GetMinRoundTripTime(); isTCP && roundTripTime > 0 && !c.IsLoopback() {
		// Linux doubles the value.
		_ = tcp.SetWriteBuffer((minLargeWindow + int(roundTripTime.Seconds()*largeWindowRate)) / 2)
	}
}

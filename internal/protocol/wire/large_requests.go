package wire

import (
	"net"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// A request of over largeRequestSize takes a second connection, so that no small one waits behind it.
	largeRequestSize = 128 << 10
	// That connection has minLargeWindow bytes in flight, plus those of one round trip at largeWindowRate
	// per second. Congestion control alone would fill the queue of the node's link.
	minLargeWindow  = 96 << 10
	largeWindowRate = 256 << 20
)

// isLargeRequest also counts the parts of a large batch, which are sent together.
func isLargeRequest(request proto.Message) bool {
	write, _ := request.(*pb.WriteRequest)
	return write.GetIsBulk() || proto.Size(request) > largeRequestSize
}

func (c *Conn) limitBytesInFlight() {
	tcp, isTCP := c.socket.Conn.(*net.TCPConn)
	if roundTripTime := c.GetMinRoundTripTime(); isTCP && roundTripTime > 0 && !c.IsLoopback() {
		// Linux doubles the value.
		_ = tcp.SetWriteBuffer((minLargeWindow + int(roundTripTime.Seconds()*largeWindowRate)) / 2)
	}
}

package wire

import (
	"net"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// ExchangeHandshakes sends request on stream as it is, and returns the response.
func ExchangeHandshakes(stream net.Conn, request *pb.Handshake) (*pb.Handshake, error) {
	conn := newConn(newSocket(stream), nil)
	if err := conn.writeHandshake(request); err != nil {
		return nil, err
	}
	return conn.readHandshake()
}

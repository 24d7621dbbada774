package wire

import (
	"context"
	"net"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// SetLookupHost replaces the resolver of a Dialer without a Network.
func (d *Dialer) SetLookupHost(lookupHost func(context.Context, string) ([]string, error)) {
	d.hosts.lookupHost = lookupHost
}

// ExchangeHandshakes sends request on stream as it is, and returns the response.
func ExchangeHandshakes(stream net.Conn, request *pb.Handshake) (*pb.Handshake, error) {
	conn := newConn(newSocket(stream), nil)
	if err := conn.writeHandshake(request); err != nil {
		return nil, err
	}
	return conn.readHandshake()
}

// CountPolledWriters returns the number of connections that ReadWriters reads.
func (s *Server) CountPolledWriters() int {
	s.writers.readMu.Lock()
	defer s.writers.readMu.Unlock()
	return len(s.writers.readers)
}

// CountWriterConns returns the number of writer connections that are up.
func (p *Pool) CountWriterConns() (count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.writerConns {
		if conn.isConnected.Load() {
			count++
		}
	}
	return count
}

// EncodeWriteFrame returns the frame of a call of MethodWrite.
func EncodeWriteFrame(request *pb.WriteRequest) []byte {
	frame, _ := appendCallFrame(nil, MethodWrite.id, 1, request)
	return frame
}

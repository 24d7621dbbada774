package wire

import (
	"context"
	"io"
	"net"
	"sync/atomic"
)

// grpcListener passes connections from a Server to a gRPC server.
type grpcListener struct {
	ctx     context.Context
	cancel  context.CancelFunc
	conns   chan net.Conn
	address atomic.Pointer[net.Addr]
}

func newGRPCListener(ctx context.Context) *grpcListener {
	l := &grpcListener{conns: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(ctx)
	l.address.Store(new(net.Addr(&net.TCPAddr{})))
	return l
}

func (l *grpcListener) offer(conn *Conn) {
	stream := &grpcConn{Conn: conn.socket.Conn, socket: conn.socket.Conn, reader: conn.reader, role: conn.role, callerName: conn.describeCaller().Name}
	if conn.tls != nil {
		conn.socket.isCapturing = false
		stream.Conn = conn.tls
	}
	ctx, cancel := context.WithTimeout(l.ctx, handshakeTimeout)
	defer cancel()
	select {
	case l.conns <- stream:
	case <-ctx.Done():
		_ = conn.Close()
	}
}

func (l *grpcListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *grpcListener) Close() error {
	l.cancel()
	return nil
}

func (l *grpcListener) Addr() net.Addr { return *l.address.Load() }

// grpcConn replays the bytes that identified the protocol, and carries the caller's role.
type grpcConn struct {
	net.Conn
	socket     net.Conn
	reader     io.Reader
	role       Role
	callerName string
}

func (c *grpcConn) Read(p []byte) (int, error) { return c.reader.Read(p) }

func (c *grpcConn) RemoteAddr() net.Addr {
	return authenticatedAddress{c.Conn.RemoteAddr(), c.role, c.callerName}
}

// GetSocket returns the network connection under one that a GRPCListener has accepted, or else conn.
func GetSocket(conn net.Conn) net.Conn {
	if stream, ok := conn.(*grpcConn); ok {
		return stream.socket
	}
	return conn
}

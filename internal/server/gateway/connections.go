package gateway

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/peer"
)

// countLimit bounds the number of things that exist at a time.
type countLimit struct {
	limit   int64
	subject string
	count   atomic.Int64
}

// acquire counts one more until release, or returns a retryable error.
func (l *countLimit) acquire() error {
	if l.count.Add(1) > l.limit {
		l.release()
		return newOverloadError("it has reached its limit of %d %s", l.limit, l.subject)
	}
	return nil
}

func (l *countLimit) release() { l.count.Add(-1) }

// CountConnections counts the connections of listener against Config.MaxConnections.
func (g *Gateway) CountConnections(listener net.Listener) net.Listener {
	return countingListener{listener, &g.connections}
}

type countingListener struct {
	net.Listener
	connections *countLimit
}

type countedConn struct {
	net.Conn
	// err is not nil for a connection over the limit.
	err     error
	release func()
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	counted := &countedConn{Conn: conn, err: l.connections.acquire(), release: func() {}}
	if counted.err == nil {
		counted.release = sync.OnceFunc(l.connections.release)
	}
	return counted, nil
}

func (c *countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// LocalAddr lets a handler of either protocol find its connection.
func (c *countedConn) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

type connectionAddress struct {
	net.Addr
	conn *countedConn
}

// refuseExcessConnection closes a connection over the limit after one response, and reports whether
// it has answered request. A liveness probe is still served.
func refuseExcessConnection(response http.ResponseWriter, request *http.Request) bool {
	address, ok := request.Context().Value(http.LocalAddrContextKey).(connectionAddress)
	if !ok || address.conn.err == nil {
		return false
	}
	response.Header().Set("Connection", "close")
	if request.URL.Path == "/healthz" {
		return false
	}
	discardBody(request)
	WriteError(response, address.conn.err)
	return true
}

// grpcListener closes the connections over the limit, which gRPC clients report as UNAVAILABLE.
type grpcListener struct{ net.Listener }

func (l grpcListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || conn.(*countedConn).err == nil {
			return conn, err
		}
		_ = conn.Close()
	}
}

func getConnection(caller *peer.Peer) net.Conn { return caller.LocalAddr.(connectionAddress).conn }

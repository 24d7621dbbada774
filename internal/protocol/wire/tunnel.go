package wire

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// A tunnel carries the bytes of one connection through a proxy, which is any node that both ends can
// reach. The caller sends a NodeRequest on the TUNNEL channel, and the proxy answers with a Handshake
// that holds only an error, or nothing. TLS and the handshake then run from end to end, so the proxy
// cannot lend its role, and neither decodes nor repeats a request.

// openStream returns a connection to target on which nothing has been sent.
func (d *Dialer) openStream(ctx context.Context, target Target) (net.Conn, error) {
	switch {
	case target.ProxyAddress != "":
		stream, err := d.openTunnel(ctx, target)
		if err != nil {
			// No refusal of the proxy may pass for one of the target.
			return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "tunnel through %s: %v", target.ProxyAddress, err)
		}
		return tunnelStream{stream}, nil
	case d.Network != nil:
		return d.Network.Dial(ctx, target.Address)
	}
	return TCP{hosts: &d.hosts}.Dial(ctx, target.Address)
}

// tunnelStream is the caller's end of a tunnel, as a net.Conn.
type tunnelStream struct{ *Conn }

func (s tunnelStream) LocalAddr() net.Addr  { return s.socket.LocalAddr() }
func (s tunnelStream) RemoteAddr() net.Addr { return s.socket.RemoteAddr() }

func (d *Dialer) openTunnel(ctx context.Context, target Target) (*Conn, error) {
	proxy, err := d.Dial(ctx, Target{Address: target.ProxyAddress}, pb.Channel_CHANNEL_TUNNEL)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = proxy.Close() })()
	if err := requestTunnel(proxy, target.NodeID); err != nil {
		_ = proxy.Close()
		return nil, err
	}
	return proxy, nil
}

func requestTunnel(proxy *Conn, nodeID uint64) error {
	if err := proxy.WriteMessage(&pb.NodeRequest{NodeId: nodeID}); err != nil {
		return err
	}
	response := &pb.Handshake{}
	if err := proxy.ReadBoundedMessage(response, maxHandshakeSize); err != nil || response.Error == nil {
		return err
	}
	return response.Error
}

// Proxy serves tunnels. Each takes two goroutines, two descriptors and two buffers of 32 KiB.
type Proxy struct {
	// Network reaches the targets directly, so a tunnel has one hop.
	Network DialNetwork
	// FindAddress returns the address of a node of the cluster. A caller cannot name any other.
	FindAddress    func(nodeID uint64) (string, bool)
	MaxTunnelCount int64
	// NewBulkWriter, which may be nil, returns the writer of bulk data to a caller.
	NewBulkWriter func(ctx context.Context, caller *Conn) io.Writer

	tunnelCount atomic.Int64
}

// Register makes server serve tunnels until it closes.
func (p *Proxy) Register(server *Server) {
	server.HandleChannel(pb.Channel_CHANNEL_TUNNEL, RoleRead, p.serveTunnel)
}

// GetTunnelCount returns the number of open tunnels.
func (p *Proxy) GetTunnelCount() int64 { return p.tunnelCount.Load() }

func (p *Proxy) serveTunnel(ctx context.Context, caller *Conn) {
	tunnelCount := p.tunnelCount.Add(1)
	defer p.tunnelCount.Add(-1)
	_ = caller.SetDeadline(time.Now().Add(2 * DialTimeout))
	request := &pb.NodeRequest{}
	if err := caller.ReadBoundedMessage(request, maxHandshakeSize); err != nil {
		return
	}
	target, err := p.dialNode(ctx, request.NodeId, tunnelCount)
	if err != nil {
		_ = caller.WriteMessage(&pb.Handshake{Error: pb.ToError(err)})
		return
	}
	defer target.Close()
	defer context.AfterFunc(ctx, func() { _ = target.Close() })()
	if err := caller.WriteMessage(&pb.Handshake{}); err != nil {
		return
	}
	// The target closes a connection that is idle or stalled.
	_ = caller.SetDeadline(time.Time{})
	var directions sync.WaitGroup
	directions.Go(func() { copyAndClose(target, caller) })
	copyAndClose(p.wrapCaller(ctx, caller), target)
	directions.Wait()
}

func (p *Proxy) dialNode(ctx context.Context, nodeID uint64, tunnelCount int64) (net.Conn, error) {
	address, isKnown := p.FindAddress(nodeID)
	switch {
	case !isKnown:
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "the address of node %d is unknown", nodeID)
	case tunnelCount > p.MaxTunnelCount:
		return nil, pb.NewOverloadError(0, "the node has reached its limit of %d tunnels", p.MaxTunnelCount)
	}
	ctx, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	return p.Network.Dial(ctx, address)
}

func (p *Proxy) wrapCaller(ctx context.Context, caller *Conn) io.ReadWriteCloser {
	if p.NewBulkWriter == nil || caller.IsLoopback() {
		return caller
	}
	return &bulkCaller{Conn: caller, bulkWriter: p.NewBulkWriter(ctx, caller)}
}

// bulkCaller treats large chunks as bulk data, because a proxy cannot see a tunnel's channel.
type bulkCaller struct {
	*Conn
	bulkWriter io.Writer
	isBulk     bool
}

func (c *bulkCaller) Write(chunk []byte) (int, error) {
	const minBulkSize = 8 << 10
	if isBulk := len(chunk) >= minBulkSize; isBulk != c.isBulk {
		c.isBulk = isBulk
		SetBulk(c.socket.Conn, isBulk)
	}
	if c.isBulk {
		return c.bulkWriter.Write(chunk)
	}
	return c.Conn.Write(chunk)
}

// copyAndClose closes both connections when either ends, which also ends the opposite copy.
func copyAndClose(destination, source io.ReadWriteCloser) {
	_, _ = io.Copy(destination, source)
	_ = destination.Close()
	_ = source.Close()
}

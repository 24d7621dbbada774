package wire

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// A pool sends the writes that a leader would hold for its cycle on a writer connection (see writer_set.go). No call waits
// for that connection: until it is up, and if the node refuses it, the writes use the ordinary one.

const (
	// A leader does not hold a request of much more than maxDeferredSize.
	maxDeferredSize = 16 << 10
	// A client with fewer than minDeferredCount such writes is spared the handshake.
	minDeferredCount = 8
	// A node refuses a writer connection only after the TLS handshake, and does so for as long as it has many clients.
	writerRedialInterval, refusedWriterRedialInterval = time.Minute, 15 * time.Minute
)

func isDeferrable(request proto.Message) bool {
	write, _ := request.(*pb.WriteRequest)
	return len(write.GetMutations()) > 0 && !write.IsSequential && !write.IsRedirected && !write.IsBulk && proto.Size(write) <= maxDeferredSize
}

// findWriterConn returns the writer connection beside the one for key, or nil if that is not up. It dials one when that is due.
func (p *Pool) findWriterConn(key poolKey) *clientConn {
	if key.localNodeID != 0 || key.target.ProxyAddress != "" {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	ordinary := p.conns[key]
	key.target.isWriter = true
	switch conn := p.writerConns[key]; {
	case conn != nil && conn.isConnected.Load():
		return conn
	case conn != nil || ordinary == nil || !ordinary.isConnected.Load():
		return nil
	}
	ordinary.deferrableCount++
	redialInterval := writerRedialInterval
	if last := ordinary.writer.Load(); last != nil && last.isRefused.Load() {
		redialInterval = refusedWriterRedialInterval
	}
	if ordinary.deferrableCount >= minDeferredCount && time.Since(ordinary.writerDialTime) >= redialInterval &&
		len(p.writerConns) < maxPoolConnections && p.ctx.Err() == nil {
		ordinary.deferrableCount, ordinary.writerDialTime = 0, time.Now()
		writer, dial := p.addConnLocked(key)
		ordinary.writer.Store(writer)
		go dial()
	}
	return nil
}

// hasWriterConn reports whether the writer connection beside c is up. c then stays open although it is idle,
// because gets and the writes after a change of leader would otherwise wait for a handshake.
func (c *clientConn) hasWriterConn() bool {
	writer := c.writer.Load()
	return writer != nil && writer.isConnected.Load()
}

package wire

import "sync"

// replyBatcher collects the connections whose asynchronous replies wait for Server.FlushReplies.
type replyBatcher struct {
	mu        sync.Mutex
	isHolding bool
	held      []*serverConn
}

// hold reports whether the batcher has taken over flushing conn.
func (b *replyBatcher) hold(conn *serverConn) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isHolding && !conn.isHeld {
		conn.isHeld = true
		b.held = append(b.held, conn)
	}
	return b.isHolding
}

// HoldReplies buffers the replies of HandleAsync handlers until FlushReplies, so that each
// connection gets one write for all of them. The caller must not wait in between.
func (s *Server) HoldReplies() {
	s.replies.mu.Lock()
	defer s.replies.mu.Unlock()
	s.replies.isHolding = true
}

// FlushReplies ends HoldReplies and writes the buffered replies. It does not block.
func (s *Server) FlushReplies() {
	b := &s.replies
	var storage [16]*serverConn
	b.mu.Lock()
	held := append(storage[:0], b.held...)
	for _, conn := range held {
		conn.isHeld = false
	}
	clear(b.held)
	b.isHolding, b.held = false, b.held[:0]
	b.mu.Unlock()
	for _, conn := range held {
		conn.sender.Flush()
	}
}

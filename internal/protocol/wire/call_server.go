package wire

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// serverIdleTimeout exceeds poolIdleTimeout, so the server closes only abandoned connections.
	serverIdleTimeout = 3 * poolIdleTimeout
	// maxCallsPerConnection bounds the unanswered requests of one connection.
	maxCallsPerConnection = 16384
	overloadDelay         = 20 * time.Millisecond
)

// methodHandler starts a request. Unless it returns an error, it must reply exactly once.
type methodHandler func(conn *serverConn, callID uint64, body []byte) error

// serverConn is the server's end of a CALL connection.
type serverConn struct {
	server *Server
	ctx    context.Context
	conn   *Conn
	sender *Sender
	// deadlineTime and pingTime belong to the reader goroutine.
	deadlineTime, pingTime time.Time
	hasFrame               bool
	// admittedSize is the part of Server.requestSize for the frame that is arriving.
	admittedSize  int64
	skippedCallID uint64

	// isHeld is guarded by the server's replyGate.
	isHeld bool

	mu     sync.Mutex
	output []byte
	// sendingSize is the size of a large output that the sender has taken, and countedSize the part of
	// Server.responseSize for both.
	sendingSize, countedSize int64
	// isInBurst delays writes until the reader has handled all the requests that it has read.
	isInBurst bool
	callCount int
	cancels   map[uint64]context.CancelFunc
}

func (s *Server) serveCalls(ctx context.Context, conn *Conn) {
	c := &serverConn{server: s, ctx: ctx, conn: conn, cancels: map[uint64]context.CancelFunc{}}
	c.sender = NewSender(conn, c.takeOutput)
	_ = conn.SetReadDeadline(time.Now().Add(serverIdleTimeout))
	err := conn.ReadFrames(c)
	c.releaseFrame()
	c.mu.Lock()
	c.countOutputLocked()
	c.mu.Unlock()
	level := slog.LevelDebug
	if errors.Is(err, ErrCorruptFrame) {
		level = slog.LevelWarn
	}
	s.config.Logger.Log(ctx, level, "call connection ended", "remote", conn.socket.RemoteAddr().String(), "remote_node_id", conn.remote.NodeId, "error", err)
}

func (c *serverConn) takeOutput(spare []byte) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	output := c.output
	c.output, c.sendingSize = spare, 0
	if len(output) > largeFrameSize {
		c.sendingSize = int64(len(output))
	}
	c.countOutputLocked()
	// The sender then calls again once it has written output, which ends the count.
	return output, c.sendingSize > 0
}

// HandleFrame implements FrameHandler.
func (c *serverConn) HandleFrame(frame []byte) error {
	kind, callID, body, err := decodeCallFrame(frame)
	if err != nil {
		return err
	}
	c.hasFrame = true
	c.releaseFrame()
	if kind == kindCancel {
		c.cancelCall(callID)
		return nil
	}
	c.mu.Lock()
	c.isInBurst = true
	c.callCount++
	isOverloaded := c.callCount > maxCallsPerConnection || len(c.output) > maxCallBacklog
	c.mu.Unlock()
	switch handler := c.server.methods[kind].Load(); {
	case kind == kindPing:
		c.queueReply(kindPing, 0, nil)
	case isOverloaded:
		err = newOverloadError("the connection has too many unanswered requests or unread responses")
	case handler == nil:
		err = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node does not serve method %d yet", kind)
	default:
		err = (*handler)(c, callID, body)
	}
	if err != nil {
		c.queueResult(callID, nil, err)
	}
	return nil
}

// FinishBurst implements FrameHandler.
func (c *serverConn) FinishBurst() {
	now := time.Now()
	if now.Sub(c.deadlineTime) > poolIdleTimeout {
		c.deadlineTime = now
		_ = c.conn.SetReadDeadline(now.Add(serverIdleTimeout))
	}
	c.mu.Lock()
	if c.hasFrame {
		c.pingTime = now
	} else if now.Sub(c.pingTime) > pingInterval {
		// A large request on a slow link delays the client's pings, so answer one unasked.
		c.pingTime = now
		c.output, _ = appendCallFrame(c.output, kindPing, 0, nil)
	}
	c.hasFrame, c.isInBurst = false, false
	hasOutput := len(c.output) > 0
	c.mu.Unlock()
	if hasOutput {
		c.sender.Flush()
	}
}

// queueResult buffers the outcome of a call, and reports whether the caller must flush.
func (c *serverConn) queueResult(callID uint64, response proto.Message, err error) bool {
	if err != nil {
		failure := pb.ToError(err)
		if !utf8.ValidString(failure.Message) {
			// A message that quotes a key need not be UTF-8, which a protobuf string must be.
			failure = proto.CloneOf(failure)
			failure.Message = strings.ToValidUTF8(failure.Message, "?")
		}
		return c.queueReply(kindError, callID, failure)
	}
	return c.queueReply(kindResponse, callID, response)
}

func (c *serverConn) queueReply(kind uint8, callID uint64, message proto.Message) (needsFlush bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.callCount--
	if len(c.output) > maxCallBacklog+maxCallBacklog/4 {
		_ = c.conn.Close()
	}
	if c.conn.isClosed.Load() {
		return false
	}
	if kind == kindResponse && len(c.output) > maxCallBacklog {
		kind, message = kindError, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "response dropped: the connection has more than %d bytes of unread responses", maxCallBacklog)
	}
	if kind == kindResponse && c.isOutOfResponseMemoryLocked() && proto.Size(message) > largeFrameSize {
		// Only reads have responses of this size, so the call has had no effect.
		kind, message = kindError, newOverloadError("the node has no memory for more large responses")
	}
	defer c.countOutputLocked()
	var err error
	if c.output, err = appendCallFrame(c.output, kind, callID, message); err != nil {
		c.output, _ = appendCallFrame(c.output, kindError, callID, pb.Errorf(pb.Code_CODE_INTERNAL, "response: %v", err))
	}
	return !c.isInBurst
}

// runHandler answers a call from a new goroutine.
func (c *serverConn) runHandler(callID uint64, handle func(context.Context) (proto.Message, error)) error {
	if c.server.handlerCount.Add(1) > maxHandlerGoroutines {
		c.server.handlerCount.Add(-1)
		return newOverloadError("the node has too many requests in progress")
	}
	ctx, cancel := context.WithCancel(c.ctx)
	c.mu.Lock()
	c.cancels[callID] = cancel
	c.mu.Unlock()
	c.server.goroutines.Go(func() {
		defer c.server.handlerCount.Add(-1)
		response, err := handle(ctx)
		if c.queueResult(callID, response, err) {
			c.sender.Flush()
		}
		c.cancelCall(callID)
	})
	return nil
}

func (c *serverConn) cancelCall(callID uint64) {
	c.mu.Lock()
	cancel := c.cancels[callID]
	delete(c.cancels, callID)
	c.mu.Unlock()
	if cancel != nil {
		cancel()
	}
}

func newOverloadError(message string) *pb.Error {
	return &pb.Error{Code: pb.Code_CODE_OVERLOADED, Message: message, RetryAfterMs: uint32(overloadDelay.Milliseconds())}
}

// replyGate collects the connections whose asynchronous replies wait for Server.FlushReplies.
type replyGate struct {
	mu       sync.Mutex
	isClosed bool
	held     []*serverConn
}

// hold reports whether the gate has taken over flushing conn.
func (g *replyGate) hold(conn *serverConn) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isClosed && !conn.isHeld {
		conn.isHeld = true
		g.held = append(g.held, conn)
	}
	return g.isClosed
}

// HoldReplies buffers the replies of HandleAsync handlers until FlushReplies, so that each
// connection gets one write for all of them. The caller must not wait in between.
func (s *Server) HoldReplies() {
	s.replies.mu.Lock()
	defer s.replies.mu.Unlock()
	s.replies.isClosed = true
}

// FlushReplies ends HoldReplies and writes the buffered replies. It does not block.
func (s *Server) FlushReplies() {
	g := &s.replies
	var storage [16]*serverConn
	g.mu.Lock()
	held := append(storage[:0], g.held...)
	for _, conn := range held {
		conn.isHeld = false
	}
	clear(g.held)
	g.isClosed, g.held = false, g.held[:0]
	g.mu.Unlock()
	for _, conn := range held {
		conn.sender.Flush()
	}
}

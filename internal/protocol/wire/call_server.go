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
	// admittedSize is the part of callBudget.requestSize for the frame that is arriving.
	admittedSize  int64
	skippedCallID uint64

	// isHeld is guarded by the server's replyBatcher.
	isHeld bool

	mu     sync.Mutex
	output []byte
	// sendingSize is the size of a large output that the sender has taken, and countedSize the part of
	// callBudget.responseSize for both.
	sendingSize, countedSize int64
	// excessSize is the part of output that was queued despite a backlog.
	excessSize int
	// isInBurst delays writes until the reader has handled all the requests that it has read.
	isInBurst bool
	callCount int
	cancels   map[uint64]context.CancelFunc
}

func (s *Server) serveCalls(ctx context.Context, conn *Conn) {
	c := &serverConn{server: s, ctx: ctx, conn: conn, cancels: map[uint64]context.CancelFunc{}}
	c.sender = NewSender(conn, c.takeOutput)
	_ = conn.SetReadDeadline(time.Now().Add(serverIdleTimeout))
	var err error
	if conn.isWriter {
		err = s.readWriterFrames(conn, c)
	} else {
		err = conn.ReadFrames(c)
	}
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
	c.output, c.sendingSize, c.excessSize = spare, 0, 0
	if len(output) > min(c.conn.buffers.getBufferSize(), largeFrameSize) {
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
	isOverloaded := c.callCount > maxCallsPerConnection || c.hasBacklogLocked(0)
	c.mu.Unlock()
	switch handler := c.server.methods[kind].Load(); {
	case kind == kindPing:
		c.queueReply(kindPing, 0, nil)
	case isOverloaded:
		err = errCallBacklog
	case kind == kindBarrier && len(body) < probeSize:
		c.queueReply(kindResponse, callID, nil)
	case kind == kindBarrier:
		c.queueReply(kindResponse, callID, probePadding)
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
		_ = c.queueFrameLocked(kindPing, 0, nil)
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
	if c.conn.isClosed.Load() {
		return false
	}
	if kind == kindResponse {
		if refusal := c.checkResponseLocked(message); refusal != nil {
			kind, message = kindError, refusal
		}
	}
	if err := c.queueFrameLocked(kind, callID, message); err != nil {
		_ = c.queueFrameLocked(kindError, callID, pb.Errorf(pb.Code_CODE_INTERNAL, "response: %v", err))
	}
	return !c.isInBurst
}

// runHandler answers the call whose encoded request is body from a new goroutine.
func (c *serverConn) runHandler(callID uint64, body []byte, handle func(context.Context) (proto.Message, error)) error {
	size := int64(len(body) + decodedFieldSize*pb.CountFields(body))
	if !c.conn.budget.acquireHandler(size) {
		return errNoHandlerMemory
	}
	ctx, cancel := context.WithCancel(c.ctx)
	c.mu.Lock()
	c.cancels[callID] = cancel
	c.mu.Unlock()
	c.server.goroutines.Go(func() {
		defer c.conn.budget.releaseHandler(size)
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

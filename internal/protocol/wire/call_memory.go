package wire

import (
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// largeFrameSize separates large requests and responses, which may use callBudget.limit, from small
	// ones, which may use as much again and so are never crowded out.
	largeFrameSize = 64 << 10
	// maxHandlerGoroutines bounds the requests that run in Method.Handle handlers.
	maxHandlerGoroutines = 4096
	// decodedFieldSize is about the memory of a decoded field beyond its bytes.
	decodedFieldSize = 32
	// maxRefusalSize is about the size of an error, below which replacing a response saves nothing.
	maxRefusalSize = 128
)

var (
	errNoRequestMemory  = pb.NewOverloadError(overloadDelay, "the node has no memory for more large requests")
	errNoResponseMemory = pb.NewOverloadError(overloadDelay, "the node has no memory for more large responses")
	errNoHandlerMemory  = pb.NewOverloadError(overloadDelay, "the node has too many requests in progress")
	errCallBacklog      = pb.NewOverloadError(overloadDelay, "the connection has too many unanswered requests or unread responses")
	// errResponseDropped is not OVERLOADED, because the call may have had an effect.
	errResponseDropped = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "response dropped: the node has too many unread responses")
)

// callBudget bounds the memory of the calls on one class of connections.
type callBudget struct {
	limit   int64
	buffers bufferShare
	// These count the bytes of requests that are arriving, of those in handlers, and of unsent responses.
	requestSize, handlerSize, responseSize atomic.Int64
	handlerCount                           atomic.Int64
}

// tryAdd adds amount to used, unless that exceeds limit. Any amount fits while nothing is used.
func tryAdd(used *atomic.Int64, amount, limit int64) bool {
	total := used.Add(amount)
	if total <= limit || total == amount {
		return true
	}
	used.Add(-amount)
	return false
}

func (b *callBudget) acquireHandler(size int64) bool {
	if !tryAdd(&b.handlerCount, 1, maxHandlerGoroutines) {
		return false
	}
	if !tryAdd(&b.handlerSize, size, b.getLimitFor(size)) {
		b.handlerCount.Add(-1)
		return false
	}
	return true
}

func (b *callBudget) releaseHandler(size int64) {
	b.handlerCount.Add(-1)
	b.handlerSize.Add(-size)
}

func (b *callBudget) getLimitFor(size int64) int64 {
	if size > largeFrameSize {
		return b.limit
	}
	return 2 * b.limit
}

// admitFrame implements frameAdmitter.
func (c *serverConn) admitFrame(prefix []byte, size int) bool {
	budget := c.conn.budget
	if tryAdd(&budget.requestSize, int64(size), budget.getLimitFor(int64(size))) {
		c.admittedSize = int64(size)
		return true
	}
	_, c.skippedCallID, _, _ = decodeCallFrame(prefix) // The prefix holds the header.
	return false
}

// refuseFrame implements frameAdmitter. A refusal before the checksum could name another call, and
// so claim that a write had no effect.
func (c *serverConn) refuseFrame() {
	c.mu.Lock()
	c.callCount++
	c.mu.Unlock()
	c.queueResult(c.skippedCallID, nil, errNoRequestMemory)
}

func (c *serverConn) releaseFrame() {
	if c.admittedSize > 0 {
		c.conn.budget.requestSize.Add(-c.admittedSize)
		c.admittedSize = 0
	}
}

// countOutputLocked updates the connection's part of callBudget.responseSize.
func (c *serverConn) countOutputLocked() {
	size := int64(len(c.output)) + c.sendingSize
	if c.conn.isClosed.Load() {
		size = 0
	}
	c.conn.budget.responseSize.Add(size - c.countedSize)
	c.countedSize = size
}

// hasBacklogLocked reports whether the connection would be over its share with addedSize more bytes of
// small responses. The share is a part of the budget, so that a caller that stops reading does not
// block the others.
func (c *serverConn) hasBacklogLocked(addedSize int) bool {
	budget := c.conn.budget
	isExhausted := budget.responseSize.Load() > 2*budget.limit
	return c.countedSize > budget.limit/2 || (isExhausted && int(c.countedSize)+addedSize > budget.buffers.getBufferSize())
}

// checkResponseLocked returns the error that replaces response, or nil if there is memory for it.
func (c *serverConn) checkResponseLocked(response proto.Message) *pb.Error {
	if budget := c.conn.budget; budget.responseSize.Load() <= budget.limit && c.countedSize <= budget.limit/4 {
		return nil
	}
	switch size := proto.Size(response); {
	case size > largeFrameSize:
		// Only reads have responses of this size, so the call has had no effect.
		return errNoResponseMemory
	case size > maxRefusalSize && c.hasBacklogLocked(size):
		return errResponseDropped
	}
	return nil
}

// queueFrameLocked closes the connection of a caller that does not even read its refusals.
func (c *serverConn) queueFrameLocked(kind uint8, callID uint64, message proto.Message) (err error) {
	start := len(c.output)
	c.output, err = appendCallFrame(c.output, kind, callID, message)
	if c.hasBacklogLocked(0) {
		c.excessSize += len(c.output) - start
		if c.excessSize > c.conn.buffers.getBufferSize() {
			_ = c.conn.Close()
		}
	}
	c.countOutputLocked()
	return err
}

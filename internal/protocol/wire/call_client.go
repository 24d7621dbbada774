package wire

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/connlimit"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// maxSilentIntervals is the number of ping intervals without input after which a connection with
// calls in progress fails. Counting intervals keeps a pause of this process from looking like silence.
const maxSilentIntervals = 8

var (
	errIdle = errors.New("the connection was idle")
	// errRetired means that a connection ended before it took a request.
	errRetired = notSentError{pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the connection has closed")}
)

// pendingCall is a request that awaits its response.
type pendingCall struct {
	// finish is called once, with the encoded response or an error.
	finish func(body []byte, err error)
	timer  *time.Timer // nil without a timeout
	// isBarrier makes any answer a success.
	isBarrier bool
	// barrier is nil until the call is overdue.
	barrier *barrier
}

// clientConn is the client's end of a CALL connection. It takes requests while it dials.
type clientConn struct {
	pool                  *Pool
	key                   poolKey
	cancel                context.CancelCauseFunc
	hasInput, isConnected atomic.Bool
	// isRefused means that the node has refused the connection for its limit, and has named no time for another attempt.
	isRefused atomic.Bool
	// writer is the last writer connection that was dialled beside this one, or nil.
	writer atomic.Pointer[clientConn]
	// lastInputDelay is the time from startTime to the last input, or 0 before the first.
	lastInputDelay atomic.Int64
	startTime      time.Time
	// The next fields are guarded by the pool's mutex. deferrableCount counts the writes that lacked a writer connection.
	lastUse         uint64
	deferrableCount int
	writerDialTime  time.Time

	mu          sync.Mutex
	sender      *Sender // nil until the handshake is complete
	output      []byte
	calls       map[uint64]pendingCall
	lastCallID  uint64
	lastBarrier *barrier
	isRetired   bool
	// watchdog fires every pingInterval while isWatching, and otherwise after poolIdleTimeout.
	watchdog        *time.Timer
	isWatching      bool
	checkedCallID   uint64
	silentIntervals int
}

// run dials, reads responses until the connection ends, and fails the remaining calls.
func (c *clientConn) run(ctx context.Context) {
	conn, err := c.pool.dialer.Dial(ctx, c.key.target, pb.Channel_CHANNEL_CALL)
	c.isRefused.Store(pb.HasCode(err, pb.Code_CODE_OVERLOADED) && pb.ToError(err).RetryAfterMs == 0)
	if err == nil {
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		if c.key.isLarge {
			conn.limitBytesInFlight()
		}
		sender := NewSender(conn, c.takeOutput)
		sender.largeBatches = c.pool.largeBatches
		c.mu.Lock()
		c.sender, c.isWatching = sender, true
		c.watchdog = time.AfterFunc(pingInterval, c.checkLiveness)
		c.mu.Unlock()
		c.isConnected.Store(true)
		sender.Flush()
		err = conn.ReadFrames(c)
		c.isConnected.Store(false)
		if !stop() {
			err = context.Cause(ctx)
		}
		c.reportDisconnect(err)
		err = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "connection to %s: %v", c.key.target.Address, err)
	}
	c.cancel(err)
	c.pool.remove(c)
	c.mu.Lock()
	calls := c.calls
	c.calls, c.output, c.isRetired = nil, nil, true
	if c.watchdog != nil {
		c.watchdog.Stop()
	}
	c.mu.Unlock()
	for _, call := range calls {
		call.complete(nil, err)
	}
}

// reportDisconnect omits a connection that a full node may have closed for being idle. Its successor would only displace another.
func (c *clientConn) reportDisconnect(err error) {
	wasBusy := func(conn *clientConn) bool {
		return conn != nil && time.Since(conn.startTime)-time.Duration(conn.lastInputDelay.Load()) < connlimit.IdleTimeout-time.Second
	}
	isOrdinary, isClosedLocally := !c.key.isLarge && !c.key.target.isWriter, errors.Is(err, errIdle) || c.pool.ctx.Err() != nil
	if c.pool.OnDisconnect != nil && isOrdinary && !isClosedLocally && (wasBusy(c) || wasBusy(c.writer.Load())) {
		c.pool.OnDisconnect(c.key.target)
	}
}

func (call pendingCall) complete(body []byte, err error) {
	if call.timer != nil {
		call.timer.Stop()
	}
	call.finish(body, err)
}

func (c *clientConn) takeOutput(spare []byte) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	output := c.output
	c.output = spare
	return output, false
}

// unlockAndFlush releases mu and writes the buffered frames, if the connection is up.
func (c *clientConn) unlockAndFlush() {
	sender := c.sender
	c.mu.Unlock()
	if sender != nil {
		sender.Flush()
	}
}

// start sends a request. After an error, finish is not called.
func (c *clientConn) start(methodID uint8, request proto.Message, timeout time.Duration, finish func([]byte, error)) (callID uint64, err error) {
	c.mu.Lock()
	defer c.unlockAndFlush()
	if c.isRetired {
		return 0, errRetired
	}
	if len(c.output) > maxCallBacklog || len(c.calls) >= maxCallsPerConnection {
		return 0, notSentError{pb.NewOverloadError(overloadDelay, "too many requests are waiting for %s", c.key.target.Address)}
	}
	c.lastCallID++
	id := c.lastCallID
	c.reserveOutputLocked(FrameHeaderSize + callHeaderSize + proto.Size(request))
	c.output, err = appendCallFrame(c.output, methodID, id, request)
	if err != nil {
		return 0, notSentError{pb.ToError(err)}
	}
	call := pendingCall{finish: finish, isBarrier: methodID == kindBarrier}
	if timeout > 0 {
		call.timer = time.AfterFunc(timeout, func() { c.expireCall(id) })
	}
	c.calls[id] = call
	if c.watchdog != nil && !c.isWatching {
		c.isWatching = true
		c.watchdog.Reset(pingInterval)
	}
	return id, nil
}

// reserveOutputLocked moves the output to a pooled buffer if size more bytes make it a large batch.
func (c *clientConn) reserveOutputLocked(size int) {
	if total := len(c.output) + size; total > max(cap(c.output), maxKeptBatchSize) {
		// The spare capacity keeps a growing backlog from being copied for every request.
		c.output = append((*c.pool.largeBatches.Get(total + len(c.output)))[:0], c.output...)
	}
}

func (c *clientConn) takeCall(callID uint64) (pendingCall, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	call, ok := c.calls[callID]
	delete(c.calls, callID)
	return call, ok
}

// abandon fails a call with UNAVAILABLE and cause, unless it has ended.
func (c *clientConn) abandon(callID uint64, cause error) {
	call, ok := c.takeCall(callID)
	if !ok {
		return
	}
	c.mu.Lock()
	c.output, _ = appendCallFrame(c.output, kindCancel, callID, nil)
	c.unlockAndFlush()
	call.complete(nil, fmt.Errorf("%w: %w", pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no response from %s", c.key.target.Address), cause))
}

// HandleFrame implements FrameHandler.
func (c *clientConn) HandleFrame(frame []byte) error {
	kind, callID, body, err := decodeCallFrame(frame)
	if err != nil || kind == kindPing {
		return err
	}
	var failure error
	if kind != kindResponse {
		remote := &pb.Error{}
		if kind != kindError || proto.Unmarshal(body, remote) != nil {
			return fmt.Errorf("malformed response frame of kind %d", kind)
		}
		failure = remote
	}
	if call, ok := c.takeCall(callID); ok {
		if call.isBarrier {
			failure = nil
		}
		call.complete(body, failure)
	}
	return nil
}

// FinishBurst implements FrameHandler.
func (c *clientConn) FinishBurst() {
	c.hasInput.Store(true)
	c.lastInputDelay.Store(int64(time.Since(c.startTime)))
}

// checkLiveness pings a silent connection, and ends one that stays silent or is idle.
func (c *clientConn) checkLiveness() {
	c.mu.Lock()
	defer c.unlockAndFlush()
	wasUsed := len(c.calls) > 0 || c.checkedCallID != c.lastCallID
	c.checkedCallID = c.lastCallID
	if c.hasInput.Swap(false) {
		c.silentIntervals = 0
	} else if wasUsed || c.silentIntervals > 0 {
		c.silentIntervals++
	}
	switch {
	case c.isRetired:
	case c.silentIntervals >= maxSilentIntervals:
		c.retireLocked(fmt.Errorf("no input for %v", MaxSilence))
	case c.silentIntervals > 0:
		c.output, _ = appendCallFrame(c.output, kindPing, 0, nil)
		c.watchdog.Reset(pingInterval)
	case wasUsed:
		c.watchdog.Reset(pingInterval)
	case c.isWatching:
		c.isWatching = false
		c.watchdog.Reset(poolIdleTimeout)
	case c.hasWriterConn(): // The ping renews the node's idle timeout.
		c.output, _ = appendCallFrame(c.output, kindPing, 0, nil)
		c.watchdog.Reset(poolIdleTimeout)
	default:
		c.retireLocked(errIdle)
	}
}

func (c *clientConn) retireLocked(cause error) {
	c.isRetired = true
	c.cancel(cause)
}

// retireIfUnused ends the connection and returns true, unless it has calls in progress.
func (c *clientConn) retireIfUnused() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.calls) == 0 {
		c.retireLocked(errIdle)
	}
	return c.isRetired
}

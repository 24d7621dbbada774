package wire

import (
	"context"
	"errors"
	"net"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// A barrier is a call that a node answers on its reader goroutine. The answer proves that the node
// has all earlier requests, and that all responses that it had queued have arrived.
// A probe is a barrier with padding, which the answer repeats.

const (
	// probeSize exceeds the payload of a jumbo frame, so that a probe fails on a path that drops full packets.
	probeSize = 9000
	// MaxSilence is the time without input after which a connection with calls in progress fails.
	MaxSilence = maxSilentIntervals * pingInterval
)

var probePadding = wrapperspb.Bytes(make([]byte, probeSize))

// barrier is guarded by the mutex of its connection.
type barrier struct {
	// endTime is zero until the barrier is answered.
	startTime, endTime time.Time
	// lastCallID is that of the last call ahead of the barrier.
	lastCallID uint64
}

// wasDelayed reports whether an answered barrier has waited behind other bytes.
func (b *barrier) wasDelayed() bool { return b.endTime.Sub(b.startTime) > pingInterval }

// Probe returns nil if full packets reach target and return. isLarge selects the connection for
// large requests. Its errors are those of Method.Call.
func (p *Pool) Probe(ctx context.Context, target Target, isLarge bool) error {
	return p.call(ctx, target, kindBarrier, probePadding, isLarge, func(_ []byte, err error) error { return err })
}

// ProbeAndClose is Pool.Probe for an unused CALL connection.
func (c *Conn) ProbeAndClose(ctx context.Context) error {
	defer c.Close()
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	frame, _ := appendCallFrame(nil, kindBarrier, 1, probePadding)
	err := c.WriteBuffers(net.Buffers{frame})
	if err == nil {
		err = c.ReadFrames(probeHandler{})
	}
	if errors.Is(err, errProbeAnswered) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "probe of %d bytes: %v", probeSize, err)
}

var errProbeAnswered = errors.New("the probe was answered")

// probeHandler is a FrameHandler that ends its connection at the first answer.
type probeHandler struct{}

func (probeHandler) HandleFrame(frame []byte) error {
	if kind, _, _, err := decodeCallFrame(frame); err != nil || kind == kindPing {
		return err
	}
	return errProbeAnswered
}

func (probeHandler) FinishBurst() {}

// StartedCall refers to a call of Method.Start. The zero value is a call that was not sent.
type StartedCall struct {
	conn *clientConn
	id   uint64
}

// IsLarge reports whether the call uses the connection for large requests.
func (s StartedCall) IsLarge() bool { return s.conn != nil && s.conn.key.isLarge }

// CheckTransfer tells a slow link from a slow or silent node, for a call that is overdue. It returns the
// last time at which the connection had input while the request or its response may have been in
// transit, or the zero time if the link has not delayed the call. It does not wait for the barrier
// that decides this, so a later result can be zero. Only one delayed barrier counts for a call, so
// the traffic of other calls cannot extend it without bound. For a call that has ended it returns the
// current time, because the result may still be on its way to the caller.
func (s StartedCall) CheckTransfer() time.Time {
	c := s.conn
	if c == nil {
		return time.Time{}
	}
	c.mu.Lock()
	defer c.unlockAndFlush()
	call, isPending := c.calls[s.id]
	if !isPending {
		return time.Now()
	}
	if c.sender == nil {
		return time.Time{}
	}
	if b := call.barrier; b == nil || (!b.endTime.IsZero() && !b.wasDelayed() && time.Since(b.endTime) > MaxSilence) {
		call.barrier = c.getBarrierLocked(s.id)
		c.calls[s.id] = call
	}
	return c.getTransferTimeLocked(call.barrier)
}

// getTransferTimeLocked returns the result of CheckTransfer for a call with barrier b, which may be nil.
func (c *clientConn) getTransferTimeLocked(b *barrier) time.Time {
	switch inputDelay := time.Duration(c.lastInputDelay.Load()); {
	case b == nil || inputDelay == 0:
	case b.endTime.IsZero():
		return c.startTime.Add(inputDelay)
	case b.wasDelayed():
		return b.endTime
	}
	return time.Time{}
}

// getBarrierLocked returns an unanswered barrier that follows callID, and queues one if there is none.
func (c *clientConn) getBarrierLocked(callID uint64) *barrier {
	if b := c.lastBarrier; b != nil && b.endTime.IsZero() && b.lastCallID >= callID {
		return b
	}
	b := &barrier{startTime: time.Now(), lastCallID: c.lastCallID}
	c.lastBarrier = b
	c.lastCallID++
	c.output, _ = appendCallFrame(c.output, kindBarrier, c.lastCallID, nil)
	c.calls[c.lastCallID] = pendingCall{isBarrier: true, finish: func([]byte, error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		b.endTime = time.Now()
	}}
	return b
}

// expireCall abandons a call whose timer has fired, unless its barrier shows a transfer within MaxSilence.
func (c *clientConn) expireCall(callID uint64) {
	c.mu.Lock()
	call := c.calls[callID]
	isInTransit := time.Since(c.getTransferTimeLocked(call.barrier)) < MaxSilence
	if isInTransit {
		call.timer.Reset(pingInterval)
	}
	c.mu.Unlock()
	if !isInTransit {
		c.abandon(callID, context.DeadlineExceeded)
	}
}

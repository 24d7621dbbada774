package transport

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/peak"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 400 * time.Millisecond
)

type direction uint8

const (
	directionInbound direction = iota
	directionOutbound
)

// peer is the queue for one node and the connections with it.
type peer struct {
	transport *Transport
	nodeID    uint64

	mu    sync.Mutex
	queue sendQueue
	// streams holds the open connections, oldest first. Only the first carries this node's envelopes.
	streams     []*stream
	streamCount uint64
	// inputSequence is that of the newest stream that has delivered envelopes.
	inputSequence uint64
	// cancelDial is set while a dial, or the delay before it, is in progress.
	cancelDial context.CancelFunc
	// redialDelay doubles with each dial, and returns to 0 when the node answers a ping.
	redialDelay time.Duration
	roundTrips  peak.Tracker
	flushTime   time.Time
	// hasNewPong is set by each pong, those of probes included, and cleared by ping.
	hasNewPong bool
}

func (p *peer) ping() (isUnanswered bool, roundTripTime time.Duration) {
	p.mu.Lock()
	roundTripTime = p.roundTrips.GetDelay(time.Now())
	isUnanswered, p.hasNewPong = len(p.streams) == 0 || !p.hasNewPong, false
	if len(p.streams) == 0 || p.streams[0].isAwaitingPong {
		p.mu.Unlock()
		return isUnanswered, roundTripTime
	}
	s := p.streams[0]
	s.schedulePingLocked(0)
	p.mu.Unlock()
	s.sender.Flush()
	return false, roundTripTime
}

func (p *peer) preload(partitionID uint64, value []byte, onEnd func()) (release func()) {
	p.mu.Lock()
	if len(p.streams) == 0 {
		p.mu.Unlock()
		return nil
	}
	s := p.streams[0]
	added := p.queue.preloads.add(partitionID, value, s.conn.GetMinRoundTripTime(), onEnd)
	p.mu.Unlock()
	s.sender.Flush()
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.queue.preloads.release(added)
	}
}

// resumeSending is flush without a heartbeat or a dial.
func (p *peer) resumeSending() {
	p.mu.Lock()
	if len(p.streams) == 0 {
		p.mu.Unlock()
		return
	}
	s := p.streams[0]
	p.mu.Unlock()
	s.sender.Flush()
}

func (p *peer) flush() {
	p.mu.Lock()
	p.queue.beginDirectFrame()
	if len(p.streams) == 0 {
		p.startDialLocked()
		p.mu.Unlock()
		return
	}
	s := p.streams[0]
	s.schedulePingLocked(pingInterval)
	p.flushTime = time.Now()
	// While the peer sends on another connection, no silence shows that this one is dead.
	newest := p.streams[len(p.streams)-1]
	mustPingNewest := s.isAwaitingPong && p.flushTime.Sub(s.pingTime) >= overduePongDelay && newest.pingTime.Before(s.pingTime)
	if mustPingNewest {
		newest.schedulePingLocked(0)
	}
	p.mu.Unlock()
	s.sender.Flush()
	if mustPingNewest {
		newest.sender.Flush()
	}
}

func (p *peer) startDialLocked() {
	t := p.transport
	if p.cancelDial != nil || !t.addGoroutine() {
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	p.cancelDial = cancel
	delay := p.redialDelay/2 + rand.N(p.redialDelay/2+1)
	p.redialDelay = min(max(2*p.redialDelay, minRedialDelay), maxRedialDelay)
	go func() {
		defer t.goroutines.Done()
		defer cancel()
		if conn, err := p.dial(ctx, delay); err != nil {
			p.finishFailedDial(err)
		} else {
			p.serve(conn, directionOutbound)
		}
	}()
}

// dial connects after delay. Ending ctx cancels only the delay: the other node may already send on
// a connection whose handshake is in progress.
func (p *peer) dial(ctx context.Context, delay time.Duration) (*wire.Conn, error) {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	config := &p.transport.config
	address, ok := config.FindAddress(p.nodeID)
	if !ok {
		return nil, errors.New("the node's address is unknown")
	}
	return config.Dialer.Dial(p.transport.ctx, wire.Target{Address: address, NodeID: p.nodeID}, pb.Channel_CHANNEL_RAFT)
}

func (p *peer) finishFailedDial(err error) {
	p.mu.Lock()
	p.cancelDial = nil
	isConnected := len(p.streams) > 0
	if !isConnected {
		p.queue.discardAll()
	}
	p.mu.Unlock()
	if t := p.transport; !isConnected && t.ctx.Err() == nil {
		t.config.Logger.Debug("raft dial failed", "peer_node_id", p.nodeID, "error", err)
		t.config.Handler.HandleDisconnect(p.nodeID)
	}
}

// serve runs a connection until it ends.
func (p *peer) serve(conn *wire.Conn, direction direction) {
	t := p.transport
	defer context.AfterFunc(t.ctx, func() { _ = conn.Close() })()
	s := newStream(p, conn)

	p.mu.Lock()
	p.streamCount++
	s.sequence = p.streamCount
	p.streams = append(p.streams, s)
	if p.cancelDial != nil {
		p.cancelDial()
	}
	if direction == directionOutbound {
		p.cancelDial = nil
	}
	// A node dials only when it has no connection, so an older one is probably dead.
	first := p.streams[0]
	first.schedulePingLocked(0)
	p.mu.Unlock()
	first.sender.Flush()

	err := conn.ReadFrames(s)
	conn.ReleaseAdmission()
	s.assembler.discardAll()
	err = cmp.Or(s.admissionErr, err)

	p.mu.Lock()
	if p.streams[0] == s {
		// The rest of a fragmented envelope means nothing on another connection.
		p.queue.discardAll()
	}
	p.streams = slices.DeleteFunc(p.streams, func(other *stream) bool { return other == s })
	// The end of a spare connection says nothing about the node while another one is in use.
	isUnused := s.sequence > p.inputSequence && len(p.streams) > 0
	isSpare := !s.hasSent && (isUnused || s.sequence < p.inputSequence)
	p.mu.Unlock()
	if t.ctx.Err() == nil && !isSpare {
		t.config.Logger.Info("raft connection ended", "peer_node_id", p.nodeID, "error", err)
		t.config.Handler.HandleDisconnect(p.nodeID)
	}
}

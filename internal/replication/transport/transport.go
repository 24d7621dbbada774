// Package transport carries the Raft messages of all partitions between two nodes.
//
// A pair of nodes normally shares one connection for both directions, whichever of them dialled,
// so that TCP acknowledgements travel with messages. If both dial at the same moment, each sends
// on one connection and reads from both.
//
// Envelopes of one partition arrive in the order of Send. Envelopes are lost only when Send
// returns false, or before a call of Handler.HandleDisconnect on the sender. The exception is a message
// of over 32 KiB, which a recipient without memory drops silently, and Raft sends again.
package transport

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/envelope"
)

// Envelope is a message between two replicas.
type Envelope = envelope.Envelope

// Handler receives a transport's input. Calls come from several goroutines, never from the caller
// of Send or Flush, and must return once the node is closing.
type Handler interface {
	// HandleEnvelopes receives what arrived together: the envelopes of one or more flushes, or none
	// for a heartbeat. It owns them, and may block briefly to slow the sender down.
	HandleEnvelopes(fromNodeID uint64, envelopes []Envelope)
	// HandleDisconnect reports that a connection to or from the node closed, or that a dial failed.
	// Envelopes may have been lost.
	HandleDisconnect(nodeID uint64)
}

// Config configures a Transport.
type Config struct {
	Dialer      *wire.Dialer
	FindAddress func(nodeID uint64) (string, bool)
	Handler     Handler
	// Memory bounds the envelopes that wait for all peers, and separately those that are arriving. 0 means
	// DefaultMemory.
	Memory int64
	// ObservePong, which may be nil, receives the send time of each answered ping. It must not block or call the transport.
	ObservePong func(pingTime time.Time)
	// ObservePreload is like ObservePong, for the size of the parts of large values that are about to be written.
	ObservePreload func(size int)
	// Logger may be nil.
	Logger *slog.Logger
}

// Transport exchanges envelopes with other nodes, dialling them on demand.
type Transport struct {
	config     Config
	budget     *memoryBudget
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	probeCount atomic.Uint64

	mu    sync.Mutex
	peers map[uint64]*peer
	// peerList holds the values of peers, and only grows.
	peerList []*peer
}

// New returns a transport without connections.
func New(config Config) *Transport {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	t := &Transport{config: config, budget: newMemoryBudget(cmp.Or(config.Memory, DefaultMemory)), peers: map[uint64]*peer{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Register serves the RAFT channel on server.
func (t *Transport) Register(server *wire.Server) {
	server.HandleChannel(pb.Channel_CHANNEL_RAFT, wire.RoleNode, func(_ context.Context, conn *wire.Conn) {
		if nodeID := conn.Remote().NodeId; nodeID != 0 && t.addGoroutine() {
			defer t.goroutines.Done()
			t.getPeer(nodeID).serve(conn, directionInbound)
		}
	})
}

// Send encodes e into the queue for nodeID, and returns false if the queue is full. It does not
// block or write, but a write that is already in progress may take e along before the next Flush.
func (t *Transport) Send(nodeID uint64, e Envelope) bool {
	p := t.getPeer(nodeID)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.queue.add(e)
}

// Flush writes the queue for nodeID, or a heartbeat if it is empty. It does not block. Without a
// connection it starts a dial, after which the queue is written or dropped.
func (t *Transport) Flush(nodeID uint64) { t.getPeer(nodeID).flush() }

// Ping sends the node a ping, unless the last one isUnanswered. The node's reader answers without its
// event loop. roundTripTime is the longest of recent pings.
func (t *Transport) Ping(nodeID uint64) (isUnanswered bool, roundTripTime time.Duration) {
	return t.getPeer(nodeID).ping()
}

// Preload starts to send value, which must not change, for a later entry of the partition. onEnd, which
// must not block, is called once the node has it or will not get it. The caller must call release when
// no entry will follow. That is nil if there is no connection, or the node is too old for preloads.
func (t *Transport) Preload(nodeID, partitionID uint64, value []byte, onEnd func()) (release func()) {
	return t.getPeer(nodeID).preload(partitionID, value, onEnd)
}

// Close closes all connections and waits for the Handler calls in progress.
func (t *Transport) Close() {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.goroutines.Wait()
}

func (t *Transport) getPeer(nodeID uint64) *peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[nodeID]
	if p == nil {
		p = &peer{transport: t, nodeID: nodeID, queue: sendQueue{budget: t.budget}}
		t.peers[nodeID], t.peerList = p, append(t.peerList, p)
	}
	return p
}

// addGoroutine makes Close wait for the caller, and returns false if Close has begun.
func (t *Transport) addGoroutine() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.goroutines.Add(1)
	return true
}

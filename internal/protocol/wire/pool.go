package wire

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/bufferpool"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// maxPoolConnections admits the connections for small and for large requests to each of 1,000 nodes, and as many
	// for lookups and tunnels. As many writer connections may be added.
	maxPoolConnections = 4096
	poolIdleTimeout    = time.Minute
)

var errPoolClosed = notSentError{pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the connection pool is closed")}

// maxIdleBatchSize bounds the large request buffers that a Pool keeps between uses.
const maxIdleBatchSize = 4 << 20

// Pool keeps one CALL connection for each target, one for its large requests, and a writer connection.
// It dials on demand, and drops a connection that is idle,
// that stays silent while calls wait, or that is the least recently used of too many.
type Pool struct {
	// OnDisconnect, which may be set before the first call, receives the target of a recently used connection for
	// small requests that has failed or that the node has closed. It must not block.
	OnDisconnect func(Target)

	dialer     *Dialer
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	// largeBatches spares a bulk load an allocation for each request.
	largeBatches *bufferpool.Pool

	mu                 sync.Mutex
	conns, writerConns map[poolKey]*clientConn
	useCount           uint64
}

// poolKey includes the local identity, because the server learns it only in the handshake and it
// changes when a node joins.
type poolKey struct {
	target         Target
	localClusterID string
	localNodeID    uint64
	isLarge        bool
}

// NewPool returns an empty pool.
func NewPool(dialer *Dialer) *Pool {
	p := &Pool{dialer: dialer, conns: map[poolKey]*clientConn{}, writerConns: map[poolKey]*clientConn{}, largeBatches: bufferpool.New(maxIdleBatchSize)}
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	return p
}

// Close fails the calls in progress and closes the connections. It must not be called from the
// callback of Method.Start.
func (p *Pool) Close() {
	p.mu.Lock()
	p.cancel(errPoolClosed)
	p.mu.Unlock()
	p.goroutines.Wait()
}

// ListConnectedTargets returns the targets of the established, direct connections for small requests that name a node ID.
func (p *Pool) ListConnectedTargets() (targets []Target) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, conn := range p.conns {
		if !key.isLarge && key.target.ProxyAddress == "" && key.target.NodeID != 0 && conn.isConnected.Load() {
			targets = append(targets, key.target)
		}
	}
	return targets
}

// call sends a request, waits for its outcome, and returns the result of finish for it.
func (p *Pool) call(ctx context.Context, target Target, methodID uint8, request proto.Message, isLarge bool, finish func([]byte, error) error) error {
	done := make(chan error, 1)
	conn, callID, err := p.start(target, methodID, request, isLarge, 0, func(body []byte, err error) { done <- finish(body, err) })
	if err != nil {
		return err
	}
	select {
	case err = <-done:
		return err
	case <-ctx.Done():
		conn.abandon(callID, ctx.Err())
		return <-done
	}
}

// start sends a request on the connection to target. After an error, finish is not called.
func (p *Pool) start(target Target, methodID uint8, request proto.Message, isLarge bool, timeout time.Duration,
	finish func([]byte, error)) (conn *clientConn, callID uint64, err error) {
	identity := getIdentity(p.dialer.Identity)
	key := poolKey{target, identity.GetClusterId(), identity.GetNodeId(), isLarge}
	if isDeferrable(request) {
		conn = p.findWriterConn(key)
	}
	if conn != nil {
		callID, err = conn.start(methodID, request, timeout, finish)
		if !errors.Is(err, errRetired) {
			return conn, callID, err
		}
	}
	// A new connection dials only after it has the request, so the second attempt cannot find its
	// own connection retired, and a refusal reaches the caller.
	for range 2 {
		var dial func()
		conn, dial, err = p.getConn(key)
		if err != nil {
			return nil, 0, err
		}
		callID, err = conn.start(methodID, request, timeout, finish)
		if dial != nil {
			go dial()
		}
		if !errors.Is(err, errRetired) {
			break
		}
		p.remove(conn)
	}
	return conn, callID, err
}

// getConn returns the connection for key. For a new one, the caller must run dial.
func (p *Pool) getConn(key poolKey) (conn *clientConn, dial func(), err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return nil, nil, errPoolClosed
	}
	conn = p.conns[key]
	if conn == nil {
		if len(p.conns) >= maxPoolConnections && !p.evictLocked() {
			return nil, nil, notSentError{pb.NewOverloadError(overloadDelay, "every connection of the pool has calls in progress")}
		}
		conn, dial = p.addConnLocked(key)
	}
	p.useCount++
	conn.lastUse = p.useCount
	return conn, dial, nil
}

func (p *Pool) addConnLocked(key poolKey) (conn *clientConn, dial func()) {
	ctx, cancel := context.WithCancelCause(p.ctx)
	conn = &clientConn{pool: p, key: key, cancel: cancel, startTime: time.Now(), calls: map[uint64]pendingCall{}}
	p.selectConns(key)[key] = conn
	p.goroutines.Add(1)
	return conn, func() {
		defer p.goroutines.Done()
		conn.run(ctx)
	}
}

func (p *Pool) evictLocked() bool {
	byLastUse := func(a, b *clientConn) int { return cmp.Compare(a.lastUse, b.lastUse) }
	for _, conn := range slices.SortedFunc(maps.Values(p.conns), byLastUse) {
		if conn.retireIfUnused() {
			delete(p.conns, conn.key)
			return true
		}
	}
	return false
}

func (p *Pool) remove(conn *clientConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if conns := p.selectConns(conn.key); conns[conn.key] == conn {
		delete(conns, conn.key)
	}
}

func (p *Pool) selectConns(key poolKey) map[poolKey]*clientConn {
	if key.target.isWriter {
		return p.writerConns
	}
	return p.conns
}

package kvclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// These limits hold for the whole client, at any number of nodes.
	maxActivePageConns = 512
	maxIdlePageConns   = 128
	// maxPageConnIdleTime is below the time after which a node closes an idle connection.
	maxPageConnIdleTime = 30 * time.Second
)

// pageConnPool reuses PAGE connections, each of which carries one page at a time.
type pageConnPool struct {
	dialer *wire.Dialer
	active *semaphore.Weighted

	mu sync.Mutex
	// idle is ordered from the least to the most recently used.
	idle     []idlePageConn
	isClosed bool
}

type idlePageConn struct {
	conn      *wire.Conn
	target    wire.Target
	idleSince time.Time
}

func newPageConnPool(dialer *wire.Dialer) *pageConnPool {
	return &pageConnPool{dialer: dialer, active: semaphore.NewWeighted(maxActivePageConns)}
}

// use calls transfer with a connection to target. An error of transfer discards the connection.
// The end of ctx closes it.
func (p *pageConnPool) use(ctx context.Context, target wire.Target, transfer func(*wire.Conn) error) (err error) {
	if err := p.active.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.active.Release(1)
	conn := p.takeIdle(target)
	if conn == nil {
		conn, err = p.dialer.Dial(ctx, target, pb.Channel_CHANNEL_PAGE)
		if err != nil {
			return err
		}
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	err = transfer(conn)
	if isOpen := stop(); err == nil {
		if isOpen {
			p.putIdle(idlePageConn{conn: conn, target: target, idleSince: time.Now()})
		}
		return nil
	}
	_ = conn.Close()
	if ctx.Err() == nil {
		// The node may have restarted, which broke its other connections too.
		p.closeIdle(func(idle idlePageConn) bool { return idle.target == target })
	}
	return fmt.Errorf("%w: %w", pb.Errorf(pb.Code_CODE_UNAVAILABLE, "page from %s", target.Address), err)
}

func (p *pageConnPool) takeIdle(target wire.Target) *wire.Conn {
	now := time.Now()
	p.closeIdle(func(idle idlePageConn) bool { return now.Sub(idle.idleSince) > maxPageConnIdleTime })
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, idle := range slices.Backward(p.idle) {
		if idle.target == target {
			p.idle = slices.Delete(p.idle, i, i+1)
			return idle.conn
		}
	}
	return nil
}

func (p *pageConnPool) putIdle(idle idlePageConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, idle)
	if p.isClosed || len(p.idle) > maxIdlePageConns {
		_ = p.idle[0].conn.Close()
		p.idle = slices.Delete(p.idle, 0, 1)
	}
}

func (p *pageConnPool) closeIdle(shouldClose func(idlePageConn) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(idle idlePageConn) bool {
		isSelected := shouldClose(idle)
		if isSelected {
			_ = idle.conn.Close()
		}
		return isSelected
	})
}

func (p *pageConnPool) close() {
	p.mu.Lock()
	p.isClosed = true
	p.mu.Unlock()
	p.closeIdle(func(idlePageConn) bool { return true })
}

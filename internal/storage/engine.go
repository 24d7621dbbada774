// Package storage holds the records and replica metadata of one node.
//
// The engine knows nothing of partitions: callers name spans of the order, so a split touches no
// data. Commits are not synced, because the Raft log is the write-ahead log. A crash keeps a
// prefix of the commits, and Flush makes all of them durable.
package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/testhook"
	"github.com/telwick/telwick/position"
)

// Keyspace names one of the independent orders of keys.
type Keyspace uint8

// The keyspaces.
const (
	KeyspaceSystem Keyspace = iota
	KeyspaceData
	keyspaceCount
)

// Span is an interval of one keyspace.
type Span struct {
	Keyspace Keyspace
	Interval position.Interval
}

// String formats the span for logs and error messages.
func (s Span) String() string { return fmt.Sprintf("keyspace %d %v", s.Keyspace, s.Interval) }

var (
	// ErrCorrupt classifies stored or streamed bytes that fail a checksum.
	ErrCorrupt = errors.New("storage is corrupt")
	// ErrClosed reports the use of an engine after Close.
	ErrClosed = errors.New("storage engine is closed")
)

const defaultMemorySize = 256 << 20

// Options configures an Engine. Only Directory is required.
type Options struct {
	FS        vfs.FS
	Directory string
	// MemorySize bounds caches, memtables and indexes, in bytes.
	MemorySize int64
	// Scheduler admits background work. If it is nil, that work runs at once.
	Scheduler *admission.Scheduler
	// OnFatal is called once, on its own goroutine, when the whole store becomes unusable.
	OnFatal func(error)
	// OnDamage is called when background work finds a span unreadable.
	OnDamage func(Span, error)
	Logger   *slog.Logger
	// Metrics and Hooks are unused.
	Metrics prometheus.Registerer
	Hooks   *testhook.Hooks
}

func (o *Options) setDefaults() {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.MemorySize <= 0 {
		o.MemorySize = defaultMemorySize
	}
	if o.OnFatal == nil {
		o.OnFatal = func(error) {}
	}
	if o.OnDamage == nil {
		o.OnDamage = func(Span, error) {}
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
}

// Engine is the store of one node. It is safe for concurrent use.
type Engine struct {
	options Options
	db      *pebble.DB
	health  health
	// ctx ends when the engine fails or closes, with the reason as its cause.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	background sync.WaitGroup
	closeOnce  sync.Once
	// nextStagedNumber names the tables of received snapshots.
	nextStagedNumber atomic.Uint64
}

// Open opens the store in options.Directory, and creates it if it does not exist.
func Open(options Options) (*Engine, error) {
	options.setDefaults()
	e := &Engine{options: options}
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	if err := e.openDatabase(); err != nil {
		e.cancel(ErrClosed)
		return nil, fmt.Errorf("open storage in %s: %w", options.Directory, classifyError(err))
	}
	if err := errors.Join(e.checkFormatVersion(), e.resetStagingDirectory()); err != nil {
		return nil, errors.Join(fmt.Errorf("open storage in %s: %w", options.Directory, classifyError(err)), e.Close())
	}
	e.background.Go(e.monitorHealth)
	return e, nil
}

// Close stops background work. It does not flush. Views and bodies must be released first.
func (e *Engine) Close() (err error) {
	e.closeOnce.Do(func() {
		e.cancel(ErrClosed)
		e.background.Wait()
		err = e.db.Close()
	})
	return err
}

// checkUsable returns the reason why the engine has failed or closed, or nil.
func (e *Engine) checkUsable() error {
	if e.ctx.Err() == nil {
		return nil
	}
	return context.Cause(e.ctx)
}

// Flush makes every earlier commit durable.
func (e *Engine) Flush() error {
	if err := e.checkUsable(); err != nil {
		return err
	}
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return fmt.Errorf("flush: %w", err)
	}
	// Pebble retries a failed flush without end, so the wait also ends when the engine fails.
	select {
	case <-flushed:
	case <-e.ctx.Done():
	}
	return e.checkUsable()
}

// runSlice runs about a millisecond of background work.
func (e *Engine) runSlice(ctx context.Context, class admission.Class, work func() error) error {
	if err := errors.Join(ctx.Err(), e.checkUsable()); err != nil {
		return err
	}
	if e.options.Scheduler == nil {
		return work()
	}
	var workErr error
	if err := e.options.Scheduler.Run(ctx, class, func() { workErr = work() }); err != nil {
		return err
	}
	return workErr
}

// classifyError makes Pebble's corruption errors match ErrCorrupt.
func classifyError(err error) error {
	if err != nil && pebble.IsCorruptionError(err) && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	unownedSpanCheckInterval = time.Second
	unownedSpanRetryDelay    = 30 * time.Second
)

// unownedSpanCleaner empties the parts of the data keyspace that no replica, incoming snapshot or retained span
// covers. Nothing else would erase their records, or rebuild their damaged files, which stop the node's purge.
// It runs outside the loop.
type unownedSpanCleaner struct {
	config              *Config
	executor            *executor
	quarantineCopyCount *atomic.Int64
	// quarantined holds the intervals that are copied, and not cleared yet. Only run uses it.
	quarantined position.Set

	mutex     sync.Mutex
	requested position.Set
}

// requestClear empties the unowned parts of interval soon, even those without a readable record. It is thread-safe.
func (c *unownedSpanCleaner) requestClear(interval position.Interval) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requested.Add(interval)
}

func (c *unownedSpanCleaner) takeRequested() *position.Set {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	requested := c.requested
	c.requested = position.Set{}
	return &requested
}

func (c *unownedSpanCleaner) run() {
	// An earlier release can leave such records, by a recovery or by dropping the list of retained spans.
	unsearched := position.NewSet(position.All())
	for wakeup.Sleep(c.executor.ctx, unownedSpanCheckInterval) == nil {
		unsearched = c.clearUnownedParts(unsearched, false)
		for _, interval := range c.clearUnownedParts(c.takeRequested(), true).Intervals() {
			c.requestClear(interval)
		}
	}
}

// clearUnownedParts returns the parts of intervals that need another attempt.
func (c *unownedSpanCleaner) clearUnownedParts(intervals *position.Set, isRequested bool) (failed *position.Set) {
	failed = position.NewSet()
	if intervals.IsEmpty() {
		return failed
	}
	var lastErr error
	for _, span := range queryLoop(c.executor, func(l *loop) []*storage.UnownedSpan { return l.captureUnownedSpans(intervals) }) {
		err := c.clearSpan(span, isRequested)
		if err != nil {
			failed.Add(span.Interval)
		}
		if err != nil && !errors.Is(err, storage.ErrSpanChanged) {
			lastErr = fmt.Errorf("clear %v: %w", span.Span, err)
		}
	}
	if lastErr != nil && c.executor.ctx.Err() == nil {
		c.config.Logger.Warn("data that no replica owns is not erased yet", "error", lastErr)
		_ = wakeup.Sleep(c.executor.ctx, unownedSpanRetryDelay) // The caller checks the context.
	}
	return failed
}

func (c *unownedSpanCleaner) clearSpan(span *storage.UnownedSpan, isRequested bool) error {
	// A loop that has failed may lack a replica that the store holds.
	if c.executor.ctx.Err() != nil {
		return context.Cause(c.executor.ctx)
	}
	hasRecords, err := span.HasRecords()
	if err != nil || (!hasRecords && !isRequested) {
		return err
	}
	// Nothing tells whether another node has these records.
	if hasRecords && !c.quarantined.Covers(span.Interval) {
		c.quarantineCopyCount.Add(1)
		defer c.quarantineCopyCount.Add(-1)
		path, err := c.config.Engine.Quarantine(span.Span, fmt.Sprintf("unowned-%016x-%d", span.Interval.Start.Hash(), c.config.Hooks.Now().UnixNano()))
		if err != nil {
			return err
		}
		c.config.Logger.Error("records that no replica owns are kept", "path", path)
		c.quarantined.Add(span.Interval)
	}
	if err := span.Clear(); err != nil {
		return err
	}
	c.quarantined.Remove(span.Interval)
	return nil
}

// captureUnownedSpans returns the unowned parts of the data keyspace that overlap intervals.
func (l *loop) captureUnownedSpans(intervals *position.Set) (spans []*storage.UnownedSpan) {
	owned := collectIntervals(l.retained.listSpans())
	addOwned := func(span storage.Span) {
		if span.Keyspace == storage.KeyspaceData {
			owned.Add(span.Interval)
		}
	}
	for _, r := range l.replicas.ordered {
		addOwned(r.group.Span())
	}
	for _, span := range l.replicas.incoming {
		addOwned(span)
	}
	for _, interval := range owned.Complement(position.All()).Intervals() {
		if intervals.Overlaps(interval) {
			spans = append(spans, l.config.Engine.CaptureUnownedSpan(storage.Span{Keyspace: storage.KeyspaceData, Interval: interval}))
		}
	}
	return spans
}

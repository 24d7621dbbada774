package storage

import (
	"errors"
	"time"

	"github.com/telwick/telwick/position"
)

const (
	maintenanceInterval = time.Second
	rewriteRetryDelay   = 30 * time.Second
	// maxStaleAge bounds how long overwritten and deleted records stay on disk.
	maxStaleAge = 24 * time.Hour

	// rewriteBudget is the rate of rewriting, in bytes per second, that writes alone may cause:
	// about 3% of a core. A segment is rewritten when its stale share reaches writeRate /
	// rewriteBudget, within the following limits.
	rewriteBudget  = 5 << 20
	maxStaleShare  = 2.0
	minStaleShare  = 1.0 / 16
	idleStaleShare = 1.0 / 64
	// scanPaybackFactor is about how many times more it costs to rewrite a byte than to serve it
	// from a delta. A segment is rewritten once pages have spent that much on its delta.
	scanPaybackFactor = 3
)

// maintainer decides when to rewrite, and reclaims space.
type maintainer struct {
	engine *Engine
	// writeRate is a moving average of the bytes written per second.
	writeRate    float64
	sampleTime   time.Time
	sampledBytes int64
}

func (e *Engine) runMaintenance() {
	m := maintainer{engine: e, sampleTime: time.Now()}
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-e.ctx.Done():
			return
		}
		for hasRewritten := true; hasRewritten && e.checkUsable() == nil; {
			hasRewritten = m.runStep()
		}
	}
}

// runStep reclaims space, merges small segments and rewrites at most one. It reports whether it
// merged or rewrote any.
func (m *maintainer) runStep() bool {
	e := m.engine
	m.sampleWriteRate()
	err := e.mergeEmptySegments()
	if e.files.needsFlush(maxRetiredSegments * e.sizes.segment) {
		err = errors.Join(err, e.flushAndReleaseFiles())
	}
	m.logFailure("reclaiming storage space failed", errors.Join(err, e.files.removeUnreferenced()))

	hasMerged := m.mergeSmallSegments()
	s := m.pickSegment()
	return s != nil && m.checkRewrite(s.span, e.rewriteSegment(s)) || hasMerged
}

// checkRewrite reports whether a rewrite or a merge of span has made progress. After a failure, it
// delays the next attempt.
func (m *maintainer) checkRewrite(span Span, err error) bool {
	if err == nil || errors.Is(err, errSegmentChanged) {
		return true
	}
	e := m.engine
	m.logFailure("segment rewrite failed", err)
	for _, current := range e.listSegments(span) {
		current.retryTime = time.Now().Add(rewriteRetryDelay)
	}
	if unreadable, ok := errors.AsType[*unreadableError](err); ok && errors.Is(err, ErrCorrupt) {
		e.options.OnDamage(Span{Keyspace: span.Keyspace, Interval: unreadable.interval}, err)
	}
	return false
}

func (m *maintainer) logFailure(message string, err error) {
	if err != nil && m.engine.checkUsable() == nil {
		m.engine.options.Logger.Warn(message, "error", err)
	}
}

func (m *maintainer) sampleWriteRate() {
	const newSampleWeight = 0.75
	elapsed := time.Since(m.sampleTime)
	if elapsed < maintenanceInterval/2 {
		return
	}
	writtenBytes := m.engine.writtenBytes.Load()
	sample := float64(writtenBytes-m.sampledBytes) / elapsed.Seconds()
	// Refused writes must not look like idleness: every segment would become due, and the rewrites
	// would take turns with the compactions that the writes wait for.
	if sample > m.writeRate || !m.engine.isBackloggedBy(warningBacklogShare) {
		m.writeRate += newSampleWeight * (sample - m.writeRate)
	}
	m.sampleTime, m.sampledBytes = time.Now(), writtenBytes
}

// pickSegment returns the segment that is furthest past its threshold, or nil.
func (m *maintainer) pickSegment() (picked *segment) {
	const idleWriteRate = 1 << 10
	staleShare := min(max(m.writeRate/rewriteBudget, minStaleShare), maxStaleShare)
	if m.writeRate < idleWriteRate {
		staleShare = idleStaleShare
	}
	now, maxUrgency := time.Now(), 1.0
	for keyspace := range keyspaceCount {
		for _, s := range m.engine.listSegments(Span{Keyspace: keyspace, Interval: position.All()}) {
			if urgency := m.computeUrgency(s, staleShare, now); urgency >= maxUrgency {
				picked, maxUrgency = s, urgency
			}
		}
	}
	return picked
}

// computeUrgency returns at least 1 if s is due for a rewrite.
func (m *maintainer) computeUrgency(s *segment, staleShare float64, now time.Time) float64 {
	staleBytes := float64(s.computeStaleBytes())
	if staleBytes == 0 && s.frozen == nil || now.Before(s.retryTime) {
		return 0
	}
	if s.dirtyTime.IsZero() {
		s.dirtyTime = now
	}
	if s.frozen != nil || now.Sub(s.dirtyTime) >= maxStaleAge {
		return 1
	}
	// The floors keep small segments from being rewritten after every few writes.
	if staleBytes < float64(m.engine.sizes.minRewrite) {
		return 0
	}
	writeUrgency := staleBytes / (staleShare * max(float64(s.fileBytes), staleShare*float64(m.engine.sizes.segment)))
	scanUrgency := float64(s.scannedBytes.Load()) / (scanPaybackFactor * (float64(s.fileBytes) + staleBytes))
	return max(writeUrgency, scanUrgency)
}

package storage

import (
	"errors"
	"time"
)

const (
	maintenanceInterval = time.Second
	rewriteRetryDelay   = 30 * time.Second
	// maxEpochDuration bounds the time for which the rows that rewrites have merged stay in Pebble.
	maxEpochDuration = 2 * time.Hour
)

// maintainer decides when to rewrite, and reclaims space.
type maintainer struct {
	engine *Engine
	// writeRate is a moving average of the bytes written per second.
	writeRate    float64
	sampleTime   time.Time
	sampledBytes int64
	// The current epoch started at epochStartTime, after commits of epochStartBytes.
	epochStartTime  time.Time
	epochStartBytes int64
	// The rows of the epochs before droppedEpochLimit are deleted.
	droppedEpochLimit uint64
	// hasDeletedRows means that a flush may have made range deletions durable since compactDeletedRows.
	hasDeletedRows bool
	space          diskSpace
}

func (e *Engine) runMaintenance() {
	m := maintainer{engine: e, sampleTime: time.Now(), epochStartTime: time.Now()}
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
	m.space = e.options.measureSpace()
	e.isSpaceLow.Store(m.space.isLow())
	e.purger.finishFinalPurge()
	err := errors.Join(e.purger.advanceSchedule(), e.mergeEmptySegments(), m.maintainEpochs(), e.purger.eraseExpiredEpochs(m.droppedEpochLimit))
	maxRetiredBytes := maxRetiredSegments * e.sizes.segment
	if m.space.isLow() {
		maxRetiredBytes = 0
	}
	if e.files.needsFlush(maxRetiredBytes, min(maxRetiredAge, e.options.GetPurgeAfter()/12)) {
		err, m.hasDeletedRows = errors.Join(err, e.flushAndReleaseFiles()), true
	}
	if m.hasDeletedRows && (m.space.isLow() || m.writeRate < idleWriteRate) {
		compactionErr := e.compactDeletedRows()
		err, m.hasDeletedRows = errors.Join(err, compactionErr), compactionErr != nil
	}
	e.logFailure("reclaiming storage space failed", errors.Join(err, e.files.removeUnreferenced()))

	hasMerged := m.mergeSmallSegments()
	policy := e.computePolicy(m.writeRate)
	policy.expired = e.purger.schedule.Expired
	s := policy.pickSegment()
	return s != nil && m.checkRewrite(s.span, e.rewriteSegment(s)) || hasMerged
}

// maintainEpochs drops unused epochs, and ends the current one if it is due.
func (m *maintainer) maintainEpochs() error {
	e := m.engine
	limit, err := e.dropUnusedEpochs(m.droppedEpochLimit)
	if limit > m.droppedEpochLimit && err == nil {
		// Pebble frees the tables only after a flush of the deletion.
		m.hasDeletedRows = true
		m.droppedEpochLimit, err = limit, e.flushAndReleaseFiles()
	}
	committedBytes := e.health.committedBytes.Load()
	size := committedBytes - m.epochStartBytes
	epochBytes := min(e.computePolicy(m.writeRate).epochBytes, max(m.space.freeBytes/epochsPerFreeSpace, e.sizes.memtable))
	// An idle store ends its epoch early, to free the rows that rewrites have merged.
	isDue := size >= epochBytes || size >= e.sizes.memtable && m.writeRate < idleWriteRate ||
		size > 0 && time.Since(m.epochStartTime) >= maxEpochDuration || e.hasActiveDeltaBefore(e.purger.schedule.Sealed.Epoch)
	if err != nil || !isDue || e.getCurrentEpoch()-e.findOldestEpoch() >= maxEpochAge {
		return err
	}
	m.epochStartTime, m.epochStartBytes = time.Now(), committedBytes
	return e.startEpoch()
}

// checkRewrite reports whether a rewrite or a merge of span has made progress. After a failure, it
// delays the next attempt.
func (m *maintainer) checkRewrite(span Span, err error) bool {
	if err == nil || errors.Is(err, errSegmentChanged) {
		return true
	}
	e := m.engine
	e.logFailure("segment rewrite failed", err)
	retryDelay := rewriteRetryDelay
	if m.space.isLow() {
		retryDelay = maintenanceInterval // Another rewrite may free the space that this one lacked.
	}
	for _, current := range e.listSegments(span) {
		current.retryTime = time.Now().Add(retryDelay)
	}
	if unreadable, ok := errors.AsType[*unreadableError](err); ok && errors.Is(err, ErrCorrupt) {
		e.options.OnDamage(Span{Keyspace: span.Keyspace, Interval: unreadable.interval}, err)
	}
	return false
}

func (m *maintainer) sampleWriteRate() {
	const newSampleWeight = 0.75
	elapsed := time.Since(m.sampleTime)
	if elapsed < maintenanceInterval/2 {
		return
	}
	writtenBytes := m.engine.writtenBytes.Load()
	m.writeRate += newSampleWeight * (float64(writtenBytes-m.sampledBytes)/elapsed.Seconds() - m.writeRate)
	m.sampleTime, m.sampledBytes = time.Now(), writtenBytes
}

package storage

import (
	"errors"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/internal/storage/compaction"
	"github.com/telwick/telwick/internal/storage/deltastore"
)

const (
	maintenanceInterval = time.Second
	rewriteRetryDelay   = 30 * time.Second
	// The maintainer flushes, so that it can remove retired files, at this age or 1/retiredSizeDivisor of all files.
	maxRetiredAge      = 30 * time.Second
	retiredSizeDivisor = 48
	// Under heavy writes, the files may also reach the writes of this time, so that few flushes are early.
	retiredWriteSeconds = 10
	// stopEpochAge is never reached, so late rewrites slow writes and never stop them.
	stopEpochAge = compaction.MaxEpochAge + 4
)

// maintainer measures the store, carries out the decisions of the compaction policy, and reclaims
// space. One goroutine owns it.
type maintainer struct {
	options   *Options
	sizes     compaction.Sizes
	deltas    *deltastore.Store
	files     *blockfile.Set
	table     *segmentTable
	compactor *compactor
	ingester  *ingester
	purger    *purger

	space compaction.DiskSpace
	// writeRate is a moving average of the bytes written per second.
	writeRate    float64
	sampleTime   time.Time
	sampledBytes int64
	// The current epoch started at epochStartTime, after commits of epochStartBytes.
	epochStartTime  time.Time
	epochStartBytes int64
	// The rows of the epochs before droppedEpochLimit are deleted.
	droppedEpochLimit deltastore.Epoch
	// hasDeletedRows means that a flush may have made range deletions durable since their last compaction.
	hasDeletedRows bool
}

func (m *maintainer) run() {
	m.sampleTime, m.epochStartTime = time.Now(), time.Now()
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-m.deltas.Context().Done():
			return
		}
		for hasProgressed := true; hasProgressed && m.deltas.Err() == nil; {
			hasProgressed = m.runStep()
		}
	}
}

// runStep reclaims space, merges small segments and rewrites at most one. It reports whether it
// merged or rewrote any.
func (m *maintainer) runStep() bool {
	m.sampleWriteRate()
	m.space = m.options.measureSpace()
	m.table.isSpaceLow.Store(m.space.IsLow())
	m.purger.finishFinalPurge()
	m.deltas.LogFailure("reclaiming storage space failed", errors.Join(
		m.purger.advanceSchedule(), m.table.mergeEmptySegments(), m.maintainEpochs(),
	))
	m.deltas.LogFailure("reclaiming storage space failed", m.freeFiles())
	hasMerged := m.mergeSmallSegments()
	return m.rewriteDueSegment() || hasMerged || m.convertLoadedSegment()
}

// computePolicy returns the policy for the store as it is, and the segments that its indexes refer to.
func (m *maintainer) computePolicy() (*compaction.Policy, []*segment) {
	segments := slices.Concat(m.table.listKeyspace(KeyspaceSystem), m.table.listKeyspace(KeyspaceData))
	return compaction.NewPolicy(compaction.State{
		Now: time.Now(), Sizes: m.sizes, Space: m.space, WriteRate: m.writeRate,
		MinEpochBytes: m.options.Hooks.GetSize(testhook.EpochSize, compaction.MinEpochMemtables*m.sizes.Memtable),
		CurrentEpoch:  uint64(m.deltas.GetCurrentEpoch()), Expired: m.purger.schedule.Expired, Segments: describeSegments(segments),
	}), segments
}

// maintainEpochs drops unused epochs, and ends the current one if it is due.
func (m *maintainer) maintainEpochs() error {
	limit, err := m.table.dropUnusedEpochs(m.droppedEpochLimit)
	if limit > m.droppedEpochLimit && err == nil {
		// Pebble frees the tables only after a flush of the deletion.
		m.hasDeletedRows = true
		m.droppedEpochLimit, err = limit, m.table.flushAndReleaseFiles()
	}
	policy, _ := m.computePolicy()
	m.deltas.Backlog.SetRewriteLevel(admission.ScaleBacklog(float64(policy.ComputeRewriteLag()), compaction.SlowEpochAge, stopEpochAge))
	committedBytes := m.deltas.Backlog.GetCommittedBytes()
	isSealed := m.table.findMinEpoch((*segment).getActiveEpoch) < deltastore.Epoch(m.purger.schedule.Sealed.Epoch)
	isDue := isSealed || policy.IsEpochFull(committedBytes-m.epochStartBytes, time.Since(m.epochStartTime))
	if err != nil || !isDue || !policy.CanEndEpoch() {
		return err
	}
	m.epochStartTime, m.epochStartBytes = time.Now(), committedBytes
	return m.compactor.startEpoch()
}

// freeFiles removes the tables and block files that hold nothing in use.
func (m *maintainer) freeFiles() error {
	err := m.purger.eraseExpiredEpochs(m.droppedEpochLimit)
	maxRetiredBytes := max(m.table.sumFileSizes()/retiredSizeDivisor, int64(m.writeRate*retiredWriteSeconds), m.sizes.Memtable)
	if m.space.IsLow() {
		maxRetiredBytes = 0
	}
	if m.table.retired.exceedLimits(maxRetiredBytes, min(maxRetiredAge, m.options.GetPurgeAfter()/12)) {
		err, m.hasDeletedRows = errors.Join(err, m.table.flushAndReleaseFiles()), true
	}
	if m.hasDeletedRows && (m.space.IsLow() || compaction.IsIdle(m.writeRate)) {
		compactionErr := m.deltas.CompactDeletedRows()
		err, m.hasDeletedRows = errors.Join(err, compactionErr), compactionErr != nil
	}
	return errors.Join(err, m.files.RemoveUnreferenced())
}

// mergeSmallSegments joins the small files that runs leave, and reports whether it joined any.
func (m *maintainer) mergeSmallSegments() (hasMerged bool) {
	m.ingester.unmergedCount.Store(0)
	segments := m.table.listKeyspace(KeyspaceData)
	for _, merge := range compaction.PlanMerges(describeSegments(segments), m.sizes, time.Now()) {
		sources := segments[merge.First:merge.Limit]
		hasMerged = m.checkRewrite(joinSpans(sources), m.compactor.mergeSegments(sources)) || hasMerged
	}
	return hasMerged
}

func (m *maintainer) rewriteDueSegment() (hasRewritten bool) {
	policy, segments := m.computePolicy()
	index, isFound := policy.PickSegment()
	return isFound && m.checkRewrite(segments[index].span, m.compactor.rewriteSegment(segments[index]))
}

// checkRewrite reports whether a rewrite or a merge of span has made progress. After a failure, it
// delays the next attempt.
func (m *maintainer) checkRewrite(span Span, err error) bool {
	if err == nil || errors.Is(err, errSegmentChanged) {
		return true
	}
	m.deltas.LogFailure("segment rewrite failed", err)
	retryDelay := rewriteRetryDelay
	if m.space.IsLow() {
		retryDelay = maintenanceInterval // Another rewrite may free the space that this one lacked.
	}
	for _, current := range m.table.listSegments(span) {
		current.retryTime = time.Now().Add(retryDelay)
	}
	if unreadable, ok := errors.AsType[*unreadableError](err); ok && errors.Is(err, ErrCorrupt) {
		m.options.OnCorruption(Span{Keyspace: span.Keyspace, Interval: unreadable.interval}, err)
	}
	return false
}

func (m *maintainer) sampleWriteRate() {
	const newSampleWeight = 0.75
	elapsed := time.Since(m.sampleTime)
	if elapsed < maintenanceInterval/2 {
		return
	}
	writtenBytes := m.table.writtenBytes.Load()
	m.writeRate += newSampleWeight * (float64(writtenBytes-m.sampledBytes)/elapsed.Seconds() - m.writeRate)
	m.sampleTime, m.sampledBytes = time.Now(), writtenBytes
}

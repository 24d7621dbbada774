package storage

import (
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/storage/deltastore"
)

const (
	// maxSuspension covers the restart of a machine.
	maxSuspension     = 5 * time.Minute
	maxSuspendedCount = 8
)

// stagingArea holds the snapshots whose transfer was interrupted. It is safe for concurrent use.
type stagingArea struct {
	table *segmentTable
	// onDiscard is called before a snapshot's records are deleted, and before a suspended one stops counting for isEmpty.
	onDiscard func()

	mutex sync.Mutex
	// suspended is in order of suspension.
	suspended []suspendedSnapshot
}

type suspendedSnapshot struct {
	*Staged
	suspensionTime time.Time
}

// StageSnapshot returns the suspended snapshot of span, or else an empty one. The caller ends its use
// with Suspend, Discard or Replace. Other snapshots that overlap span precede a split, and are discarded.
func (e *Engine) StageSnapshot(span Span) *Staged {
	// Maintenance may never see a snapshot that is resumed at once.
	e.staging.discardExpired(e.options.Hooks.Now(), e.options.GetPurgeAfter())
	e.staging.discardMatches(func(_ int, s suspendedSnapshot) bool {
		return s.span != span && s.span.Keyspace == span.Keyspace && !s.span.Interval.Intersect(span.Interval).IsEmpty()
	})
	staged := &Staged{area: e.staging, span: span}
	for _, s := range e.staging.takeMatches(func(_ int, s suspendedSnapshot) bool { return s.span == span }) {
		staged.Discard()
		staged, s.hasBase = s, false
	}
	return staged
}

// EstimateSuspendedSize returns about the disk space of the suspended snapshot of span, or 0.
func (e *Engine) EstimateSuspendedSize(span Span) (size int64) {
	e.staging.mutex.Lock()
	defer e.staging.mutex.Unlock()
	for _, s := range e.staging.suspended {
		if s.span == span {
			size = estimateStoredSize(s.segments, span.Interval)
		}
	}
	return size
}

// DiscardSuspendedSnapshots frees what interrupted transfers have left.
func (e *Engine) DiscardSuspendedSnapshots() {
	e.staging.discardMatches(func(int, suspendedSnapshot) bool { return true })
}

// load suspends the snapshots that were being received when the store was last open.
func (a *stagingArea) load() error {
	var invalid []*Staged
	err := a.table.deltas.VisitStaged(func(generation deltastore.Generation, value []byte) {
		s := &Staged{area: a, generation: generation}
		if s.decode(value) == nil {
			a.add(s)
		} else {
			invalid = append(invalid, s)
		}
	})
	for _, s := range invalid {
		s.Discard()
	}
	return err
}

func (a *stagingArea) add(s *Staged) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.suspended = append(a.suspended, suspendedSnapshot{s, time.Now()})
}

// takeMatches removes and returns the snapshots that match. isMatch also gets the number of later ones.
func (a *stagingArea) takeMatches(isMatch func(laterCount int, s suspendedSnapshot) bool) (matches []*Staged) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index, s := range a.suspended {
		if isMatch(len(a.suspended)-1-index, s) {
			matches = append(matches, s.Staged)
		}
	}
	a.suspended = slices.DeleteFunc(a.suspended, func(s suspendedSnapshot) bool { return slices.Contains(matches, s.Staged) })
	return matches
}

func (a *stagingArea) isEmpty() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.suspended) == 0
}

func (a *stagingArea) discardMatches(isMatch func(laterCount int, s suspendedSnapshot) bool) {
	matches := a.takeMatches(func(laterCount int, s suspendedSnapshot) bool {
		isDiscarded := isMatch(laterCount, s)
		if isDiscarded {
			a.onDiscard()
		}
		return isDiscarded
	})
	for _, s := range matches {
		s.Discard()
	}
}

// discardExpired frees the snapshots that no transfer has resumed, those whose values a purge could
// otherwise not remove within purgeAfter, and all while disk space is low. now is on the wall clock.
func (a *stagingArea) discardExpired(now time.Time, purgeAfter time.Duration) {
	a.discardMatches(func(laterCount int, s suspendedSnapshot) bool {
		isExpired := time.Since(s.suspensionTime) >= maxSuspension || now.Sub(s.startTime).Abs() >= purgeAfter/3
		return isExpired || laterCount >= maxSuspendedCount || a.table.isSpaceLow.Load()
	})
}

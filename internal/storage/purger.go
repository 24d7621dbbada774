package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/storage/compaction"
	"github.com/telwick/telwick/position"
)

const (
	defaultPurgeAfter = 24 * time.Hour
	// finalPurgeTimeout bounds IsPurgingLastRecords, so that a failing disk cannot block a decommission.
	finalPurgeTimeout = 30 * time.Second
)

// WriteAheadLog is the log in front of the store, which is purged on the store's schedule.
// Its methods must be thread-safe and must not block.
type WriteAheadLog interface {
	// SealSegments starts to direct writes to new files, and returns the last sequence of the others.
	SealSegments() (sequence uint64)
	// ExpireSegments starts to remove the files up to expiredSequence. Both arguments are 0 or
	// results of SealSegments, perhaps from before a restart.
	ExpireSegments(expiredSequence, sealedSequence uint64)
	HasExpiredSegments() bool
}

type absentLog struct{}

func (absentLog) SealSegments() uint64       { return 0 }
func (absentLog) ExpireSegments(_, _ uint64) {}
func (absentLog) HasExpiredSegments() bool   { return false }

// purger follows the purge schedule. The maintenance goroutine owns all but finalPurge.
type purger struct {
	engine   *Engine
	schedule compaction.PurgeSchedule
	openTime time.Time
	// hasSealed is true once this opening has sealed a window.
	hasSealed bool
	// Pebble has no table with rows of an epoch before erasedEpochLimit.
	erasedEpochLimit uint64
	eraseRetryTime   time.Time
	// finalPurge is set when a span loses all its records, until the store proves to have others or is
	// purged. startedFinalPurge is its value when the store was last found empty.
	finalPurge        atomic.Pointer[finalPurge]
	startedFinalPurge *finalPurge
}

type finalPurge struct{ requestTime time.Time }

// load reads the schedule, or durably starts one.
func (p *purger) load() error {
	e := p.engine
	p.openTime = time.Now()
	err := e.visitPrefix(prefixPurgeSchedule, pebble.IterOptions{}, func(_, value []byte) error {
		if _, err := binary.Decode(value, binary.LittleEndian, &p.schedule); err != nil {
			return fmt.Errorf("%w: purge schedule: %w", ErrCorrupt, err)
		}
		return nil
	})
	e.options.Log.ExpireSegments(p.schedule.Expired.LogSequence, p.schedule.Sealed.LogSequence)
	if err != nil || p.schedule != (compaction.PurgeSchedule{}) {
		return err
	}
	return p.storeSchedule(compaction.NewPurgeSchedule(e.options.Hooks.Now()))
}

func (p *purger) storeSchedule(schedule compaction.PurgeSchedule) error {
	e := p.engine
	p.schedule = schedule
	e.options.Log.ExpireSegments(schedule.Expired.LogSequence, schedule.Sealed.LogSequence)
	value, err := binary.Append(nil, binary.LittleEndian, schedule)
	writes := e.db.NewBatch()
	release := acquireLock(e.commitLock)
	err = errors.Join(err, writes.Set([]byte{prefixPurgeSchedule}, value, nil), e.commit(writes))
	release()
	return errors.Join(err, e.Flush())
}

// advanceSchedule seals and expires the windows that are due: all of them if the store has lost its
// last record, as that of a decommissioned node has.
func (p *purger) advanceSchedule() error {
	e := p.engine
	schedule, now, purgeAfter := p.schedule, e.options.Hooks.Now(), e.options.GetPurgeAfter()
	isReplaying := time.Since(p.openTime) < compaction.ComputeReplayDuration(purgeAfter)
	isSealDue := schedule.IsSealDue(now, purgeAfter) && (!isReplaying || !p.hasSealed)
	if p.startFinalPurge() {
		isSealDue, purgeAfter = true, 0
	}
	schedule.ExpireIfDue(now, purgeAfter)
	if isSealDue {
		// maintainEpochs starts the epoch.
		mark := compaction.PurgeMark{Epoch: e.getCurrentEpoch() + 1, FileNumber: e.files.getLastNumber(), LogSequence: e.options.Log.SealSegments()}
		schedule.Seal(mark, now, isReplaying)
		schedule.ExpireIfDue(now, purgeAfter)
		p.hasSealed = true
	}
	if schedule == p.schedule {
		return nil
	}
	return p.storeSchedule(schedule)
}

// startFinalPurge reports whether the data keyspace has become empty since the last call.
func (p *purger) startFinalPurge() bool {
	request := p.finalPurge.Load()
	if request == nil || request == p.startedFinalPurge {
		return false
	}
	if !areEmpty(p.engine.listSegments(Span{Keyspace: KeyspaceData, Interval: position.All()})) {
		p.finalPurge.CompareAndSwap(request, nil)
		return false
	}
	p.startedFinalPurge = request
	return true
}

// eraseExpiredEpochs removes the tables of the expired epochs before droppedEpochLimit. Pebble frees
// most deleted tables by itself, but promises no time, and keeps the small ones.
func (p *purger) eraseExpiredEpochs(droppedEpochLimit uint64) error {
	e, limit := p.engine, min(droppedEpochLimit, p.schedule.Expired.Epoch)
	if limit <= p.erasedEpochLimit || time.Now().Before(p.eraseRetryTime) {
		return nil
	}
	if err := e.compactEpochs(0, limit); err != nil {
		p.eraseRetryTime = time.Now().Add(rewriteRetryDelay)
		return err
	}
	p.erasedEpochLimit = limit
	return nil
}

// finishFinalPurge ends a final purge of which nothing remains to remove.
func (p *purger) finishFinalPurge() {
	if p.erasedEpochLimit == p.schedule.Expired.Epoch && !p.engine.options.Log.HasExpiredSegments() {
		p.finalPurge.CompareAndSwap(p.startedFinalPurge, nil)
	}
}

// IsPurgingLastRecords reports whether the store may have just lost the last record of the data
// keyspace, and its files or the log's still hold values.
func (e *Engine) IsPurgingLastRecords() bool {
	request := e.purger.finalPurge.Load()
	return request != nil && time.Since(request.requestTime) < finalPurgeTimeout
}

func areEmpty(segments []*segment) bool {
	return !slices.ContainsFunc(segments, func(s *segment) bool { return !s.isEmpty() })
}

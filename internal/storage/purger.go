package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/internal/storage/compaction"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/position"
)

const defaultPurgeAfter = 24 * time.Hour

// WriteAheadLog is the log in front of the store, which is purged on the store's schedule.
// Its methods must be thread-safe and must not block.
type WriteAheadLog interface {
	// SealFiles starts to direct writes to new files, and returns the last sequence of the others.
	SealFiles() (sequence uint64)
	// ExpireFiles starts to remove the files up to expiredSequence. Both arguments are 0 or
	// results of SealFiles, perhaps from before a restart.
	ExpireFiles(expiredSequence, sealedSequence uint64)
	HasExpiredFiles() bool
}

type absentLog struct{}

func (absentLog) SealFiles() uint64       { return 0 }
func (absentLog) ExpireFiles(_, _ uint64) {}
func (absentLog) HasExpiredFiles() bool   { return false }

// purger follows the purge schedule. The maintenance goroutine owns all but the atomic fields.
type purger struct {
	deltas        *deltastore.Store
	files         *blockfile.Set
	table         *segmentTable
	reader        *recordReader
	staging       *stagingArea
	log           WriteAheadLog
	getTime       func() time.Time
	getPurgeAfter func() time.Duration

	schedule compaction.PurgeSchedule
	openTime time.Time
	// sealTime is zero until this opening has sealed a window.
	sealTime   time.Time
	writeTimes oldestWriteTime
	// Pebble has no table with rows of an epoch before erasedEpochLimit.
	erasedEpochLimit deltastore.Epoch
	// Pebble has no metadata that was replaced before the window with this last epoch expired.
	erasedMetadataEpoch deltastore.Epoch
	eraseRetryTime      time.Time
	// finalPurge is set when a span loses all its records, and when an existing store is opened, until the
	// store is purged. startedFinalPurge is its value when the store was last found empty.
	finalPurge        atomic.Pointer[finalPurge]
	startedFinalPurge *finalPurge
}

type finalPurge struct {
	// isDeferred means that the store may have records, so that the purge waits for the next request.
	isDeferred bool
}

// load reads the schedule, or durably starts one.
func (p *purger) load() error {
	stored, err := p.deltas.ReadPurgeSchedule()
	if err != nil {
		return err
	}
	if stored == nil {
		return p.storeSchedule(compaction.NewPurgeSchedule(p.getTime()))
	}
	if _, err := binary.Decode(stored, binary.LittleEndian, &p.schedule); err != nil {
		return fmt.Errorf("%w: purge schedule: %w", ErrCorrupt, err)
	}
	p.finalPurge.Store(&finalPurge{isDeferred: true})
	p.log.ExpireFiles(p.schedule.Expired.LogSequence, p.schedule.Sealed.LogSequence)
	return nil
}

func (p *purger) storeSchedule(schedule compaction.PurgeSchedule) error {
	value, err := binary.Append(nil, binary.LittleEndian, schedule)
	if err != nil {
		return err
	}
	p.schedule = schedule
	p.log.ExpireFiles(schedule.Expired.LogSequence, schedule.Sealed.LogSequence)
	writes := p.deltas.NewBatch()
	writes.SetPurgeSchedule(value)
	return errors.Join(writes.LockAndCommit(), p.deltas.Flush())
}

// advanceSchedule seals and expires the windows that are due: all of them if the store has lost its
// last record, as that of a decommissioned node has.
func (p *purger) advanceSchedule() error {
	schedule, now, purgeAfter := p.schedule, p.getTime(), p.getPurgeAfter()
	isReplaying := time.Since(p.openTime) < compaction.ComputeReplayDuration(purgeAfter)
	// The writes that were in flight at a seal are slightly late, and not worth a flush of the schedule.
	if writeTime := p.writeTimes.takeTime(); isEarlierTime(writeTime, schedule.ActiveStart-maintenanceInterval.Milliseconds()) {
		schedule.ActiveStart = writeTime
	}
	canSeal := p.sealTime.IsZero() || (!isReplaying && time.Since(p.sealTime) >= compaction.ComputeMinSealInterval(purgeAfter))
	isSealDue := canSeal && schedule.IsSealDue(now, purgeAfter)
	p.staging.discardExpired(now, purgeAfter)
	if p.startFinalPurge() {
		isSealDue, purgeAfter = true, 0
	}
	schedule.ExpireIfDue(now, purgeAfter)
	if isSealDue {
		// The maintainer starts the epoch.
		mark := compaction.PurgeMark{Epoch: uint64(p.deltas.GetCurrentEpoch() + 1), FileNumber: p.files.GetLastNumber(), LogSequence: p.log.SealFiles()}
		schedule.Seal(mark, now, isReplaying)
		schedule.ExpireIfDue(now, purgeAfter)
		p.sealTime = time.Now()
	}
	if schedule == p.schedule {
		return nil
	}
	return p.storeSchedule(schedule)
}

// startFinalPurge reports whether the data keyspace has become empty since the last call.
func (p *purger) startFinalPurge() bool {
	request := p.finalPurge.Load()
	if request == nil || request.isDeferred || request == p.startedFinalPurge {
		return false
	}
	// The statistics of a cut segment cannot tell.
	if !p.reader.isEmpty(Span{Keyspace: KeyspaceData, Interval: position.All()}) {
		p.finalPurge.CompareAndSwap(request, &finalPurge{isDeferred: true})
		return false
	}
	p.startedFinalPurge = request
	return true
}

// eraseExpiredEpochs removes the tables of the expired epochs before droppedEpochLimit. Pebble frees
// most deleted tables by itself, but promises no time, and keeps the small ones.
func (p *purger) eraseExpiredEpochs(droppedEpochLimit deltastore.Epoch) error {
	limit := min(droppedEpochLimit, deltastore.Epoch(p.schedule.Expired.Epoch))
	if limit <= p.erasedEpochLimit || time.Now().Before(p.eraseRetryTime) {
		return nil
	}
	if err := errors.Join(p.table.flushAndReleaseFiles(), p.removeTablesBefore(limit)); err != nil {
		p.eraseRetryTime = time.Now().Add(rewriteRetryDelay)
		return err
	}
	p.erasedEpochLimit = limit
	return nil
}

// removeTablesBefore returns nil only if no table has a row of an epoch before limit. A flush keeps deleted rows for a pin,
// in one table with their deletion, and a compaction only moves a table that overlaps no other. A second deletion overlaps it.
func (p *purger) removeTablesBefore(limit deltastore.Epoch) error {
	for hasDeleted := false; ; hasDeleted = true {
		if err := p.deltas.CompactEpochs(0, limit); err != nil {
			return err
		}
		firstEpoch, err := p.deltas.FindFirstEpochInTables(limit)
		if err != nil || firstEpoch == limit {
			return err
		}
		if hasDeleted {
			return fmt.Errorf("a table still has rows of the expired epoch %d", firstEpoch)
		}
		if _, err := p.table.deleteUnusedEpochs(firstEpoch, 0); err != nil {
			return err
		}
	}
}

// eraseReplacedMetadata removes the former symbol tables of partitions when a window expires. It waits for no rewrite.
func (p *purger) eraseReplacedMetadata() error {
	epoch := deltastore.Epoch(p.schedule.Expired.Epoch)
	if epoch <= p.erasedMetadataEpoch || time.Now().Before(p.eraseRetryTime) {
		return nil
	}
	if err := p.deltas.CompactMetadata(); err != nil {
		p.eraseRetryTime = time.Now().Add(rewriteRetryDelay)
		return err
	}
	p.erasedMetadataEpoch = epoch
	return nil
}

// finishFinalPurge ends a final purge of which nothing remains to remove.
func (p *purger) finishFinalPurge() {
	expiredEpoch := deltastore.Epoch(p.schedule.Expired.Epoch)
	isErased := p.erasedEpochLimit == expiredEpoch && p.erasedMetadataEpoch == expiredEpoch && !p.deltas.HasFailedRemovals() && !p.files.HasFailedRemovals()
	if isErased && areEmpty(p.table.listKeyspace(KeyspaceData)) && !p.log.HasExpiredFiles() {
		p.finalPurge.CompareAndSwap(p.startedFinalPurge, nil)
	}
}

func (p *purger) requestFinalPurge() { p.finalPurge.Store(&finalPurge{}) }

func (p *purger) hasFinalPurge() bool {
	request := p.finalPurge.Load()
	return request != nil && !request.isDeferred
}

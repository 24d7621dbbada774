package copyjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	directionAdvice = "check that --endpoints is the source and --to the destination"
	overwriteAdvice = directionAdvice + "; --overwrite replaces what the destination has"
	// generationJitter separates the generations that two processes derive from the same locks.
	generationJitter = 1 << 32
)

// lockState is the part of a checkpoint that identifies its copy in the destination.
type lockState struct {
	// CopyID is the first generation, so a later copy has a higher one. It is 0 until that is chosen.
	CopyID uint64 `json:"copy_id,string"`
	// Generation is the last one that a process has chosen.
	Generation uint64 `json:"generation,string"`
	// PrecedesLocks is set while a checkpoint of a release without locks has not yet locked its destination.
	PrecedesLocks bool `json:"precedes_locks,omitempty"`
	// AssumedEmpty holds the intervals that had no records before they were locked, until they are seen to have none afterwards.
	AssumedEmpty []position.Interval `json:"assumed_empty,omitempty"`
}

// destinationLock takes and checks the lock of one process of a copy. The controller releases it.
type destinationLock struct {
	source        *kvclient.Client
	cluster       *kvclient.Client
	record        *writejob.Record
	state         *lockState
	options       CopyOptions
	destinationID string
	// held describes the lock of this process, without bounds. Its generation is 0 before the first attempt.
	held *pb.WriteLock
	// replaced holds, for each attempt until one succeeds, the locks that it may have replaced, except those that the copy held.
	replaced [][]*pb.WriteLock
	// isAdopted is true from the takeover of a copy without its checkpoint until the acquisition.
	isAdopted bool
}

func (c *copier) newDestinationLock(state *lockState, options CopyOptions) *destinationLock {
	held := &pb.WriteLock{
		State: pb.LockState_LOCK_STATE_HELD, JobName: cmp.Or(options.JobName, options.JobID, "copy"), SourceClusterId: c.scan.Checkpoint.ClusterID,
	}
	return &destinationLock{source: c.source, cluster: c.destination, record: c.record, state: state, options: options, destinationID: c.destinationID, held: held}
}

func (l *destinationLock) isOwn(lock *pb.WriteLock) bool {
	return lock.State != pb.LockState_LOCK_STATE_NONE && lock.CopyId == l.state.CopyID
}

// inspect returns the present locks, or the reason why the copy may not replace them. It changes nothing in the cluster.
func (l *destinationLock) inspect(ctx context.Context) ([]*pb.WriteLock, error) {
	isFailBack, err := l.checkSourceLocks(ctx)
	if err != nil {
		return nil, err
	}
	locks, isReadOnly, err := l.cluster.FetchLocks(ctx, l.options.Segment.Interval())
	if err != nil {
		return nil, fmt.Errorf("destination: %w", err)
	}
	if err := l.checkSuperseded(locks); err != nil {
		return nil, err
	}
	l.adoptPredecessor(locks)
	err = l.checkReplaceable(ctx, locks, isReadOnly)
	if err == nil && isFailBack && !isReadOnly {
		err = l.checkWritableOldCluster(locks)
	}
	if err == nil {
		err = l.checkOtherSegments(ctx)
	}
	isLeftOver := func(lock *pb.WriteLock) bool { return l.isOwn(lock) && lock.IsHeld() && l.held.Generation == 0 }
	if pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) && slices.ContainsFunc(locks, isLeftOver) {
		err = fmt.Errorf("%w\nAn earlier process of this copy still locks the destination; `telwick cluster unlock` ends that", err)
	}
	return locks, err
}

// adoptPredecessor continues the copy of the process that holds the segment in the job's record, unless `cluster unlock` or a later copy
// has ended it. So a named job needs no checkpoint for a takeover, and two processes that start together with one checkpoint are one copy.
func (l *destinationLock) adoptPredecessor(locks []*pb.WriteLock) {
	previous := l.record.GetState()
	if previous.GetCopyId() == 0 || l.held.Generation != 0 {
		return
	}
	// A loss of the destination's writes can bring back the held lock of a finished segment, in some of its partitions.
	isHeld := slices.ContainsFunc(locks, func(lock *pb.WriteLock) bool { return lock.CopyId == previous.CopyId && lock.IsHeld() })
	hasEnded := slices.ContainsFunc(locks, func(lock *pb.WriteLock) bool {
		mayContinue := lock.IsHeld() || (isHeld && lock.State == pb.LockState_LOCK_STATE_FINISHED)
		return lock.CopyId > previous.CopyId || (lock.CopyId == previous.CopyId && !mayContinue)
	})
	if l.state.CopyID == 0 && !l.state.PrecedesLocks && !hasEnded && (l.options.JobID != "" || !previous.HasVerifiedLock) {
		l.state.CopyID, l.isAdopted = previous.CopyId, true
	}
	switch {
	case l.state.CopyID != previous.CopyId:
	case previous.HasVerifiedLock: // The checkpoint may be from before that.
		l.state.AssumedEmpty = nil
	case l.isAdopted: // The locks show which intervals await their second check.
		unchecked := &position.Set{}
		for _, lock := range locks {
			if l.isOwn(lock) && !lock.MayHaveRecords {
				unchecked.Add(lock.Interval())
			}
		}
		l.state.AssumedEmpty = unchecked.Intervals()
	}
}

// isVerified reports whether a takeover keeps SegmentState.HasVerifiedLock.
func (l *destinationLock) isVerified() bool {
	previous := l.record.GetState()
	return previous.GetHasVerifiedLock() && previous.CopyId == l.state.CopyID && len(l.state.AssumedEmpty) == 0
}

func (l *destinationLock) checkReplaceable(ctx context.Context, locks []*pb.WriteLock, isReadOnly bool) error {
	assumedEmpty := position.NewSet(l.state.AssumedEmpty...)
	for _, lock := range locks {
		if err := l.checkHistory(lock); err != nil {
			return err
		}
		if l.mustBeEmpty(lock) {
			assumedEmpty.Add(lock.Interval())
		}
	}
	if isReadOnly && !l.options.LockOnly {
		return job.NewInputError("the destination is read-only: %s. To fail back, run this command with --lock-only, "+
			"set read-only off in the destination, and repeat it without that flag", directionAdvice)
	}
	l.state.AssumedEmpty = assumedEmpty.Intervals()
	if err := l.checkEmpty(ctx); err != nil {
		return err
	}
	return job.ProcessConcurrently(ctx, kvclient.DefaultWorkers, locks, l.checkSourceHistory)
}

// checkSuperseded fails if another process has changed the locks since this one chose its generation.
func (l *destinationLock) checkSuperseded(locks []*pb.WriteLock) error {
	for _, lock := range locks {
		switch {
		case l.held.Generation == 0 || !l.isOwn(lock):
		case lock.State == pb.LockState_LOCK_STATE_ABANDONED:
			return fmt.Errorf("%w: `telwick cluster unlock` has ended it", job.ErrSuperseded)
		case lock.Generation > l.held.Generation:
			return fmt.Errorf("%w: another process has taken it over", job.ErrSuperseded)
		}
	}
	return nil
}

// checkHistory refuses to replace lock because of who has written to its interval.
func (l *destinationLock) checkHistory(lock *pb.WriteLock) error {
	isModified := lock.State == pb.LockState_LOCK_STATE_MODIFIED
	switch {
	case l.isOwn(lock) && lock.State == pb.LockState_LOCK_STATE_ABANDONED:
		return job.NewInputError("`telwick cluster unlock` has ended this copy, so it cannot resume: start one with a new --checkpoint and --overwrite")
	case l.isOwn(lock) && isModified:
		return job.NewInputError("this copy has finished, and others have written to the destination since, so it cannot resume")
	case l.isOwn(lock):
	case lock.IsHeld():
		return job.NewInputError("the destination is locked by the job %q, which copies cluster %s: resume it with its own checkpoint or --job-id, "+
			"or end it with `telwick cluster unlock` on the destination", lock.JobName, lock.SourceClusterId)
	case l.state.CopyID != 0 && lock.CopyId > l.state.CopyID:
		return job.NewInputError("a later copy, the job %q, has written to the destination, so this one cannot resume: name a new --checkpoint", lock.JobName)
	case isModified && lock.SourceClusterId == l.held.SourceClusterId && !l.options.Overwrite:
		return job.NewInputError("others have written to the destination since the last copy from this source finished: %s", overwriteAdvice)
	}
	return nil
}

// mustBeEmpty reports whether the copy may replace lock only if its interval has no records.
func (l *destinationLock) mustBeEmpty(lock *pb.WriteLock) bool {
	if l.isOwn(lock) || (l.state.PrecedesLocks && lock.State == pb.LockState_LOCK_STATE_NONE) {
		return false
	}
	return l.needsEmptyDestination() || (!l.isFinishedCopyOfSource(lock) && !l.options.Overwrite)
}

func (l *destinationLock) mayHaveForeignWrites(lock *pb.WriteLock) bool {
	return !l.isOwn(lock) && !l.isFinishedCopyOfSource(lock)
}

func (l *destinationLock) isFinishedCopyOfSource(lock *pb.WriteLock) bool {
	return lock.State == pb.LockState_LOCK_STATE_FINISHED && lock.SourceClusterId == l.held.SourceClusterId
}

func (l *destinationLock) needsEmptyDestination() bool { return l.options.Follow && !l.options.Delete }

func (l *destinationLock) checkEmpty(ctx context.Context) error {
	if l.options.Overwrite && !l.needsEmptyDestination() {
		return nil
	}
	return job.ProcessConcurrently(ctx, kvclient.DefaultWorkers, l.state.AssumedEmpty, func(ctx context.Context, interval position.Interval) error {
		isEmpty, err := job.IsIntervalEmpty(ctx, l.cluster, interval)
		switch {
		case err != nil:
			return fmt.Errorf("destination: %w", err)
		case isEmpty:
			return nil
		case l.needsEmptyDestination():
			return job.NewInputError("--follow removes the keys that the source lacks, so a destination that has records needs --delete, " +
				"and --overwrite unless only a copy from this source has written them")
		}
		return job.NewInputError("the destination has records that no finished copy from this source has written: %s", overwriteAdvice)
	})
}

// listForeignIntervals returns where locks do not show that only this copy has written since it began.
func (l *destinationLock) listForeignIntervals(locks []*pb.WriteLock) (intervals []position.Interval) {
	for _, lock := range locks {
		if !l.isOwn(lock) {
			intervals = append(intervals, lock.Interval())
		}
	}
	return intervals
}

// chooseGeneration picks one above those of locks and of the predecessor. The clock keeps it unique after a restore of both the destination and the checkpoint.
func (l *destinationLock) chooseGeneration(locks []*pb.WriteLock) {
	generation := max(l.state.Generation, l.record.GetUnfinishedState().GetLockGeneration(), uint64(time.Now().UnixNano()))
	for _, lock := range locks {
		generation = max(generation, lock.Generation)
	}
	l.state.Generation = generation + 1 + rand.Uint64N(generationJitter)
	l.state.CopyID = cmp.Or(l.state.CopyID, l.state.Generation)
	l.held.CopyId, l.held.Generation = l.state.CopyID, l.state.Generation
}

// divideAtFirstLock orders a change of locks, so that the first one decides between two copies that start together.
func divideAtFirstLock(locks []*pb.WriteLock) [2][]*pb.WriteLock {
	return [2][]*pb.WriteLock{locks[:1], locks[1:]}
}

// acquire replaces the result of inspect with the chosen generation. It returns ErrConditionFailed if a lock has changed since.
func (l *destinationLock) acquire(ctx context.Context, locks []*pb.WriteLock, seen *watermark.Set) error {
	l.replaced = append(l.replaced, slices.DeleteFunc(slices.Clone(locks), func(lock *pb.WriteLock) bool { return l.isOwn(lock) && lock.IsHeld() }))
	assumedEmpty := position.NewSet(l.state.AssumedEmpty...)
	markChecked := func(held *pb.WriteLock) { held.MayHaveRecords = !assumedEmpty.Overlaps(held.Interval()) }
	for _, part := range divideAtFirstLock(locks) {
		if err := l.replaceLocks(ctx, part, seen, markChecked); err != nil {
			return fmt.Errorf("lock the destination: %w", err)
		}
	}
	if err := l.checkEmpty(ctx); err != nil {
		return err
	}
	l.state.PrecedesLocks, l.state.AssumedEmpty, l.replaced, l.isAdopted = false, nil, nil, false
	return l.record.Update(ctx, func(state *pb.SegmentState) { state.HasVerifiedLock = true })
}

// undoAcquisition gives back what a copy has locked before it was refused, which can happen only if the destination changed meanwhile.
func (l *destinationLock) undoAcquisition(ctx context.Context) error {
	if l.held.Generation == 0 {
		return nil
	}
	locks, _, err := l.cluster.FetchLocks(ctx, l.options.Segment.Interval())
	err = cmp.Or(err, l.checkSuperseded(locks))
	// Of two attempts to replace a lock, only the later one can have succeeded.
	for _, replaced := range slices.Backward(l.replaced) {
		if err != nil && !errors.Is(err, kvclient.ErrConditionFailed) {
			break
		}
		previous := map[*pb.WriteLock]*pb.WriteLock{}
		for _, lock := range replaced {
			previous[l.held.WithInterval(lock.Interval())] = lock
		}
		err = l.cluster.ReplaceLocks(ctx, slices.Collect(maps.Keys(previous)), func(taken *pb.WriteLock) *pb.WriteLock { return previous[taken] })
	}
	if errors.Is(err, kvclient.ErrConditionFailed) {
		return nil // The attempt had not taken that lock.
	}
	return err
}

// check returns the locks, or ErrSuperseded, or ErrConditionFailed if they have gone back to an earlier state.
func (l *destinationLock) check(ctx context.Context) ([]*pb.WriteLock, error) {
	locks, _, err := l.cluster.FetchLocks(ctx, l.options.Segment.Interval())
	if err != nil {
		return nil, fmt.Errorf("destination: %w", err)
	}
	if err := l.checkSuperseded(locks); err != nil {
		return nil, err
	}
	for _, lock := range locks {
		switch {
		case lock.Generation > l.held.Generation:
			return nil, fmt.Errorf("%w: the job %q has locked the destination since", job.ErrSuperseded, lock.JobName)
		case lock.Generation < l.held.Generation:
			return nil, fmt.Errorf("the destination has lost the lock of this copy: %w", kvclient.ErrConditionFailed)
		}
	}
	return locks, nil
}

// prepareRelease stores in the held lock what the copy has seen of the source, which the release keeps. cutOver is nil without --follow.
// It takes the next generation, so that no earlier request can replace that.
func (l *destinationLock) prepareRelease(ctx context.Context, seen *watermark.Set, cutOver *pb.CutOver, holdDigest uint64) error {
	locks, err := l.check(ctx)
	if err != nil {
		return err
	}
	l.held.Generation++
	return l.replaceLocks(ctx, locks, seen, func(held *pb.WriteLock) { held.CutOver, held.HoldDigest = cutOver, holdDigest })
}

package copyjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
)

const sourceRollbackAdvice = "The source may lack records that the destination has. Restore them, run `telwick cluster unlock` on the destination, " +
	"and then start a copy with a new --checkpoint and --overwrite."

// minStableDuration is the duration of a generation after which the count of repairs starts again.
const minStableDuration = 10 * time.Minute

// copyRun is one process of a copy. It takes a new generation of the lock after a recovery of the
// destination, or a write with an unknown outcome, so that no request from before can apply.
type copyRun struct {
	*copier
	checkpoint                        *copyCheckpoint
	lock                              *destinationLock
	sourceMonitor, destinationMonitor *continuity.Monitor
	// follower is nil unless the copy goes on after its pass.
	follower *follower
	// budget is nil unless deletions are limited.
	budget   *writejob.DeletionBudget
	saveLock chanlock.Lock
	// hasLostDeletions is true from a loss of the destination's writes until the record counts from zero.
	hasLostDeletions bool
	// isReleaseUnconfirmed is true from a failed check of a cut-over that has released the lock until undoRelease.
	isReleaseUnconfirmed bool
}

// run leaves the destination locked if it fails before the record has its finish.
func (r *copyRun) run(ctx context.Context) error {
	for repairCount := 0; repairCount < writejob.MaxRepairCount; repairCount++ {
		if err := r.lockDestination(ctx); r.canRepair(err) {
			continue // The count of deletions has found a recovery, possibly in another segment's part of a partition.
		} else if err != nil || r.options.LockOnly {
			return err
		}
		startTime := time.Now()
		err, saveErr := job.RunWithCheckpoints(ctx, r.runGeneration, func() error { return r.save(ctx) })
		if time.Since(startTime) > minStableDuration {
			repairCount = 0
		}
		if saveErr != nil {
			return saveErr
		}
		if r.isReleaseUnconfirmed {
			r.isReleaseUnconfirmed, err = false, errors.Join(err, r.undoRelease(ctx))
		}
		if errors.Is(err, kvclient.ErrPermissionDenied) || errors.Is(err, kvclient.ErrConditionFailed) || errors.Is(err, writejob.ErrForgotten) {
			err = cmp.Or(r.checkDestination(ctx), err) // It finds out why the destination has refused a request.
		}
		if errors.Is(err, job.ErrSuperseded) {
			return err
		}
		r.checkpoint.Copy.IsFinished = err == nil
		saveErr = r.save(ctx)
		if saveErr == nil && errors.Is(err, errCutOverAborted) {
			job.PrintNotice(r.options.Progress, "%v, so the copy goes on", err)
		} else if saveErr != nil || !r.canRepair(err) {
			return cmp.Or(saveErr, err)
		}
	}
	return fmt.Errorf("the destination was recovered, a write had an unknown outcome, or the cut-over was aborted, %d times in a row", writejob.MaxRepairCount)
}

// canRepair reports whether the process may go on after err under a new generation. Unlike an import, a copy
// may take over a record that has forgotten it, because the lock shows any successor.
func (r *copyRun) canRepair(err error) bool {
	return r.destinationMonitor.IsRecovery(err) || errors.Is(err, writejob.ErrForgotten) || writejob.NeedsNewAuthority(err) || errors.Is(err, errLevelRaised)
}

// lockDestination returns with the lock held, and with a checkpoint that repeats what the destination has lost.
func (r *copyRun) lockDestination(ctx context.Context) error {
	r.renewsHolds = r.destination.GetFeatureLevel() >= feature.Level3
	r.lock.held.RenewsHolds = r.renewsHolds
	err := r.tryLock(ctx, true)
	for attemptCount := 1; errors.Is(err, kvclient.ErrConditionFailed); attemptCount++ {
		if attemptCount == maxLockAttempts {
			return fmt.Errorf("the locks of the destination changed during each of %d attempts to take them", maxLockAttempts)
		}
		err = r.tryLock(ctx, false)
	}
	if writejob.IsRefusal(err) {
		return r.finishRefusal(ctx, err)
	}
	if err != nil {
		return err
	}
	for _, reconciler := range r.listReconcilers() {
		reconciler.Writer.Cluster.LockGeneration = r.lock.held.Generation
	}
	return r.save(ctx)
}

func (r *copyRun) listReconcilers() []*writejob.Reconciler {
	if r.follower == nil {
		return []*writejob.Reconciler{r.reconciler}
	}
	return []*writejob.Reconciler{r.reconciler, r.follower.reconciler}
}

// finishRefusal returns refusal, unless the process has only seen the writes of one that has taken over.
func (r *copyRun) finishRefusal(ctx context.Context, refusal error) error {
	if err := r.record.Inspect(ctx); errors.Is(err, job.ErrSuperseded) {
		return err
	}
	err := r.lock.undoAcquisition(ctx)
	if errors.Is(err, job.ErrSuperseded) {
		return err
	}
	return errors.Join(refusal, err)
}

// tryLock changes nothing until its checks have passed, so a process that is refused leaves a running one alone.
func (r *copyRun) tryLock(ctx context.Context, needsGeneration bool) error {
	if err := r.record.Inspect(ctx); err != nil {
		return err
	}
	if r.checkpoint.Copy.IsFinished && r.record.IsJobFinished() {
		return r.checkpoint.newFinishedError()
	}
	r.checkpoint.Copy.IsFinished = false
	// The lock's history is replaced by that of the monitor, which must therefore have every partition, and no loss.
	r.sourceMonitor.MarkUsed(r.options.Segment.Interval())
	if err := r.sourceMonitor.Check(ctx); err != nil {
		return fmt.Errorf("source: %w", err)
	}
	lost, err := r.destinationMonitor.TakeRollbacks(ctx)
	if err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	if r.destinationMonitor.HasTakenRestore() {
		r.record.ReportRestore()
	}
	for _, interval := range lost {
		job.PrintNotice(r.options.Progress, "repeating the interval %s, in which the destination has lost writes", archive.FormatInterval(interval))
	}
	r.progress.repeatIntervals(lost)
	r.hasLostDeletions = r.hasLostDeletions || len(lost) > 0
	var locks []*pb.WriteLock
	err = r.record.RunCheck(ctx, func() (err error) {
		locks, err = r.lock.inspect(ctx)
		return err
	})
	if err != nil {
		return err
	}
	foreign := r.lock.listForeignIntervals(locks)
	r.progress.repeatIntervals(foreign)
	// Where the lock is missing, the extra keys may be those of others, so the limit on deletions applies again.
	isUnguarded := len(foreign) > 0 && !r.lock.state.PrecedesLocks
	r.progress.hasFinishedPass = r.progress.hasFinishedPass && !isUnguarded
	if err := r.planDeletions(ctx, isUnguarded); err != nil {
		return err
	}
	if err := r.checkpoint.file.CheckWritable(); err != nil {
		return err
	}
	if needsGeneration {
		r.lock.chooseGeneration(locks)
	}
	if err := r.takeOver(ctx); err != nil {
		return err
	}
	if err := r.inheritSourceHistory(ctx, locks); err != nil {
		return err
	}
	return r.lock.acquire(ctx, locks, r.sourceMonitor.Summarize())
}

// takeOver saves the checkpoint too, so that it has the copy's ID before any partition does.
func (r *copyRun) takeOver(ctx context.Context) (err error) {
	state := &pb.SegmentState{CopyId: r.lock.held.CopyId, LockGeneration: r.lock.held.Generation, HasVerifiedLock: r.lock.isVerified()}
	if r.checkpoint.Generation, err = r.record.TakeOver(ctx, state, r.budget); err != nil {
		return err
	}
	r.hasLostDeletions = false
	if err := r.checkpoint.file.Prepare(); err != nil {
		return err
	}
	return r.save(ctx)
}

// planDeletions counts the keys again after lost writes or if isUnguarded, since the reservation is for another state of the destination.
func (r *copyRun) planDeletions(ctx context.Context, isUnguarded bool) error {
	if r.options.Follow && (!r.options.Delete || r.progress.hasFinishedPass) {
		// Every key that the source lacks is one that this copy has written.
		r.budget, r.reconciler.Deletions = nil, writejob.NewUnlimitedBudget()
		return nil
	} else if !r.options.Delete {
		return nil
	}
	guard, err := r.newDeletionGuard(ctx)
	if err != nil {
		return err
	}
	var budget *writejob.DeletionBudget
	if saved := r.checkpoint.Copy.Deletions; saved == nil || r.hasLostDeletions || isUnguarded || !r.record.HasReservation() {
		budget, err = guard.PlanBudget(ctx, saved, r.hasLostDeletions)
	} else {
		budget, err = guard.ResumeBudget(*saved)
	}
	if err != nil {
		return err
	}
	budget.SaveCheckpoint = func() error { return r.save(ctx) }
	r.budget, r.reconciler.Deletions = budget, budget
	return nil
}

// runGeneration returns nil once the destination has everything, and is unlocked.
func (r *copyRun) runGeneration(ctx context.Context) error {
	history := newHistoryWriter(r.lock, r.sourceMonitor)
	for _, reconciler := range r.listReconcilers() {
		reconciler.PrepareWrite = history.storeHistory
	}
	holds := r.newHoldCopier()
	cutOver, err := r.copyRecords(ctx, holds)
	if err != nil {
		return err
	}
	return r.finish(ctx, cutOver, holds.destinationDigest)
}

// copyRecords returns a cut-over only with --follow.
func (r *copyRun) copyRecords(ctx context.Context, holds *holdCopier) (*pb.CutOver, error) {
	if err := r.runPass(ctx, holds); err != nil {
		return nil, err
	}
	if r.follower != nil {
		return r.follower.run(ctx, holds, r.checkDestination)
	}
	if err := r.finishHolds(ctx, holds); err != nil {
		return nil, err
	}
	return nil, r.sourceMonitor.Check(ctx)
}

// finish commits the end of the copy in its record, after which the controller releases the lock. So an unlocked
// partition implies a complete copy, whenever the process dies. cutOver is nil without --follow.
// holdDigest is that of the destination's holds at their last comparison, or 0 if the copy has changed them since.
func (r *copyRun) finish(ctx context.Context, cutOver *pb.CutOver, holdDigest uint64) (err error) {
	// The check finds a restore before this update. One after it loses the update, without which the record refuses the finish.
	if err := r.record.Update(ctx, func(state *pb.SegmentState) { state.LockGeneration++ }); err != nil {
		return err
	}
	if holdDigest == 0 {
		holdDigest, err = computeHoldDigest(ctx, r.destination, r.options.Segment.Interval())
	}
	if err == nil {
		err = r.lock.prepareRelease(ctx, r.sourceMonitor.Summarize(), cutOver, holdDigest)
	}
	if err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	if err := r.checkResult(ctx, cutOver); err != nil {
		return err
	}
	checkJob := func(ctx context.Context) error { return r.checkFinishedSegments(ctx, holdDigest) }
	if err := r.record.Finish(ctx, r.destinationMonitor, checkJob); err != nil {
		return err
	}
	if err := r.record.WaitForRelease(ctx); err != nil {
		return err
	}
	// The finish may have stalled for long, and the last segment to finish must see all others.
	if err := r.destinationMonitor.Check(ctx); err != nil || cutOver == nil {
		return err
	}
	if err := r.confirmCutOver(ctx, cutOver); err != nil {
		r.isReleaseUnconfirmed = true
		return err
	}
	job.PrintNotice(r.options.Progress, "the source is read-only, and the destination has all of its writes")
	return nil
}

// undoRelease locks the destination again after a cut-over that could not be confirmed. It needs no answer from the source.
// Like every takeover, it must not run beside a save of the checkpoint.
func (r *copyRun) undoRelease(ctx context.Context) error {
	locks, err := r.lock.check(ctx)
	if err != nil || slices.ContainsFunc(locks, func(lock *pb.WriteLock) bool { return lock.State == pb.LockState_LOCK_STATE_MODIFIED }) {
		return err // The next acquisition refuses a destination that others have written to.
	}
	r.lock.chooseGeneration(locks)
	if err = r.takeOver(ctx); err == nil {
		err = r.lock.acquire(ctx, locks, r.sourceMonitor.Summarize())
	}
	if errors.Is(err, kvclient.ErrConditionFailed) {
		return r.lock.undoAcquisition(ctx)
	}
	return err
}

func (r *copyRun) checkResult(ctx context.Context, cutOver *pb.CutOver) error {
	if err := r.destinationMonitor.Check(ctx); err != nil || cutOver == nil {
		return err
	}
	return r.confirmCutOver(ctx, cutOver)
}

func (r *copyRun) checkDestination(ctx context.Context) error {
	if err := r.destinationMonitor.Check(ctx); err != nil {
		return err
	}
	_, err := r.lock.check(ctx)
	return err
}

// save reads the progress first, so that the saved heads of the destination follow every write that it covers.
func (r *copyRun) save(ctx context.Context) error {
	r.saveLock.Lock()
	defer r.saveLock.Unlock()
	state := r.checkpoint.Copy
	r.progress.updateCheckpoint(r.checkpoint)
	state.SourceWatermarks, r.checkpoint.Watermarks = r.sourceMonitor.Summarize(), r.destinationMonitor.Summarize()
	if r.budget != nil {
		state.Deletions = r.budget.GetState()
	}
	return r.checkpoint.file.Save(ctx, r.checkpoint, r.record)
}

func (r *copyRun) getCounts() writejob.WriteCounts {
	counts := r.reconciler.Writer.GetCounts()
	counts.Skipped = r.reconciler.GetCounts().Unchanged
	if r.follower != nil {
		followed := r.follower.reconciler.Writer.GetCounts()
		counts.Written, counts.Deleted = counts.Written+followed.Written, counts.Deleted+followed.Deleted
	}
	return counts
}

// startMonitor compares cluster with saved, unless the checkpoint is new.
func (r *copyRun) startMonitor(ctx context.Context, cluster *kvclient.Client, saved *watermark.Set, options continuity.Options) *continuity.Monitor {
	options.Interval = r.options.Segment.Interval()
	options.IgnoresOtherPartitions = true // Only the count of deletions reads them.
	if r.checkpoint.IsResumed {
		options.Saved = continuity.GetSavedWatermarks(saved)
	}
	return continuity.Start(ctx, cluster, options)
}

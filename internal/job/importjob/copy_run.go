package importjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
)

const (
	sourceRollbackAdvice = "The source may lack records that the destination has. Restore them, run `telwick cluster unlock` on the destination, " +
		"and then start a copy with a new --checkpoint and --overwrite."
	destinationRollbackAdvice = "Run the same command to check the destination and to write the lost records again."
)

// copyRun is one process of a copy. It takes a new generation of the lock whenever a recovery of the
// destination makes it repeat an interval, so that no request from before can apply.
type copyRun struct {
	*copier
	checkpoint    *checkpointFile
	lock          *destinationLock
	sourceMonitor *continuity.Monitor
	// follower is nil unless the copy goes on after its pass.
	follower *follower
	// budget is nil without --delete.
	budget    *deletionBudget
	saveMutex sync.Mutex
	// lostRunID is the run whose deletions the destination has lost, until a new budget continues it.
	lostRunID uint64
}

// run leaves the destination locked if it fails and the copy can resume.
func (r *copyRun) run(ctx context.Context) error {
	err := r.runGenerations(ctx)
	if err == nil || r.checkpoint.Copy.IsFinished || errors.Is(err, job.ErrSuperseded) || pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
		return err
	}
	if undoErr := r.lock.undoRelease(ctx); undoErr != nil {
		job.PrintNotice(r.options.Progress, "a part of the destination may be unlocked until the copy resumes: %v", undoErr)
	}
	return err
}

func (r *copyRun) runGenerations(ctx context.Context) error {
	for range maxRepairCount {
		if err := r.lockDestination(ctx); r.checkpoint.destination.IsRecovery(err) {
			continue // The count of deletions has found it, possibly in another segment's part of a partition.
		} else if err != nil {
			return err
		}
		err, saveErr := job.RunWithCheckpoints(ctx, r.runGeneration, r.save)
		if saveErr != nil {
			return saveErr
		}
		if errors.Is(err, kvclient.ErrPermissionDenied) || errors.Is(err, kvclient.ErrConditionFailed) {
			err = cmp.Or(r.checkDestination(ctx), err) // It finds out why the destination has refused a write.
		}
		if errors.Is(err, job.ErrSuperseded) {
			return err
		}
		r.checkpoint.Copy.IsFinished = err == nil
		saveErr = r.save()
		if saveErr == nil && errors.Is(err, errCutOverAborted) {
			job.PrintNotice(r.options.Progress, "%v, so the copy goes on", err)
		} else if saveErr != nil || !r.checkpoint.destination.IsRecovery(err) {
			return cmp.Or(saveErr, err)
		}
	}
	return fmt.Errorf("the destination was recovered, or the cut-over aborted, %d times during this run", maxRepairCount)
}

// lockDestination returns with the lock held, and with a checkpoint that repeats what the destination has lost.
func (r *copyRun) lockDestination(ctx context.Context) error {
	err := r.tryLock(ctx, true)
	for attemptCount := 1; errors.Is(err, kvclient.ErrConditionFailed); attemptCount++ {
		if attemptCount == maxLockAttempts {
			return fmt.Errorf("the locks of the destination changed during each of %d attempts to take them", maxLockAttempts)
		}
		err = r.tryLock(ctx, false)
	}
	if pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
		return r.finishRefusal(ctx, err)
	}
	if err != nil {
		return err
	}
	return r.save()
}

// finishRefusal returns refusal, unless the process has only seen the writes of one that has taken over.
func (r *copyRun) finishRefusal(ctx context.Context, refusal error) error {
	if err := r.checkpoint.checkClaim(); err != nil {
		return err
	}
	err := r.lock.undoAcquisition(ctx)
	if errors.Is(err, job.ErrSuperseded) {
		return err
	}
	return errors.Join(refusal, err)
}

func (r *copyRun) tryLock(ctx context.Context, needsGeneration bool) error {
	lost, err := r.checkpoint.destination.TakeRollbacks(ctx)
	if err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	for _, interval := range lost {
		job.PrintNotice(r.options.Progress, "repeating the interval %s, in which the destination has lost writes", archive.FormatInterval(interval))
	}
	r.progress.repeatIntervals(lost)
	locks, err := r.lock.inspect(ctx)
	if err != nil {
		return err
	}
	foreign := r.lock.listForeignIntervals(locks)
	r.progress.repeatIntervals(foreign)
	// Where the lock is missing, the extra keys may be those of others, so the limit on deletions applies again.
	isUnguarded := len(foreign) > 0 && !r.lock.state.PrecedesLocks
	r.progress.hasFinishedPass = r.progress.hasFinishedPass && !isUnguarded
	if err := r.planDeletions(ctx, len(lost) > 0, isUnguarded); err != nil {
		return err
	}
	if needsGeneration {
		r.lock.chooseGeneration(locks)
	}
	if err := r.save(); err != nil {
		return err
	}
	return r.lock.acquire(ctx, locks)
}

// planDeletions counts the keys again if hasLostWrites or isUnguarded, since the saved count is of another state of the destination.
func (r *copyRun) planDeletions(ctx context.Context, hasLostWrites, isUnguarded bool) (err error) {
	state := r.checkpoint.Copy
	if r.options.Follow && (!r.options.Delete || r.progress.hasFinishedPass) {
		// Every key that the source lacks is one that this copy has written.
		r.budget, r.reconciler.deletions = nil, newUnlimitedBudget()
		return nil
	}
	if hasLostWrites && state.Deletions != nil { // A new run would be charged for the lost deletions.
		r.lostRunID = state.Deletions.RunID
	}
	if hasLostWrites || isUnguarded {
		state.Deletions, r.budget = nil, nil
	}
	if r.options.Delete && r.budget == nil {
		r.budget, err = planDeletions(ctx, r.source, r.destination, state.Deletions, r.lostRunID, r.options)
		if err != nil {
			return err
		}
		r.reconciler.deletions, r.budget.saveCheckpoint, r.lostRunID = r.budget, r.save, 0
	}
	return nil
}

// runGeneration returns nil once the destination has everything, and has recorded that.
func (r *copyRun) runGeneration(ctx context.Context) error {
	if err := r.copyRemaining(ctx); err != nil {
		return err
	}
	if r.budget != nil {
		r.budget.recordFinish(ctx)
	}
	var err error
	var cutOver *pb.CutOver
	if r.follower != nil {
		cutOver, err = r.follower.run(ctx, r.checkDestination)
	} else {
		r.sourceMonitor.MarkUsed(r.options.Segment.Interval()) // Earlier runs have read the rest.
		err = r.sourceMonitor.Check(ctx)
	}
	if err != nil {
		return err
	}
	if err := r.checkpoint.destination.Check(ctx); err != nil {
		return err
	}
	if err := r.lock.release(ctx, r.sourceMonitor.Summarize(), cutOver); err != nil {
		return fmt.Errorf("unlock the destination: %w", err)
	}
	// A restore just before the release would have made it record an incomplete copy as finished.
	if err := r.checkpoint.destination.Check(ctx); err != nil || r.follower == nil {
		return err
	}
	return r.confirmCutOver(ctx, cutOver)
}

func (r *copyRun) checkDestination(ctx context.Context) error {
	if err := r.checkpoint.destination.Check(ctx); err != nil {
		return err
	}
	_, err := r.lock.check(ctx)
	return err
}

// save reads the progress first, so that the saved heads of the destination follow every write that it covers.
func (r *copyRun) save() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	state := r.checkpoint.Copy
	r.progress.updateCheckpoint(r.checkpoint)
	state.SourceWatermarks = r.sourceMonitor.Summarize()
	if r.budget != nil {
		state.Deletions = r.budget.getState()
	}
	return r.checkpoint.save()
}

func (r *copyRun) getCounts() WriteCounts {
	counts := r.reconciler.writer.getCounts()
	counts.Skipped = r.reconciler.unchanged.Load()
	if r.follower != nil {
		followed := r.follower.reconciler.writer.getCounts()
		counts.Written, counts.Deleted = counts.Written+followed.Written, counts.Deleted+followed.Deleted
	}
	return counts
}

// startMonitor compares cluster with saved, unless the checkpoint is new.
func (r *copyRun) startMonitor(ctx context.Context, cluster *kvclient.Client, saved *watermark.Set, options continuity.Options) *continuity.Monitor {
	options.Interval = r.options.Segment.Interval()
	options.IgnoresOtherPartitions = true // Only the count of deletions reads them.
	if r.checkpoint.isResumed {
		options.Saved = continuity.GetSavedWatermarks(saved)
	}
	return continuity.Start(ctx, cluster, options)
}

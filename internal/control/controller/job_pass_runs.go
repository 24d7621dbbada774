package controller

import (
	"cmp"
	"maps"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// idleToleranceMs is the difference up to which two idle times of a pass count as equal.
const idleToleranceMs = 10_000

// checkCountIsKnown refuses a new or higher reservation until a pass that was last updated at lossTimeMs has expired,
// because lost reservations may have used the whole limit. Those have respected the reservation that a run still holds.
func checkCountIsKnown(pass *pb.JobPass, update *pb.JobPassUpdate, lossTimeMs, nowMs int64) error {
	var reservedCount int64
	if own := pass.Segments[update.SegmentIndex]; own.GetRunId() == update.RunId {
		reservedCount = own.GetReservedDeletionCount()
	}
	if lossTimeMs == 0 || nowMs-lossTimeMs >= update.LifetimeMs || update.DeletionCount <= reservedCount {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the destination's system partition was recovered at %s, within --max-checkpoint-age, "+
		"so the number of keys that other segments have deleted is unknown: run the job without --segment", time.UnixMilli(lossTimeMs).UTC().Format(time.RFC3339))
}

// reserveDeletions starts the run of update, or raises its counts. The caller must store pass after a refusal too.
func reserveDeletions(pass *pb.JobPass, update *pb.JobPassUpdate, nowMs int64) error {
	own := pass.Segments[update.SegmentIndex]
	isNewRun := own == nil || own.RunId != update.RunId
	// A retry without deletions renews nothing, so that the count of a job that is always refused expires.
	startsJob := update.SegmentIndex == 0 && isNewRun && update.DeletionCount > 0
	if isNewRun {
		removeEarlierJob(pass, update, nowMs)
		previous := pass.Segments[update.SegmentIndex]
		precedesFirstSegment := previous.GetPrecedesFirstSegment() || pass.Segments[0] == nil
		own = &pb.JobPassSegment{
			RunId: update.RunId, HasFinished: previous.GetHasFinished() && !precedesFirstSegment,
			EarlierDeletionCount: min(previous.GetEarlierDeletionCount()+previous.GetSentDeletionCount(), maxDeletionCount),
		}
	}
	otherCount := own.EarlierDeletionCount
	for index, state := range pass.Segments {
		if index != update.SegmentIndex {
			otherCount += state.ReservedDeletionCount + state.EarlierDeletionCount
		}
	}
	limit := update.DeletionLimit
	if update.IsDefaultLimit { // A later segment derives its limit from a destination that the earlier ones have changed.
		limit = cmp.Or(pass.DefaultDeletionLimit, limit)
		pass.DefaultDeletionLimit = limit
	}
	if otherCount+update.DeletionCount > limit {
		pass.InitialIdleMs = nil // A retry of a refused job must not get a new limit by waiting.
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the pass would exceed its limit of %d deletions: this segment needs %d, and other segments "+
			"or earlier runs have used or reserved %d. Check the source, or allow it with a higher --max-deletes", limit, update.DeletionCount, otherCount)
	}
	if otherCount+own.ReservedDeletionCount == 0 || startsJob || (update.SegmentIndex == 0 && pass.Segments[0] == nil) {
		pass.ExpiryTimeMs = nowMs + update.LifetimeMs
	}
	own.IsRunning = own.IsRunning || isNewRun // A request can arrive after the finish of its run.
	own.ReservedDeletionCount = max(own.ReservedDeletionCount, update.DeletionCount)
	own.SentDeletionCount = max(own.SentDeletionCount, update.SentDeletionCount)
	pass.Segments[update.SegmentIndex], pass.UpdateTimeMs = own, nowMs
	return nil
}

func finishRun(pass *pb.JobPass, update *pb.JobPassUpdate, nowMs int64) {
	if own := pass.Segments[update.SegmentIndex]; own.GetIsRunning() && own.RunId == update.RunId {
		own.IsRunning, own.HasFinished = false, true
		own.ReservedDeletionCount, own.SentDeletionCount = update.DeletionCount, update.DeletionCount
		pass.UpdateTimeMs = nowMs
	}
}

// removeEarlierJob removes the finished runs that are not of the same job as the new run of update.
//
// Nothing identifies a job, so it ends once every segment has finished. By that rule alone, one extra run of a segment
// would move the end into the middle of each later job. Of two possible boundaries, the one with the longer idle time
// therefore applies, and for equal times the start of segment 0. See journal/bug-extra-segment-run-shifts-the-pass.md.
func removeEarlierJob(pass *pb.JobPass, update *pb.JobPassUpdate, nowMs int64) {
	idleMs, isComplete := nowMs-pass.UpdateTimeMs, len(pass.Segments) == int(update.SegmentCount)
	for _, state := range pass.Segments {
		isComplete = isComplete && state.HasFinished
		if state.IsRunning {
			idleMs = 0
		}
	}
	own := pass.Segments[update.SegmentIndex]
	followsFirstSegment := own == nil && pass.Segments[0] != nil
	isCloserToPreviousPass := pass.InitialIdleMs != nil && idleMs > *pass.InitialIdleMs+idleToleranceMs
	switch {
	case isComplete && own.PrecedesFirstSegment && idleMs <= pass.FirstSegmentIdleMs+idleToleranceMs:
		maps.DeleteFunc(pass.Segments, func(_ uint32, state *pb.JobPassSegment) bool { return state.PrecedesFirstSegment })
		pass.InitialIdleMs = nil
	case isComplete || (isCloserToPreviousPass && !followsFirstSegment):
		maps.DeleteFunc(pass.Segments, func(_ uint32, state *pb.JobPassSegment) bool { return !state.IsRunning })
		for _, state := range pass.Segments {
			state.HasFinished, state.EarlierDeletionCount = false, 0
		}
		pass.ExpiryTimeMs, pass.DefaultDeletionLimit, pass.InitialIdleMs = nowMs+update.LifetimeMs, 0, &idleMs
	case update.SegmentIndex == 0 && own == nil:
		for _, state := range pass.Segments {
			state.PrecedesFirstSegment = !state.IsRunning
		}
		pass.FirstSegmentIdleMs = idleMs
	}
}

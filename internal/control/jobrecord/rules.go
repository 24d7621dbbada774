package jobrecord

import (
	"cmp"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	maxIDSize     = 128
	maxDigestSize = 32
	// maxDeletionCount keeps the sum over all segments from overflowing.
	maxDeletionCount = math.MaxInt64 / (2 * limits.MaxSegmentCount)
)

// environment is what an update depends on besides its record. Times are in Unix milliseconds.
type environment struct {
	timeMs, lossTimeMs int64
	// nextGeneration exceeds every stored generation.
	nextGeneration uint64
	// loadGeneration is the last generation before this controller started, which it has done after any loss of system writes.
	loadGeneration uint64
}

func newRefusal(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, format, arguments...)
}

func validateUpdate(update *pb.JobUpdate) error {
	identity, state := update.Identity, update.State
	isCount := func(count int64) bool { return count >= 0 && count <= maxDeletionCount }
	switch {
	case identity.GetId() == "" || len(identity.Id) > maxIDSize || len(identity.ParameterDigest) > maxDigestSize:
		return newRefusal("the job ID must have 1 to %d bytes, and the digest of the parameters at most %d", maxIDSize, maxDigestSize)
	case update.SegmentIndex >= identity.SegmentCount || identity.SegmentCount > limits.MaxSegmentCount:
		return newRefusal("the segment %d/%d is out of range", update.SegmentIndex, identity.SegmentCount)
	case !isCount(state.GetDeletionCount()) || !isCount(state.GetReservedDeletionCount()):
		return newRefusal("the deletion count %d or the reserved count %d is out of range", state.DeletionCount, state.ReservedDeletionCount)
	case len(state.GetUnacknowledgedKeyHashes()) > limits.MaxUnacknowledgedDeletionCount/int(identity.SegmentCount):
		return newRefusal("the segment has %d unacknowledged deletions, which exceeds its share", len(state.UnacknowledgedKeyHashes))
	}
	return nil
}

// applyUpdate returns the record after update, which is record itself unless update changes it. Either may be nil.
// An error has the code INVALID_ARGUMENT.
func applyUpdate(record *pb.JobRecord, update *pb.JobUpdate, e environment) (*pb.JobRecord, pb.JobVerdict, error) {
	current := record.GetSegments()[update.SegmentIndex]
	verdict := checkProcess(current, update, e)
	isHolder := current != nil && current.ProcessId == update.ProcessId
	if verdict != pb.JobVerdict_JOB_VERDICT_ACCEPTED || (isHolder && update.Sequence <= current.GetSequence()) {
		return record, verdict, nil
	}
	next := proto.CloneOf(record)
	if !isHolder {
		var err error
		if next, err = takeOver(next, update, e); err != nil {
			return record, verdict, err
		}
	}
	if update.State == nil {
		return record, verdict, nil
	}
	next.DefaultDeletionLimit = cmp.Or(next.DefaultDeletionLimit, update.Takeover.GetDefaultDeletionLimit())
	if update.DeletionLimit == nil && next.DefaultDeletionLimit == 0 { // The process relies on the limit of a record that is lost.
		return record, pb.JobVerdict_JOB_VERDICT_FORGOTTEN, nil
	}
	segment, state := next.Segments[update.SegmentIndex], proto.CloneOf(update.State)
	if !isHolder && state.DeletionCount < segment.State.GetDeletionCount() { // The checkpoint may be new, or older than the record.
		state.DeletionCount, state.UnacknowledgedKeyHashes = segment.State.DeletionCount, segment.State.UnacknowledgedKeyHashes
	}
	if err := cmp.Or(checkDeletions(next, update, state, e), checkHeadsSize(next, update)); err != nil {
		return record, verdict, err
	}
	if update.Takeover.GetFollowsLoss() || (current != nil && current.LossTimeMs != e.lossTimeMs) {
		segment.LossGeneration = max(e.loadGeneration, 1)
	}
	resetLostDeletions(next, update)
	state.IsFinished = state.IsFinished && !mustDeferFinish(next, update)
	segment.State, segment.Sequence, segment.LossTimeMs = state, update.Sequence, e.lossTimeMs
	segment.FinishGeneration, segment.IsLockReleased, segment.HeadsSize = 0, false, nil
	if state.IsFinished {
		segment.FinishGeneration, segment.LossGeneration, state.UnacknowledgedKeyHashes = e.nextGeneration, 0, nil
	}
	if state.IsFinished && update.VerifiesSegments {
		segment.HeadsSize = new(uint64(len(update.PackedHeads)))
	}
	next.UpdateTimeMs = e.timeMs
	return next, verdict, nil
}

// checkProcess decides whether the process of update may change segment, which is nil if it has not started.
func checkProcess(segment *pb.JobSegment, update *pb.JobUpdate, e environment) pb.JobVerdict {
	isHolder := segment != nil && segment.ProcessId == update.ProcessId
	switch {
	case !isHolder && max(segment.GetGeneration(), segment.GetFinishGeneration()) > update.KnownGeneration:
		return pb.JobVerdict_JOB_VERDICT_SUPERSEDED
	case update.Takeover != nil:
		return pb.JobVerdict_JOB_VERDICT_ACCEPTED
	case !isHolder || segment.LossTimeMs != e.lossTimeMs:
		return pb.JobVerdict_JOB_VERDICT_FORGOTTEN
	// The last checks of a process follow its previous update, and say nothing about a cluster that was restored from before that.
	case update.State.GetIsFinished() && segment.Sequence+1 < update.Sequence:
		return pb.JobVerdict_JOB_VERDICT_FORGOTTEN
	}
	return pb.JobVerdict_JOB_VERDICT_ACCEPTED
}

// takeOver makes the process of update the holder of its segment. It changes record, or returns a new one for a job that starts.
func takeOver(record *pb.JobRecord, update *pb.JobUpdate, e environment) (*pb.JobRecord, error) {
	identity, takeover := update.Identity, update.Takeover
	previous := record.GetSegments()[update.SegmentIndex]
	switch {
	case record == nil, !identity.IsNamed && (isFinished(record) || takeover.CheckpointGeneration < record.FirstGeneration):
		record = &pb.JobRecord{Identity: identity, FirstGeneration: e.nextGeneration, Segments: map[uint32]*pb.JobSegment{}}
		previous = nil
	case isFinished(record) && (!takeover.RepeatsFinish || takeover.CheckpointGeneration != previous.GetGeneration()):
		return nil, newRefusal("the job %q has finished: choose a new --job-id", identity.Id)
	case identity.IsNamed && !proto.Equal(identity, record.Identity):
		return nil, newRefusal("the job %q has other parameters: its input, its selection, its mode or its number of segments differs. "+
			"The input includes the flags for reading text, and the state of a continuous backup, which --at selects. "+
			"Correct the command, or choose a new --job-id", identity.Id)
	}
	record.Segments[update.SegmentIndex] = &pb.JobSegment{
		Generation: e.nextGeneration, ProcessId: update.ProcessId, State: previous.GetState(), LossGeneration: previous.GetLossGeneration(),
	}
	return record, nil
}

// checkDeletions refuses a state with which the segments of record together could exceed their limit.
func checkDeletions(record *pb.JobRecord, update *pb.JobUpdate, state *pb.SegmentState, e environment) error {
	ownCount, heldCount := countHeldDeletions(state), countHeldDeletions(record.Segments[update.SegmentIndex].State)
	if ownCount == 0 || (ownCount <= heldCount && update.Takeover == nil) {
		return nil
	}
	// The lost reservations may have used the whole limit, except what this segment still holds.
	if record.Identity.SegmentCount > 1 && ownCount > heldCount && e.lossTimeMs != 0 && e.timeMs-e.lossTimeMs < update.MaxCheckpointAgeMs {
		return newRefusal("the destination's system partition was recovered at %s, within --max-checkpoint-age, so the number of keys "+
			"that other segments have deleted is unknown: run the job without --segment", time.UnixMilli(e.lossTimeMs).UTC().Format(time.RFC3339))
	}
	var otherCount int64
	for index, segment := range record.Segments {
		if index != update.SegmentIndex {
			otherCount += countHeldDeletions(segment.State)
		}
	}
	limit := *cmp.Or(update.DeletionLimit, &record.DefaultDeletionLimit)
	switch {
	case ownCount+otherCount <= limit:
		return nil
	case otherCount == 0:
		return newRefusal("the job would exceed its limit of %d deletions, since it needs %d: check the source, or allow it with a higher --max-deletes",
			limit, ownCount)
	}
	return newRefusal("the job would exceed its limit of %d deletions: this segment needs %d, and the others have used or reserved %d. "+
		"Check the source, or allow it with a higher --max-deletes", limit, ownCount, otherCount)
}

// countHeldDeletions returns the part of the job's limit that no other segment may use.
func countHeldDeletions(state *pb.SegmentState) int64 {
	if state.GetIsFinished() {
		return state.DeletionCount
	}
	return max(state.GetDeletionCount(), state.GetReservedDeletionCount())
}

func isFinished(record *pb.JobRecord) bool { return countUnfinishedSegments(record) == 0 }

func countUnfinishedSegments(record *pb.JobRecord) uint32 {
	count := record.GetIdentity().GetSegmentCount()
	for _, segment := range record.GetSegments() {
		if segment.State.GetIsFinished() {
			count--
		}
	}
	return count
}

// needsRelease reports whether segment is of a finished copy that may still lock its destination.
func needsRelease(segment *pb.JobSegment) bool {
	return segment.State.GetIsFinished() && segment.State.LockGeneration != 0 && !segment.IsLockReleased
}

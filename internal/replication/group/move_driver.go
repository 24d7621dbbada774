package group

import (
	"errors"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

const (
	// Raft drops a membership change without notice, so it is proposed again after moveRetryTicks.
	moveRetryTicks = TicksPerSecond
	// A move is rolled back if the added replica's node is silent for learnerSilenceTicks and for as long as its transfer has run, or if
	// the replica makes no progress for moveTimeoutTicks. They also bound each stage after the promotion.
	learnerSilenceTicks = 5 * TicksPerSecond
	moveTimeoutTicks    = 30 * TicksPerSecond
	// maxFailedSnapshotTicks bounds what one failed snapshot adds to moveDriver.failedTicks, so that a long transfer can be resumed.
	maxFailedSnapshotTicks = 4 * TicksPerSecond
	// firstContactTicks lets a new leader reach the added replica's node, which may so far have answered only the previous one.
	firstContactTicks = TicksPerSecond
	// maxPromotionLagTicks bounds the age of the committed entries that a replica lacks at its promotion.
	maxPromotionLagTicks = TicksPerSecond
	// learnerFenceTimeoutTicks replaces moveTimeoutTicks while moveStatus.isAwaitingDownVoter is true.
	learnerFenceTimeoutTicks = 3 * TicksPerSecond
	// successorTimeoutTicks is how long a leader that is being removed tries to transfer its leadership.
	successorTimeoutTicks = 3 * TicksPerSecond
)

// ErrSnapshotStalled marks the result of a snapshot that has made no progress for longer than a move may.
var ErrSnapshotStalled = errors.New("the snapshot has stalled")

// ErrSourceDiffers marks the result of a snapshot that was not sent, because its records may be wrong.
var ErrSourceDiffers = errors.New("another replica differs from the sender of the snapshot")

// moveDriver chooses a leader's next step in the move that the descriptor records. Any leader can
// continue a move.
type moveDriver struct {
	// retryTick is when the next step may be proposed, unless the descriptor changes before.
	retryTick uint64
	// progressTick is when the move last advanced.
	progressTick uint64
	// requiredIndex was the commit index at requiredTick. The next step waits until the added replica
	// holds that entry, so that the removed replica's copies are not given up before they are replaced.
	requiredIndex, requiredTick uint64
	// startIndex was the commit index when the descriptor last changed.
	startIndex uint64
	// transferTicks is the time for which the added replica has made progress. contactTick is when it was last not silent.
	transferTicks, contactTick uint64
	// failedTicks is the time spent on snapshots that failed since one last succeeded. snapshotEndTick is when the last one ended.
	failedTicks, snapshotEndTick uint64
	// firstContactDeadline is the tick from which a new leader takes silence for a failure.
	firstContactDeadline uint64

	isLearnerDiskFull bool
	// confirmableLearnerIDs holds each replica that this leader has added in its term, until it has
	// told one process that the replica needs no fence. The other elements are 0.
	confirmableLearnerIDs [2]uint64
	// isLearnerFenced is true if the added replica would wait for a voter that is down.
	isLearnerFenced bool
	// isLearnerOutdated is true if the added replica's node cannot enforce read-only.
	isLearnerOutdated bool
	// witnessBounds is by replica ID, and nil until it has an element.
	witnessBounds map[uint64]witnessBound
	witnessSurvey witnessSurvey
}

// moveStatus is what the leader observes about a move.
type moveStatus struct {
	stage statemachine.MoveStage
	// isLeaderOutgoing is true if the move removes the leader.
	isLeaderOutgoing bool
	// isRemovedSilent is true if the node of the removed replica has been silent for learnerSilenceTicks.
	isRemovedSilent bool
	// isBehind is true if the added replica replaces another, and lacks moveDriver.requiredIndex.
	isBehind, isSilent bool
	// These describe StageCatchingUp. canPromote holds for every added replica, and the other fields for any.
	canPromote, isProgressing, isLost bool
	// isAwaitingDownVoter is true if the added replica has its snapshot and is fenced while a voter is down.
	isAwaitingDownVoter bool
}

type moveStep int

const (
	stepWait moveStep = iota
	stepEnterJoint
	stepRollBack
	stepTransferLeadership
	stepLeaveJoint
	stepEnd
)

func (d *moveDriver) isDue(tick uint64) bool { return tick >= d.retryTick }

func (d *moveDriver) chooseStep(tick uint64, status moveStatus) moveStep {
	if status.stage != statemachine.StageCatchingUp {
		return chooseFinalStep(tick-d.requiredTick, status)
	}
	if status.isProgressing {
		d.recordProgress(tick)
	}
	d.recordContact(tick, status)
	idleTicks := max(tick-d.progressTick, d.failedTicks)
	// A node that restarts resumes its snapshot. Waiting for it costs at most as much time as starting anew would.
	hasFailed := status.isSilent && tick >= d.firstContactDeadline && tick-d.contactTick+learnerSilenceTicks >= d.transferTicks
	switch {
	case status.canPromote && (!status.isBehind || status.isRemovedSilent):
		return stepEnterJoint
	case hasFailed || status.isLost || d.isLearnerDiskFull || d.isLearnerFenced || d.isLearnerOutdated || idleTicks >= moveTimeoutTicks:
		return stepRollBack
	case status.isAwaitingDownVoter && idleTicks >= learnerFenceTimeoutTicks:
		return stepRollBack
	}
	return stepWait
}

// chooseFinalStep follows the promotion, which cannot be rolled back. A move blocks repair, and a restarted
// voter waits for the removed replica too. So the move goes on without the copy if either replica has failed.
func chooseFinalStep(stageTicks uint64, status moveStatus) moveStep {
	hasFailed := status.isSilent || status.isRemovedSilent || stageTicks >= moveTimeoutTicks
	switch {
	case status.stage == statemachine.StageJoint && status.isLeaderOutgoing && stageTicks < successorTimeoutTicks:
		return stepTransferLeadership
	case status.isBehind && !hasFailed:
		return stepWait
	case status.stage == statemachine.StageJoint:
		return stepLeaveJoint
	}
	return stepEnd
}

func (d *moveDriver) recordContact(tick uint64, status moveStatus) {
	if status.isSilent || tick == d.contactTick {
		return
	}
	d.contactTick = tick
	if status.isProgressing {
		d.transferTicks++
	}
}

func (d *moveDriver) recordProgress(tick uint64) { d.progressTick = tick }

func (d *moveDriver) recordProposal(tick uint64) { d.retryTick = tick + moveRetryTicks }

// recordSnapshot takes the result of a snapshot of a partition that may be read-only.
func (d *moveDriver) recordSnapshot(tick uint64, err error, isReadOnly bool) {
	if err == nil {
		d.recordProgress(tick)
		d.failedTicks = 0
	} else {
		d.failedTicks += min(tick-d.snapshotEndTick, maxFailedSnapshotTicks)
	}
	if errors.Is(err, ErrSnapshotStalled) || errors.Is(err, ErrSourceDiffers) {
		d.failedTicks = moveTimeoutTicks
	}
	d.snapshotEndTick = tick
	if err != nil {
		d.isLearnerDiskFull = pb.HasCode(err, pb.Code_CODE_DISK_FULL)
		d.isLearnerOutdated = isReadOnly && pb.HasCode(err, pb.Code_CODE_FAILED_PRECONDITION)
	}
}

func (d *moveDriver) hasFullLearnerDisk() bool { return d.isLearnerDiskFull }

func (d *moveDriver) recordFencedLearner() { d.isLearnerFenced = true }

// recordAddition follows this leader's proposal to start move.
func (d *moveDriver) recordAddition(move *pb.Move) {
	d.confirmableLearnerIDs = [2]uint64{move.AddedReplicaId, move.SecondAddedReplicaId}
}

func (d *moveDriver) canConfirm(replicaID uint64) bool {
	return slices.Contains(d.confirmableLearnerIDs[:], replicaID)
}

// takeConfirmation is true once for each replica after recordAddition, within its term.
func (d *moveDriver) takeConfirmation(replicaID uint64) (isConfirmed bool) {
	index := slices.Index(d.confirmableLearnerIDs[:], replicaID)
	if index >= 0 {
		d.confirmableLearnerIDs[index] = 0
	}
	return index >= 0
}

func (d *moveDriver) endTerm() {
	clear(d.confirmableLearnerIDs[:])
	d.witnessSurvey = witnessSurvey{}
}

func (d *moveDriver) setWitnessBound(replicaID uint64, bound witnessBound) {
	if d.witnessBounds == nil {
		d.witnessBounds = map[uint64]witnessBound{}
	}
	d.witnessBounds[replicaID] = bound
}

func (d *moveDriver) getStartIndex() uint64 { return d.startIndex }

// isBehind reports whether a replica that holds the entries up to matchIndex lacks requiredIndex.
func (d *moveDriver) isBehind(matchIndex uint64) bool { return matchIndex < d.requiredIndex }

// renewRequiredIndex keeps requiredIndex recent while the added replica is a learner.
func (d *moveDriver) renewRequiredIndex(tick, commitIndex uint64) {
	if tick-d.requiredTick >= maxPromotionLagTicks {
		d.requiredIndex, d.requiredTick = commitIndex, tick
	}
}

// startStage starts the timers of a new leader or a new descriptor.
func (d *moveDriver) startStage(tick, commitIndex uint64) {
	d.progressTick, d.requiredIndex, d.requiredTick = tick, commitIndex, tick
	d.failedTicks, d.snapshotEndTick = 0, tick
}

// startTerm follows an election that this replica has won.
func (d *moveDriver) startTerm(tick, commitIndex uint64) {
	d.firstContactDeadline = tick + firstContactTicks
	d.startStage(tick, commitIndex)
}

// reset forgets what the driver has observed under the previous descriptor.
func (d *moveDriver) reset(tick, commitIndex uint64) {
	*d = moveDriver{confirmableLearnerIDs: d.confirmableLearnerIDs, startIndex: commitIndex}
	d.startStage(tick, commitIndex)
}

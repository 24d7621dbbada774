package group

import "github.com/telwick/telwick/internal/replication/statemachine"

const (
	// Raft drops a membership change without notice, so it is proposed again after moveRetryTicks.
	moveRetryTicks = TicksPerSecond
	// A move is rolled back if the added replica's node is silent for learnerSilenceTicks, or if
	// the replica makes no progress for moveTimeoutTicks.
	learnerSilenceTicks = 5 * TicksPerSecond
	moveTimeoutTicks    = 30 * TicksPerSecond
	// learnerFenceTimeoutTicks replaces moveTimeoutTicks while moveStatus.isAwaitingDownVoter is true.
	learnerFenceTimeoutTicks = 3 * TicksPerSecond
	// successorTimeoutTicks is how long a leader that is being removed tries to transfer its leadership.
	successorTimeoutTicks = 3 * TicksPerSecond
)

// moveDriver chooses a leader's next step in the move that the descriptor records. Any leader can
// continue a move.
type moveDriver struct {
	// retryTick is when the next step may be proposed, unless the descriptor changes before.
	retryTick uint64
	// progressTick is when the move last advanced.
	progressTick      uint64
	isLearnerDiskFull bool
	// confirmableLearnerID is the replica that this leader has added in its term, until it has
	// told one process that the replica needs no fence.
	confirmableLearnerID uint64
	// isLearnerFenced is true if the added replica would wait for a voter that is down.
	isLearnerFenced bool
	// isLearnerOutdated is true if the added replica's node cannot enforce read-only.
	isLearnerOutdated bool
}

// moveStatus is what the leader observes about a move.
type moveStatus struct {
	stage statemachine.MoveStage
	// isLeaderOutgoing is true if the move removes the leader.
	isLeaderOutgoing bool
	// These describe the added replica in StageCatchingUp.
	canPromote, isProgressing, isSilent, isLost bool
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
	if status.isProgressing {
		d.recordProgress(tick)
	}
	idleTicks := tick - d.progressTick
	switch {
	case status.stage == statemachine.StageDemoted:
		return stepEnd
	case status.stage == statemachine.StageJoint && status.isLeaderOutgoing && idleTicks < successorTimeoutTicks:
		return stepTransferLeadership
	case status.stage == statemachine.StageJoint:
		return stepLeaveJoint
	case status.canPromote:
		return stepEnterJoint
	case status.isSilent || status.isLost || d.isLearnerDiskFull || d.isLearnerFenced || d.isLearnerOutdated || idleTicks >= moveTimeoutTicks:
		return stepRollBack
	case status.isAwaitingDownVoter && idleTicks >= learnerFenceTimeoutTicks:
		return stepRollBack
	}
	return stepWait
}

func (d *moveDriver) recordProgress(tick uint64) { d.progressTick = tick }

func (d *moveDriver) recordProposal(tick uint64) { d.retryTick = tick + moveRetryTicks }

// reset starts the timers of a new descriptor.
func (d *moveDriver) reset(tick uint64) {
	*d = moveDriver{progressTick: tick, confirmableLearnerID: d.confirmableLearnerID}
}

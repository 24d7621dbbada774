package group

import (
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// A leader is congested while its commit window is full or its store limits writes. Writes then wait in
// proposalQueue.queued, and this file refuses those that would wait too long. A refused write has had no effect.

const (
	// A write waits up to queueTimeoutTicks for an election or a transfer to end, so that it is
	// answered as soon as the next leader is known.
	queueTimeoutTicks = 5
	// It waits longer at a congested leader. During its client's backoff, the group could miss its admission.
	congestedQueueTimeoutTicks = 2 * TicksPerSecond
	commitTimeoutTicks         = 5 * TicksPerSecond

	// A congested leader refuses a write that has waited for 1/timeoutDivisor of its timeout.
	timeoutDivisor = 4
	// A new write is refused at once if minStandingQueueLength writes wait, and the first has waited for
	// 1/standingQueueDivisor of the new one's timeout. That many writes keep the partition busy.
	minStandingQueueLength = 16
	standingQueueDivisor   = 16
	// A request without a timeout is from release 0.3.0, whose clients also retry shortly before their deadlines.
	defaultStandingQueueDelay = 50 * time.Millisecond
	// congestionRetryDelay is about the time in which a full commit window and its queue drain.
	congestionRetryDelay = 200 * time.Millisecond
)

func (g *Group) isCongested() bool {
	return g.IsLeader() && (g.isThrottled() || g.isCommitWindowFull())
}

// isCommitWindowFull also holds after a commit timeout until the log has drained, because those entries have left the window.
func (g *Group) isCommitWindowFull() bool {
	q := &g.proposals
	if g.partitionID == pb.SystemPartitionID {
		return false
	}
	if q.hasTimedOut {
		status := g.raft.BasicStatus()
		q.hasTimedOut = g.log.ExceedsSize(status.GetCommit()+1, g.log.getLastIndex()+1, MaxCommandSize)
	}
	isOverdue := q.window.usedSize >= minWindowSize && q.window.isOverdue(q.inflight[0].windowUse, g.environment.RoundTime)
	return q.hasTimedOut || q.window.getFreeSize() <= 0 || isOverdue
}

// checkStandingQueue returns the refusal of a new write, or nil. A bulk write has already waited for its own
// admission, and a large one keeps its share beside a queue of small ones.
func (g *Group) checkStandingQueue(write *Write) *pb.Error {
	queued := g.proposals.queued
	if len(queued) < minStandingQueueLength || write.IsBulk || write.Size > MaxCommandSize || !g.isCongested() {
		return nil
	}
	maxDelay := defaultStandingQueueDelay
	if write.Timeout > 0 {
		maxDelay = write.Timeout / standingQueueDivisor
	}
	if g.environment.RoundTime.Sub(queued[0].queueTime) < maxDelay {
		return nil
	}
	return g.newCongestionError()
}

// admitQueuedWrites reports whether the commit window has room, and a write waits for it.
func (g *Group) admitQueuedWrites() bool {
	q := &g.proposals
	if g.isCommitWindowFull() {
		q.hasWaitedForWindow = true
		return false
	}
	if q.hasWaitedForWindow || g.isThrottled() {
		g.refuseLateWrites()
	}
	q.hasWaitedForWindow = false
	return len(q.queued) > 0
}

// refuseLateWrites is for writes that congestion has delayed. The recent latency fits twice into the time that the others have left.
func (g *Group) refuseLateWrites() {
	now, latency := g.environment.RoundTime, g.proposals.window.lastLatency
	late := g.proposals.takeQueued(func(write *Write) bool {
		delay := now.Sub(write.Timeline.ArrivalTime)
		return write.Timeout > 0 && now.After(write.queueTime) && (delay > write.Timeout/timeoutDivisor || delay+2*latency > write.Timeout)
	})
	if len(late) > 0 {
		g.effects.failWrites(g.newCongestionError(), late...)
	}
}

func (g *Group) newCongestionError() *pb.Error {
	return NewCongestionError(g.environment.NodeID, "the partition gets more writes than it can commit")
}

// NewCongestionError is NewOverloadError for a write that has met a long queue, with a retry delay in which that can drain.
func NewCongestionError(nodeID uint64, reason string) *pb.Error {
	err := NewOverloadError(nodeID, reason)
	err.RetryAfterMs = uint32(congestionRetryDelay.Milliseconds())
	return err
}

// getCommitDeadlineTick allows for the syncs of two replicas and of an election.
func (g *Group) getCommitDeadlineTick() uint64 {
	return g.environment.Tick + commitTimeoutTicks + g.environment.ElectionSyncTicks
}

// tickProposals fails the writes that have waited too long at any stage.
func (g *Group) tickProposals() {
	tick := g.environment.Tick
	if expiredCount := g.proposals.countExpiredInflight(tick); expiredCount > 0 {
		g.proposals.failInflight(expiredCount, g.NewError(pb.Code_CODE_UNAVAILABLE, "the write has not reached a majority"))
		g.proposals.hasTimedOut = true
	}
	if len(g.proposals.queued) == 0 {
		return
	}
	g.effects.NeedsAdvance = true
	timeoutTicks := uint64(queueTimeoutTicks)
	if g.isCongested() {
		timeoutTicks = congestedQueueTimeoutTicks
		g.refuseLateWrites()
	}
	switch expiredCount := g.proposals.countExpiredQueued(tick, timeoutTicks); {
	case expiredCount == 0:
	case g.IsLeader():
		g.proposals.failQueued(expiredCount, g.newOverloadError("the partition cannot take writes at present"))
	default:
		g.proposals.failQueued(expiredCount, g.newNotLeaderError())
	}
}

package group

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// A follower catches up if it lacks over minCatchUpSize bytes of committed entries. It gets them through a LogRead, cached or
// not, and in the background unless a quorum waits for it or it would never catch up.
const (
	minCatchUpSize = 64 << 10
	// backgroundReadSize takes about 0.2 ms on a link of 1 Gbit/s, about as long to append and apply, and is not fragmented.
	backgroundReadSize = 24 << 10
	// In each period of catchUpPeriodTicks, a follower should get minCatchUpFactor times the entries that the log gains.
	minCatchUpFactor, catchUpPeriodTicks = 2, 5
)

// isCatchUp reports whether a follower that needs the entries from low on is catching up.
func (s *raftStorage) isCatchUp(low uint64) bool {
	return low <= s.commitIndex && s.ExceedsSize(low, s.commitIndex+1, minCatchUpSize)
}

// catchUpPeriod measures whether a follower gains on the leader's log.
type catchUpPeriod struct {
	// At startTick, the follower lacked the entries in [low, high).
	low, high, startTick uint64
	// isTooSlow is the result of the previous period.
	isTooSlow bool
}

// canCatchUpInBackground reports whether the follower, which lacks the entries in [follower.Next, high), may get them as bulk data.
func (g *Group) canCatchUpInBackground(member *pb.Member, progress map[uint64]tracker.Progress, high uint64) bool {
	follower, period, tick := progress[member.ReplicaId], &g.remotes.find(member.ReplicaId).catchUp, g.environment.Tick
	switch low := follower.Next; {
	case follower.State != tracker.StateReplicate || low >= period.high || low < period.low:
		// A follower that has only filled Raft's window, as during a bulk load, would lose a whole period.
		hasFullWindow := follower.State == tracker.StateReplicate && g.log.ExceedsSize(follower.Match+1, low, MaxInflightSize/2)
		*period = catchUpPeriod{low: low, high: high, startTick: tick, isTooSlow: hasFullWindow}
	case tick-period.startTick >= catchUpPeriodTicks:
		*period = catchUpPeriod{low: low, high: high, startTick: tick, isTooSlow: low-period.low < minCatchUpFactor*(high-min(high, period.high))}
	}
	return !period.isTooSlow && !g.isAwaitedByQuorum(member, progress)
}

// isAwaitedByQuorum reports whether writes, reads or a transfer of the leadership may wait for member.
func (g *Group) isAwaitedByQuorum(member *pb.Member, progress map[uint64]tracker.Progress) bool {
	if member.Role == pb.Role_ROLE_LEARNER {
		return false
	}
	// The other follower can stall long before it is suspected.
	const maxCommitTicks = 1
	uncommitted := g.proposals.inflight[g.proposals.committedCount:]
	hasStalled := len(uncommitted) > 0 && uncommitted[0].deadlineTick+maxCommitTicks < g.environment.Tick+commitTimeoutTicks
	return hasStalled || g.descriptor.IsSystem() || g.isTransferringLeadership() || !g.descriptor.HasQuorum(func(other *pb.Member) bool {
		return other.ReplicaId == g.replicaID || (other != member && g.isCaughtUp(other, progress))
	})
}

// applyBacklog is the entries, up to lastIndex, that a follower may have missed or left unapplied while no write waited for it.
type applyBacklog struct {
	// appliedIndex is the follower's at the last rise of lastIndex.
	lastIndex, appliedIndex uint64
}

func (g *Group) extendBacklog(lastIndex uint64) {
	if lastIndex > g.backlog.lastIndex {
		g.backlog = applyBacklog{lastIndex: lastIndex, appliedIndex: g.appliedIndex}
	}
}

// observeLag takes an append of the leader.
func (g *Group) observeLag(message *raftpb.Message) {
	endIndex := message.GetIndex() + uint64(len(message.Entries))
	if endIndex+MaxCaughtUpLag < message.GetCommit() {
		g.MarkBehind()
	} else {
		g.behindUntilTick = 0
	}
	if endIndex < message.GetCommit() || message.GetLogTerm() < message.GetTerm() {
		g.extendBacklog(max(endIndex, message.GetCommit()))
	}
}

// mustDeferAcknowledgement bounds the unapplied entries of a follower. If no quorum is left without this one, writes would
// wait until it has applied its whole backlog. It then counts only later entries, and one fewer for every two that it applies.
func (g *Group) mustDeferAcknowledgement() bool {
	if !g.isApplyLagging() {
		return false
	}
	if g.descriptor.HasQuorum(func(member *pb.Member) bool { return member.ReplicaId != g.replicaID && g.environment.isAlive(member) }) {
		g.extendBacklog(g.log.getLastIndex())
		return true
	}
	exemptIndex := max(g.appliedIndex, g.backlog.lastIndex+(g.appliedIndex-g.backlog.appliedIndex)/2)
	return g.log.ExceedsSize(exemptIndex+1, g.commitIndex+1, g.environment.MaxApplyLagSize)
}

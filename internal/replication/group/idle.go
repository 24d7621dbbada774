package group

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// MaxIdleTicks bounds the distance from Environment.Tick to the result of GetDueTick.
const MaxIdleTicks = leaderTimeoutTicks + 1

// GetDueTick returns the first future tick at which Tick has work. The caller may omit the earlier
// ones. The result holds until the next input, or until Environment.MustTransferLeadership is set.
func (g *Group) GetDueTick() uint64 {
	tick := g.environment.Tick
	switch {
	case g.hasPendingWork():
		return tick + 1
	case !g.IsLeader():
		return max(g.election.getLeaderDeadlineTick(), tick+1)
	}
	return g.getIdleHeartbeatTick(tick)
}

// hasPendingWork has a condition for each step of Tick.
func (g *Group) hasPendingWork() bool {
	queuedCount := len(g.proposals.queued) + len(g.proposals.inflight) + len(g.unapplied.entries) + len(g.reads.waiting) + len(g.changes.waiting)
	switch {
	case queuedCount > 0 || g.leaderID == raft.None || g.fence.IsActive() || g.descriptor.Move != nil:
		return true
	case !g.IsLeader():
		return g.isLeaderSuspected()
	}
	return g.heartbeat.hasActivity || g.heartbeat.isRequested || g.environment.MustTransferLeadership || g.mayHaveLostDescriptor() ||
		slices.ContainsFunc(g.remotes.replicas, func(remote *remoteReplica) bool { return remote.commitUpdate.message != nil })
}

// getIdleHeartbeatTick returns the first tick after tick at which an idle leader sends a heartbeat.
// The partition's ID spreads the heartbeats of a node over the period.
func (g *Group) getIdleHeartbeatTick(tick uint64) uint64 {
	return tick + idleHeartbeatTicks - (tick+g.partitionID)%idleHeartbeatTicks
}

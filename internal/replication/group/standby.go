package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// A write or a read barrier needs one follower of two. While Environment.SyncInterval is positive,
// a leader makes the slower one its standby, and merges the appends for it into one a tick. To Raft
// that is a slow network. If the other follower is late, the caller's Expedite sends them at once.

const (
	// The limits of a merged append keep the standby caught up, and the append unfragmented.
	maxMergedEntryCount = MaxCaughtUpLag / 2
	maxMergedSize       = 24 << 10
	// expeditedTicks is how long both followers get every message after Expedite.
	expeditedTicks = 2
)

// standbyState holds the messages that a leader has not sent to its standby.
type standbyState struct {
	// replica is nil if there is no standby. None is chosen before resumeTick.
	replica    *remoteReplica
	resumeTick uint64

	mergedAppend *raftpb.Message
	mergedSize   int
	// heartbeat is the newest one for a read barrier. Its answer also confirms the earlier barriers.
	heartbeat *raftpb.Message
}

// Hedge identifies the entries and the read barrier that only one follower has been sent.
type Hedge struct{ index, readRequestID uint64 }

// IsAwaited reports whether the standby could still complete what hedge identifies.
func (g *Group) IsAwaited(hedge Hedge) bool {
	isReadAwaited := g.reads.isRequested && g.reads.lastRequestID == hedge.readRequestID
	return g.standby.replica != nil && (g.commitIndex < hedge.index || isReadAwaited)
}

// Expedite sends the standby its messages, to be synced without delay, and ends its role.
func (g *Group) Expedite() {
	if standby := g.standby; standby.replica != nil {
		g.sendMergedAppend(0)
		if standby.heartbeat != nil && g.reads.isRequested {
			g.addRaftMessage(standby.replica, standby.heartbeat, FlushAfterRound)
		}
	}
	g.standby = standbyState{resumeTick: g.environment.Tick + expeditedTicks}
}

func (g *Group) canHaveStandby() bool {
	members := g.descriptor.Members
	return g.environment.SyncInterval > 0 && g.IsLeader() && len(members) == pb.ReplicationFactor && g.descriptor.Move == nil && !g.descriptor.IsSystem() &&
		!slices.ContainsFunc(members, func(member *pb.Member) bool {
			return member.Role != pb.Role_ROLE_VOTER || !g.environment.isAlive(member)
		})
}

// chooseStandby takes follower, which has just acknowledged the last entry, if the other did so first.
func (g *Group) chooseStandby(follower *remoteReplica) {
	if g.standby.replica != nil || g.environment.Tick < g.standby.resumeTick || !g.canHaveStandby() {
		return
	}
	isBehind := func(member *pb.Member) bool {
		return member.ReplicaId != g.replicaID && g.remotes.find(member.ReplicaId).matchIndex < g.log.getLastIndex()
	}
	if !slices.ContainsFunc(g.descriptor.Members, isBehind) && !g.isTransferringLeadership() {
		g.standby.replica = follower
	}
}

// deferToStandby keeps message, which is for the standby, or else sends what must precede it.
func (g *Group) deferToStandby(message *raftpb.Message) (isDeferred bool) {
	switch {
	case message.GetType() == raftpb.MsgHeartbeat && len(message.Context) > 0 && g.reads.isRequested:
		g.standby.heartbeat, g.effects.Hedge.readRequestID = message, g.reads.lastRequestID
		return true
	case message.GetType() == raftpb.MsgApp && (len(message.Entries) > 0 || g.standby.mergedAppend != nil):
		return g.mergeAppend(message)
	}
	g.sendMergedAppend(g.environment.SyncInterval)
	return false
}

func (g *Group) mergeAppend(message *raftpb.Message) (isMerged bool) {
	s := &g.standby
	// An entry without a write in flight is a split or another change that every replica should apply soon.
	isControl := len(message.Entries) > 0 && len(g.proposals.inflight) == g.proposals.committedCount
	if message.GetIndex() != s.replica.sentIndex || isControl {
		g.Expedite()
		return false
	}
	s.replica.recordAppend(message)
	for _, entry := range message.Entries {
		s.mergedSize += len(entry.Data)
		g.effects.Hedge.index = entry.GetIndex()
	}
	if s.mergedAppend == nil {
		s.mergedAppend, message.Entries = message, slices.Clip(message.Entries)
	} else {
		s.mergedAppend.Entries, s.mergedAppend.Commit = append(s.mergedAppend.Entries, message.Entries...), message.Commit
	}
	if len(s.mergedAppend.Entries) >= maxMergedEntryCount || s.mergedSize >= maxMergedSize {
		g.sendMergedAppend(g.environment.SyncInterval)
	}
	return true
}

func (g *Group) sendMergedAppend(interval SyncInterval) {
	if message := g.standby.mergedAppend; message != nil {
		g.standby.mergedAppend, g.standby.mergedSize = nil, 0
		g.sendAppend(g.standby.replica, message, interval)
	}
}

func (g *Group) tickStandby() {
	switch standby := g.standby.replica; {
	case standby == nil:
	case !g.canHaveStandby():
		g.Expedite()
	case standby.sentIndex <= g.commitIndex:
		g.sendMergedAppend(lazySyncInterval)
	default:
		g.sendMergedAppend(g.environment.SyncInterval)
	}
}

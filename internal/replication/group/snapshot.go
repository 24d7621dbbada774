package group

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/replication/fence"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// A snapshot is a replica's applied state. That is committed, so any replica may send it and the
// recipient installs it without Raft's involvement. A partition whose only intact replica cannot
// win an election alone can therefore still repair the others.

const (
	snapshotRetryTicks = 3
	// A voter that is missing in the first splitGraceTicks of a group is about to apply the split.
	splitGraceTicks = TicksPerSecond
)

// FindRequiredIndex returns the committed index that the replica must apply before it gives up its span for
// newer, which follows splits, or 0. If the log holds one of splits, the replica may be half of the quorum of the
// right side. Otherwise its records are retained for that side, so a running replica applies what it knows to be committed.
func (g *Group) FindRequiredIndex(newer *pb.Descriptor, splits []*pb.SplitEntry) (index uint64) {
	retainsRecords, last := !g.isStopped && newer.Interval() != g.descriptor.Interval(), g.log.getLastEntryID()
	if retainsRecords {
		index = g.log.HardState().GetCommit()
	}
	for _, split := range splits {
		// The leader that proposed the split had every earlier entry of its own term.
		precedesSplit := retainsRecords && last.Term == split.Term && last.Index < split.Index
		if precedesSplit || g.log.hasEntry(fence.EntryID{Term: split.Term, Index: split.Index}) {
			index = max(index, min(split.Index, last.Index))
		}
	}
	if index <= g.appliedIndex {
		return 0
	}
	return index
}

// CommitThrough takes an index of the log that is known to be committed.
func (g *Group) CommitThrough(index uint64) {
	if stored := g.log.HardState(); index > stored.GetCommit() {
		g.log.Append(newHardState(stored.GetTerm(), stored.GetVote(), index), nil)
		g.restartRaft()
	}
}

func (g *Group) handleMissingReplica(replicaID uint64) {
	member := g.descriptor.FindMember(replicaID)
	switch {
	case member == nil:
	case replicaID == g.leaderID:
		g.forgetLeader()
	case !g.IsLeader() && (g.leaderID != raft.None || member.Role == pb.Role_ROLE_LEARNER):
	case member.Role == pb.Role_ROLE_LEARNER && g.wouldLearnerStayFenced(replicaID):
		g.move.recordFencedLearner()
	default:
		g.ReportUnreachable(replicaID)
		g.heartbeat.hasActivity = true
		if member.Role == pb.Role_ROLE_LEARNER || g.environment.Tick-g.startTick >= splitGraceTicks {
			g.requestSnapshot(member)
		}
	}
}

// wouldLearnerStayFenced reports whether a snapshot is due whose recipient could not pass its fence.
func (g *Group) wouldLearnerStayFenced(replicaID uint64) bool {
	isSnapshotDue := g.remotes.find(replicaID).isSnapshotDue(g.environment.Tick)
	return isSnapshotDue && !g.move.canConfirm(replicaID) && g.hasDownVoter()
}

func (g *Group) hasDownVoter() bool {
	return slices.ContainsFunc(g.descriptor.ListVoters(), func(voter *pb.Member) bool { return !g.environment.isAlive(voter) })
}

// AnnounceMissing tells the other members that this stopped replica needs a snapshot.
func (g *Group) AnnounceMissing() { g.sendToOtherMembers(NewMissingNotice()) }

func (g *Group) sendToOtherMembers(control *pb.ReplicaControl) {
	for _, member := range g.descriptor.Members {
		if member.ReplicaId != g.replicaID {
			g.controls.send(member.NodeId, member.ReplicaId, control)
		}
	}
}

// NewMissingNotice returns the answer of a node that has no running replica for a message.
func NewMissingNotice() *pb.ReplicaControl {
	return &pb.ReplicaControl{Kind: &pb.ReplicaControl_Missing{Missing: &pb.Empty{}}}
}

// requestSnapshot asks for a transfer to recipient, unless one is running or is not due.
func (g *Group) requestSnapshot(recipient *pb.Member) {
	remote := g.remotes.find(recipient.ReplicaId)
	isBeingRemoved := recipient.Role == pb.Role_ROLE_LEARNER && g.descriptor.Move.IsRemoved(recipient.ReplicaId)
	if !isBeingRemoved && remote.isSnapshotDue(g.environment.Tick) {
		remote.isSendingSnapshot = true
		g.effects.addEvent(SnapshotRequest{recipient})
	}
}

// PostponeSnapshot reports that the node is sending too many snapshots to start this one.
func (g *Group) PostponeSnapshot(request SnapshotRequest) {
	g.remotes.find(request.Recipient.ReplicaId).isSendingSnapshot = false
	g.move.recordProgress(g.environment.Tick)
}

// ResumeSnapshot repeats a request that was postponed, unless its recipient has been removed.
func (g *Group) ResumeSnapshot(request SnapshotRequest) {
	if member := g.descriptor.FindMember(request.Recipient.ReplicaId); member != nil {
		g.requestSnapshot(member)
	}
}

// FinishSnapshot reports that the recipient durably holds the state at index, or else err.
func (g *Group) FinishSnapshot(request SnapshotRequest, index uint64, err error) {
	remote, tick := g.remotes.find(request.Recipient.ReplicaId), g.environment.Tick
	remote.isSendingSnapshot, remote.snapshotRetryTick = false, tick+snapshotRetryTicks
	remote.hasPassedFence = false
	if g.descriptor.Move.IsAdded(remote.replicaID) {
		g.move.recordSnapshot(tick, err, g.descriptor.IsReadOnly)
	}
	if err != nil {
		g.logger.Debug("snapshot not sent", "node", remote.nodeID, "error", err)
	} else if g.IsLeader() {
		// The recipient durably holds the committed log up to index, which is true in any term.
		g.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(remote.replicaID), To: new(g.replicaID), Term: new(g.term), Index: &index})
		g.heartbeat.isRequested = true
		g.advanceMove()
	}
}

package group

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/transport"
)

// sendRaftMessage sends or delays message. After each commit, Raft sends every follower an append
// that only carries the commit index. No write waits for it, so it is kept until the next append
// replaces it, another message needs it, or the tick. That halves the messages of a write.
func (g *Group) sendRaftMessage(message *raftpb.Message) {
	recipient := g.remotes.find(message.GetTo())
	flush := FlushAfterRound
	switch message.GetType() {
	case raftpb.MsgApp:
		isCommitUpdate := len(message.Entries) == 0 && message.GetCommit() > recipient.sentCommitIndex
		recipient.recordAppend(message)
		if isCommitUpdate {
			recipient.pendingCommitUpdate = message
			return
		}
	case raftpb.MsgAppResp:
		if !message.GetReject() {
			// To Raft a deferred response is a slow network. Apply needs none, so the lag always ends.
			if g.isApplyLagging() {
				g.remotes.deferredAppendResponse = message
				return
			}
			g.remotes.deferredAppendResponse = nil
			if message.GetIndex() == recipient.acknowledgedIndex {
				flush = FlushLazily
			}
		}
		recipient.acknowledgedIndex = message.GetIndex()
	default:
		g.sendCommitUpdate(recipient, FlushLazily)
	}
	g.addRaftMessage(recipient, message, flush)
}

func (g *Group) isApplyLagging() bool {
	return g.log.ExceedsSize(g.appliedIndex+1, g.commitIndex+1, g.environment.MaxApplyLagSize)
}

func (g *Group) releaseAppendResponse() {
	if message := g.remotes.deferredAppendResponse; message != nil {
		g.sendRaftMessage(message)
	}
}

func (g *Group) sendCommitUpdates(flush FlushPolicy) {
	if !g.IsLeader() {
		return
	}
	for _, recipient := range g.remotes.replicas {
		g.sendCommitUpdate(recipient, flush)
	}
}

func (g *Group) sendCommitUpdate(recipient *remoteReplica, flush FlushPolicy) {
	if message := recipient.pendingCommitUpdate; message != nil && message.GetCommit() <= g.syncedIndex {
		recipient.pendingCommitUpdate = nil
		g.addRaftMessage(recipient, message, flush)
	}
	recipient.isCommitUpdateDue = recipient.pendingCommitUpdate != nil
}

// advanceSyncedIndex sends the commit updates that have waited for the leader's own sync.
func (g *Group) advanceSyncedIndex(index uint64) {
	g.syncedIndex = index
	for _, recipient := range g.remotes.replicas {
		if recipient.isCommitUpdateDue {
			g.sendCommitUpdate(recipient, FlushAfterRound)
		}
	}
}

func (g *Group) addRaftMessage(recipient *remoteReplica, message *raftpb.Message, flush FlushPolicy) {
	if !g.fence.CanExchange(recipient.nodeID, g.environment.Lineage) {
		g.raft.ReportUnreachable(recipient.replicaID)
		// A node without the replica sends nothing by itself, and its silence would prolong its exclusion.
		if message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgPreVote {
			g.sendProbe(recipient.nodeID, recipient.replicaID, 0)
		}
		return
	}
	// Two followers can commit an entry that the leader then loses in a crash. If one of them has
	// excluded the other, its fence asks only the leader, so nobody may learn of such a commit.
	if message.GetCommit() > g.syncedIndex {
		message.Commit = new(g.syncedIndex)
	}
	envelope := transport.Envelope{PartitionID: g.partitionID, FromReplicaID: g.replicaID, ToReplicaID: recipient.replicaID, Raft: message}
	g.effects.Messages = append(g.effects.Messages, Message{envelope, recipient.nodeID, flush})
}

func (g *Group) sendControl(nodeID, replicaID uint64, control *pb.ReplicaControl) {
	envelope := transport.Envelope{PartitionID: g.partitionID, FromReplicaID: g.replicaID, ToReplicaID: replicaID, Control: pb.Marshal(control)}
	g.effects.Messages = append(g.effects.Messages, Message{envelope, nodeID, FlushAfterRound})
}

// ReportUnreachable reports that a Raft message to the replica was dropped.
func (g *Group) ReportUnreachable(replicaID uint64) { g.raft.ReportUnreachable(replicaID) }

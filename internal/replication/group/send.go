package group

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/envelope"
)

// sendRaftMessage sends or delays message.
func (g *Group) sendRaftMessage(message *raftpb.Message) {
	if recipient := g.remotes.find(message.GetTo()); message.GetType() == raftpb.MsgAppResp && !message.GetReject() {
		g.sendAcknowledgement(recipient, message)
	} else {
		g.replicator.send(recipient, message)
	}
}

func (g *Group) sendAcknowledgement(leader *remoteReplica, message *raftpb.Message) {
	// The answer to a commitUpdate can be for an earlier entry.
	if deferred := g.remotes.deferredAppendResponse; deferred.GetIndex() > message.GetIndex() && deferred.GetTerm() == message.GetTerm() {
		message = deferred
	}
	// To Raft a deferred response is a slow network. Apply needs none, so the lag always ends.
	if g.mustDeferAcknowledgement() {
		g.remotes.deferredAppendResponse = message
		return
	}
	g.remotes.deferredAppendResponse = nil
	flush := FlushLazily
	if leader.awaitedIndex != 0 {
		flush = FlushAfterRound
	}
	if message.GetIndex() >= leader.awaitedIndex {
		leader.awaitedIndex = 0
	}
	g.addRaftMessage(leader, message, flush)
}

func (g *Group) isApplyLagging() bool {
	return g.log.ExceedsSize(g.appliedIndex+1, g.commitIndex+1, g.environment.MaxApplyLagSize)
}

func (g *Group) releaseAppendResponse() {
	if message := g.remotes.deferredAppendResponse; message != nil {
		g.sendRaftMessage(message)
	}
}

func (g *Group) addRaftMessage(recipient *remoteReplica, message *raftpb.Message, flush FlushPolicy) {
	if !g.fence.CanExchange(recipient.nodeID, g.environment.Lineage) {
		g.ReportUnreachable(recipient.replicaID)
		// A node without the replica sends nothing by itself, and its silence would prolong its exclusion.
		if message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgPreVote {
			g.controls.sendFenceProbe(recipient.nodeID, recipient.replicaID, 0)
		}
		return
	}
	// Two followers can commit an entry that the leader then loses in a crash. If one of them has
	// excluded the other, its fence asks only the leader, so nobody may learn of such a commit.
	if message.GetCommit() > g.replicator.syncedIndex {
		message.Commit = new(g.replicator.syncedIndex)
	}
	if message.GetType() == raftpb.MsgApp {
		g.addPreviousChecksum(message)
	}
	g.fence.markMissingEvidence(message, g.unsynced.finishedID)
	addressed := envelope.Envelope{PartitionID: g.partitionID, FromReplicaID: g.replicaID, ToReplicaID: recipient.replicaID, Raft: message}
	g.effects.Messages = append(g.effects.Messages, Message{addressed, recipient.nodeID, flush})
}

// controlSender sends a replica's messages that are not Raft's.
type controlSender struct {
	effects                *Effects
	partitionID, replicaID uint64
}

func (s *controlSender) send(nodeID, replicaID uint64, control *pb.ReplicaControl) {
	addressed := envelope.Envelope{PartitionID: s.partitionID, FromReplicaID: s.replicaID, ToReplicaID: replicaID, Control: pb.Marshal(control)}
	s.effects.Messages = append(s.effects.Messages, Message{addressed, nodeID, FlushAfterRound})
}

func (s *controlSender) sendFenceProbe(nodeID, replicaID, nonce uint64) {
	s.send(nodeID, replicaID, &pb.ReplicaControl{Kind: &pb.ReplicaControl_FenceProbeNonce{FenceProbeNonce: nonce}})
}

// ReportUnreachable reports that a Raft message to the replica was dropped.
func (g *Group) ReportUnreachable(replicaID uint64) {
	if remote := g.remotes.find(replicaID); remote != nil {
		remote.firstSentIndex, remote.isReplicating = 0, false
	}
	g.raft.ReportUnreachable(replicaID)
}

package node

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/transport"
)

const (
	maxEarlyVotes = 4096
	// unsyncedSizeFactor times Config.WriteMemory bounds the log's buffer while the disk stalls.
	// Leaders send dropped entries again.
	unsyncedSizeFactor = 2
)

type receivedEnvelope struct {
	transport.Envelope
	fromNodeID uint64
	tick       uint64
}

// receiveEnvelope passes envelope to its group. A message never creates a replica: only a split or
// a snapshot does. A replica without data therefore never votes, and a delayed message cannot
// bring a removed replica back.
func (n *Node) receiveEnvelope(fromNodeID uint64, envelope transport.Envelope) {
	received := receivedEnvelope{envelope, fromNodeID, n.tick}
	var control *pb.ReplicaControl
	if envelope.Raft == nil {
		control = &pb.ReplicaControl{}
		if err := proto.Unmarshal(envelope.Control, control); err != nil {
			n.config.Logger.Warn("dropped a malformed replica message", "from", fromNodeID, "error", err)
			return
		}
		switch kind := control.Kind.(type) {
		case *pb.ReplicaControl_Removal:
			n.observeRoute(kind.Removal)
			return
		case *pb.ReplicaControl_Health:
			n.recordPeerHealth(fromNodeID, kind.Health)
			return
		}
	}
	g := n.groups.findGroup(envelope.PartitionID)
	if g != nil && envelope.ToReplicaID > g.replicaID {
		// A node has one replica of a partition, so a newer one proves that this one was removed.
		g.remove()
	}
	switch {
	case g == nil || g.isStopped:
		n.reportMissingReplica(received, control)
	case envelope.ToReplicaID != g.replicaID:
	case g.isFormerMember(envelope.FromReplicaID):
		n.reply(received, &pb.ReplicaControl{Kind: &pb.ReplicaControl_Removal{Removal: g.getRoute()}})
	case control != nil:
		g.receiveControl(received, control)
	default:
		g.receiveRaftMessage(received)
	}
}

func (g *group) isFormerMember(replicaID uint64) bool {
	descriptor := g.state.Descriptor()
	return replicaID < descriptor.NextReplicaId && descriptor.FindMember(replicaID) == nil
}

func (n *Node) reportMissingReplica(received receivedEnvelope, control *pb.ReplicaControl) {
	if control.GetMissing() == nil {
		n.keepEarlyVote(received)
		n.reply(received, &pb.ReplicaControl{Kind: &pb.ReplicaControl_Missing{Missing: &pb.Empty{}}})
	}
}

func (n *Node) reply(received receivedEnvelope, control *pb.ReplicaControl) {
	n.sendEnvelope(received.fromNodeID, transport.Envelope{
		PartitionID: received.PartitionID, FromReplicaID: received.ToReplicaID, ToReplicaID: received.FromReplicaID, Control: pb.Marshal(control),
	}, afterThisRound)
}

func (g *group) sendControl(recipient *pb.Member, control *pb.ReplicaControl) {
	g.node.sendEnvelope(recipient.NodeId, transport.Envelope{
		PartitionID: g.partitionID, FromReplicaID: g.replicaID, ToReplicaID: recipient.ReplicaId, Control: pb.Marshal(control),
	}, afterThisRound)
}

func (g *group) receiveControl(received receivedEnvelope, control *pb.ReplicaControl) {
	switch kind := control.Kind.(type) {
	case *pb.ReplicaControl_ProbeNonce:
		g.answerProbe(received, kind.ProbeNonce)
	case *pb.ReplicaControl_ProbeAnswer:
		g.recordProbeAnswer(received.FromReplicaID, kind.ProbeAnswer)
		g.updateOutdatedVoter(received.FromReplicaID, kind.ProbeAnswer)
	case *pb.ReplicaControl_Missing:
		g.handleMissingReplica(received.FromReplicaID)
	}
}

func (g *group) receiveRaftMessage(received receivedEnvelope) {
	message := received.Raft
	if message.GetFrom() != received.FromReplicaID || message.GetTo() != g.replicaID {
		return
	}
	if !g.admitThroughFence(message) {
		g.probeUnknownSender(received)
		g.node.keepEarlyVote(received)
		return
	}
	g.addLink(received.FromReplicaID, received.fromNodeID)
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		g.recordLeaderContact(message)
		if message.GetType() == raftpb.MsgApp {
			g.observeAppend(message)
		}
		if len(message.Entries) > 0 && g.node.config.Log.GetUnsyncedSize() > unsyncedSizeFactor*g.node.config.WriteMemory {
			return
		}
	case raftpb.MsgPreVote:
		if !g.admitPreVote(received) {
			return
		}
	case raftpb.MsgAppResp:
		if g.hasFollowerRegressed(message) {
			g.startNewTerm(message.GetFrom())
			return
		}
	case raftpb.MsgReadIndex:
		// A group with one voter would answer before it knows its commit index.
		if !g.isEstablishedLeader() && len(g.state.Descriptor().ListVoters()) == 1 {
			return
		}
	case raftpb.MsgTimeoutNow:
		g.election.takeOver = message
		g.markDirty()
		return
	case raftpb.MsgSnap, raftpb.MsgProp:
		return
	}
	g.stepRaft(message)
}

// keepEarlyVote keeps a pre-vote request for a replica that is about to exist, because its split
// is about to apply, or about to pass its fence or to forget its leader. Dropping it would cost an
// election timeout.
func (n *Node) keepEarlyVote(received receivedEnvelope) {
	if received.Raft.GetType() == raftpb.MsgPreVote && len(n.earlyVotes) < maxEarlyVotes {
		n.earlyVotes[received.PartitionID] = received
	}
}

func (g *group) replayEarlyVote() {
	if received, ok := g.node.earlyVotes[g.partitionID]; ok && received.ToReplicaID == g.replicaID {
		delete(g.node.earlyVotes, g.partitionID)
		g.receiveRaftMessage(received)
	}
}

func (n *Node) expireEarlyVotes() {
	for partitionID, received := range n.earlyVotes {
		if n.tick-received.tick >= ticksPerSecond {
			delete(n.earlyVotes, partitionID)
		}
	}
}

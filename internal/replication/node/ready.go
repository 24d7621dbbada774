package node

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/replication/transport"
)

// advance gives Raft the queued proposals and read barriers, and handles one Ready.
func (g *group) advance() {
	g.proposeQueuedWrites()
	g.requestReadIndex()
	if g.raft.HasReady() {
		g.handleReady(g.raft.Ready())
	}
	if !g.canHoldEntries() {
		g.applyOrWaitForTurn()
	}
	if g.isStopped {
		return
	}
	g.releaseBarriers()
	g.takeOverLeadership()
	if g.raft.HasReady() {
		g.markDirty()
	}
}

func (g *group) handleReady(ready raft.Ready) {
	term, leaderID := g.term, g.leaderID
	if ready.HardState != nil {
		term, g.commitIndex = ready.GetTerm(), ready.GetCommit()
	}
	if ready.SoftState != nil {
		leaderID = ready.Lead
	}
	g.setLeader(term, leaderID)
	g.election.hasActivity = true
	g.confirmBarriers(ready.ReadStates)
	for _, message := range ready.Messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			g.appendToLog(ready, message.Responses)
		case raft.LocalApplyThread:
			g.holdEntries(message.Entries, message.Responses)
		default:
			g.sendMessage(message)
		}
	}
}

// appendToLog stores ready's entries and hard state. The commit index alone needs no sync. It is
// stored with any later entry, so a log that holds two membership changes knows that the first is
// committed, as Raft's elections require.
func (g *group) appendToLog(ready raft.Ready, responses []*raftpb.Message) {
	if ready.HardState != nil || len(ready.Entries) > 0 {
		g.log.Append(ready.HardState, ready.Entries)
	}
	if ready.MustSync {
		g.node.syncer.pacer.entryCount += len(ready.Entries)
		g.requireSync()
	}
	if len(responses) > 0 {
		g.respondWhenDurable(responses)
	}
}

func (g *group) deliverResponses(messages []*raftpb.Message) {
	for _, message := range messages {
		if message.GetTo() == g.replicaID {
			g.stepRaft(message)
		} else {
			g.sendMessage(message)
		}
	}
	g.checkCaughtUp()
}

func (g *group) stepRaft(message *raftpb.Message) {
	if err := g.raft.Step(message); err != nil {
		g.logger.Debug("Raft refused a message", "type", message.GetType(), "from", message.GetFrom(), "error", err)
	}
	g.markDirty()
}

// sendMessage sends a Raft message. After each commit, Raft sends every follower an append that
// only carries the commit index. No write waits for it, so it is held until the next append
// replaces it, another message needs it, or the tick. That halves the messages of a write.
func (g *group) sendMessage(message *raftpb.Message) {
	recipient := g.links[message.GetTo()]
	when := afterThisRound
	switch message.GetType() {
	case raftpb.MsgApp:
		isCommitOnly := len(message.Entries) == 0 && message.GetCommit() > recipient.sentCommitIndex
		recipient.sentCommitIndex, recipient.heldAppend = message.GetCommit(), nil
		if isCommitOnly {
			recipient.heldAppend = message
			return
		}
	case raftpb.MsgAppResp:
		if !message.GetReject() && g.withholdAcknowledgement(message) {
			return
		}
		if !message.GetReject() && message.GetIndex() == recipient.acknowledgedIndex {
			when = withNextFlush
		}
		recipient.acknowledgedIndex = message.GetIndex()
	default:
		g.releaseHeldAppend(recipient, withNextFlush)
	}
	g.transmitMessage(recipient, message, when)
}

func (g *group) releaseHeldAppends(when urgency) {
	if !g.isLeader() {
		return
	}
	for _, recipient := range g.links {
		g.releaseHeldAppend(recipient, when)
	}
}

func (g *group) releaseHeldAppend(recipient *link, when urgency) {
	if message := recipient.heldAppend; message != nil {
		recipient.heldAppend = nil
		g.transmitMessage(recipient, message, when)
	}
}

func (g *group) transmitMessage(recipient *link, message *raftpb.Message, when urgency) {
	envelope := transport.Envelope{PartitionID: g.partitionID, FromReplicaID: g.replicaID, ToReplicaID: message.GetTo(), Raft: message}
	if !g.node.sendEnvelope(recipient.nodeID, envelope, when) {
		g.raft.ReportUnreachable(message.GetTo())
	}
}

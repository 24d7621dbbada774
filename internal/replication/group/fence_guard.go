package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/lineage"
)

const fenceProbeIntervalTicks = 3

// fenceGuard connects a replica's fence to the other members: it filters their Raft messages, probes them, and answers their probes.
type fenceGuard struct {
	fence.Fence
	environment *Environment
	controls    *controlSender
	// nonce identifies the answers given since the fence became active.
	nonce     uint64
	probeTick uint64
	// evidenceSyncID is the sync that makes the fence's complete sequence durable.
	evidenceSyncID uint64
}

func (f *fenceGuard) advance(last, applied fence.EntryID) fence.Step {
	step := f.Advance(f.environment.Lineage, last, applied)
	if step.MustStepDown {
		f.nonce, f.probeTick = f.environment.Random.Uint64(), 0
	}
	return step
}

// admitMessage reports whether Raft may see the message, which it may change. lastIndex is the log's.
func (f *fenceGuard) admitMessage(received Received, lastIndex uint64) bool {
	if !f.CanExchange(received.FromNodeID, f.environment.Lineage) {
		// A sender that is newer than the fence's descriptor knows a newer one.
		if f.IsProbing() && received.FromReplicaID >= f.GetDescriptor().NextReplicaId {
			f.controls.sendFenceProbe(received.FromNodeID, received.FromReplicaID, f.nonce)
		}
		return false
	}
	switch message := received.Raft; message.GetType() {
	case raftpb.MsgHeartbeat:
		// The leader's commit index assumes that this log still holds what it acknowledged.
		if f.IsActive() || message.GetCommit() > lastIndex {
			message.Commit = nil
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return f.CanVoteFor(fence.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()})
	case raftpb.MsgTimeoutNow:
		return !f.IsActive()
	}
	return true
}

func (f *fenceGuard) isProbeDue() bool { return f.IsActive() && f.environment.Tick >= f.probeTick }

// hastenProbes makes them due by the next tick.
func (f *fenceGuard) hastenProbes() { f.probeTick = min(f.probeTick, f.environment.Tick+1) }

func (f *fenceGuard) sendProbes() {
	f.probeTick = f.environment.Tick + fenceProbeIntervalTicks
	for _, member := range f.GetDescriptor().Members {
		if member.NodeId != f.environment.NodeID && !f.environment.Directory.IsLost(member.NodeId) {
			f.controls.sendFenceProbe(member.NodeId, member.ReplicaId, f.nonce)
		}
	}
}

func (f *fenceGuard) forgetSilentMembers(last fence.EntryID) {
	for _, member := range f.GetDescriptor().Members {
		if !f.environment.isAlive(member) {
			f.ForgetAnswer(member, last)
		}
	}
}

// NewFenceAnswer returns the answer to a probe from nodeID, for a node that has never held the replica.
func (e *Environment) NewFenceAnswer(nodeID, nonce uint64) *pb.ReplicaControl {
	answer := &pb.FenceAnswer{Nonce: nonce, Stamp: e.Lineage.GetAnswerStamp(nodeID)}
	return &pb.ReplicaControl{Kind: &pb.ReplicaControl_FenceAnswer{FenceAnswer: answer}}
}

// sendAnswer answers probe, which has nonce, with the replica's term, last entry, last applied entry and applied descriptor.
func (f *fenceGuard) sendAnswer(probe Received, nonce, term uint64, last, lastApplied fence.EntryID, applied *pb.Descriptor) {
	control := f.environment.NewFenceAnswer(probe.FromNodeID, nonce)
	answer := control.GetFenceAnswer()
	answer.Term, answer.LastTerm, answer.LastIndex, answer.Partition = term, last.Term, last.Index, applied
	answer.AppliedTerm, answer.AppliedIndex = lastApplied.Term, lastApplied.Index
	f.controls.send(probe.FromNodeID, probe.FromReplicaID, control)
}

// isAnswerCurrent reports whether answer is for a probe of this fence since it became active.
func (f *fenceGuard) isAnswerCurrent(answer *pb.FenceAnswer) bool {
	isOtherPartition := answer.Partition != nil && answer.Partition.PartitionId != f.controls.partitionID
	return f.IsActive() && answer.Nonce == f.nonce && !isOtherPartition
}

func (f *fenceGuard) recordAnswer(replicaID uint64, answer *pb.FenceAnswer) {
	f.RecordAnswer(fence.Answer{
		ReplicaID: replicaID, Term: answer.Term, Last: fence.EntryID{Term: answer.LastTerm, Index: answer.LastIndex},
		Descriptor: answer.Partition, Stamp: answer.Stamp,
	})
}

func (f *fenceGuard) recordEvidenceSync(syncID uint64) { f.evidenceSyncID = syncID }

// markMissingEvidence tells the leader if this replica would need every voter's answer after a restart.
// The mark is the Vote field, which Raft uses only in messages to its own storage.
func (f *fenceGuard) markMissingEvidence(message *raftpb.Message, finishedSyncID uint64) {
	if !f.IsSettled() || finishedSyncID < f.evidenceSyncID {
		message.Vote = new(uint64(1))
	}
}

func hasStoredEvidence(message *raftpb.Message) bool { return message.GetVote() == 0 }

// listAwaitedNodes returns the nodes that the fence waits for and, if a voter of applied that has returned stays
// excluded for lack of witnesses, the silent voters whose return or eviction would end that.
func (f *fenceGuard) listAwaitedNodes(applied *pb.Descriptor) []uint64 {
	state := f.environment.Lineage
	nodeIDs := f.ListAwaitedNodes(state)
	if !f.excludesLiveMember(state, applied) && !f.HasExcludedAnswer(state) {
		return nodeIDs
	}
	for _, voter := range applied.ListVoters() {
		if !f.environment.isAlive(voter) && !slices.Contains(nodeIDs, voter.NodeId) {
			nodeIDs = append(nodeIDs, voter.NodeId)
		}
	}
	return nodeIDs
}

func (f *fenceGuard) excludesLiveMember(state *lineage.State, applied *pb.Descriptor) bool {
	return slices.ContainsFunc(applied.Members, func(member *pb.Member) bool {
		return member.ReplicaId != f.controls.replicaID && f.environment.isAlive(member) && state.IsExcluded(member.NodeId, applied)
	})
}

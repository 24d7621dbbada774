package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// minReportedLagTicks hides the lag that an election or a burst of writes causes.
const minReportedLagTicks = TicksPerSecond

// remoteReplica is what a group remembers about a replica of its partition.
type remoteReplica struct {
	replicaID, nodeID uint64
	// sentIndex and sentCommitIndex are the end and the commit index of the last append to the replica.
	sentIndex, sentCommitIndex uint64
	// firstSentIndex is the first entry of Raft's last append with entries, or 0 after a sign of a lost message.
	firstSentIndex uint64
	commitUpdate   commitUpdate
	// awaitedIndex, unless 0, is the last entry for whose acknowledgement the replica waits.
	awaitedIndex uint64
	// matchIndex is the index in the last acknowledgement from the replica.
	matchIndex uint64
	// isReplicating is true from an acknowledgement of new entries until a sign that the replica or its link has failed.
	isReplicating bool
	// isReadAwaited is true from a heartbeat for a read barrier until the replica answers one.
	isReadAwaited bool
	isStandby     bool
	held          standbyQueue
	// tickMatchIndex is Raft's match index of the replica at the leader's previous tick.
	tickMatchIndex uint64
	// lagTicks is how long the leader has seen the replica behind.
	lagTicks uint64
	// resendTick is the first tick at which a heartbeat response may make Raft send stored entries.
	resendTick uint64
	// These are true while a LogRead for the replica is in progress.
	isReadingInForeground, isReadingInBackground bool
	catchUp                                      catchUpPeriod

	// hasPassedFence is true if the replica has sent a Raft message since its last snapshot or probe.
	hasPassedFence bool
	// hasStoredEvidence is true if the replica could pass its fence again while a voter is down.
	hasStoredEvidence bool
	// hasSentFenceProbe shows that the replica exists, although a fenced one acknowledges nothing.
	hasSentFenceProbe bool
	isSendingSnapshot bool
	snapshotRetryTick uint64
}

// isCurrent reports whether the replica would acknowledge a new entry at once.
func (r *remoteReplica) isCurrent(commitIndex uint64) bool {
	return r.isReplicating && r.matchIndex+MaxCaughtUpLag >= commitIndex
}

func (r *remoteReplica) recordAppend(message *raftpb.Message) {
	r.sentIndex = message.GetIndex() + uint64(len(message.Entries))
	r.sentCommitIndex = message.GetCommit()
}

// omitRepeatedEntries removes from a repeated append the entries that were sent already. Raft repeats an
// unanswered probe for each heartbeat response, and so would fill a slow link with copies. If the entries
// were lost, the replica rejects the shortened append, and the next one is whole.
func (r *remoteReplica) omitRepeatedEntries(message *raftpb.Message) {
	if len(message.Entries) == 0 {
		return
	}
	firstIndex := message.GetIndex() + 1
	if firstIndex == r.firstSentIndex && firstIndex <= r.sentIndex {
		sentCount := min(r.sentIndex-message.GetIndex(), uint64(len(message.Entries)))
		last := getEntryID(message.Entries[sentCount-1])
		message.Index, message.LogTerm, message.Entries = &last.Index, &last.Term, message.Entries[sentCount:]
	}
	r.firstSentIndex = firstIndex
}

func (r *remoteReplica) isSnapshotDue(tick uint64) bool {
	return !r.isSendingSnapshot && tick >= r.snapshotRetryTick
}

func (r *remoteReplica) recordLag(isAlive, isCaughtUp bool) {
	switch {
	case !isAlive:
		r.lagTicks = minReportedLagTicks
	case isCaughtUp:
		r.lagTicks = 0
	default:
		r.lagTicks++
	}
}

// remoteReplicaSet has an element for each replica that has been a member or has sent a message.
type remoteReplicaSet struct {
	// replicas is in order of addition, so that messages have a deterministic order.
	replicas []*remoteReplica
	// deferredAppendResponse is the newest answer to the leader's appends, while apply lags.
	deferredAppendResponse *raftpb.Message
}

// find returns the replica, or nil. Current members are usually the last elements.
func (s *remoteReplicaSet) find(replicaID uint64) *remoteReplica {
	for _, remote := range slices.Backward(s.replicas) {
		if remote.replicaID == replicaID {
			return remote
		}
	}
	return nil
}

func (s *remoteReplicaSet) hasStandby() bool {
	return slices.ContainsFunc(s.replicas, func(remote *remoteReplica) bool { return remote.isStandby })
}

func (s *remoteReplicaSet) findOrAdd(replicaID, nodeID uint64) *remoteReplica {
	remote := s.find(replicaID)
	if remote == nil {
		remote = &remoteReplica{replicaID: replicaID, nodeID: nodeID}
		s.replicas = append(s.replicas, remote)
	}
	return remote
}

func (s *remoteReplicaSet) addMembers(descriptor *pb.Descriptor) {
	for _, member := range descriptor.Members {
		s.findOrAdd(member.ReplicaId, member.NodeId)
	}
}

// resetReplication forgets the messages of an earlier term or leader.
func (s *remoteReplicaSet) resetReplication() {
	s.deferredAppendResponse = nil
	for _, remote := range s.replicas {
		remote.commitUpdate, remote.lagTicks = commitUpdate{}, 0
		remote.matchIndex, remote.sentIndex, remote.firstSentIndex = 0, 0, 0
		remote.isReplicating, remote.isStandby, remote.held = false, false, standbyQueue{}
	}
}

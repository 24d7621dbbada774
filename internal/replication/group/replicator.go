package group

import "go.etcd.io/raft/v3/raftpb"

// Replicator decides when a leader's messages leave. It delays, merges and drops them, which to Raft is a
// slow network. Its parts are in standby.go, commit_update.go and hedge.go.
type Replicator struct {
	host        replicatorHost
	environment *Environment
	effects     *Effects
	remotes     *remoteReplicaSet
	reads       *readIndexQueue
	// commitIndex is Raft's as of the last Ready. syncedIndex is an index up to which the leader's own log is durable.
	commitIndex, syncedIndex uint64
	// standbyResumeTick is the first tick at which a follower may be a standby.
	standbyResumeTick uint64
	// followerReadCount counts the followers' unanswered read barriers. Raft may drop some, so it expires at followerReadEndTick.
	followerReadCount   int
	followerReadEndTick uint64
}

// replicatorHost is the group of a Replicator.
type replicatorHost interface {
	addRaftMessage(recipient *remoteReplica, message *raftpb.Message, flush FlushPolicy)
	isTransferringLeadership() bool
	hasUncommittedWrites() bool
}

// send takes any message but a follower's acknowledgement.
func (r *Replicator) send(recipient *remoteReplica, message *raftpb.Message) {
	// A follower cannot have been told of a commit beyond syncedIndex, so its read then depends on later appends.
	if message.GetType() == raftpb.MsgReadIndexResp && message.GetIndex() <= r.syncedIndex {
		r.followerReadCount = max(r.followerReadCount-1, 0)
	}
	if recipient.isStandby {
		isDeferred := r.deferToStandby(recipient, message)
		if isDeferred {
			return
		}
	}
	if message.GetType() == raftpb.MsgApp {
		r.scheduleAppend(recipient, message)
		return
	}
	if !isReadHeartbeat(message) || !r.canDelayCommitUpdate(recipient) {
		r.sendCommitUpdate(recipient, FlushLazily)
	}
	recipient.isReadAwaited = recipient.isReadAwaited || isReadHeartbeat(message)
	r.host.addRaftMessage(recipient, message, FlushAfterRound)
}

// scheduleAppend delays the empty appends, for which no write waits: a commitUpdate, or the one that follows
// each heartbeat and only finds out whether others were lost.
func (r *Replicator) scheduleAppend(recipient *remoteReplica, message *raftpb.Message) {
	recipient.omitRepeatedEntries(message)
	isEmpty := len(message.Entries) == 0
	isCommitUpdate := isEmpty && message.GetCommit() > recipient.sentCommitIndex
	isRepetition := isEmpty && message.GetIndex() == recipient.sentIndex
	recipient.recordAppend(message)
	if isCommitUpdate {
		recipient.commitUpdate.replace(message, r.environment.Tick)
		return
	}
	if isRepetition && recipient.matchIndex >= message.GetIndex() && r.canDelayCommitUpdate(recipient) {
		return
	}
	r.limitCommitIndex(recipient, message)
	if isRepetition && !r.host.isTransferringLeadership() {
		r.sendLazyAppend(recipient, message, FlushLazily)
	} else {
		r.host.addRaftMessage(recipient, message, FlushAfterRound)
	}
}

// sendLazyAppend sends an append whose acknowledgement nothing waits for.
func (r *Replicator) sendLazyAppend(recipient *remoteReplica, message *raftpb.Message, flush FlushPolicy) {
	message.Context = lazyContext
	r.host.addRaftMessage(recipient, message, flush)
}

func (r *Replicator) tick() {
	for _, remote := range r.remotes.replicas {
		r.sendMergedAppendLazily(remote, FlushLazily)
		r.tickCommitUpdate(remote)
	}
}

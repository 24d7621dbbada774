package group

import "go.etcd.io/raft/v3/raftpb"

// After each commit, Raft sends every follower an empty append that carries the commit index. No write waits for
// it, so a leader keeps it until the next append replaces it, another message needs it, or a tick. While the leader has a
// standby, no follower serves reads. It then tells each of them the commit index once a tick, with an append that it sends anyway.

const (
	// commitUpdateTicks leaves one whole tick for an append to replace the update.
	commitUpdateTicks = 2
	// maxWithheldSize bounds the entries whose commit a follower learns of at once.
	maxWithheldSize = applySliceSize
)

// commitUpdate is the commit index that a follower has not been sent.
type commitUpdate struct {
	// message is nil if there is none. Appends that omitted the commit index may have overtaken it.
	message *raftpb.Message
	// startTick is when the follower ceased to know the commit index. withheldSize bytes have been sent since.
	startTick    uint64
	withheldSize int
	// isDue is true if message waits only for the leader's sync.
	isDue bool
}

func (u *commitUpdate) replace(message *raftpb.Message, tick uint64) {
	if u.message == nil {
		u.startTick = tick
	}
	u.message = message
}

func (r *Replicator) canDelayCommitUpdate(recipient *remoteReplica) bool {
	return recipient.isCurrent(r.commitIndex) && r.remotes.hasStandby() && !recipient.commitUpdate.isDue
}

// limitCommitIndex either removes the commit index from an append, or lets the append replace the update.
func (r *Replicator) limitCommitIndex(recipient *remoteReplica, message *raftpb.Message) {
	update := &recipient.commitUpdate
	update.withheldSize += sumDataSizes(message.Entries)
	isRecent := update.message != nil && update.startTick == r.environment.Tick && update.withheldSize < maxWithheldSize
	if isRecent && len(message.Entries) > 0 && message.GetCommit() == update.message.GetCommit() && r.canDelayCommitUpdate(recipient) {
		message.Commit = nil
	} else {
		*update = commitUpdate{}
	}
}

// tickCommitUpdate sends an update that no append has replaced in time.
func (r *Replicator) tickCommitUpdate(recipient *remoteReplica) {
	if update := &recipient.commitUpdate; update.message != nil && (r.environment.Tick >= update.startTick+commitUpdateTicks || !r.canDelayCommitUpdate(recipient)) {
		r.sendCommitUpdate(recipient, FlushLazily)
	}
}

func (r *Replicator) sendCommitUpdates() {
	for _, recipient := range r.remotes.replicas {
		r.sendCommitUpdate(recipient, FlushAfterRound)
	}
}

func (r *Replicator) sendCommitUpdate(recipient *remoteReplica, flush FlushPolicy) {
	switch message := recipient.commitUpdate.message; {
	case message == nil:
	case message.GetCommit() <= r.syncedIndex:
		recipient.commitUpdate = commitUpdate{}
		r.sendLazyAppend(recipient, message, flush)
	default:
		recipient.commitUpdate.isDue = true
	}
}

// advanceSyncedIndex sends the commit updates that have waited for the leader's own sync.
func (r *Replicator) advanceSyncedIndex(index uint64) {
	r.syncedIndex = index
	for _, recipient := range r.remotes.replicas {
		if recipient.commitUpdate.isDue {
			r.sendCommitUpdate(recipient, FlushAfterRound)
		}
	}
}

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

func (g *Group) canDelayCommitUpdate(recipient *remoteReplica) bool {
	return recipient.isCurrent(g.commitIndex) && g.remotes.hasStandby() && !recipient.commitUpdate.isDue
}

// limitCommitIndex either removes the commit index from an append, or lets the append replace the update.
func (g *Group) limitCommitIndex(recipient *remoteReplica, message *raftpb.Message) {
	update := &recipient.commitUpdate
	update.withheldSize += sumDataSizes(message.Entries)
	isRecent := update.message != nil && update.startTick == g.environment.Tick && update.withheldSize < maxWithheldSize
	if isRecent && len(message.Entries) > 0 && message.GetCommit() == update.message.GetCommit() && g.canDelayCommitUpdate(recipient) {
		message.Commit = nil
	} else {
		*update = commitUpdate{}
	}
}

// tickCommitUpdates sends the updates that no append has replaced in time.
func (g *Group) tickCommitUpdates() {
	for _, recipient := range g.remotes.replicas {
		if update := &recipient.commitUpdate; update.message != nil && (g.environment.Tick >= update.startTick+commitUpdateTicks || !g.canDelayCommitUpdate(recipient)) {
			g.sendCommitUpdate(recipient, FlushLazily)
		}
	}
}

func (g *Group) sendCommitUpdates() {
	for _, recipient := range g.remotes.replicas {
		g.sendCommitUpdate(recipient, FlushAfterRound)
	}
}

func (g *Group) sendCommitUpdate(recipient *remoteReplica, flush FlushPolicy) {
	switch message := recipient.commitUpdate.message; {
	case message == nil:
	case message.GetCommit() <= g.syncedIndex:
		recipient.commitUpdate = commitUpdate{}
		g.sendLazyAppend(recipient, message, flush)
	default:
		recipient.commitUpdate.isDue = true
	}
}

// advanceSyncedIndex sends the commit updates that have waited for the leader's own sync.
func (g *Group) advanceSyncedIndex(index uint64) {
	g.syncedIndex = index
	for _, recipient := range g.remotes.replicas {
		if recipient.commitUpdate.isDue {
			g.sendCommitUpdate(recipient, FlushAfterRound)
		}
	}
}

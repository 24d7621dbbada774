package group

// Hedge identifies the entries and the read barrier that only the active followers have been sent. Either may be 0.
type Hedge struct{ Index, ReadRequestID uint64 }

// IsHedgeSynced reports whether the leader's own log holds the entries of hedge durably. No write is answered before that.
func (r *Replicator) IsHedgeSynced(hedge Hedge) bool { return r.syncedIndex >= hedge.Index }

// IsHedgePending reports whether a standby could still complete what hedge identifies.
func (r *Replicator) IsHedgePending(hedge Hedge) bool {
	return (r.commitIndex < hedge.Index || r.isReadAwaited(hedge)) && r.remotes.hasStandby()
}

func (r *Replicator) isReadAwaited(hedge Hedge) bool {
	return r.reads.isRequested && r.reads.lastRequestID == hedge.ReadRequestID
}

// ListAwaitedFollowers returns the nodes of the active followers that have not answered for hedge.
func (r *Replicator) ListAwaitedFollowers(hedge Hedge) (nodeIDs []uint64) {
	for _, remote := range r.remotes.replicas {
		isAwaited := remote.matchIndex < hedge.Index || (remote.isReadAwaited && r.isReadAwaited(hedge))
		if isAwaited && !remote.isStandby && remote.isCurrent(r.commitIndex) {
			nodeIDs = append(nodeIDs, remote.nodeID)
		}
	}
	return nodeIDs
}

// ListActiveFollowers yields the nodes of the followers that the leader relies on.
func (r *Replicator) ListActiveFollowers(yield func(nodeID uint64) bool) {
	for _, remote := range r.remotes.replicas {
		if !remote.isStandby && remote.isCurrent(r.commitIndex) && !yield(remote.nodeID) {
			return
		}
	}
}

// RunHedge sends the standbys their messages. A follower that lacks the entries of hedge is not relied on until its next acknowledgement.
func (r *Replicator) RunHedge(hedge Hedge) {
	for _, remote := range r.remotes.replicas {
		if !remote.isStandby && remote.matchIndex < hedge.Index {
			remote.isReplicating = false
		}
		r.setStandby(remote, false)
	}
}

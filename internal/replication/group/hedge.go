package group

// Hedge identifies the entries and the read barrier that only the active followers have been sent. Either may be 0.
type Hedge struct{ Index, ReadRequestID uint64 }

// IsHedgeSynced reports whether the leader's own log holds the entries of hedge durably. No write is answered before that.
func (g *Group) IsHedgeSynced(hedge Hedge) bool { return g.syncedIndex >= hedge.Index }

// IsHedgePending reports whether a standby could still complete what hedge identifies.
func (g *Group) IsHedgePending(hedge Hedge) bool {
	return (g.commitIndex < hedge.Index || g.isReadAwaited(hedge)) && g.remotes.hasStandby()
}

func (g *Group) isReadAwaited(hedge Hedge) bool {
	return g.reads.isRequested && g.reads.lastRequestID == hedge.ReadRequestID
}

// ListAwaitedFollowers returns the nodes of the active followers that have not answered for hedge.
func (g *Group) ListAwaitedFollowers(hedge Hedge) (nodeIDs []uint64) {
	for _, remote := range g.remotes.replicas {
		isAwaited := remote.matchIndex < hedge.Index || (remote.isReadAwaited && g.isReadAwaited(hedge))
		if isAwaited && !remote.isStandby && remote.isCurrent(g.commitIndex) {
			nodeIDs = append(nodeIDs, remote.nodeID)
		}
	}
	return nodeIDs
}

// ListActiveFollowers yields the nodes of the followers that the leader relies on.
func (g *Group) ListActiveFollowers(yield func(nodeID uint64) bool) {
	for _, remote := range g.remotes.replicas {
		if !remote.isStandby && remote.isCurrent(g.commitIndex) && !yield(remote.nodeID) {
			return
		}
	}
}

// RunHedge sends the standbys their messages. A follower that lacks the entries of hedge is not relied on until its next acknowledgement.
func (g *Group) RunHedge(hedge Hedge) {
	for _, remote := range g.remotes.replicas {
		if !remote.isStandby && remote.matchIndex < hedge.Index {
			remote.isReplicating = false
		}
		g.setStandby(remote, false)
	}
}

package health

// A node counts as blocked after blockingFailureCount failures in consecutive rounds that say so,
// and as reachable again after clearingRoundCount rounds.
const (
	blockingFailureCount = 2
	clearingRoundCount   = 3
)

// Reachability decides whether other nodes can open connections to this one. The node cannot see
// that by itself, since replication also works over the connections that it has opened.
type Reachability struct {
	blockedNodeIDs []uint64
	// contraryCount counts the consecutive failures or rounds that contradict blockedNodeIDs.
	contraryCount int
}

// AddRound takes the answers of the nodes that were asked to connect. The majority decides, and a
// round without answers changes nothing.
func (r *Reachability) AddRound(failedNodeIDs []uint64, successCount int) {
	if len(failedNodeIDs)+successCount == 0 {
		return
	}
	requiredCount := blockingFailureCount
	if len(failedNodeIDs) <= successCount {
		failedNodeIDs, requiredCount = nil, clearingRoundCount
	}
	r.contraryCount += max(len(failedNodeIDs), 1)
	if isUnchanged := (failedNodeIDs == nil) == (r.blockedNodeIDs == nil); isUnchanged || r.contraryCount >= requiredCount {
		r.blockedNodeIDs, r.contraryCount = failedNodeIDs, 0
	}
}

// ListBlockedNodeIDs returns the nodes that cannot connect, or nil if the node counts as reachable.
func (r *Reachability) ListBlockedNodeIDs() []uint64 { return r.blockedNodeIDs }

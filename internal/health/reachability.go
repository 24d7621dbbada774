package health

// A node counts as blocked after blockingRoundCount consecutive rounds that say so, and as
// reachable again after clearingRoundCount.
const (
	blockingRoundCount = 2
	clearingRoundCount = 3
)

// Reachability decides whether other nodes can open connections to this one. The node cannot see
// that by itself, since replication also works over the connections that it has opened.
type Reachability struct {
	blockedNodeIDs []uint64
	// contraryRoundCount counts the consecutive rounds that contradict blockedNodeIDs.
	contraryRoundCount int
}

// AddRound takes the answers of the nodes that were asked to connect. The majority decides, and a
// round without answers changes nothing.
func (r *Reachability) AddRound(failedNodeIDs []uint64, successCount int) {
	if len(failedNodeIDs)+successCount == 0 {
		return
	}
	requiredCount := blockingRoundCount
	if len(failedNodeIDs) <= successCount {
		failedNodeIDs, requiredCount = nil, clearingRoundCount
	}
	r.contraryRoundCount++
	if isUnchanged := (failedNodeIDs == nil) == (r.blockedNodeIDs == nil); isUnchanged || r.contraryRoundCount >= requiredCount {
		r.blockedNodeIDs, r.contraryRoundCount = failedNodeIDs, 0
	}
}

// ListBlockedNodeIDs returns the nodes that cannot connect, or nil if the node counts as reachable.
func (r *Reachability) ListBlockedNodeIDs() []uint64 { return r.blockedNodeIDs }

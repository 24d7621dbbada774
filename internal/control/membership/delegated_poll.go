package membership

import (
	"context"
	"math"
	"slices"
	"time"
)

// In a large cluster, the controller's node polls one delegate for each group of √n nodes, which polls the rest of its group.
// The lease's rules are the same: those nodes arrive as contacts of the delegate.

const (
	// maxGroupSize suffices for 4,096 nodes.
	maxGroupSize = 64
	// delegatedPollTimeout is how long a delegate waits for a silent node.
	delegatedPollTimeout = 400 * time.Millisecond
	// If the delegates' contacts are not enough after delegationTimeout, the node polls by itself until delegationInterval has passed.
	delegationTimeout  = time.Second
	delegationInterval = 2 * time.Second
)

// delegatePolls starts a delegated poll if one is due. It reports false if the last one has not renewed the lease in time.
func (r *leaseRenewer) delegatePolls(ctx context.Context) bool {
	if elapsed := time.Since(r.delegationTime); elapsed < delegationInterval {
		return elapsed < delegationTimeout
	}
	r.delegationTime = time.Now()
	isDown := func(nodeID uint64) bool { return r.gossiper.relay.Table.GetNode(nodeID).GetIsDown() }
	// A node that goes down changes only its own group, so the others keep their connections.
	for group := range slices.Chunk(r.nodeIDs, min(int(math.Sqrt(float64(len(r.nodeIDs))))+1, maxGroupSize)) {
		if group = slices.DeleteFunc(slices.Clone(group), isDown); len(group) > 0 {
			request := r.gossiper.buildGossip()
			request.DelegatedNodeIds = group[1:]
			r.startPolls(ctx, group[:1], request)
		}
	}
	return true
}

// pollDelegatedNodes records a contact with each of nodeIDs that answers.
func (g *gossiper) pollDelegatedNodes(ctx context.Context, nodeIDs []uint64) {
	if len(nodeIDs) > 0 {
		g.exchangeWithNodes(ctx, nodeIDs[:min(len(nodeIDs), maxGroupSize)], g.buildGossip(), delegatedPollTimeout)
	}
}

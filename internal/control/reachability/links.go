package reachability

import (
	"context"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// Node holds the health report of this process. *node.Node implements it.
type Node interface {
	GetHealth() *pb.HealthReport
	SetStalledPeerIDs(peerIDs []uint64)
}

// probeFlappingPeers asks each flapping peer for dial-backs, until ctx ends. A wrong
// MTU on one link stalls every connection at its first full packet, which the rounds with other nodes do not show.
func (p *Prober) probeFlappingPeers(ctx context.Context) {
	var previousCounts map[uint64]int
	for wakeup.Sleep(ctx, probeInterval) == nil {
		node := p.config.GetNode()
		if node == nil {
			continue
		}
		peerIDs, stallCounts := node.GetHealth().GetFlappingPeerIds(), map[uint64]int{}
		responses, errs := p.callDialBacks(ctx, peerIDs, callTimeout)
		var stalledPeerIDs []uint64
		for i, peerID := range peerIDs {
			if errs[i] != nil {
				// The connection of the call can stall too.
				stallCounts[peerID] = previousCounts[peerID]
			} else if responses[i].IsStalled {
				stallCounts[peerID] = previousCounts[peerID] + 1
			}
			if stallCounts[peerID] >= minStalledRoundCount {
				stalledPeerIDs = append(stalledPeerIDs, peerID)
			}
		}
		previousCounts = stallCounts
		node.SetStalledPeerIDs(stalledPeerIDs)
	}
}

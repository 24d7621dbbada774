package membership

import (
	"context"

	"github.com/telwick/telwick/internal/control/reachability"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// ListUnreachableNodes returns those of nodeIDs that neither answer this node nor send it Raft messages.
func (m *Member) ListUnreachableNodes(ctx context.Context, nodeIDs []uint64) (unreachableIDs []uint64) {
	isReached, _ := rpc.CallEach(nodeIDs, func(nodeID uint64) (bool, error) { return m.gossiper.probeNode(ctx, nodeID) != nil, nil })
	for index, nodeID := range nodeIDs {
		if !isReached[index] {
			unreachableIDs = append(unreachableIDs, nodeID)
		}
	}
	return unreachableIDs
}

// NewProber returns a prober of this node's advertised address. Join must have returned.
func (m *Member) NewProber(dialer *wire.Dialer) *reachability.Prober {
	config := reachability.Config{NodeID: m.identity.GetNodeID(), Router: m.relay.Router, Dialer: dialer, ListNodeIDs: m.relay.ListNodeIDs}
	config.GetNode = func() reachability.Node {
		if node := m.node.Load(); node != nil {
			return *node
		}
		return nil
	}
	return reachability.New(config, m.server)
}

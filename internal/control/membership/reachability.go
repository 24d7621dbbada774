package membership

import (
	"github.com/telwick/telwick/internal/control/reachability"
	"github.com/telwick/telwick/internal/protocol/wire"
)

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

package membership

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// lossRegistry holds the lost nodes that this node knows of.
type lossRegistry struct {
	identity *identity.Store
	relay    *relay.Relay
	onChange func()
	logger   *slog.Logger
}

// IsLost reports whether a node's disk is known never to return.
func (l *lossRegistry) IsLost(nodeID uint64) bool {
	_, isLost := slices.BinarySearch(l.identity.GetState().LostNodeIds, nodeID)
	return isLost
}

// markLost saves losses after the directory.
func (l *lossRegistry) markLost(nodeIDs []uint64) {
	nodeIDs = slices.DeleteFunc(slices.Clone(nodeIDs), l.IsLost)
	if len(nodeIDs) == 0 {
		return
	}
	err := errors.Join(l.relay.Save(), l.identity.Update(func(state *pb.MemberState) error {
		state.LostNodeIds = slices.Compact(slices.Sorted(slices.Values(append(state.LostNodeIds, nodeIDs...))))
		return nil
	}))
	l.logger.Info("learned of lost nodes", "node_ids", nodeIDs, "error", err)
	l.onChange()
}

// ListUnrecorded returns the lost nodes that the directory does not list as lost.
func (l *lossRegistry) ListUnrecorded() (nodeIDs []uint64) {
	for _, nodeID := range l.identity.GetState().LostNodeIds {
		if record := l.relay.Table.GetNode(nodeID); record != nil && !record.IsLost() {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

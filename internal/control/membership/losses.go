package membership

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// lossRegistry holds the lost nodes that this node knows of: those of the directory, and the forced
// losses in the identity file, which the directory may lack.
type lossRegistry struct {
	identity *identity.Store
	relay    *relay.Relay
	// onChange follows a change of the forced losses.
	onChange func()
	logger   *slog.Logger
	// additionTimes maps a node ID to when this process added its forced loss, or last learned that the node was reachable. The others precede openTime.
	additionTimes sync.Map
	openTime      time.Time
}

// getRemainingLease returns how long a node with a forced loss may still serve if it is only cut off.
func (l *lossRegistry) getRemainingLease(nodeID uint64) time.Duration {
	knownTime := l.openTime
	if additionTime, isFound := l.additionTimes.Load(nodeID); isFound {
		knownTime = additionTime.(time.Time)
	}
	return max(leaseExpiryDelay-time.Since(knownTime), 0)
}

// restartLeaseWait makes getRemainingLease count from now.
func (l *lossRegistry) restartLeaseWait(nodeID uint64) { l.additionTimes.Store(nodeID, time.Now()) }

func (l *lossRegistry) getForced() loss.Set { return l.identity.GetState().ForcedLosses }

// isForced reports whether a node has a forced loss that is final.
func (l *lossRegistry) isForced(nodeID uint64) bool {
	_, isFromFirstRelease := slices.BinarySearch(l.identity.GetState().LostNodeIds, nodeID)
	return isFromFirstRelease || l.getForced().IsFinal(nodeID)
}

// isEvicted reports whether a node has a final loss of either kind.
func (l *lossRegistry) isEvicted(nodeID uint64) bool {
	return l.isForced(nodeID) || l.relay.Table.GetNode(nodeID).IsLost()
}

// isLost is isEvicted, and also true for a provisional loss.
func (l *lossRegistry) isLost(nodeID uint64) bool {
	return l.isEvicted(nodeID) || l.getForced().Find(nodeID) != nil
}

// listUnknown returns the losses that add would save.
func (l *lossRegistry) listUnknown(losses loss.Set) loss.Set {
	held := l.getForced()
	return slices.DeleteFunc(held.Add(losses...), func(forced *pb.ForcedLoss) bool { return held.Find(forced.NodeId) == forced })
}

// add saves forced losses after the directory. A restarted replica does not wait for such a node,
// which may be the only voter of an outdated descriptor that knew its successor.
func (l *lossRegistry) add(losses ...*pb.ForcedLoss) error {
	unknown := l.listUnknown(losses)
	if len(unknown) == 0 {
		return nil
	}
	if err := l.relay.Save(); err != nil {
		return fmt.Errorf("save the directory before a forced loss: %w", err)
	}
	for _, forced := range unknown {
		if l.getForced().Find(forced.NodeId) == nil {
			l.restartLeaseWait(forced.NodeId)
		}
		l.logger.Warn("a node was declared lost with --force", "node_id", forced.NodeId, "is_provisional", forced.IsProvisional)
	}
	return l.update(func(held loss.Set) loss.Set { return held.Add(unknown...) })
}

// addRecorded saves the forced losses among the records of the directory.
func (l *lossRegistry) addRecorded(records []*pb.NodeRecord) {
	var losses []*pb.ForcedLoss
	for _, record := range records {
		if record.ForcedLossTime != 0 {
			losses = append(losses, &pb.ForcedLoss{NodeId: record.Id, Time: record.ForcedLossTime})
		}
	}
	if err := l.add(losses...); err != nil {
		l.logger.Error("cannot save a forced loss", "error", err)
	}
}

func (l *lossRegistry) withdraw(nodeID uint64) error {
	l.logger.Warn("withdrawing a provisional loss, because the node answers", "node_id", nodeID)
	return l.update(func(held loss.Set) loss.Set { return held.Withdraw(nodeID) })
}

func (l *lossRegistry) update(change func(loss.Set) loss.Set) error {
	defer l.onChange()
	return l.identity.Update(func(state *pb.MemberState) error {
		state.ForcedLosses = change(state.ForcedLosses)
		return nil
	})
}

// ListUnrecorded returns the forced losses, provisional ones included, that the directory lacks.
func (l *lossRegistry) ListUnrecorded() loss.Set {
	return slices.DeleteFunc(slices.Clone(l.getForced()), func(forced *pb.ForcedLoss) bool {
		record := l.relay.Table.GetNode(forced.NodeId)
		return record == nil || record.ForcedLossTime != 0
	})
}

// ListUnlistedNodeIDs returns the nodes with a forced loss that the directory does not list at all.
func (l *lossRegistry) ListUnlistedNodeIDs() []uint64 {
	return slices.DeleteFunc(l.getForced().ListNodeIDs(), func(nodeID uint64) bool { return l.relay.Table.GetNode(nodeID) != nil })
}

package kvclient

import (
	"fmt"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

var errBeforeRecovery error = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the reply is from before the recovery")

// recoverySet holds the recoveries that the client has seen. The replicas that a recovery replaced
// may still run, and their answers are stale.
type recoverySet struct {
	mu      sync.RWMutex
	byEpoch map[uint64]*recovery
}

type recovery struct {
	positions position.Set
	// witnesses is keyed by node ID.
	witnesses map[uint64]*recoveryWitness
}

// recoveryWitness is a node that had a recovered replica of positions by addTime. It can answer from before
// the recovery only if its own disk has been restored, together with those of a quorum.
type recoveryWitness struct {
	positions position.Set
	addTime   time.Time
}

func (s *recoverySet) add(recoveryEpoch uint64, interval position.Interval, witnessID uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byEpoch == nil {
		s.byEpoch = map[uint64]*recovery{}
	}
	if s.byEpoch[recoveryEpoch] == nil {
		s.byEpoch[recoveryEpoch] = &recovery{witnesses: map[uint64]*recoveryWitness{}}
	}
	r := s.byEpoch[recoveryEpoch]
	r.positions.Add(interval)
	if r.witnesses[witnessID] == nil {
		r.witnesses[witnessID] = &recoveryWitness{}
	}
	if witness := r.witnesses[witnessID]; !witness.positions.Covers(interval) {
		witness.positions.Add(interval)
		witness.addTime = time.Now()
	}
}

func (s *recoverySet) addRoutes(routes []*pb.Route) {
	for _, route := range routes {
		if descriptor := route.GetPartition(); descriptor.GetRecoveryEpoch() != 0 && !descriptor.IsSystem() {
			for _, voter := range descriptor.ListVoters() {
				s.add(descriptor.RecoveryEpoch, descriptor.Interval(), voter.NodeId)
			}
		}
	}
}

// clonePositions returns the recovered positions by recovery epoch.
func (s *recoverySet) clonePositions() map[uint64]*position.Set {
	s.mu.RLock()
	defer s.mu.RUnlock()
	positions := map[uint64]*position.Set{}
	for recoveryEpoch, r := range s.byEpoch {
		positions[recoveryEpoch] = r.positions.Clone()
	}
	return positions
}

// checkReply records what the reply of nodeID shows, and returns errBeforeRecovery if w precedes a recovery that still holds.
func (s *recoverySet) checkReply(w watermark.Watermark, nodeID uint64) error {
	if w.RecoveryEpoch != 0 {
		s.add(w.RecoveryEpoch, w.Interval, nodeID)
	}
	for _, recoveryEpoch := range s.listLaterEpochs(w) {
		if !s.removeIfRestored(recoveryEpoch, w, nodeID) {
			return fmt.Errorf("%w at epoch %d", errBeforeRecovery, recoveryEpoch)
		}
	}
	return nil
}

func (s *recoverySet) listLaterEpochs(w watermark.Watermark) (epochs []uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for recoveryEpoch, r := range s.byEpoch {
		if recoveryEpoch > w.RecoveryEpoch && r.positions.Overlaps(w.Interval) {
			epochs = append(epochs, recoveryEpoch)
		}
	}
	return epochs
}

// removeIfRestored forgets the recovery in the interval of w, which precedes it, if nodeID is a witness.
func (s *recoverySet) removeIfRestored(recoveryEpoch uint64, w watermark.Watermark, nodeID uint64) (isRestored bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.byEpoch[recoveryEpoch]
	witness := r.witnesses[nodeID]
	isRestored = witness != nil && witness.positions.Overlaps(w.Interval) && witness.addTime.Before(w.SendTime)
	if isRestored {
		r.positions.Remove(w.Interval)
	}
	return isRestored
}

func (s *recoverySet) listWitnesses(recoveryEpoch uint64, interval position.Interval) (nodeIDs []uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for nodeID, witness := range s.byEpoch[recoveryEpoch].witnesses {
		if witness.positions.Overlaps(interval) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

// removeUnlessSeenSince forgets the recovery in interval, unless a witness has been added there since queryTime.
func (s *recoverySet) removeUnlessSeenSince(recoveryEpoch uint64, interval position.Interval, queryTime time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.byEpoch[recoveryEpoch]
	for _, witness := range r.witnesses {
		if witness.positions.Overlaps(interval) && witness.addTime.After(queryTime) {
			return
		}
	}
	r.positions.Remove(interval)
}

func (c *Client) mergeRoutes(routes []*pb.Route) {
	c.recoveries.addRoutes(routes)
	c.table.MergeRoutes(routes)
}

package kvclient

import (
	"sync"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// recoverySet holds the recoveries that the client has seen. The replicas that a recovery replaced
// may still run, and their answers are stale.
type recoverySet struct {
	mu sync.RWMutex
	// positions has one entry for each recovery epoch.
	positions map[uint64]*position.Set
}

func (s *recoverySet) add(recoveryEpoch uint64, interval position.Interval) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.positions == nil {
		s.positions = map[uint64]*position.Set{}
	}
	if s.positions[recoveryEpoch] == nil {
		s.positions[recoveryEpoch] = position.NewSet()
	}
	s.positions[recoveryEpoch].Add(interval)
}

func (s *recoverySet) addRoutes(routes []*pb.Route) {
	for _, route := range routes {
		if descriptor := route.GetPartition(); descriptor.GetRecoveryEpoch() != 0 && !descriptor.IsSystem() {
			s.add(descriptor.RecoveryEpoch, descriptor.Interval())
		}
	}
}

// checkReply records the recovery that w shows, and returns a retryable error if w precedes another.
func (s *recoverySet) checkReply(w watermark.Watermark) error {
	if w.RecoveryEpoch != 0 {
		s.add(w.RecoveryEpoch, w.Interval)
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for recoveryEpoch, positions := range s.positions {
		if recoveryEpoch > w.RecoveryEpoch && positions.Overlaps(w.Interval) {
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the reply is from before the recovery at epoch %d", recoveryEpoch)
		}
	}
	return nil
}

func (c *Client) mergeRoutes(routes []*pb.Route) {
	c.recoveries.addRoutes(routes)
	c.table.MergeRoutes(routes)
}

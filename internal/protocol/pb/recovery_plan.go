package pb

import (
	"slices"
	"strings"

	"github.com/telwick/telwick/position"
)

// TimelineEpochBits gives each timeline 2^32 epochs, so that its routes supersede those that only absent nodes and clients know.
const TimelineEpochBits = 32

// Name returns "present", "lost" or "none".
func (q Quorum) Name() string { return strings.ToLower(strings.TrimPrefix(q.String(), "QUORUM_")) }

// GetLastRecovery returns the last of Recoveries, or nil.
func (d *Descriptor) GetLastRecovery() *RecoveryRecord {
	if count := len(d.GetRecoveries()); count > 0 {
		return d.Recoveries[count-1]
	}
	return nil
}

// CountRecoveries returns how often the interval was rebuilt.
func (d *Descriptor) CountRecoveries() int { return len(d.GetRecoveryTimes()) + len(d.GetRecoveries()) }

// IsAbandoned reports whether a recovery has given the interval up. No node serves it.
func (d *Descriptor) IsAbandoned() bool { return d != nil && len(d.Members) == 0 }

// Interval returns the interval of the span, which is empty if its bounds are malformed.
func (s *HeldSpan) Interval() position.Interval {
	interval, _ := DecodeInterval(s.Start, s.End)
	return interval
}

// GetLastDescriptor returns the descriptor of the span at the end of its log.
func (s *HeldSpan) GetLastDescriptor() *Descriptor {
	if count := len(s.Unapplied); count > 0 {
		return s.Unapplied[count-1]
	}
	return s.Applied
}

// ListRoutes returns the routes of the rebuilt intervals. p may be nil.
func (p *RecoveryPlan) ListRoutes() (routes []*Route) {
	for _, rebuilt := range p.GetIntervals() {
		routes = append(routes, &Route{Partition: rebuilt.Partition})
	}
	return routes
}

// ListAbandoned returns the data intervals of which no present node has records.
func (p *RecoveryPlan) ListAbandoned() (intervals []position.Interval) {
	for _, rebuilt := range p.GetIntervals() {
		if rebuilt.Partition.IsAbandoned() {
			intervals = append(intervals, rebuilt.Partition.Interval())
		}
	}
	return intervals
}

// SelectNode returns the part of the plan that nodeID applies, without keys: the intervals of which it has records,
// the system partition, and the intervals that may have lost writes, which its gateway must report from its first response.
func (p *RecoveryPlan) SelectNode(nodeID uint64) *RecoveryPlan {
	part := &RecoveryPlan{Timeline: p.Timeline}
	for _, rebuilt := range p.Intervals {
		if descriptor := rebuilt.Partition; descriptor.IsSystem() || rebuilt.Quorum != Quorum_QUORUM_PRESENT || slices.Contains(rebuilt.HolderNodeIds, nodeID) {
			part.Intervals = append(part.Intervals, &RebuiltInterval{Partition: descriptor, Quorum: rebuilt.Quorum, LineageSequence: rebuilt.LineageSequence})
		}
	}
	return part
}

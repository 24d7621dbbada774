package planner

import (
	"cmp"
	"slices"
)

// planRepairs replaces the voters on evacuated nodes and corrects voter counts: first for the
// system partition, then for the partitions that lack a live replica, and then for the rest.
func (m *model) planRepairs() {
	var queues [3][]*partition
	for _, p := range m.partitions {
		if p.isBusy || !p.hasQuorum() || len(p.voters) == m.getVoterCount(p) && p.findEvacuatedVoter() == nil {
			continue
		}
		priority := 2
		if p.isSystem() {
			priority = 0
		} else if len(p.voters) < replicationFactor || slices.ContainsFunc(p.voters, func(n *node) bool { return n.IsDown }) {
			priority = 1
		}
		queues[priority] = append(queues[priority], p)
	}
	for _, p := range slices.Concat(queues[:]...) {
		m.planRepair(p)
	}
}

func (m *model) getVoterCount(p *partition) int {
	if p.isSystem() {
		return countSystemVoters(m.retainedCount)
	}
	return replicationFactor
}

func (m *model) planRepair(p *partition) {
	if len(p.voters) > m.getVoterCount(p) {
		m.move(p, p.findSurplusVoter(), nil, "surplus voter")
		return
	}
	if !m.canSend(p) {
		return
	}
	from, reason := p.findEvacuatedVoter(), "evacuation"
	if from == nil {
		reason = "missing voter"
	}
	if to := m.findTarget(p, from); to != nil && m.canReceive(to) {
		m.move(p, from, to, reason)
	}
}

// findEvacuatedVoter prefers a voter that is down.
func (p *partition) findEvacuatedVoter() *node {
	var found *node
	for _, n := range p.voters {
		if n.IsEvacuated && (found == nil || n.IsDown) {
			found = n
		}
	}
	return found
}

// findSurplusVoter returns the voter whose removal costs least. It prefers one that is down even
// to a draining one, so that the voters that remain have a quorum.
func (p *partition) findSurplusVoter() *node {
	return slices.MaxFunc(p.voters, func(a, b *node) int {
		return cmp.Or(compareBools(a.IsDown, b.IsDown), compareBools(a.IsEvacuated, b.IsEvacuated),
			cmp.Compare(p.countZoneConflicts(nil, a), p.countZoneConflicts(nil, b)), cmp.Compare(a.load, b.load))
	})
}

// planZoneSeparation moves voters out of the zones that they share with other voters.
func (m *model) planZoneSeparation() {
	var zoneMembers []*node
	for _, n := range m.targets {
		// One zone more than a partition has voters always includes a zone without a conflict.
		if len(zoneMembers) <= maxSystemVoters && !slices.ContainsFunc(zoneMembers, func(other *node) bool { return other.zone == n.zone }) {
			zoneMembers = append(zoneMembers, n)
		}
	}
	for _, p := range m.partitions {
		if !m.canBalance(p) {
			continue
		}
		from := p.findSurplusVoter()
		conflictCount := p.countZoneConflicts(from, from)
		hasBetterZone := slices.ContainsFunc(zoneMembers, func(n *node) bool {
			return p.countZoneConflicts(from, &node{zone: n.zone}) < conflictCount
		})
		if !hasBetterZone {
			continue
		}
		if to := m.findTarget(p, from); to != nil && m.canReceive(to) && p.countZoneConflicts(from, to) < conflictCount {
			m.move(p, from, to, "zone separation")
		}
	}
}

// targetCost ranks the nodes that could receive a replica. Its fields are in order of importance.
type targetCost struct {
	zoneConflictCount int
	exceedsPeerLimit  bool
	isFull            bool
	newPeerCount      int
	isBusy            bool
	load              float64
}

func (c targetCost) isLess(other targetCost) bool {
	return cmp.Or(cmp.Compare(c.zoneConflictCount, other.zoneConflictCount), compareBools(c.exceedsPeerLimit, other.exceedsPeerLimit),
		compareBools(c.isFull, other.isFull), cmp.Compare(c.newPeerCount, other.newPeerCount),
		compareBools(c.isBusy, other.isBusy), cmp.Compare(c.load, other.load)) < 0
}

// findTarget returns the best node to replace from, or nil. The node may be busy: waiting for it
// is cheaper than a second move.
func (m *model) findTarget(p *partition, from *node) *node {
	var best *node
	var bestCost targetCost
	for _, n := range m.targets {
		if p.hasVoter(n) {
			continue
		}
		cost := targetCost{zoneConflictCount: p.countZoneConflicts(from, n), isBusy: !m.canReceive(n), load: n.load}
		cost.isFull = n.load+p.weight/2 > m.meanLoad*(1+loadTolerance/2)
		// The peer terms are the expensive ones, and only raise the cost.
		if best != nil && !cost.isLess(bestCost) {
			continue
		}
		cost.newPeerCount, cost.exceedsPeerLimit = p.countNewPeers(from, n)
		if best == nil || cost.isLess(bestCost) {
			best, bestCost = n, cost
		}
	}
	return best
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

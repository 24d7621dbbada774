package planner

import (
	"cmp"
	"slices"
)

const (
	// loadTolerance is the relative distance from the mean load within which a node needs no move.
	loadTolerance = 0.06
	// gainMargin is how much the gap between two nodes must exceed the weight that moves between
	// them. The margin keeps errors in size estimates from reversing a move.
	gainMargin = 1.25
)

// candidate is a possible optional move.
type candidate struct {
	partition    *partition
	from, to     *node
	newPeerCount int
}

// isBetter prefers fewer new peers, and then the wider gap between the nodes.
func (c candidate) isBetter(other candidate) bool {
	return other.partition == nil ||
		cmp.Or(cmp.Compare(c.newPeerCount, other.newPeerCount), cmp.Compare(other.from.load-other.to.load, c.from.load-c.to.load)) < 0
}

// planByteBalance fills the nodes below the tolerance, and relieves those above it. A replica only
// moves from above the mean to below it, so no node both gains and loses.
func (m *model) planByteBalance() {
	byLoad := slices.SortedFunc(slices.Values(m.targets), func(a, b *node) int { return cmp.Compare(a.load, b.load) })
	for _, to := range byLoad {
		for to.load < m.meanLoad*(1-loadTolerance) && m.canReceive(to) && m.apply(m.findMoveTo(to, byLoad), "underfull node") {
		}
	}
	for _, from := range slices.Backward(byLoad) {
		for from.load > m.meanLoad*(1+loadTolerance) && m.apply(m.findMoveFrom(from, byLoad), "overfull node") {
		}
	}
}

func (m *model) apply(c candidate, reason string) bool {
	if c.partition != nil {
		m.move(c.partition, c.from, c.to, reason)
	}
	return c.partition != nil
}

// consider replaces best with the move of p if that move is allowed and better.
func (m *model) consider(best *candidate, p *partition, from, to *node) {
	isGain := from.load-to.load > p.weight*gainMargin && from.load > m.meanLoad && to.load < m.meanLoad
	if !isGain || !m.canBalance(p) || p.hasVoter(to) || p.countZoneConflicts(from, to) > p.countZoneConflicts(from, from) {
		return
	}
	newPeerCount, exceedsLimit := p.countNewPeers(from, to)
	if c := (candidate{p, from, to, newPeerCount}); !exceedsLimit && c.isBetter(*best) {
		*best = c
	}
}

// findMoveTo searches the partitions of the peers of `to`, and then those of the fullest nodes.
func (m *model) findMoveTo(to *node, byLoad []*node) (best candidate) {
	for _, known := range to.getPeers() {
		for _, p := range known.node.replicas {
			for _, from := range p.voters {
				m.consider(&best, p, from, to)
			}
		}
	}
	for _, from := range slices.Backward(byLoad) {
		if best.partition != nil {
			break
		}
		for _, p := range from.replicas {
			m.consider(&best, p, from, to)
		}
	}
	return best
}

// findMoveFrom searches the peers of the voters that stay, and then the emptiest nodes.
func (m *model) findMoveFrom(from *node, byLoad []*node) (best candidate) {
	for _, p := range from.replicas {
		for _, voter := range p.voters {
			for _, known := range voter.getPeers() {
				if known.node.isTarget() && m.canReceive(known.node) {
					m.consider(&best, p, from, known.node)
				}
			}
		}
	}
	for _, to := range byLoad {
		if best.partition != nil {
			break
		}
		if m.canReceive(to) {
			for _, p := range from.replicas {
				m.consider(&best, p, from, to)
			}
		}
	}
	return best
}

// planPeerReduction brings the nodes that repairs took above PeerLimit back under it.
func (m *model) planPeerReduction() {
}

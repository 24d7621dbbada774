package planner

import (
	"cmp"
	"slices"
)

const (
	// leaderTolerance is the gap between two nodes, relative to the mean, that needs no transfer.
	leaderTolerance = 0.06
	// maxTransfersPerNode bounds the transfers of one plan from or to a node, since each delays writes.
	maxTransfersPerNode = 4
	// A partition is hot if its scan rate exceeds hotScanFactor times the mean, which counts as at least minMeanScanRate
	// records per second. Hot partitions are spread only from a node whose rate exceeds that factor times the mean node's:
	// passes over the whole order read one partition of each node at a time, and load all nodes alike.
	hotScanFactor   = 2
	minMeanScanRate = 1000
)

// leadership is the lead of one partition. No field depends on which node leads, or transfers could circle.
type leadership struct {
	*partition
	// work has units of which an average partition has two.
	work float64
	// hotRate is the scan rate of a hot partition, or else 0.
	hotRate float64
}

// planTransfers takes leaderships from the nodes in maintenance, spreads the hot partitions, and evens out the work of
// leaders: writes, which follow the partition count, and scans, which follow the size.
func (m *model) planTransfers() {
	leaderships := m.weighLeaderships()
	if m.isBalancing {
		m.spreadHotLeaderships(leaderships)
	}
	m.balanceLeaderships(leaderships)
	if m.isGrouping && m.isBalancing && !m.hasMaintenance && m.movingCount == 0 && len(m.actions) == 0 {
		m.planFollowerGrouping(leaderships)
	}
}

// weighLeaderships adds the leaderships to their nodes, and sets maxHotRate.
func (m *model) weighLeaderships() []leadership {
	var totalWeight, totalRate, coldRate float64
	for _, p := range m.partitions {
		totalWeight, totalRate = totalWeight+p.weight, totalRate+p.ScanRate
	}
	meanWeight, meanRate := totalWeight/float64(len(m.partitions)), max(totalRate/float64(len(m.partitions)), minMeanScanRate)
	for _, p := range m.partitions {
		if p.ScanRate <= hotScanFactor*meanRate {
			coldRate += p.ScanRate
		}
	}
	m.maxHotRate = (hotScanFactor*totalRate - coldRate) / float64(max(len(m.liveNodes), 1))

	leaderships := make([]leadership, 0, len(m.partitions))
	for _, p := range m.partitions {
		if p.leader == nil || p.leader.IsDown || !p.hasVoter(p.leader) || (p.isSystem && !p.leader.IsInMaintenance) {
			continue
		}
		l := leadership{partition: p}
		if !p.isSystem {
			l.work = 1 + p.weight/meanWeight
		}
		if excess := p.ScanRate/meanRate - hotScanFactor; excess > 0 {
			l.hotRate = p.ScanRate
			// A partition that overloads any leader by itself displaces other leaderships.
			if l.hotRate > m.maxHotRate {
				l.work += excess
			}
		}
		p.leader.recordLeadership(l, 1)
		leaderships = append(leaderships, l)
	}
	return leaderships
}

// spreadHotLeaderships lowers the rates above maxHotRate, which no later step raises.
func (m *model) spreadHotLeaderships(leaderships []leadership) {
	var candidates []leadership
	for _, l := range leaderships {
		if l.hotRate > 0 && l.leader.hotRate > m.maxHotRate {
			candidates = append(candidates, l)
		}
	}
	for _, l := range candidates {
		if to := findLeaderTarget(l, func(n *node) float64 { return n.hotRate }); to != nil && l.leader.hotRate-to.hotRate > l.hotRate*gainMargin {
			m.transfer(l, to, "hot partition")
		}
	}
}

// balanceLeaderships plans first the transfers that leave the fewest active followers.
func (m *model) balanceLeaderships(leaderships []leadership) {
	var meanLoad float64
	for _, l := range leaderships {
		meanLoad += l.work / float64(max(len(m.liveNodes), 1))
	}
	type rankedLeadership struct {
		leadership
		dispersionChange float64
	}
	var candidates []rankedLeadership
	for _, l := range leaderships {
		if to := m.findBalancingTarget(l, meanLoad); to != nil {
			candidates = append(candidates, rankedLeadership{l, m.computeTransferChange(l, to).dispersion})
		}
	}
	slices.SortStableFunc(candidates, func(a, b rankedLeadership) int { return cmp.Compare(a.dispersionChange, b.dispersionChange) })
	for _, c := range candidates {
		reason := "leader balance"
		if c.leader.IsInMaintenance {
			reason = "maintenance"
		}
		if to := m.findBalancingTarget(c.leadership, meanLoad); to != nil {
			m.transfer(c.leadership, to, reason)
		}
	}
}

// findBalancingTarget returns nil if l is to stay.
func (m *model) findBalancingTarget(l leadership, meanLoad float64) *node {
	from, to := l.leader, findLeaderTarget(l, func(n *node) float64 { return n.leaderLoad })
	if to == nil || from.IsInMaintenance {
		return to
	}
	// Comparing the two nodes, not each with the mean, lets a surplus spread beyond a node's peers.
	minGap, tolerance := l.work*gainMargin, meanLoad*leaderTolerance
	// Tolerated gaps add up from node to node, so they hold only near the mean.
	if from.leaderLoad < meanLoad+tolerance && to.leaderLoad > meanLoad-tolerance {
		minGap = max(minGap, tolerance)
	}
	if !m.isBalancing || from.leaderLoad-to.leaderLoad <= minGap || (l.hotRate > 0 && to.hotRate+l.hotRate > m.maxHotRate) ||
		m.computeTransferChange(l, to).getTotal() >= 0 {
		return nil
	}
	return to
}

// findLeaderTarget returns the voter with the least load that can lead, or nil if l cannot be transferred to it now.
func findLeaderTarget(l leadership, getLoad func(*node) float64) (to *node) {
	if l.isBusy || l.leader.transferCount >= maxTransfersPerNode {
		return nil
	}
	for _, n := range l.voters {
		if n.isTarget() && l.countCutLinks(nil, n) == 0 && (to == nil || getLoad(n) < getLoad(to)) {
			to = n
		}
	}
	if to == nil || to.transferCount >= maxTransfersPerNode {
		return nil
	}
	return to
}

// transfer plans a leadership transfer, and updates the model.
func (m *model) transfer(l leadership, to *node, reason string) {
	l.leader.recordLeadership(l, -1)
	to.recordLeadership(l, 1)
	l.leader.transferCount++
	to.transferCount++
	l.leader, l.isBusy = to, true
	m.actions = append(m.actions, Action{PartitionID: l.ID, LeaderNodeID: to.ID, Reason: reason})
}

// recordLeadership adds l to n if sign is 1, and removes it if sign is -1.
func (n *node) recordLeadership(l leadership, sign int) {
	n.leaderLoad, n.hotRate = n.leaderLoad+float64(sign)*l.work, n.hotRate+float64(sign)*l.hotRate
	n.recordFollowers(l.copyset, sign)
}

package planner

import (
	"maps"
	"slices"
)

const (
	// leaderTolerance is the gap between two nodes, relative to the mean, that needs no transfer.
	leaderTolerance = 0.06
	// maxTransfersPerNode bounds the transfers of one plan from or to a node, since each delays writes.
	maxTransfersPerNode = 4
	// A partition is hot if its scan rate exceeds hotScanFactor times the mean, which counts as at
	// least minMeanScanRate records per second, and its leader's rate exceeds that factor times the median
	// node's. Passes over the whole order read one partition of each node at a time, and load all nodes alike.
	hotScanFactor   = 2
	minMeanScanRate = 1000
)

// leadership is the work of leading one partition, in units of which an average partition has two.
type leadership struct {
	*partition
	work float64
}

// planLeaderBalance evens out the work of leaders: writes, which follow the partition count, and
// scans, which follow the size, or the measured rate of a hot partition. It spreads the hot
// partitions among themselves, and then fills the gaps with the others.
func (m *model) planLeaderBalance() {
	var meanWeight, meanScanRate float64
	for _, p := range m.partitions {
		meanWeight += p.weight / float64(len(m.partitions))
		meanScanRate += p.ScanRate / float64(len(m.partitions))
	}
	isHotNode := m.findHotNodes()
	var hot []leadership
	others := make([]leadership, 0, len(m.partitions))
	for _, p := range m.partitions {
		if p.isSystem || p.leader == nil || p.leader.IsDown || !p.hasVoter(p.leader) {
			continue
		}
		work := 1 + p.weight/meanWeight
		if excess := p.ScanRate/max(meanScanRate, minMeanScanRate) - hotScanFactor; excess > 0 && isHotNode[p.leader] {
			hot = append(hot, leadership{p, work + excess})
		} else {
			others = append(others, leadership{p, work})
		}
	}
	m.spreadLeaderships(hot)
	m.spreadLeaderships(others)
}

func (m *model) findHotNodes() map[*node]bool {
	rates := map[*node]float64{}
	for _, n := range m.liveNodes {
		rates[n] = 0
	}
	for _, p := range m.partitions {
		if p.leader != nil {
			rates[p.leader] += p.ScanRate
		}
	}
	sorted, isHot := slices.Sorted(maps.Values(rates)), map[*node]bool{}
	for n, rate := range rates {
		isHot[n] = rate > hotScanFactor*sorted[(len(sorted)-1)/2]
	}
	return isHot
}

// spreadLeaderships adds leaderships to their leaders' loads, and plans transfers among them.
func (m *model) spreadLeaderships(leaderships []leadership) {
	var meanLoad float64
	for _, l := range leaderships {
		l.leader.leaderLoad += l.work
		meanLoad += l.work / float64(max(len(m.liveNodes), 1))
	}
	for _, l := range leaderships {
		from := l.leader
		if l.isBusy || from.transferCount >= maxTransfersPerNode {
			continue
		}
		var to *node
		for _, n := range l.voters {
			if n.isTarget() && l.countCutLinks(nil, n) == 0 && (to == nil || n.leaderLoad < to.leaderLoad) {
				to = n
			}
		}
		// Comparing the two nodes, not each with the mean, lets a surplus spread beyond a node's peers.
		if to == nil || to.transferCount >= maxTransfersPerNode || from.leaderLoad-to.leaderLoad <= max(l.work*gainMargin, meanLoad*leaderTolerance) {
			continue
		}
		from.leaderLoad, to.leaderLoad = from.leaderLoad-l.work, to.leaderLoad+l.work
		from.transferCount++
		to.transferCount++
		m.actions = append(m.actions, Action{PartitionID: l.ID, LeaderNodeID: to.ID, Reason: "leader balance"})
	}
}

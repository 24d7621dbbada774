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

// planTransfers takes leaderships from the nodes in maintenance, and evens out the work of leaders: writes, which follow the partition count, and
// scans, which follow the size, or the measured rate of a hot partition. It spreads the hot
// partitions among themselves, and then fills the gaps with the others.
func (m *model) planTransfers() {
	var meanWeight, meanScanRate float64
	for _, p := range m.partitions {
		meanWeight += p.weight / float64(len(m.partitions))
		meanScanRate += p.ScanRate / float64(len(m.partitions))
	}
	isHotNode := m.findHotNodes()
	var hot []leadership
	others := make([]leadership, 0, len(m.partitions))
	for _, p := range m.partitions {
		if p.leader == nil || p.leader.IsDown || !p.hasVoter(p.leader) {
			continue
		}
		if p.isSystem {
			if p.leader.IsInMaintenance {
				others = append(others, leadership{p, 0})
			}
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
		if l.isBusy || from.transferCount >= maxTransfersPerNode || (!m.isBalancing && !from.IsInMaintenance) {
			continue
		}
		var to *node
		for _, n := range l.voters {
			if n.isTarget() && l.countCutLinks(nil, n) == 0 && (to == nil || n.leaderLoad < to.leaderLoad) {
				to = n
			}
		}
		switch {
		case to == nil || to.transferCount >= maxTransfersPerNode:
		case from.IsInMaintenance:
			m.transfer(l, to, "maintenance")
		// Comparing the two nodes, not each with the mean, lets a surplus spread beyond a node's peers.
		case from.leaderLoad-to.leaderLoad > max(l.work*gainMargin, meanLoad*leaderTolerance):
			m.transfer(l, to, "leader balance")
		}
	}
}

// transfer plans a leadership transfer, and updates the model.
func (m *model) transfer(l leadership, to *node, reason string) {
	from := l.leader
	from.leaderLoad, to.leaderLoad = from.leaderLoad-l.work, to.leaderLoad+l.work
	from.transferCount++
	to.transferCount++
	l.leader, l.isBusy = to, true
	m.actions = append(m.actions, Action{PartitionID: l.ID, LeaderNodeID: to.ID, Reason: reason})
}

package planner

import "slices"

const (
	// leaderTolerance is the relative distance from the mean leader load within which a node needs
	// no transfer.
	leaderTolerance = 0.06
	// maxTransfersPerNode bounds the transfers of one plan from or to a node, since each delays writes.
	maxTransfersPerNode = 4
	// A partition is hot if its scan rate exceeds hotScanFactor times the mean, which counts as at
	// least minMeanScanRate records per second. Passes over the whole order stay below that.
	hotScanFactor   = 2
	minMeanScanRate = 1000
)

// planLeaderBalance evens out the work of leaders: writes, which follow the partition count, and
// scans, which follow the size, or the measured rate of a hot partition.
func (m *model) planLeaderBalance() {
	weights, meanLeaderLoad := m.computeLeaderWeights()
	for i, p := range m.partitions {
		from := p.leader
		if p.isBusy || weights[i] == 0 || from.transferCount >= maxTransfersPerNode {
			continue
		}
		var to *node
		for _, n := range p.voters {
			if n.isTarget() && n.transferCount < maxTransfersPerNode && (to == nil || n.leaderLoad < to.leaderLoad) {
				to = n
			}
		}
		if to == nil || from.leaderLoad-to.leaderLoad <= weights[i]*gainMargin {
			continue
		}
		// The gap condition lets a surplus spread through nodes that are within the tolerance.
		if from.leaderLoad-to.leaderLoad > meanLeaderLoad*leaderTolerance {
			from.leaderLoad -= weights[i]
			to.leaderLoad += weights[i]
			from.transferCount++
			to.transferCount++
			m.actions = append(m.actions, Action{PartitionID: p.ID, LeaderNodeID: to.ID, Reason: "leader balance"})
		}
	}
}

// computeLeaderWeights sets each node's leaderLoad. The weight of the system partition, and of a
// partition without a live leader, is 0.
func (m *model) computeLeaderWeights() (weights []float64, meanLeaderLoad float64) {
	var meanWeight, meanScanRate float64
	for _, p := range m.partitions {
		meanWeight += p.weight / float64(len(m.partitions))
		meanScanRate += p.ScanRate / float64(len(m.partitions))
	}
	weights = make([]float64, len(m.partitions))
	for i, p := range m.partitions {
		if p.isSystem || p.leader == nil || p.leader.IsDown || !slices.Contains(p.voters, p.leader) {
			continue
		}
		weights[i] = 1 + p.weight/meanWeight + max(0, p.ScanRate/max(meanScanRate, minMeanScanRate)-hotScanFactor)
		p.leader.leaderLoad += weights[i]
		meanLeaderLoad += weights[i] / float64(max(len(m.liveNodes), 1))
	}
	return weights, meanLeaderLoad
}

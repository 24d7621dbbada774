package planner

import (
	"cmp"
	"slices"
)

// PlaceRing returns the nodes of each of partitionCount new partitions, the intended leader first. With equal zones,
// the nodes form a ring, and each leads only partitions whose other voters are the next two. So its appends have one
// active follower, it has four peers, and few pairs of nodes are a quorum.
//
// It requires at least three nodes. Every initial member computes the placement by itself, so the
// result for a given input is part of the protocol.
func PlaceRing(nodes []Node, partitionCount int) [][]uint64 {
	slots := assignSlots(nodes, partitionCount)
	replicas := readSlots(slots, 0)
	// The runs of the three rows would begin together, which divides the cluster into disjoint sets of voters.
	if len(nodes)%minVoterCount == 0 {
		if shifted := readSlots(slots, partitionCount/len(nodes)); countConflicts(nodes, shifted) <= countConflicts(nodes, replicas) {
			replicas = shifted
		}
	}
	chooseRingLeaders(replicas, len(nodes))
	spreadLeaders(replicas, len(nodes))
	return toPlacement(nodes, interleaveLeaders(replicas, len(nodes)))
}

// assignSlots returns the node index of every replica, in minVoterCount rows of partitionCount slots. A column is a
// partition. Each node, rack and zone has one run of slots, so one that is no longer than a row has no column twice.
func assignSlots(nodes []Node, partitionCount int) []int {
	domains := assignDomains(nodes)
	byZone := make([][]int, len(nodes))
	for i, d := range domains {
		byZone[d.zone] = append(byZone[d.zone], i)
	}
	zones := slices.DeleteFunc(byZone, func(indexes []int) bool { return len(indexes) == 0 })
	compareRacks := func(a, b int) int { return cmp.Compare(domains[a].rack, domains[b].rack) }
	slices.SortStableFunc(zones, func(a, b []int) int { return cmp.Or(len(b)-len(a), compareRacks(a[0], b[0])) })

	slotCount, maxZoneSlots := minVoterCount*partitionCount, max(minVoterCount+1-len(zones), 1)*partitionCount
	slots, remainingNodeCount := make([]int, 0, slotCount), len(nodes)
	for _, indexes := range zones {
		slices.SortStableFunc(indexes, compareRacks)
		count := min(((slotCount-len(slots))*len(indexes)+remainingNodeCount-1)/remainingNodeCount, maxZoneSlots)
		for i := range count {
			slots = append(slots, indexes[i*len(indexes)/count])
		}
		remainingNodeCount -= len(indexes)
	}
	return slots
}

// readSlots returns the columns of slots, after it has rotated each row by shift more than the one above.
func readSlots(slots []int, shift int) [][]int {
	columns := make([][]int, len(slots)/minVoterCount)
	for i := range columns {
		for row := range minVoterCount {
			columns[i] = append(columns[i], slots[row*len(columns)+(i+len(columns)-row*shift)%len(columns)])
		}
	}
	return columns
}

// countConflicts weighs the pairs of replicas that share a node, a zone or a rack, in that order.
func countConflicts(nodes []Node, replicas [][]int) (weight int) {
	domains := assignDomains(nodes)
	for _, indexes := range replicas {
		for i, a := range indexes {
			for _, b := range indexes[:i] {
				weight += toInt(a == b)*len(replicas)*zoneConflictWeight*zoneConflictWeight + domains[a].weighConflict(domains[b])
			}
		}
	}
	return weight
}

// chooseRingLeaders gives each node its share of leaderships in consecutive columns, at the end of its run.
func chooseRingLeaders(replicas [][]int, nodeCount int) {
	runEnds := make([][minVoterCount]int, len(replicas))
	for i := len(replicas) - 1; i >= 0; i-- {
		for row, index := range replicas[i] {
			runEnds[i][row] = i
			if i+1 < len(replicas) && replicas[i+1][row] == index {
				runEnds[i][row] = runEnds[i+1][row]
			}
		}
	}
	leaderCounts, share := make([]int, nodeCount), max(len(replicas)/nodeCount, 1)
	for i, indexes := range replicas {
		best := 0
		for row, index := range indexes {
			if cmp.Or(max(leaderCounts[index]+1, share)-max(leaderCounts[indexes[best]]+1, share), runEnds[i][row]-runEnds[i][best]) < 0 {
				best = row
			}
		}
		leaderCounts[indexes[best]]++
		indexes[0], indexes[best] = indexes[best], indexes[0]
	}
}

// interleaveLeaders orders replicas so that adjacent partitions have different leaders, which spreads a scan of a short interval.
func interleaveLeaders(replicas [][]int, nodeCount int) [][]int {
	var rounds [][][]int
	leaderCounts := make([]int, nodeCount)
	for _, indexes := range replicas {
		round := leaderCounts[indexes[0]]
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], indexes)
		leaderCounts[indexes[0]]++
	}
	return slices.Concat(rounds...)
}

package planner

import (
	"math/rand/v2"
	"slices"
)

// initialCopysetsPerNode gives an initial member at most twice as many peers, which leaves room under
// PeerLimit for later moves.
const initialCopysetsPerNode = 6

// PlaceSystemPartition returns the nodes of the system partition's first voters.
func PlaceSystemPartition(nodes []Node) []uint64 {
	indexes := chooseCopyset(nodes, make([]int, len(nodes)), countSystemVoters(len(nodes)), 0)
	return toNodeIDs(nodes, indexes)
}

func countSystemVoters(nodeCount int) int {
	if nodeCount >= maxVoterCount {
		return maxVoterCount
	}
	return minVoterCount
}

// PlacePartitions returns the nodes of each of partitionCount new partitions, the intended leader
// first. It requires at least three nodes. Every initial member computes the placement by itself, so the
// result for a given input is part of the protocol.
func PlacePartitions(nodes []Node, partitionCount int) [][]uint64 {
	random := rand.NewPCG(uint64(len(nodes)), uint64(partitionCount))
	copysets := make([][]int, min(partitionCount, len(nodes)*initialCopysetsPerNode/minVoterCount))
	copysetCounts := make([]int, len(nodes))
	for i := range copysets {
		copysets[i] = chooseCopyset(nodes, copysetCounts, minVoterCount, random.Uint64())
	}
	replicas := make([][]int, partitionCount)
	for i := range replicas {
		replicas[i] = slices.Clone(copysets[i%len(copysets)])
	}
	spreadLeaders(replicas, len(nodes))
	placement := make([][]uint64, partitionCount)
	for i, indexes := range replicas {
		placement[i] = toNodeIDs(nodes, indexes)
	}
	return placement
}

// chooseCopyset returns the indexes of size nodes that share the fewest zones and then have the
// lowest counts, and increments their counts. seed breaks ties.
func chooseCopyset(nodes []Node, counts []int, size int, seed uint64) []int {
	chosen := make([]int, 0, size)
	for range size {
		best, bestConflicts := -1, 0
		offset := int(seed % uint64(len(nodes)))
		seed /= uint64(len(nodes))
		for step := range nodes {
			index := (offset + step) % len(nodes)
			if (best >= 0 && bestConflicts == 0 && counts[index] >= counts[best]) || slices.Contains(chosen, index) {
				continue
			}
			conflicts := 0
			for _, other := range chosen {
				if nodes[index].Zone != "" && nodes[index].Zone == nodes[other].Zone {
					conflicts++
				}
			}
			if best < 0 || conflicts < bestConflicts || (conflicts == bestConflicts && counts[index] < counts[best]) {
				best, bestConflicts = index, conflicts
			}
		}
		chosen = append(chosen, best)
		counts[best]++
	}
	return chosen
}

// spreadLeaders reorders each element of replicas so that nodes come first equally often.
func spreadLeaders(replicas [][]int, nodeCount int) {
	leaderCounts := make([]int, nodeCount)
	for _, indexes := range replicas {
		leaderCounts[indexes[0]]++
	}
	// A swap between nodes that differ by one gains nothing by itself, but lets a surplus travel
	// to a node that is not a peer.
	const passCount = 16
	for range passCount {
		for _, indexes := range replicas {
			for i := 1; i < len(indexes); i++ {
				if leaderCounts[indexes[i]] < leaderCounts[indexes[0]] {
					leaderCounts[indexes[0]]--
					leaderCounts[indexes[i]]++
					indexes[0], indexes[i] = indexes[i], indexes[0]
				}
			}
		}
	}
}

func toNodeIDs(nodes []Node, indexes []int) []uint64 {
	nodeIDs := make([]uint64, len(indexes))
	for i, index := range indexes {
		nodeIDs[i] = nodes[index].ID
	}
	return nodeIDs
}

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
	indexes := chooseCopyset(assignDomains(nodes), make([]int, len(nodes)), countSystemVoters(len(nodes)), 0)
	return toNodeIDs(nodes, indexes)
}

func countSystemVoters(nodeCount int) int {
	if nodeCount >= maxVoterCount {
		return maxVoterCount
	}
	return minVoterCount
}

// PlaceScattered is PlaceRing for a cluster that is created at feature level 1. It must agree with release 0.3.0.
func PlaceScattered(nodes []Node, partitionCount int) [][]uint64 {
	random := rand.NewPCG(uint64(len(nodes)), uint64(partitionCount))
	copysets := make([][]int, min(partitionCount, len(nodes)*initialCopysetsPerNode/minVoterCount))
	copysetCounts, domains := make([]int, len(nodes)), assignDomains(nodes)
	for i := range copysets {
		copysets[i] = chooseCopyset(domains, copysetCounts, minVoterCount, random.Uint64())
	}
	replicas := make([][]int, partitionCount)
	for i := range replicas {
		replicas[i] = slices.Clone(copysets[i%len(copysets)])
	}
	spreadLeaders(replicas, len(nodes))
	return toPlacement(nodes, replicas)
}

func toPlacement(nodes []Node, replicas [][]int) [][]uint64 {
	placement := make([][]uint64, len(replicas))
	for i, indexes := range replicas {
		placement[i] = toNodeIDs(nodes, indexes)
	}
	return placement
}

// chooseCopyset returns the indexes of size nodes that share the fewest zones and racks, and then have the
// lowest counts, and increments their counts. seed breaks ties.
func chooseCopyset(domains []domain, counts []int, size int, seed uint64) []int {
	chosen := make([]int, 0, size)
	for range size {
		best, bestConflicts := -1, 0
		offset := int(seed % uint64(len(domains)))
		seed /= uint64(len(domains))
		for step := range domains {
			index := (offset + step) % len(domains)
			if (best >= 0 && bestConflicts == 0 && counts[index] >= counts[best]) || slices.Contains(chosen, index) {
				continue
			}
			conflicts := 0
			for _, other := range chosen {
				conflicts += domains[index].weighConflict(domains[other])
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

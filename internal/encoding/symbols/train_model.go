package symbols

import (
	"bytes"
	"cmp"
	"math"
	"slices"
)

const (
	clusteringRoundCount = 10
	// priorCount is added to the count of each symbol, because a sample misses rare ones.
	priorCount  = 2
	basePenalty = 500.0
)

// modelTrainer finds the groups and prefixes for the symbols of a table, whose codes it ignores.
type modelTrainer struct {
	yield func()
	table *Table
	// samples are sequences of the table's codes.
	samples [][]uint16
	// The neighbours of each occurrence of a code. The predecessor of a sample's first code is modelCode.
	predecessors, successors [codeCount][]uint16
	// contexts holds the context after each code.
	contexts [codeCount]uint8
}

// trainModel returns a table with the same symbols, and with codes and a model that suit samples.
func trainModel(table *Table, samples [][]uint16, yield func()) *Table {
	t := modelTrainer{yield: yield, table: table, samples: samples}
	for _, sample := range samples {
		previous := uint16(modelCode)
		for _, code := range sample {
			t.predecessors[code], t.successors[previous], previous = append(t.predecessors[code], previous), append(t.successors[previous], code), code
		}
		yield()
	}
	for code := range table.codes.iterate() {
		symbol := table.getSymbol(code)
		t.contexts[code] = uint8(firstClusterContext + (len(symbol)-1)%(contextCount-firstClusterContext))
		if len(symbol) > 3 {
			t.contexts[code] = uint8(5 + (int(symbol[len(symbol)-1])*31+int(symbol[len(symbol)-4])*7+int(symbol[len(symbol)-3]))%(contextCount-5))
		}
	}
	for range clusteringRoundCount {
		t.improveContexts()
	}
	trained, newCodes := t.groupCodes()
	t.selectPrefixes(trained.model, newCodes)
	return trained
}

func (t *modelTrainer) getCount(code int) int { return len(t.predecessors[code]) + priorCount }

// improveContexts moves each code to the context that best predicts it and its successors.
func (t *modelTrainer) improveContexts() {
	// transitionBits[a][b] is the cost of a code of context b after one of a, less the cost of its count.
	var transitionBits [contextCount][contextCount]float64
	var outgoingCounts, memberCounts [contextCount]float64
	for code := range t.table.codes.iterate() {
		memberCounts[t.contexts[code]] += float64(t.getCount(code))
		for _, previous := range t.predecessors[code] {
			transitionBits[t.contexts[previous]][t.contexts[code]]++
			outgoingCounts[t.contexts[previous]]++
		}
	}
	const prior = 0.1
	for a := range transitionBits {
		for b, count := range transitionBits[a] {
			transitionBits[a][b] = math.Log2((outgoingCounts[a] + prior*contextCount) / (count + prior) * (memberCounts[b] + 1))
		}
	}
	for code := range t.table.codes.iterate() {
		t.contexts[code] = t.findBestContext(code, &transitionBits)
		t.yield()
	}
}

func (t *modelTrainer) findBestContext(code int, transitionBits *[contextCount][contextCount]float64) uint8 {
	var countsBefore, countsAfter, costs [contextCount]float64
	for _, previous := range t.predecessors[code] {
		countsBefore[t.contexts[previous]]++
	}
	for _, next := range t.successors[code] {
		countsAfter[t.contexts[next]]++
	}
	for neighbour := range contextCount {
		for context := 0; context < contextCount && countsBefore[neighbour]+countsAfter[neighbour] > 0; context++ {
			costs[context] += countsBefore[neighbour]*transitionBits[neighbour][context] + countsAfter[neighbour]*transitionBits[context][neighbour]
		}
	}
	clusterCosts := costs[firstClusterContext:]
	return uint8(firstClusterContext + slices.Index(clusterCosts, slices.Min(clusterCosts)))
}

// groupCodes returns the table with its groups, and the new code of each old one.
func (t *modelTrainer) groupCodes() (trained *Table, newCodes *[codeCount]uint16) {
	var clusters [contextCount][]int
	for code := range t.table.codes.iterate() {
		clusters[t.contexts[code]] = append(clusters[t.contexts[code]], code)
	}
	var groups [][]int
	for penalty := basePenalty; len(groups) == 0 || len(groups) >= maxGroupCount; penalty *= 1.5 {
		groups = nil
		for _, cluster := range clusters {
			slices.SortStableFunc(cluster, func(a, b int) int { return t.getCount(b) - t.getCount(a) })
			groups = append(groups, t.divideCluster(cluster, penalty)...)
		}
	}
	trained, newCodes = newTable(0, len(t.table.data)), new([codeCount]uint16)
	trained.setModel(newModel())
	newCode := modelCode
	for _, codes := range groups {
		trained.model.addGroup(len(codes), t.contexts[codes[0]])
		// In bytewise order, symbols share prefixes in the encoded table.
		slices.SortFunc(codes, func(a, b int) int { return bytes.Compare(t.table.getSymbol(a), t.table.getSymbol(b)) })
		for _, code := range codes {
			newCode++
			newCodes[code] = uint16(newCode)
			trained.addSymbol(newCode, t.table.getSymbol(code))
		}
		t.yield()
	}
	trained.addPadding()
	return trained, newCodes
}

// divideCluster returns the groups of codes, which are in order of falling count, that need the fewest
// bits if each costs penalty. Every size but the last is a power of two.
func (t *modelTrainer) divideCluster(codes []int, penalty float64) (groups [][]int) {
	// The suffix of codes from an index has these sums of counts, least costs and sizes of its first group.
	sums, costs, sizes := make([]int, len(codes)+1), make([]float64, len(codes)+1), make([]int, len(codes))
	for start := len(codes) - 1; start >= 0; start-- {
		sums[start], costs[start] = sums[start+1]+t.getCount(codes[start]), math.Inf(1)
		for indexBits, end := 0, start; end < len(codes); indexBits++ {
			end = min(start+1<<indexBits, len(codes))
			count := float64(sums[start] - sums[end])
			if cost := costs[end] + penalty + count*(float64(indexBits)-math.Log2(count)); cost < costs[start] {
				costs[start], sizes[start] = cost, end-start
			}
		}
		t.yield()
	}
	for start := 0; start < len(codes); start += sizes[start] {
		groups = append(groups, codes[start:start+sizes[start]])
	}
	return groups
}

// selectPrefixes takes two rounds, because the counts after an escape depend on the prefixes.
func (t *modelTrainer) selectPrefixes(m *model, newCodes *[codeCount]uint16) {
	m.assignPrefixes()
	for round := range 2 {
		var counts [contextCount][maxGroupCount]int
		for _, sample := range t.samples {
			context := uint8(startContext)
			for _, code := range sample {
				groupIndex := m.groupIndexes[newCodes[code]]
				counts[context][groupIndex]++
				if round > 0 && m.prefixSizes[context][groupIndex] == 0 {
					groupIndex = escapeGroup
				}
				context = m.groups[groupIndex].nextContext
			}
			t.yield()
		}
		for context := range counts {
			m.prefixSizes[context] = m.selectContextPrefixes(&counts[context])
			t.yield()
		}
	}
	m.assignPrefixes()
}

// selectContextPrefixes gives prefixes to as many of the most useful groups as needs the fewest bits.
func (m *model) selectContextPrefixes(counts *[maxGroupCount]int) (best [maxGroupCount]uint8) {
	// An escape also costs the context of the next code.
	const escapeBits = codeBits + 2
	getSavedBits := func(i int) int { return counts[i] * (escapeBits - m.groups[i].getIndexBits()) }
	var ranked []int
	escapeCount := 1
	for i := escapeGroup + 1; i < len(m.groups); i++ {
		ranked, escapeCount = append(ranked, i), escapeCount+counts[i]
	}
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(getSavedBits(b), getSavedBits(a)) })
	weights, savedBits, bestCost := []int{escapeCount}, 0, math.MaxInt
	for _, added := range ranked[:min(len(ranked), prefixMask)] {
		weights, savedBits = append(weights, counts[added]), savedBits+getSavedBits(added)
		weights[0] -= counts[added]
		if sizes, prefixBits := computePrefixSizes(weights); prefixBits-savedBits < bestCost {
			bestCost, best = prefixBits-savedBits, [maxGroupCount]uint8{escapeGroup: sizes[0]}
			for i, size := range sizes[1:] {
				best[ranked[i]] = size
			}
		}
		if counts[added] == 0 {
			break
		}
	}
	return best
}

// computePrefixSizes returns a complete prefix code for at least two weights. Every prefix starts at
// maxPrefixBits, and that with the highest gain for the code space that it takes is shortened.
func computePrefixSizes(weights []int) (sizes []uint8, totalBits int) {
	sizes = slices.Repeat([]uint8{maxPrefixBits}, len(weights))
	for freeSpace := 1<<maxPrefixBits - len(weights); freeSpace > 0; {
		best := -1
		for i, size := range sizes {
			if 1<<(maxPrefixBits-size) <= freeSpace && (best < 0 || weights[i]<<size > weights[best]<<sizes[best]) {
				best = i
			}
		}
		freeSpace -= 1 << (maxPrefixBits - sizes[best])
		sizes[best]--
	}
	for i, size := range sizes {
		totalBits += weights[i] * int(size)
	}
	return sizes, totalBits
}

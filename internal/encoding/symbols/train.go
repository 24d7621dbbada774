package symbols

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	generationCount = 20
	// The table reaches its full size in the first growthGenerationCount generations.
	growthGenerationCount = 16
	minPairCount          = 3

	// SampleSize is the size of samples beyond which Train gains about 1%.
	SampleSize = 1 << 20
)

// Train returns a table for strings like samples. Each generation encodes samples, and keeps the
// symbols and the concatenations of neighbours that occur most often. It calls yield between steps of
// well under a millisecond.
func Train(samples [][]byte, yield func()) *Table {
	t := trainer{yield: yield, table: buildTable(nil)}
	for generation := 1; generation <= generationCount; generation++ {
		// A small table needs few samples.
		step := min(generation, growthGenerationCount)
		scale := func(count int) int { return count * step * step / (growthGenerationCount * growthGenerationCount) }
		t.encodeSamples(samples[:max(scale(len(samples)), min(len(samples), 16))])
		t.table = buildTable(t.selectSymbols(t.listCandidates(generation <= growthGenerationCount+1), scale(codeCount-literalCount)))
	}
	digest := sha256.Sum256(t.table.AppendEncoded(nil, &t.table.codes))
	t.table.id = ID(binary.LittleEndian.Uint64(digest[:]))
	return t.table
}

type trainer struct {
	yield   func()
	table   *Table
	matcher *Matcher
	// successors holds, for each code, the code after each of its occurrences, or endOfSample.
	successors [codeCount][]uint16
}

const endOfSample = codeCount

type candidate struct {
	symbol string
	gain   int
}

func buildTable(sortedSymbols []string) *Table {
	table := newTable(0, 8*len(sortedSymbols))
	for i, symbol := range sortedSymbols {
		table.addSymbol(literalCount+i, []byte(symbol))
	}
	table.seal()
	return table
}

func (t *trainer) encodeSamples(samples [][]byte) {
	clear(t.successors[:])
	t.matcher = t.table.GetMatcher()
	var padded []byte
	for _, sample := range samples {
		padded = slices.Grow(append(padded[:0], sample...), maxSymbolSize)
		previous := -1
		for rest := padded; len(rest) > 0; {
			code, size := t.matcher.findLongest((*[maxSymbolSize]byte)(rest[:maxSymbolSize]), len(rest))
			if previous >= 0 {
				t.successors[previous] = append(t.successors[previous], code)
			}
			previous, rest = int(code), rest[size:]
		}
		if previous >= 0 {
			t.successors[previous] = append(t.successors[previous], endOfSample)
		}
		t.yield()
	}
}

// listCandidates estimates how many codes each symbol and each frequent concatenation would save.
func (t *trainer) listCandidates(extendsByBytes bool) []candidate {
	gains := make(map[string]int, 2*codeCount)
	var counts [codeCount + 1]int
	for code, successors := range &t.successors {
		symbol := t.table.getSymbol(code)
		if code >= literalCount && len(successors) > 1 {
			gains[string(symbol)] += len(successors) * t.countSavedCodes(symbol)
		}
		if extendsByBytes && len(symbol) <= 2 {
			successors = t.appendFirstBytes(successors)
		}
		for _, successor := range successors {
			counts[successor]++
		}
		for _, successor := range successors {
			if count := counts[successor]; count >= minPairCount && successor != endOfSample {
				if suffix := t.table.getSymbol(int(successor)); len(symbol)+len(suffix) <= maxSymbolSize {
					gains[string(symbol)+string(suffix)] += count
				}
			}
			counts[successor] = 0
		}
		t.yield()
	}
	candidates := make([]candidate, 0, len(gains))
	for symbol, gain := range gains {
		candidates = append(candidates, candidate{symbol, gain})
	}
	return candidates
}

// selectSymbols returns the maxCount candidates with the highest gains, in bytewise order.
func (t *trainer) selectSymbols(candidates []candidate, maxCount int) []string {
	t.sortCandidates(candidates, func(a, b candidate) int {
		if a.gain != b.gain {
			return b.gain - a.gain
		}
		return cmp.Or(len(a.symbol)-len(b.symbol), cmp.Compare(a.symbol, b.symbol))
	})
	candidates = candidates[:min(maxCount, len(candidates))]
	t.sortCandidates(candidates, func(a, b candidate) int { return cmp.Compare(a.symbol, b.symbol) })
	selected := make([]string, len(candidates))
	for i := range candidates {
		selected[i] = candidates[i].symbol
	}
	return selected
}

func (t *trainer) sortCandidates(candidates []candidate, compare func(a, b candidate) int) {
	const comparisonsPerYield = 4096
	comparisonCount := 0
	slices.SortFunc(candidates, func(a, b candidate) int {
		comparisonCount++
		if comparisonCount%comparisonsPerYield == 0 {
			t.yield()
		}
		return compare(a, b)
	})
}

// countSavedCodes returns how many more codes symbol would take if the table lacked it.
func (t *trainer) countSavedCodes(symbol []byte) int {
	count := 0
	for rest := symbol; len(rest) > 0; count++ {
		_, size := t.matcher.findLongest((*[maxSymbolSize]byte)(rest[:maxSymbolSize]), min(len(rest), len(symbol)-1))
		rest = rest[size:]
	}
	return count - 1
}

// appendFirstBytes adds the first byte of each symbol in successors. Extending a symbol by one byte
// finds sizes that no concatenation has, such as three hex digits in a table of pairs.
func (t *trainer) appendFirstBytes(successors []uint16) []uint16 {
	for _, successor := range successors {
		if successor >= literalCount && successor != endOfSample {
			successors = append(successors, uint16(t.table.getSymbol(int(successor))[0]))
		}
	}
	return successors
}

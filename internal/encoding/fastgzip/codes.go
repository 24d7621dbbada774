package fastgzip

import (
	"math/bits"
	"slices"
)

const (
	endOfBlock          = 256
	literalSymbolCount  = 286
	distanceSymbolCount = 30
	// maxCodeLength lets four literals share one write.
	maxCodeLength = 14
)

// code holds bits in the order of the stream, from the lowest.
type code struct{ bits, length uint32 }

// blockCodes are the Huffman codes of a block. Every symbol has one, whatever the sample was.
type blockCodes struct {
	literals  [literalSymbolCount]code
	distances [distanceSymbolCount]code
	// lengths includes the extra bits of each match length.
	lengths [maxMatchLength + 1]code
}

func encodeLength(length uint32) (symbol uint32, extra code) {
	if length == maxMatchLength {
		return literalSymbolCount - 1, code{}
	}
	excess := length - 3
	extraCount := uint32(bits.Len32(excess|4) - 3)
	return endOfBlock + 1 + 4*extraCount + excess>>extraCount, code{excess & (1<<extraCount - 1), extraCount}
}

func encodeDistance(distance uint16) (symbol uint32, extra code) {
	excess := uint32(distance) - 1
	extraCount := uint32(bits.Len32(excess|2)-2) & 15
	return 2*extraCount + excess>>extraCount, code{excess & (1<<extraCount - 1), extraCount}
}

// train chooses the codes that suit a step.
func (c *blockCodes) train(data []byte, matches []match) {
	var literalCounts [literalSymbolCount]uint32
	var distanceCounts [distanceSymbolCount]uint32
	for _, m := range matches {
		for _, literal := range data[:m.literalCount] {
			literalCounts[literal]++
		}
		data = data[m.literalCount+m.length:]
		lengthSymbol, _ := encodeLength(uint32(m.length))
		distanceSymbol, _ := encodeDistance(m.distance)
		literalCounts[lengthSymbol]++
		distanceCounts[distanceSymbol]++
	}
	for _, literal := range data {
		literalCounts[literal]++
	}
	buildCodes(c.literals[:], literalCounts[:])
	buildCodes(c.distances[:], distanceCounts[:])
	for length := uint32(minMatchLength); length <= maxMatchLength; length++ {
		symbol, extra := encodeLength(length)
		c.lengths[length] = c.literals[symbol].join(extra)
	}
}

func (c code) join(next code) code {
	return code{c.bits | next.bits<<(c.length&31), c.length + next.length}
}

// buildCodes fills codes with a complete canonical code. It overwrites counts.
func buildCodes(codes []code, counts []uint32) {
	for computeLengths(codes, counts) > maxCodeLength {
		for symbol := range counts {
			counts[symbol] /= 2
		}
	}
	var nextValue uint32
	for length := uint32(1); length <= maxCodeLength; length++ {
		nextValue *= 2
		for symbol := range codes {
			if codes[symbol].length == length {
				codes[symbol].bits = bits.Reverse32(nextValue) >> (32 - length)
				nextValue++
			}
		}
	}
}

// computeLengths sets the Huffman lengths for one more than each count, and returns the longest.
func computeLengths(codes []code, counts []uint32) (maxLength uint32) {
	const symbolBits = 9
	var leafMemory [literalSymbolCount]uint32
	leaves := leafMemory[:len(counts)]
	for symbol, count := range counts {
		leaves[symbol] = (count+1)<<symbolBits | uint32(symbol)
	}
	slices.Sort(leaves)
	// The leaves are followed by the inner nodes. Both are in ascending order of weight.
	var nodes [2 * literalSymbolCount]struct{ weight, parent, depth uint32 }
	for i, leaf := range leaves {
		nodes[i].weight = leaf >> symbolBits
	}
	nextLeaf, nextInner, root := 0, len(leaves), 2*len(leaves)-2
	for parent := len(leaves); parent <= root; parent++ {
		for range 2 {
			child := &nextInner
			if nextLeaf < len(leaves) && (nextInner == parent || nodes[nextLeaf].weight <= nodes[nextInner].weight) {
				child = &nextLeaf
			}
			nodes[parent].weight += nodes[*child].weight
			nodes[*child].parent = uint32(parent)
			*child++
		}
	}
	for i := root - 1; i >= 0; i-- {
		nodes[i].depth = nodes[nodes[i].parent].depth + 1
	}
	for i, leaf := range leaves {
		codes[leaf%(1<<symbolBits)].length, maxLength = nodes[i].depth, max(maxLength, nodes[i].depth)
	}
	return maxLength
}

// writeHeader starts a dynamic block. It codes each code length in 4 bits, without runs.
func (c *blockCodes) writeHeader(output *bitWriter) {
	const dynamicBlock, runSymbolCount, lengthSymbolCount = 0b100, 3, 16
	output.writeBits(dynamicBlock, 3)
	output.writeBits(literalSymbolCount-257, 5)
	output.writeBits(distanceSymbolCount-1, 5)
	output.writeBits(runSymbolCount+lengthSymbolCount-4, 4)
	output.writeBits(0, 3*runSymbolCount)
	for range lengthSymbolCount {
		output.writeBits(4, 3)
	}
	for _, codes := range [...][]code{c.literals[:], c.distances[:]} {
		for _, symbolCode := range codes {
			output.writeBits(uint64(bits.Reverse32(symbolCode.length)>>28), 4)
		}
	}
}

func (c *blockCodes) writeStep(output *bitWriter, data []byte, matches []match) {
	for _, m := range matches {
		c.writeLiterals(output, data[:m.literalCount])
		data = data[m.literalCount+m.length:]
		symbol, extra := encodeDistance(m.distance)
		length, distance := c.lengths[m.length], c.distances[symbol].join(extra)
		output.writeBits(uint64(length.bits)|uint64(distance.bits)<<(length.length&63), uint(length.length+distance.length))
	}
	c.writeLiterals(output, data)
}

func (c *blockCodes) writeLiterals(output *bitWriter, data []byte) {
	buffer, size, pending, pendingCount := output.buffer, output.size, output.pending, output.pendingCount
	for ; len(data) >= 4; data = data[4:] {
		low, high := c.literals[data[0]].join(c.literals[data[1]]), c.literals[data[2]].join(c.literals[data[3]])
		pending |= (uint64(low.bits) | uint64(high.bits)<<(low.length&63)) << (pendingCount & 63)
		size, pending, pendingCount = flushBits(buffer, size, pending, pendingCount+uint(low.length+high.length))
	}
	for _, literal := range data {
		pending |= uint64(c.literals[literal].bits) << (pendingCount & 63)
		pendingCount += uint(c.literals[literal].length)
	}
	output.size, output.pending, output.pendingCount = flushBits(buffer, size, pending, pendingCount)
}

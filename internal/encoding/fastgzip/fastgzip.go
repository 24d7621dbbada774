// Package fastgzip writes gzip (RFC 1951 and 1952) for less CPU, and into more bytes, than the lowest
// level of any library: it finds only long matches, and derives each Huffman code from a sample.
// See journal/decisions/gateway-scans.md.
package fastgzip

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

const (
	// stepSize is the input that is matched and then written at a time.
	stepSize = 32 << 10
	// stepsPerBlock steps use the codes that suit the first of them.
	stepsPerBlock = 16
	// maxStepOutputSize covers a block header, a step at the longest codes, and the bit writer's overrun.
	maxStepOutputSize = 2 * stepSize
	// storedOverhead covers the end of a block, and the header of a stored one.
	storedOverhead = 8

	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x04\xff"
)

// Encoder holds the memory of Append. The zero value is ready for use. It is not safe for concurrent use.
type Encoder struct {
	matcher matcher
	codes   blockCodes
}

// GetBufferSize returns the capacity with which Append does not allocate for size bytes.
func GetBufferSize(size int) int {
	return size + (size/stepSize+4)*storedOverhead + maxStepOutputSize
}

// Append appends the gzip member of data to dst. It calls yield about every 50 µs.
func (e *Encoder) Append(dst, data []byte, yield func()) []byte {
	dst = append(slices.Grow(dst, GetBufferSize(len(data))), gzipHeader...)
	output := bitWriter{buffer: dst[:cap(dst)], size: len(dst)}
	e.matcher.reset()
	// stepCount is 0 outside a Huffman block.
	stepCount := 0
	for start := 0; start < len(data); start += stepSize {
		end := min(start+stepSize, len(data))
		matches, before := e.matcher.findMatches(data[:end], start), output
		previousEndCode := e.codes.literals[endOfBlock]
		if stepCount%stepsPerBlock == 0 {
			if stepCount > 0 {
				output.writeCode(previousEndCode)
			}
			e.codes.train(data[start:end], matches)
			e.codes.writeHeader(&output)
		}
		e.codes.writeStep(&output, data[start:end], matches)
		stepCount++
		if output.size-before.size > end-start {
			output = before
			if stepCount > 1 {
				output.writeCode(previousEndCode)
			}
			output.writeStoredBlock(data[start:end], false)
			stepCount = 0
		}
		yield()
	}
	if stepCount > 0 {
		output.writeCode(e.codes.literals[endOfBlock])
	}
	output.writeStoredBlock(nil, true)
	dst = binary.LittleEndian.AppendUint32(output.buffer[:output.size], crc32.ChecksumIEEE(data))
	return binary.LittleEndian.AppendUint32(dst, uint32(len(data)))
}

// bitWriter writes to a buffer that has room for 8 bytes more than the output.
type bitWriter struct {
	buffer []byte
	size   int
	// pending holds pendingCount bits, fewer than 8, that follow the size bytes.
	pending      uint64
	pendingCount uint
}

// writeBits requires that count is at most 56.
func (w *bitWriter) writeBits(value uint64, count uint) {
	w.size, w.pending, w.pendingCount = flushBits(w.buffer, w.size, w.pending|value<<w.pendingCount, w.pendingCount+count)
}

// flushBits takes and returns the fields of a bitWriter, which a loop can then keep in registers.
func flushBits(buffer []byte, size int, pending uint64, pendingCount uint) (int, uint64, uint) {
	binary.LittleEndian.PutUint64(buffer[size:size+8:size+8], pending)
	return size + int(pendingCount>>3), pending >> (pendingCount & 56), pendingCount & 7
}

func (w *bitWriter) writeCode(c code) { w.writeBits(uint64(c.bits), uint(c.length)) }

func (w *bitWriter) writeStoredBlock(data []byte, isFinal bool) {
	var header uint64
	if isFinal {
		header = 1
	}
	w.writeBits(header, 3)
	w.writeBits(0, -w.pendingCount&7)
	w.writeBits(uint64(len(data))|uint64(^uint16(len(data)))<<16, 32)
	w.size += copy(w.buffer[w.size:], data)
}

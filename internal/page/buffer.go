package page

import (
	"math/bits"
	"sync"
)

const minBufferSizeLog2 = 12

// bufferPools[i] holds buffers with a capacity of exactly 1<<i, so that a small page never pins
// a large buffer while it waits for a slow client.
var bufferPools [32]sync.Pool

// buffer is a pooled byte slice.
type buffer struct{ data []byte }

// acquireBuffer returns an empty buffer with at least the given capacity.
func acquireBuffer(capacity int) *buffer {
	sizeLog2 := max(bits.Len(uint(max(capacity, 1)-1)), minBufferSizeLog2)
	if pooled, ok := bufferPools[sizeLog2].Get().(*buffer); ok {
		return pooled
	}
	return &buffer{data: make([]byte, 0, 1<<sizeLog2)}
}

func (b *buffer) release() {
	b.data = b.data[:0]
	bufferPools[bits.TrailingZeros(uint(cap(b.data)))].Put(b)
}

// reserve returns a buffer with the contents of b and capacity for size more bytes.
func (b *buffer) reserve(size int) *buffer {
	if len(b.data)+size <= cap(b.data) {
		return b
	}
	larger := acquireBuffer(len(b.data) + size)
	larger.data = append(larger.data, b.data...)
	b.release()
	return larger
}

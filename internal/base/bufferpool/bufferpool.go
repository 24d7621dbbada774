// Package bufferpool reuses large byte slices within a bound on idle memory.
//
// A sync.Pool has no such bound: it keeps buffers for each processor and through one collection,
// and the collector lets as much garbage accumulate on top of them.
package bufferpool

import (
	"math/bits"
	"slices"
	"sync"
)

const (
	// minBufferSize is above the 1 KiB up to which gRPC does not return buffers to their pool.
	minBufferSize = 4 << 10
	// maxIdleCount bounds the time of a search.
	maxIdleCount = 128
)

// Pool is safe for concurrent use.
type Pool struct {
	maxIdleSize int

	mutex sync.Mutex
	// idle is ordered from the least to the most recently used.
	idle     []*[]byte
	idleSize int
}

// New returns a pool that keeps at most maxIdleSize bytes between uses.
func New(maxIdleSize int) *Pool { return &Pool{maxIdleSize: maxIdleSize} }

// Get returns size bytes of arbitrary content. Beyond 4 KiB, the capacity is less than 1.5 times
// size. It prefers the most recently used buffer, which is the likeliest to be in the CPU's cache.
func (p *Pool) Get(size int) *[]byte {
	capacity := roundUpSize(size)
	buffer := p.takeIdle(capacity, max(capacity, size+size/2))
	if buffer == nil {
		buffer = new(make([]byte, capacity))
	}
	*buffer = (*buffer)[:size]
	return buffer
}

// roundUpSize rounds to one of eight sizes between consecutive powers of two.
func roundUpSize(size int) int {
	size = max(size, minBufferSize)
	step := 1 << (bits.Len(uint(size)) - 4)
	return (size + step - 1) / step * step
}

func (p *Pool) takeIdle(minCapacity, maxCapacity int) *[]byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i, buffer := range slices.Backward(p.idle) {
		if cap(*buffer) >= minCapacity && cap(*buffer) <= maxCapacity {
			p.removeLocked(i)
			return buffer
		}
	}
	return nil
}

// Put returns a buffer from Get, or nil. Nobody may use the buffer afterwards.
func (p *Pool) Put(buffer *[]byte) {
	if buffer == nil || cap(*buffer) > p.maxIdleSize {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle, p.idleSize = append(p.idle, buffer), p.idleSize+cap(*buffer)
	for p.idleSize > p.maxIdleSize || len(p.idle) > maxIdleCount {
		p.removeLocked(0)
	}
}

func (p *Pool) removeLocked(index int) {
	p.idleSize -= cap(*p.idle[index])
	p.idle = slices.Delete(p.idle, index, index+1)
}

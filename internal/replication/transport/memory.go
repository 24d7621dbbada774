package transport

import "sync/atomic"

// DefaultMemory is the default of Config.Memory, and the most that is useful.
const DefaultMemory = 64 << 20

// sharedMemory counts bytes over all peers.
type sharedMemory struct {
	limit    int64
	usedSize atomic.Int64
}

func (m *sharedMemory) add(size int) { m.usedSize.Add(int64(size)) }

func (m *sharedMemory) getFreeSize() int { return int(m.limit - m.usedSize.Load()) }

// memoryBudget divides Config.Memory.
type memoryBudget struct {
	// direct and fragmented count the two kinds of queued envelopes. They are separate so that large
	// entries cannot crowd out small messages.
	direct, fragmented sharedMemory
	// received counts the fragments of unfinished envelopes.
	received sharedMemory
}

func newMemoryBudget(size int64) *memoryBudget {
	return &memoryBudget{direct: sharedMemory{limit: size / 4}, fragmented: sharedMemory{limit: size - size/4}, received: sharedMemory{limit: size}}
}

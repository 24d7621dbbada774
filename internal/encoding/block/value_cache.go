package block

import (
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/symbols"
)

// ValueCache holds the stored form of recently encoded values, because every scan encodes the same
// delta rows until a rewrite. It is a ring buffer with a direct-mapped index, and is safe for concurrent use.
type ValueCache struct {
	size int64

	mutex sync.Mutex
	slots []cachedValue
	ring  []byte
	// end counts the bytes that have been added or skipped.
	end int64
}

// valueID identifies a write by its version. The checksum guards against a version that is used again.
type valueID struct {
	tableFingerprint, version, checksum uint64
}

type cachedValue struct {
	id          valueID
	start, size int64
}

// NewValueCache returns a cache that takes about size bytes from its first value.
func NewValueCache(size int64) *ValueCache { return &ValueCache{size: size} }

func (c *ValueCache) allocate() {
	const bytesPerSlot, slotSize = 200, 40
	slotCount := c.size/bytesPerSlot + 1
	c.slots, c.ring = make([]cachedValue, slotCount), make([]byte, max(c.size-slotCount*slotSize, MaxSymbolValueSize))
}

func newValueID(table *symbols.Table, hash uint64, record Record) valueID {
	return valueID{tableFingerprint: table.Fingerprint(), version: record.Version, checksum: xxh3.Hash(record.Value) ^ hash}
}

func (c *ValueCache) findSlot(id valueID) *cachedValue {
	return &c.slots[(id.checksum+id.version)%uint64(len(c.slots))]
}

func (c *ValueCache) appendStored(dst []byte, id valueID) (_ []byte, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ring == nil {
		return dst, false
	}
	slot, capacity := c.findSlot(id), int64(len(c.ring))
	if slot.id != id || c.end-slot.start > capacity {
		return dst, false
	}
	return append(dst, c.ring[slot.start%capacity:][:slot.size]...), true
}

func (c *ValueCache) add(id valueID, stored []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ring == nil {
		c.allocate()
	}
	size, capacity := int64(len(stored)), int64(len(c.ring))
	if spareSize := capacity - c.end%capacity; size > spareSize {
		c.end += spareSize
	}
	copy(c.ring[c.end%capacity:], stored)
	*c.findSlot(id) = cachedValue{id: id, start: c.end, size: size}
	c.end += size
}

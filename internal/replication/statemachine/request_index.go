package statemachine

import (
	"hash/maphash"
	"math/bits"
)

var requestHashSeed = maphash.MakeSeed()

// requestIndex finds the records of a requestList. A lookup and the following insertion miss the processor's cache once, and a
// removal does nothing, whereas a map misses it three times for each. It is a hash table with linear probing, whose owner
// builds a new one when it is full.
type requestIndex struct {
	// A used slot holds 1 more than the ordinal of a record in its low bits, which are as many as an index of slots has, and
	// the rest of the record's hash. Ordinals count the insertions.
	slots []uint32
	count int
}

// newRequestIndex returns an index of records that takes at least half as many more.
func newRequestIndex(records []requestRecord) requestIndex {
	index := requestIndex{slots: make([]uint32, 1<<bits.Len(uint(2*len(records)+4)))}
	for i := range records {
		index.add(records[i].id)
	}
	return index
}

func (x *requestIndex) isFull() bool { return x.count >= len(x.slots)*3/4 }

func (x *requestIndex) hashID(id requestID) (hash, mask uint32) {
	return uint32(maphash.Comparable(requestHashSeed, id)), uint32(len(x.slots) - 1)
}

func (x *requestIndex) add(id requestID) {
	hash, mask := x.hashID(id)
	slot := hash & mask
	for x.slots[slot] != 0 {
		slot = (slot + 1) & mask
	}
	x.count++
	x.slots[slot] = hash&^mask | uint32(x.count)
}

// find returns the element of records that has id, or nil. records are the last ones that were added.
func (x *requestIndex) find(id requestID, records []requestRecord) *requestRecord {
	hash, mask := x.hashID(id)
	for slot := hash & mask; x.slots[slot] != 0; slot = (slot + 1) & mask {
		index := int(x.slots[slot]&mask) - 1 - (x.count - len(records))
		if x.slots[slot]&^mask == hash&^mask && index >= 0 && records[index].id == id {
			return &records[index]
		}
	}
	return nil
}

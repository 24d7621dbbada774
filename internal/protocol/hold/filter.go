package hold

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// A filter is built with a word for each holdsPerWord holds, and again once it has twice or a quarter as many.
	holdsPerWord = 3
	// maxSuffixSize stands for that many bytes after the tag, or more.
	maxSuffixSize = 63
)

// Filter is a Bloom filter that passes every key which a table covers. It reads one word for another key, where a search
// of a million holds reads dozens. The zero value is that of the empty table. It is not safe for concurrent use.
type Filter struct {
	words []uint64
	// addedCount includes the holds that were removed since.
	addedCount uint64
	// Bit N of suffixSizes is set if a prefix has N bytes after its tag.
	suffixSizes uint64
}

// Update makes f the filter of table, which may only differ from the previous one by removals and by added.
func (f *Filter) Update(table *Table, added []Hold) {
	count, designCount := table.getCount(), holdsPerWord*uint64(len(f.words))
	if count > 0 && count >= designCount/4 && f.addedCount+uint64(len(added)) <= 2*designCount && len(f.words) > 0 {
		for _, h := range added {
			f.add(h.Key, h.IsPrefix)
		}
		return
	}
	*f = Filter{words: make([]uint64, (count+holdsPerWord-1)/holdsPerWord)}
	for e := range table.iterate(cursor{}, cursor{chunkIndex: len(table.listChunks())}) {
		f.add(e.getKey(), e.isPrefix())
	}
}

// Clone returns an independent copy.
func (f *Filter) Clone() Filter {
	cloned := *f
	cloned.words = slices.Clone(f.words)
	return cloned
}

// add shortens a long prefix, which only passes more keys.
func (f *Filter) add(key []byte, isPrefix bool) {
	if isPrefix {
		tagEnd := bytes.IndexByte(key, '}') + 1
		suffixSize := min(len(key)-tagEnd, maxSuffixSize)
		key, f.suffixSizes = key[:tagEnd+suffixSize], f.suffixSizes|1<<suffixSize
	}
	index, mask := f.locate(key)
	f.words[index] |= mask
	f.addedCount++
}

func (f *Filter) locate(key []byte) (index, mask uint64) {
	hash := xxh3.HashSeed(key, 1) // Without a seed, the keys of a partition would share their high bits.
	index, _ = bits.Mul64(hash, uint64(len(f.words)))
	return index, 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

func (f *Filter) mayHave(key []byte) bool {
	index, mask := f.locate(key)
	return f.words[index]&mask == mask
}

// MayCover reports false only if no hold covers key.
func (f *Filter) MayCover(key []byte) bool {
	if len(f.words) == 0 {
		return false
	}
	if f.suffixSizes != 0 && key[0] == '{' {
		tagEnd := bytes.IndexByte(key, '}') + 1
		for sizes := f.suffixSizes; sizes != 0 && tagEnd+bits.TrailingZeros64(sizes) <= len(key); sizes &= sizes - 1 {
			if f.mayHave(key[:tagEnd+bits.TrailingZeros64(sizes)]) {
				return true
			}
		}
	}
	return f.mayHave(key)
}

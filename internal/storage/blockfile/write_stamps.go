package blockfile

import (
	"bytes"
	"sort"
	"sync/atomic"
)

// WriteStamps holds, for each block of a file, a number that is at least that of the last commit
// with a row between the block's bounds.
type WriteStamps struct {
	index  *Index
	stamps []atomic.Uint64
}

// Get returns the stamp of a block.
func (s *WriteStamps) Get(blockIndex int) uint64 { return s.stamps[blockIndex].Load() }

// GetWriteStamps returns nil before StartWriteStamps.
func (f *File) GetWriteStamps() *WriteStamps { return f.writeStamps.Load() }

// StartWriteStamps makes RecordWrite take effect, so that only the files which pages read pay for it. It requires
// a loaded index, and that no commit is in progress after the one numbered lastCommit.
func (f *File) StartWriteStamps(lastCommit uint64) {
	index := f.GetLoadedIndex()
	s := &WriteStamps{index: index, stamps: make([]atomic.Uint64, index.GetBlockCount())}
	for i := range s.stamps {
		s.stamps[i].Store(lastCommit)
	}
	f.writeStamps.CompareAndSwap(nil, s)
}

// RecordWrite must precede the commit of a row for a segment with the file, which may be nil.
func (f *File) RecordWrite(hash uint64, key []byte, commit uint64) {
	if f == nil {
		return
	}
	s := f.writeStamps.Load()
	if s == nil {
		return
	}
	nextBlock := sort.Search(len(s.stamps), func(i int) bool {
		boundHash := s.index.entries[i].Hash
		return hash < boundHash || (hash == boundHash && bytes.Compare(key, s.index.getBoundKey(i)) < 0)
	})
	s.stamps[nextBlock-1].Store(commit)
}

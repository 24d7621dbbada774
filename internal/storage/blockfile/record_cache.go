package blockfile

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/block"
)

// maxCachedRecordSize bounds the key and value bytes of a cache slot.
const maxCachedRecordSize = 2 << 10

// recordCache holds records that point reads found in block files, so that a popular record does
// not cost the decompression of a block each time. Files are immutable and their numbers are not
// reused within a process, so an entry is never invalid. The cache is direct-mapped.
type recordCache []atomic.Pointer[cachedRecord]

type cachedRecord struct {
	fileNumber, hash uint64
	block.Record
}

func newRecordCache(size int64) recordCache {
	return make(recordCache, max(size/maxCachedRecordSize, 1))
}

// findSlot hashes the key again, because keys with one tag share their position hash.
func (c recordCache) findSlot(key []byte) *atomic.Pointer[cachedRecord] {
	return &c[xxh3.Hash(key)%uint64(len(c))]
}

// get returns nil, or a record that the caller must not change.
func (c recordCache) get(fileNumber, hash uint64, key []byte) *block.Record {
	cached := c.findSlot(key).Load()
	if cached == nil || cached.fileNumber != fileNumber || cached.hash != hash || !bytes.Equal(cached.Key, key) {
		return nil
	}
	return &cached.Record
}

func (c recordCache) add(fileNumber uint64, row *block.Row) {
	if len(row.Key)+len(row.Value) > maxCachedRecordSize {
		return
	}
	data := slices.Concat(row.Key, row.Value)
	record := block.Record{Key: data[:len(row.Key)], Value: data[len(row.Key):], Version: row.Version}
	c.findSlot(row.Key).Store(&cachedRecord{fileNumber: fileNumber, hash: row.Hash, Record: record})
}

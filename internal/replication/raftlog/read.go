package raftlog

import (
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// The entries of all groups are interleaved. One call reads up to maxSpanSize bytes, across gaps of up to maxSpanGap,
// which take less time to copy than another call, and far less than another request to the disk.
const maxSpanSize, maxSpanGap = 256 << 10, 32 << 10

var spanBuffers = sync.Pool{New: func() any { return new([maxSpanSize]byte) }}

// IsCached reports whether the entries from index on are in memory.
func (g *Group) IsCached(index uint64) bool {
	return index+uint64(len(g.cached)) > g.getLastIndex()
}

// Read is a read of consecutive entries that any goroutine can run.
type Read struct {
	group      *Group
	firstIndex uint64
	size       int64
	// storedBaseIndex is the last entry in the archive.
	storedBaseIndex uint64
	// stored locates the first entries, and cached holds the rest.
	stored []storedEntry
	cached []*raftpb.Entry
	// entries is the result of Run.
	entries []*raftpb.Entry
}

type storedEntry struct {
	logFile  *logFile
	location location
}

// PrepareRead returns a read of the entries in [low, high) that fit in about maxSize bytes, and at
// least one. The read is empty if the log lacks the entry low. It does no I/O.
func (g *Group) PrepareRead(low, high, maxSize uint64) *Read {
	read := &Read{group: g, firstIndex: low, storedBaseIndex: g.GetStoredBaseIndex()}
	for index := low; index > g.baseIndex && index < min(high, g.getLastIndex()+1); index++ {
		l := g.locations[index-g.baseIndex-1]
		size := read.size + int64(l.size) + entryEncodingOverhead
		if uint64(size) > maxSize && index > low {
			break
		}
		read.size = size
		if g.IsCached(index) {
			read.cached = append(read.cached, g.getCachedSuffix(index)[0])
		} else {
			read.stored = append(read.stored, storedEntry{g.log.findFile(l.address), l})
		}
	}
	return read
}

// GetSize returns about the encoded bytes of the entries.
func (r *Read) GetSize() int64 { return r.size }

// GetMemorySize returns about the bytes that the result of Run takes.
func (r *Read) GetMemorySize() int64 {
	return r.size + int64(len(r.stored)+len(r.cached))*cachedEntryOverhead
}

// Run returns the entries as they were at PrepareRead. The log must not be reclaimed or closed
// between that call and the end of this one. An error in the archive is an *ArchiveError.
func (r *Read) Run() ([]*raftpb.Entry, error) {
	entries := make([]*raftpb.Entry, 0, len(r.stored)+len(r.cached))
	buffer := spanBuffers.Get().(*[maxSpanSize]byte)
	defer spanBuffers.Put(buffer)
	for len(entries) < len(r.stored) {
		var err error
		if entries, err = r.readSpan(entries, buffer[:]); err != nil {
			index := r.firstIndex + uint64(len(entries))
			if index <= r.storedBaseIndex {
				err = &ArchiveError{file: r.stored[len(entries)].logFile, cause: err}
			}
			return nil, fmt.Errorf("read entry %d of partition %d: %w", index, r.group.id.PartitionID, err)
		}
	}
	entries = append(entries, r.cached...)
	r.entries = entries
	return entries, nil
}

// readSpan appends to entries the next stored ones that one call of the file covers.
func (r *Read) readSpan(entries []*raftpb.Entry, buffer []byte) ([]*raftpb.Entry, error) {
	remaining := r.stored[len(entries):]
	file, start := remaining[0].logFile, remaining[0].location.address
	count, end, payloadSize := 0, start, 0
	for _, next := range remaining {
		nextEnd := next.location.address + int64(next.location.size)
		if count > 0 && (next.logFile != file || next.location.address-end > maxSpanGap || nextEnd-start > maxSpanSize) {
			break
		}
		count, end, payloadSize = count+1, nextEnd, payloadSize+int(next.location.size)
	}
	payloads := make([]byte, payloadSize)
	span := payloads
	if count > 1 {
		span = buffer[:end-start]
	}
	if size, err := file.file.ReadAt(span, start-file.startAddress); size < len(span) {
		return entries, fmt.Errorf("log file %d at offset %d: %w", file.sequence, start-file.startAddress, err)
	}
	for _, stored := range remaining[:count] {
		l := stored.location
		payload := payloads[:l.size:l.size]
		payloads = payloads[copy(payload, span[l.address-start:]):]
		if computeChecksum(payload) != l.checksum {
			return entries, fmt.Errorf("%w: checksum mismatch in log file %d at offset %d", ErrCorrupt, file.sequence, l.address-file.startAddress)
		}
		entries = append(entries, decodeEntry(r.firstIndex+uint64(len(entries)), l.term, payload))
	}
	return entries, nil
}

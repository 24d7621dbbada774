package raftlog

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/base/durable"
)

const (
	// maxBatchSize ends a batch after the record that passes it, so that its size fits the header.
	maxBatchSize = 64 << 20
	// Two buffers are kept between batches, because one fills while the other is synced.
	maxSpareBuffers     = 2
	maxReusedBufferSize = 4 << 20
)

// writer passes batches from the event loop, which encodes them, to the goroutine that syncs.
type writer struct {
	allocator *allocator

	// The event loop owns logFile and endAddress, where the next record goes.
	logFile    *logFile
	endAddress int64

	// The syncing goroutine owns lastChecksum, lastBlock, syncing and written.
	lastChecksum uint32
	// lastBlock holds the bytes of the block that the last batch ends in, up to that end.
	lastBlock []byte
	syncing   []pendingBatch
	written   *writtenFile

	syncedAddress  atomic.Int64
	syncedPosition atomic.Uint64

	mu           sync.Mutex
	pending      []pendingBatch
	spareBuffers [][]byte
	// released holds the log files that are unneeded once pending is durable.
	released []*logFile
	err      error
}

type pendingBatch struct {
	logFile *logFile
	// data starts at address, the start of a block. Its first prefixSize bytes precede the batch, and are filled in by writeBatch.
	address    int64
	prefixSize int
	data       []byte
}

// logEnd describes the end of the last intact batch.
type logEnd struct {
	address  int64
	checksum uint32
	// lastBlock is writer.lastBlock.
	lastBlock []byte
}

func newWriter(last *logFile, end logEnd, allocator *allocator, written *writtenFile) *writer {
	w := &writer{allocator: allocator, logFile: last, endAddress: end.address, lastChecksum: end.checksum, lastBlock: end.lastBlock, written: written}
	w.setSyncedEnd(last, end.address)
	return w
}

func (w *writer) setSyncedEnd(last *logFile, address int64) {
	const offsetBits = 36
	w.syncedAddress.Store(address)
	w.syncedPosition.Store(last.sequence<<offsetBits | uint64(address-last.startAddress))
}

// GetSyncedPosition returns a positive number that increases with each Sync that writes, also
// across restarts. It may be called from any goroutine.
func (l *Log) GetSyncedPosition() uint64 { return l.writer.syncedPosition.Load() }

// add buffers one record, and appends the locations of its entries to locations.
func (w *writer) add(r record, entries []*raftpb.Entry, locations []location) []location {
	w.mu.Lock()
	defer w.mu.Unlock()
	batch := w.openBatchLocked()
	batch.data, locations = appendRecord(batch.data, batch.address, r, entries, locations)
	w.endAddress = batch.address + int64(len(batch.data))
	return locations
}

func (w *writer) openBatchLocked() *pendingBatch {
	if count := len(w.pending); count == 0 || w.pending[count-1].logFile != w.logFile || len(w.pending[count-1].data) >= maxBatchSize {
		var data []byte
		if last := len(w.spareBuffers) - 1; last >= 0 {
			data = w.spareBuffers[last]
			w.spareBuffers = slices.Delete(w.spareBuffers, last, last+1)
		}
		prefixSize := int((w.endAddress - w.logFile.startAddress) % blockSize)
		data = slices.Grow(data[:0], prefixSize+batchHeaderSize)[:prefixSize+batchHeaderSize]
		w.pending = append(w.pending, pendingBatch{logFile: w.logFile, address: w.endAddress - int64(prefixSize), prefixSize: prefixSize, data: data})
	}
	return &w.pending[len(w.pending)-1]
}

// rotate directs later records to next.
func (w *writer) rotate(next *logFile) {
	next.startAddress = w.endAddress
	w.logFile = next
	w.endAddress += fileHeaderSize
}

// release gives s to the allocator once all records added so far are durable.
func (w *writer) release(s *logFile) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.released = append(w.released, s)
}

// listUnreleased returns the released log files that the allocator has not been given.
func (w *writer) listUnreleased() []*logFile {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.released
}

// fail makes every later sync return err.
func (w *writer) fail(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = cmp.Or(w.err, err)
}

func (w *writer) sync() error {
	w.mu.Lock()
	if w.err != nil {
		defer w.mu.Unlock()
		return w.err
	}
	w.syncing, w.pending = w.pending, w.syncing[:0]
	releasedCount := len(w.released)
	w.mu.Unlock()

	var buffer []byte
	for i := range w.syncing {
		if err := w.writeBatch(&w.syncing[i]); err != nil {
			w.fail(err)
			return err
		}
		buffer, w.syncing[i] = w.syncing[i].data, pendingBatch{}
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	if buffer != nil && cap(buffer) <= maxReusedBufferSize && len(w.spareBuffers) < maxSpareBuffers {
		w.spareBuffers = append(w.spareBuffers, buffer)
	}
	if releasedCount > 0 {
		w.allocator.recycle(w.released[:releasedCount])
		w.released = w.released[releasedCount:]
	}
	return nil
}

// writeBatch writes whole blocks, as a direct write must, and as spares the kernel a read of an uncached block.
// The first block repeats bytes that are already durable, so each of its sectors holds them after a torn write too.
func (w *writer) writeBatch(batch *pendingBatch) error {
	offset, size := batch.address-batch.logFile.startAddress, int64(len(batch.data))
	if offset+int64(batch.prefixSize) == fileHeaderSize {
		w.lastBlock = encodeFileHeader(batch.logFile.sequence, batch.logFile.marker)
	}
	if len(w.lastBlock) != batch.prefixSize {
		panic(fmt.Sprintf("a batch starts at byte %d of its block, but lastBlock has %d bytes", batch.prefixSize, len(w.lastBlock)))
	}
	copy(batch.data, w.lastBlock)
	w.lastChecksum = finishBatch(batch.data[batch.prefixSize:], batch.logFile.marker, w.lastChecksum)
	w.lastBlock = append(w.lastBlock[:0], batch.data[size-size%blockSize:]...)
	batch.data = append(batch.data, make([]byte, roundUpToBlock(size)-size)...)
	if err := durable.WriteAt(batch.logFile.file, batch.data, offset); err != nil {
		return fmt.Errorf("write raft log file %d at offset %d: %w", batch.logFile.sequence, offset, err)
	}
	w.written.recordBatch(batch.logFile.sequence, max(batch.logFile.createdSize, offset+size), offset+size)
	w.setSyncedEnd(batch.logFile, batch.address+size)
	return nil
}

// seal syncs, and then writes an empty batch, so that a replay reports damage to the last records
// instead of taking it for a torn write.
func (w *writer) seal() error {
	if err := w.sync(); err != nil {
		return err
	}
	w.mu.Lock()
	w.openBatchLocked()
	w.mu.Unlock()
	return w.sync()
}

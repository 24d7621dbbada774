package page

import (
	"encoding/binary"
	"io"
	"net"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/bufferpool"
)

// The offsets of the fields of a body's header.
const (
	offsetVersion     = 0
	offsetChecksum    = 1 // XXH3 of the rest of the header and the rows.
	offsetRowCount    = 9
	offsetRowsSize    = 13
	offsetRawSize     = 17
	offsetBlockDigest = 21
	headerSize        = 29

	formatVersion = 1
)

// File is a stored file that a Writer may send without copying it.
type File = interface {
	io.ReaderAt
	Fd() uintptr
}

// Writer is the connection that a body is sent to.
type Writer interface {
	WriteBuffers(buffers net.Buffers) error
	WriteFile(file File, offset, length int64) error
}

// Extent is a range of a file.
type Extent struct{ Offset, Size int64 }

// StoredBlocks is a sequence of blocks in one file.
type StoredBlocks struct {
	File        File
	Extents     []Extent
	RecordCount int
	// RawSize is the sum of BlockHeader.RawSize.
	RawSize int
	// Digest is ExtendDigest over the checksums that the server expects the blocks to have. It
	// exposes a block that is intact but misplaced or missing.
	Digest uint64
	// Release is called once. hasSendFailed is true if the file may be unreadable.
	Release func(hasSendFailed bool)
}

// AddExtent appends to Extents, and joins adjacent ones.
func (s *StoredBlocks) AddExtent(extent Extent) {
	if last := len(s.Extents) - 1; last >= 0 && s.Extents[last].Offset+s.Extents[last].Size == extent.Offset {
		s.Extents[last].Size += extent.Size
	} else {
		s.Extents = append(s.Extents, extent)
	}
}

// ExtendDigest returns the digest of a sequence of blocks after one more. An empty one has 0.
func ExtendDigest(digest uint64, blockChecksum uint32) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return (digest + uint64(blockChecksum) + 1) * oddMultiplier
}

// rowBuffers holds the rows of bodies.
var rowBuffers = bufferpool.New(4 << 20)

// Body is an encoded page. Build it with AppendRow, SetBlocks and Seal, and call Release once.
type Body struct {
	// data is the used part of buffer.
	data          []byte
	buffer        *[]byte
	rowCount      int
	blocks        StoredBlocks
	hasSendFailed bool
}

// NewBody returns an empty body with capacity for about sizeHint bytes of rows.
func NewBody(sizeHint int) *Body {
	buffer := rowBuffers.Get(max(sizeHint, headerSize))
	return &Body{data: (*buffer)[:headerSize], buffer: buffer}
}

// AppendRow copies a record, or a deletion marker with version 0, into the body. Rows must be in
// position order and inside the page's interval.
func (b *Body) AppendRow(hash uint64, key, value []byte, version uint64) {
	if size := len(b.data) + ComputeRowSize(key, value); size > cap(b.data) {
		larger := rowBuffers.Get(max(size, min(2*cap(b.data), TargetBodySize)))
		b.data = append((*larger)[:0], b.data...)
		rowBuffers.Put(b.buffer)
		b.buffer = larger
	}
	b.data = AppendRow(b.data, hash, key, value, version)
	b.rowCount++
}

// Mark is a point in the rows of a body.
type Mark struct{ size, rowCount int }

// GetMark returns the point after the last row.
func (b *Body) GetMark() Mark { return Mark{size: len(b.data), rowCount: b.rowCount} }

// Truncate removes the rows after mark.
func (b *Body) Truncate(mark Mark) {
	b.data, b.rowCount = b.data[:mark.size], mark.rowCount
}

// SetBlocks attaches the blocks that the rows are merged with. The body releases them.
func (b *Body) SetBlocks(blocks StoredBlocks) { b.blocks = blocks }

// Seal writes the header. The body must not change afterwards.
func (b *Body) Seal() {
	data := b.data
	data[offsetVersion] = formatVersion
	binary.LittleEndian.PutUint32(data[offsetRowCount:], uint32(b.rowCount))
	binary.LittleEndian.PutUint32(data[offsetRowsSize:], uint32(len(data)-headerSize))
	binary.LittleEndian.PutUint32(data[offsetRawSize:], uint32(b.blocks.RawSize))
	binary.LittleEndian.PutUint64(data[offsetBlockDigest:], b.blocks.Digest)
	binary.LittleEndian.PutUint64(data[offsetChecksum:], xxh3.Hash(data[offsetRowCount:]))
}

// Size returns the number of bytes that Send writes.
func (b *Body) Size() int {
	size := len(b.data)
	for _, extent := range b.blocks.Extents {
		size += int(extent.Size)
	}
	return size
}

// RecordCount returns an upper bound on the number of records, for statistics.
func (b *Body) RecordCount() int { return b.rowCount + b.blocks.RecordCount }

// Send writes the body to w.
func (b *Body) Send(w Writer) error {
	if err := w.WriteBuffers(net.Buffers{b.data}); err != nil {
		return err
	}
	for _, extent := range b.blocks.Extents {
		if err := w.WriteFile(b.blocks.File, extent.Offset, extent.Size); err != nil {
			return err
		}
	}
	return nil
}

// MarkSendFailed records that the body did not leave in full, perhaps because its file is unreadable.
func (b *Body) MarkSendFailed() { b.hasSendFailed = true }

// Encode returns a copy of the bytes that Send writes.
func (b *Body) Encode() ([]byte, error) {
	encoded := make([]byte, b.Size())
	unfilled := encoded[copy(encoded, b.data):]
	for _, extent := range b.blocks.Extents {
		if _, err := io.ReadFull(io.NewSectionReader(b.blocks.File, extent.Offset, extent.Size), unfilled[:extent.Size]); err != nil {
			b.hasSendFailed = true
			return nil, err
		}
		unfilled = unfilled[extent.Size:]
	}
	return encoded, nil
}

// Release frees the resources of the body.
func (b *Body) Release() {
	rowBuffers.Put(b.buffer)
	b.data, b.buffer = nil, nil
	if b.blocks.Release != nil {
		b.blocks.Release(b.hasSendFailed)
	}
}

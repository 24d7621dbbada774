package page

import (
	"encoding/binary"
	"io"
	"net"

	"github.com/zeebo/xxh3"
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

// Body is an encoded page. Build it with AppendRow and Seal, and call Release exactly once.
type Body struct {
	buffer   *buffer
	rowCount int
}

// NewBody returns an empty body with capacity for about sizeHint bytes of rows.
func NewBody(sizeHint int) *Body {
	body := &Body{buffer: acquireBuffer(max(sizeHint, headerSize))}
	body.buffer.data = body.buffer.data[:headerSize]
	return body
}

// ComputeRowSize returns the wire size of a row.
func ComputeRowSize(key, value []byte) int { return rowHeaderSize + len(key) + len(value) }

// AppendRow copies one record into the body. Rows must be appended in position order.
func (b *Body) AppendRow(hash uint64, key, value []byte, version uint64) {
	b.buffer = b.buffer.reserve(ComputeRowSize(key, value))
	data := binary.LittleEndian.AppendUint64(b.buffer.data, hash)
	data = binary.LittleEndian.AppendUint64(data, version)
	data = binary.LittleEndian.AppendUint16(data, uint16(len(key)))
	data = binary.LittleEndian.AppendUint32(data, uint32(len(value)))
	b.buffer.data = append(append(data, key...), value...)
	b.rowCount++
}

// Seal writes the header. The body must not change afterwards.
func (b *Body) Seal() {
	data := b.buffer.data
	data[0] = formatVersion
	binary.LittleEndian.PutUint32(data[1:], uint32(b.rowCount))
	binary.LittleEndian.PutUint64(data[5:], xxh3.Hash(data[headerSize:]))
}

// Size returns the number of bytes that Send writes.
func (b *Body) Size() int { return len(b.buffer.data) }

// RecordCount returns an estimate of the number of records, for statistics.
func (b *Body) RecordCount() int { return b.rowCount }

// Send writes the body to w.
func (b *Body) Send(w Writer) error { return w.WriteBuffers(net.Buffers{b.buffer.data}) }

// Encode returns a copy of the bytes that Send writes.
func (b *Body) Encode() ([]byte, error) { return append([]byte(nil), b.buffer.data...), nil }

// Release frees the resources of the body.
func (b *Body) Release() {
	b.buffer.release()
	b.buffer = nil
}

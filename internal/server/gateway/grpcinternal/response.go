package grpcinternal

import (
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/mem"
)

// ResponseBuffer is a mem.Buffer for a codec's Marshal that reports when gRPC has written it, and
// that can be revoked. gRPC does not free the buffers of a connection that has closed, and its
// stopped timers keep that connection reachable for seconds.
type ResponseBuffer struct {
	// Buffer supplies the unexported methods, which gRPC calls only on buffers that it receives.
	mem.Buffer
	// data is nil once the buffer is freed or revoked.
	data           atomic.Pointer[[]byte]
	size           int
	referenceCount atomic.Int32
	onFree         func(data *[]byte)
}

// NewResponseBuffer returns a buffer with one reference. When the last is freed, it passes data to
// onFree, or nil after Revoke.
func NewResponseBuffer(data *[]byte, onFree func(data *[]byte)) *ResponseBuffer {
	b := &ResponseBuffer{Buffer: mem.SliceBuffer(nil), size: len(*data), onFree: onFree}
	b.data.Store(data)
	b.Ref()
	return b
}

// Revoke leaves the data to the garbage collector. The connection must be closed first.
func (b *ResponseBuffer) Revoke() { b.data.Store(nil) }

// ReadOnlyData implements mem.Buffer.
func (b *ResponseBuffer) ReadOnlyData() []byte {
	if data := b.data.Load(); data != nil {
		return *data
	}
	return make([]byte, b.size) // The connection is closed, so these bytes go nowhere.
}

// Slice implements mem.Buffer.
func (b *ResponseBuffer) Slice(start, end int) mem.Buffer {
	return mem.SliceBuffer(slices.Clone(b.ReadOnlyData()[start:end]))
}

// Len implements mem.Buffer.
func (b *ResponseBuffer) Len() int { return b.size }

// Ref implements mem.Buffer.
func (b *ResponseBuffer) Ref() { b.referenceCount.Add(1) }

// Free implements mem.Buffer.
func (b *ResponseBuffer) Free() {
	if b.referenceCount.Add(-1) == 0 {
		b.onFree(b.data.Swap(nil))
	}
}

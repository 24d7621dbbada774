package gateway

import (
	"net"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/bufferpool"
	"github.com/telwick/telwick/internal/kvclient"
)

// leasedResponse is a response whose lease lasts until gRPC has written it. A handler returns as
// soon as its response is queued, so a lease that ended with the handler would bound nothing.
type leasedResponse struct {
	proto.Message
	// page, if not nil, holds the memory that Message refers to.
	page  *kvclient.Page
	lease *lease
	conn  net.Conn
}

// leasingCodec is the standard codec, extended to leasedResponse.
type leasingCodec struct {
	encoding.CodecV2
	buffers *bufferpool.Pool
}

func newLeasingCodec(buffers *bufferpool.Pool) leasingCodec {
	return leasingCodec{encoding.GetCodecV2(grpcproto.Name), buffers}
}

func (c leasingCodec) Marshal(value any) (mem.BufferSlice, error) {
	response, ok := value.(leasedResponse)
	if !ok {
		return c.CodecV2.Marshal(value)
	}
	if response.page != nil {
		defer response.page.Release()
	}
	buffer := c.buffers.Get(proto.Size(response.Message))
	if _, err := (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend((*buffer)[:0], response.Message); err != nil {
		response.lease.release()
		return nil, err
	}
	response.lease.shrink(cap(*buffer))
	result := &responseBuffer{Buffer: mem.SliceBuffer(nil), size: len(*buffer), pool: c.buffers, lease: response.lease}
	result.data.Store(buffer)
	result.Ref()
	// gRPC never frees the buffers of a connection that closed, so the timeout also ends their leases.
	conn := response.conn
	response.lease.beginTransfer(len(*buffer), func() { go result.revoke(conn) })
	return mem.BufferSlice{result}, nil
}

// responseBuffer is a mem.Buffer that releases a lease when gRPC frees it, and can be revoked.
// Stopped timers keep a closed gRPC connection reachable for seconds, and with it its responses.
type responseBuffer struct {
	// Buffer supplies the methods that gRPC calls only on buffers that it receives.
	mem.Buffer
	// data is nil once the buffer is freed or revoked.
	data           atomic.Pointer[[]byte]
	size           int
	referenceCount atomic.Int32
	pool           *bufferpool.Pool
	lease          *lease
}

// revoke closes conn, which can block under TLS, and then leaves the data to the garbage collector.
func (b *responseBuffer) revoke(conn net.Conn) {
	_ = conn.Close()
	b.data.Store(nil)
}

func (b *responseBuffer) ReadOnlyData() []byte {
	if data := b.data.Load(); data != nil {
		return *data
	}
	return make([]byte, b.size) // The connection is closed, so these bytes go nowhere.
}

func (b *responseBuffer) Slice(start, end int) mem.Buffer {
	return mem.SliceBuffer(slices.Clone(b.ReadOnlyData()[start:end]))
}

func (b *responseBuffer) Len() int { return b.size }

func (b *responseBuffer) Ref() { b.referenceCount.Add(1) }

func (b *responseBuffer) Free() {
	if b.referenceCount.Add(-1) == 0 {
		b.pool.Put(b.data.Swap(nil))
		b.lease.release()
	}
}

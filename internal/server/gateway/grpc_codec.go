package gateway

import (
	"net"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/bufferpool"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server/gateway/grpcinternal"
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
	// These functions must not keep the message reachable.
	conn, lease := response.conn, response.lease
	result := grpcinternal.NewResponseBuffer(buffer, func(data *[]byte) {
		c.buffers.Put(data)
		lease.release()
	})
	abort := func() {
		_ = conn.Close() // Under TLS this can block.
		result.Revoke()
	}
	// The timeout also ends the leases of a connection that has closed.
	lease.beginTransfer(len(*buffer), func() { go abort() })
	return mem.BufferSlice{result}, nil
}

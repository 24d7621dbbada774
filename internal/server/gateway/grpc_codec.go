package gateway

import (
	"net"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"
)

// responseBuffers holds the buffers of encoded pages. Its smallest size is above 1 KiB, up to which
// gRPC does not return buffers to their pool.
var responseBuffers = mem.NewTieredBufferPool(
	4<<10, 16<<10, 48<<10, 64<<10, 96<<10, 128<<10, 192<<10, 256<<10, 384<<10, 512<<10, 768<<10, 1152<<10, 1536<<10, 2304<<10)

// leasedResponse is a response whose lease lasts until gRPC has written it. A handler returns as
// soon as its response is queued, so a lease that ended with the handler would bound nothing.
type leasedResponse struct {
	proto.Message
	scanResult
	abort func()
}

// leasingCodec is the standard codec, extended to leasedResponse.
type leasingCodec struct{ encoding.CodecV2 }

func newLeasingCodec() leasingCodec { return leasingCodec{encoding.GetCodecV2(grpcproto.Name)} }

func (c leasingCodec) Marshal(value any) (mem.BufferSlice, error) {
	response, ok := value.(leasedResponse)
	if !ok {
		return c.CodecV2.Marshal(value)
	}
	defer response.Release()
	buffer := responseBuffers.Get(proto.Size(response.Message))
	if _, err := (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend((*buffer)[:0], response.Message); err != nil {
		response.lease.release()
		return nil, err
	}
	response.lease.shrink(cap(*buffer))
	// gRPC never frees the buffers of a connection that closed, so the timeout also ends their leases.
	response.lease.beginTransfer(len(*buffer), response.abort)
	return mem.BufferSlice{mem.NewBuffer(buffer, leasedBufferPool{responseBuffers, response.lease})}, nil
}

// leasedBufferPool releases a lease when gRPC frees its buffer.
type leasedBufferPool struct {
	mem.BufferPool
	lease *lease
}

func (p leasedBufferPool) Put(buffer *[]byte) {
	p.BufferPool.Put(buffer)
	p.lease.release()
}

// abortableListener lets a handler find its connection, through the local address of its peer.
type abortableListener struct{ net.Listener }

type abortableConn struct{ net.Conn }

type connectionAddress struct {
	net.Addr
	conn net.Conn
}

// getAbort returns a function that closes the connection of caller. Closing TLS can block.
func getAbort(caller *peer.Peer) func() {
	conn := caller.LocalAddr.(connectionAddress).conn
	return func() { go conn.Close() }
}

func (l abortableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return abortableConn{conn}, nil
}

func (c abortableConn) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c.Conn} }

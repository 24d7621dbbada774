package gateway

import (
	"context"
	"encoding/binary"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// grpcReadSize bounds the frames of one request that gRPC holds, and is the window of its sender.
const grpcReadSize = 2 << 20

// messageStream is implemented by the transport stream of a call. gRPC's own receive function shows
// the size of a message only after it has buffered all of it.
type messageStream interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
}

// boundRequestMemory makes handler wait for the memory of its request before it receives it.
func (g *Gateway) boundRequestMemory(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		if err := g.grpcCalls.acquire(); err != nil {
			return nil, convertToGRPCError(err)
		}
		defer g.grpcCalls.release()
		stream := grpc.ServerTransportStreamFromContext(ctx).(messageStream)
		size, err := readMessageSize(stream)
		if err != nil {
			return nil, convertToGRPCError(err)
		}
		caller, _ := peer.FromContext(ctx)
		abort := func() { go getConnection(caller).Close() } // Closing TLS can block.
		lease, err := g.leaseRequest(ctx, caller.Addr.String(), int64(size), abort)
		if err != nil {
			return nil, convertToGRPCError(err)
		}
		defer lease.release()
		return handler(service, ctx, func(request any) error {
			defer lease.endTransfer()
			if err := g.readMessage(stream, size, request.(proto.Message)); err != nil {
				return convertToGRPCError(err)
			}
			return nil
		}, interceptor)
	}
}

func readMessageSize(stream messageStream) (int, error) {
	var header [5]byte
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		return 0, fmt.Errorf("read request: %w", err)
	}
	switch isCompressed, size := header[0] != 0, binary.BigEndian.Uint32(header[1:]); {
	case isCompressed:
		return 0, newInvalidError("compressed requests are not supported")
	case size > maxGRPCRequestSize:
		return 0, newTooLargeError("request has %d bytes; the limit of a batch is %d", size, limits.MaxBatchSize)
	default:
		return int(size), nil
	}
}

func (g *Gateway) readMessage(stream messageStream, size int, request proto.Message) error {
	buffer := g.buffers.Get(size)
	defer g.buffers.Put(buffer)
	for unread := *buffer; len(unread) > 0; {
		frames, err := stream.Read(min(len(unread), grpcReadSize))
		if err != nil {
			return fmt.Errorf("read request: %w", err)
		}
		unread = unread[frames.CopyTo(unread):]
		frames.Free()
	}
	return decodeRequest(*buffer, request)
}

// decodeRequest counts the mutations of a batch before it allocates them.
func decodeRequest(data []byte, request proto.Message) error {
	if _, isBatch := request.(*telwickv1.BatchRequest); isBatch && pb.CountFields(data) > limits.MaxBatchMutations {
		return errTooManyMutations
	}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, request); err != nil {
		return newInvalidError("decode request: %v", err)
	}
	return nil
}

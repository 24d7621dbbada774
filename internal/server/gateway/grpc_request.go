package gateway

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/server/gateway/grpcinternal"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// boundRequestMemory makes handler wait for the memory of its request before it receives it.
func (g *Gateway) boundRequestMemory(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		if err := g.grpcCalls.acquire(); err != nil {
			return nil, convertToGRPCError(err)
		}
		defer g.grpcCalls.release()
		message, err := readMessageHeader(ctx)
		if err != nil {
			return nil, convertToGRPCError(err)
		}
		caller := getGRPCCaller(ctx)
		abort := func() { go caller.conn.Close() } // Closing TLS can block.
		lease, err := g.leaseRequest(ctx, caller.address.String(), int64(message.Size), abort)
		if err != nil {
			return nil, convertToGRPCError(err)
		}
		defer lease.release()
		return handler(service, ctx, func(request any) error {
			defer lease.endTransfer()
			if err := g.readMessage(message, request.(proto.Message)); err != nil {
				return convertToGRPCError(err)
			}
			return nil
		}, interceptor)
	}
}

func readMessageHeader(ctx context.Context) (grpcinternal.Request, error) {
	message, err := grpcinternal.ReadRequestHeader(ctx)
	switch {
	case message.IsCompressed:
		err = newInvalidError("compressed requests are not supported")
	case message.Size > maxGRPCRequestSize:
		err = newTooLargeError("request has %d bytes; the limit of a batch is %d", message.Size, limits.MaxBatchSize)
	}
	return message, err
}

func (g *Gateway) readMessage(message grpcinternal.Request, request proto.Message) error {
	buffer := g.buffers.Get(int(message.Size))
	defer g.buffers.Put(buffer)
	if err := message.ReadBody(*buffer); err != nil {
		return err
	}
	return decodeRequest(*buffer, request)
}

// decodeRequest counts the mutations of a batch before it allocates them.
func decodeRequest(data []byte, request proto.Message) error {
	batch, isBatch := request.(*telwickv1.BatchRequest)
	if isBatch && pb.CountFields(data) > limits.MaxBatchMutations {
		return errTooManyMutations
	}
	if err := proto.Unmarshal(data, request); err != nil {
		return newInvalidError("decode request: %v", err)
	}
	for _, mutation := range batch.GetMutations() {
		if err := refuseUnknownFields(mutation); err != nil {
			return err
		}
	}
	return refuseUnknownFields(request)
}

// refuseUnknownFields keeps a condition or a filter of a newer or edited .proto file from being ignored.
func refuseUnknownFields(message proto.Message) error {
	unknown := message.ProtoReflect().GetUnknown()
	if len(unknown) == 0 {
		return nil
	}
	number, _, _ := protowire.ConsumeTag(unknown)
	return newInvalidError("field %d of %s is unknown to this node, or has another type", number, proto.MessageName(message))
}

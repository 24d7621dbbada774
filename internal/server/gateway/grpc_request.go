package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/server/gateway/grpcinternal"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// boundRequestMemory makes handler wait for the memory of its request before it receives it.
func (g *Gateway) boundRequestMemory(handler grpc.MethodHandler, memory *budget, maxDecompressedSize int) grpc.MethodHandler {
	return func(service any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		growStack(0)
		if err := g.grpcCalls.acquire(); err != nil {
			return nil, convertToGRPCError(err)
		}
		defer g.grpcCalls.release()
		message, err := readMessageHeader(ctx)
		if err != nil {
			return nil, convertToGRPCError(err)
		}
		g.activity.beginWork()
		defer g.activity.endWork()
		caller := getGRPCCaller(ctx)
		abort := func() { go caller.conn.Close() } // Closing TLS can block.
		size := int64(message.Size)
		if message.IsCompressed {
			size = max(size, int64(maxDecompressedSize))
		}
		if grpcinternal.IsRequestCompressed(ctx) {
			// gRPC would compress the response too, into memory that no lease covers.
			if err := grpc.SetSendCompressor(ctx, encoding.Identity); err != nil {
				return nil, err
			}
		}
		lease, err := memory.leaseRequest(ctx, caller.address.String(), caller.conn, size, abort)
		if err != nil {
			return nil, convertToGRPCError(err)
		}
		defer lease.release()
		return handler(service, ctx, func(request any) error {
			defer lease.endTransfer()
			if err := g.readMessage(message, maxDecompressedSize, request.(proto.Message)); err != nil {
				return convertToGRPCError(err)
			}
			if message.IsCompressed {
				batch, _ := request.(*telwickv1.BatchRequest)
				lease.shrink(2 * (proto.Size(request.(proto.Message)) + minRecordCost*len(batch.GetMutations())))
			}
			return nil
		}, interceptor)
	}
}

// growStack gives the new goroutine of a call the 16 KiB that a write needs, while it has few frames to copy. Otherwise
// the stack grows twice, deep in the decoder and the client. index keeps the compiler from removing the frame.
//
//go:noinline
func growStack(index int) byte {
	var frame [8 << 10]byte
	return frame[index]
}

var errIncompleteMessage = newInvalidError("the call ended without a complete request message")

func readMessageHeader(ctx context.Context) (grpcinternal.Request, error) {
	message, err := grpcinternal.ReadRequestHeader(ctx)
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		err = errIncompleteMessage
	case message.IsCompressed && !grpcinternal.IsRequestCompressed(ctx):
		err = newInvalidError("request is compressed, but the call has no grpc-encoding")
	case message.Size > maxGRPCRequestSize:
		err = newTooLargeError("request has %d bytes; the limit of a batch is %d", message.Size, limits.MaxBatchSize)
	}
	return message, err
}

func (g *Gateway) readMessage(message grpcinternal.Request, maxDecompressedSize int, request proto.Message) error {
	buffer := g.buffers.Get(int(message.Size))
	defer g.buffers.Put(buffer)
	g.activity.endWork()
	err := message.ReadBody(*buffer)
	g.activity.beginWork()
	switch {
	case errors.Is(err, grpcinternal.ErrSecondMessage):
		return newInvalidError("%v", err)
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return errIncompleteMessage
	case err != nil:
		return err
	}
	if !message.IsCompressed {
		return decodeRequest(*buffer, request)
	}
	data, err := decompressRequest(*buffer, maxDecompressedSize)
	if err != nil {
		return err
	}
	return decodeRequest(data, request)
}

// decompressRequest assumes gzip, because gRPC refuses a call with an unregistered compressor.
func decompressRequest(compressed []byte, maxSize int) (data []byte, err error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		data, err = io.ReadAll(http.MaxBytesReader(nil, reader, int64(maxSize)))
	}
	if err != nil {
		return nil, classifyBodyError(err)
	}
	return data, nil
}

// decodeRequest counts the mutations of a batch before it allocates them.
func decodeRequest(data []byte, request proto.Message) error {
	batch, isBatch := request.(*telwickv1.BatchRequest)
	if isBatch && countMutations(data) > limits.MaxBatchMutations {
		return errTooManyMutations
	}
	if _, isGetMany := request.(*telwickv1.GetManyRequest); isGetMany && pb.CountFields(data) > kvclient.MaxGetManyKeys {
		return errTooManyKeys
	}
	addition, isAddition := request.(*telwickv1.AddHoldsRequest)
	if isAddition && pb.CountFields(data) > maxAddedHoldCount {
		return errTooManyHolds
	}
	if err := proto.Unmarshal(data, request); err != nil {
		return newInvalidError("decode request: %v", err)
	}
	for _, mutation := range batch.GetMutations() {
		if err := refuseUnknownFields(mutation); err != nil {
			return err
		}
	}
	for _, added := range addition.GetHolds() {
		if err := refuseUnknownFields(added); err != nil {
			return err
		}
	}
	return refuseUnknownFields(request)
}

// countMutations returns the mutations of an encoded batch, up to its first malformed field.
func countMutations(data []byte) (count int) {
	const mutationsFieldNumber = 1
	for number, _, size := protowire.ConsumeField(data); size > 0; number, _, size = protowire.ConsumeField(data) {
		if data = data[size:]; number == mutationsFieldNumber {
			count++
		}
	}
	return count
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

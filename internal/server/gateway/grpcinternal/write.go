package grpcinternal

import (
	"cmp"
	"context"
	"encoding/binary"
	"reflect"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
)

// IsRequestCompressed reports whether the call with ctx names a compressor in grpc-encoding.
// ReadRequestHeader must have succeeded.
func IsRequestCompressed(ctx context.Context) bool {
	stream := grpc.ServerTransportStreamFromContext(ctx).(transportStream)
	return cmp.Or(stream.RecvCompress(), encoding.Identity) != encoding.Identity
}

// WriteResponse sends message, which compressorName has compressed unless that is empty, and takes
// its reference. A grpc.StreamHandler calls it in place of SendMsg, which would compress into buffers
// of its own. ReadRequestHeader must have succeeded.
func WriteResponse(ctx context.Context, message mem.Buffer, compressorName string) error {
	defer message.Free()
	stream := grpc.ServerTransportStreamFromContext(ctx).(transportStream)
	if err := stream.SetSendCompress(compressorName); err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint32([]byte{0}, uint32(message.Len()))
	if compressorName != "" {
		header[0] = 1
	}
	// The last parameter points to an internal type of options.
	write := reflect.ValueOf(stream).MethodByName("Write")
	results := write.Call([]reflect.Value{reflect.ValueOf(header), reflect.ValueOf(mem.BufferSlice{message}), reflect.New(write.Type().In(2).Elem())})
	err, _ := results[0].Interface().(error)
	return err
}

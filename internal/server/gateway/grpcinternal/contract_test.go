package grpcinternal_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/server/gateway/grpcinternal"
)

const (
	serverAddress = "server:1"
	windowSize    = 64 << 10
	messageSize   = 3 << 20
)

// rawCodec sends a mem.Buffer as it is, and receives into a *[]byte.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{value.(mem.Buffer)}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, value any) error {
	*value.(*[]byte) = data.Materialize()
	return nil
}

// observedListener counts the bytes that the server reads, and marks the addresses of its connections.
type observedListener struct {
	net.Listener
	readSize atomic.Int64
}

type observedConn struct {
	net.Conn
	listener *observedListener
}

type markedAddress struct {
	net.Addr
	mark string
}

func (l *observedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return observedConn{conn, l}, err
}

func (c observedConn) Read(p []byte) (int, error) {
	size, err := c.Conn.Read(p)
	c.listener.readSize.Add(int64(size))
	return size, err
}

func (c observedConn) LocalAddr() net.Addr  { return markedAddress{c.Conn.LocalAddr(), "local"} }
func (c observedConn) RemoteAddr() net.Addr { return markedAddress{c.Conn.RemoteAddr(), "remote"} }

// startCall sends request to a unary method that handle serves, and returns once nothing more moves
// without a read of the response.
func startCall(t *testing.T, request []byte, handle func(context.Context) mem.Buffer) (grpc.ClientStream, *observedListener) {
	network := simnet.New(1)
	inner, err := network.StartHost("server").Listen(serverAddress)
	require.NoError(t, err)
	listener := &observedListener{Listener: inner}
	server := grpc.NewServer(grpc.ForceServerCodecV2(rawCodec{}), grpc.MaxRecvMsgSize(1),
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(2*messageSize))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "test", Methods: []grpc.MethodDesc{{
		MethodName: "Call",
		Handler: func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return handle(ctx), nil
		},
	}}}, nil)
	go func() { assert.NoError(t, server.Serve(listener)) }()
	t.Cleanup(server.Stop)

	conn, err := grpc.NewClient("passthrough:///"+serverAddress, grpc.WithContextDialer(network.StartHost("client").Dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(windowSize))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, conn.Close()) })
	stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{}, "/test/Call", grpc.ForceCodecV2(rawCodec{}))
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(mem.SliceBuffer(request)))
	time.Sleep(time.Minute)
	return stream, listener
}

func requireResponse(t *testing.T, stream grpc.ClientStream, expected []byte) {
	t.Helper()
	var actual []byte
	require.NoError(t, stream.RecvMsg(&actual))
	require.True(t, bytes.Equal(expected, actual), "the response differs")
}

func newMessage() []byte {
	message := make([]byte, messageSize)
	_, _ = rand.Read(message)
	return message
}

func TestRequestSizeIsKnownBeforeMoreThanAWindowIsBuffered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		message, sizes := newMessage(), make(chan uint32)
		stream, listener := startCall(t, message, func(ctx context.Context) mem.Buffer {
			request, err := grpcinternal.ReadRequestHeader(ctx)
			assert.NoError(t, err)
			assert.False(t, request.IsCompressed)
			sizes <- request.Size
			body := make([]byte, request.Size)
			assert.NoError(t, request.ReadBody(body))
			return mem.SliceBuffer(body)
		})
		assert.Less(t, listener.readSize.Load(), int64(2*windowSize))
		require.EqualValues(t, messageSize, <-sizes)
		requireResponse(t, stream, message)
	})
}

func TestStreamWithoutTheInternalMethodsIsAnError(t *testing.T) {
	_, err := grpcinternal.ReadRequestHeader(t.Context())
	require.ErrorContains(t, err, grpc.Version)
}

func TestResponseBufferIsSentWholeAndFreedOnceAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		message := newMessage()
		var freeCount atomic.Int32
		stream, _ := startCall(t, nil, func(context.Context) mem.Buffer {
			return grpcinternal.NewResponseBuffer(new(bytes.Clone(message)), func(data *[]byte) {
				clear(*data)
				freeCount.Add(1)
			})
		})
		require.Zero(t, freeCount.Load())
		requireResponse(t, stream, message)
		synctest.Wait()
		require.EqualValues(t, 1, freeCount.Load())
	})
}

func TestStalledStreamKeepsNoReferenceToRevokedData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		buffer := grpcinternal.NewResponseBuffer(new(newMessage()), func(*[]byte) {})
		data := weak.Make(&buffer.ReadOnlyData()[0])
		startCall(t, nil, func(context.Context) mem.Buffer { return buffer })
		runtime.GC()
		require.True(t, data.Value() != nil)
		buffer.Revoke()
		runtime.GC()
		require.Nil(t, data.Value())
	})
}

func TestHandlerGetsTheAddressValuesOfItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream, _ := startCall(t, nil, func(ctx context.Context) mem.Buffer {
			local, remote := grpcinternal.GetAddresses(ctx)
			return mem.SliceBuffer(local.(markedAddress).mark + "," + remote.(markedAddress).mark)
		})
		requireResponse(t, stream, []byte("local,remote"))
	})
}

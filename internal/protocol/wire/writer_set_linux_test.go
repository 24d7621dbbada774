package wire_test

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/protocol/connlimit"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const writerTestTimeout = time.Minute

func newWrite(valueSize int) *pb.WriteRequest {
	return &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("key"), Value: make([]byte, valueSize)}}}
}

// serveWrites answers each write with about replySize bytes, and counts the writes.
func (f *fixture) serveWrites(replySize int) *atomic.Int64 {
	var count atomic.Int64
	wire.MethodWrite.HandleAsync(f.server, func(_ *pb.WriteRequest, reply func(*pb.WriteResponse, error)) {
		count.Add(1)
		reply(&pb.WriteResponse{FailedOrdinals: make([]uint32, replySize)}, nil)
	})
	return &count
}

func (f *fixture) write(t testing.TB, request *pb.WriteRequest) error {
	_, err := wire.MethodWrite.Call(t.Context(), f.pool, f.target, request)
	return err
}

func (f *fixture) openWriterConn(t *testing.T) {
	require.Eventually(t, func() bool {
		return f.write(t, newWrite(1)) == nil && f.pool.CountWriterConns() == 1 && f.server.CountPolledWriters() == 1
	}, writerTestTimeout, time.Millisecond)
}

func TestOnlySmallIndependentWritesWaitForReadWriters(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		count := f.serveWrites(0)
		f.openWriterConn(t)
		for name, release := range map[string]func(){"read": func() { f.server.ReadWriters() }, "end of deferral": func() { f.server.DeferWriters(false) }} {
			f.server.DeferWriters(true)
			time.Sleep(20 * time.Millisecond) // A pass that has begun could still read the write.
			initialCount, done := count.Load(), make(chan error, 1)
			wire.MethodWrite.Start(f.pool, f.target, newWrite(100), 0, func(_ *pb.WriteResponse, err error) { done <- err })

			_, err := f.echo(t.Context(), []byte("get"))
			require.NoError(t, err)
			sequential := newWrite(100)
			sequential.IsSequential = true
			require.NoError(t, f.write(t, sequential))
			require.NoError(t, f.write(t, newWrite(40<<10)))
			require.Equal(t, initialCount+2, count.Load(), name)

			require.Eventually(t, func() bool { release(); return len(done) > 0 }, writerTestTimeout, time.Millisecond, name)
			require.NoError(t, <-done)
		}
	})
}

// Requests exceed one pass, replies exceed the socket's buffer, and the reader changes meanwhile.
func TestWriterConnectionCarriesMoreThanItsBuffers(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		const writeCount, replySize = 400, 30_000
		count := f.serveWrites(replySize)
		f.openWriterConn(t)
		initialCount, done := count.Load(), make(chan struct{})
		var group errgroup.Group
		for range writeCount {
			group.Go(func() error { return f.write(t, newWrite(15<<10)) })
		}
		go func() { _ = group.Wait(); close(done) }()
		for isDeferred, isDone := true, false; !isDone; isDeferred = !isDeferred {
			f.server.DeferWriters(isDeferred)
			f.server.ReadWriters()
			select {
			case <-done:
				isDone = true
			case <-time.After(time.Millisecond):
			}
		}
		require.NoError(t, group.Wait())
		require.Equal(t, initialCount+writeCount, count.Load())
		require.Equal(t, 1, f.pool.CountWriterConns())
	})
}

func TestWriterConnectionAnswersAClientThatReadsLate(t *testing.T) {
	const writeCount, replySize = 200, 50_000
	f := startLoopback(t, nil, nil)
	count := f.serveWrites(replySize)
	stream := dialWriter(t, f)
	_, err := stream.Write(bytes.Repeat(wire.EncodeWriteFrame(newWrite(1)), writeCount))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return count.Load() == writeCount }, writerTestTimeout, time.Millisecond)
	require.NoError(t, stream.SetReadDeadline(time.Now().Add(writerTestTimeout)))
	_, err = io.CopyN(io.Discard, stream, writeCount*replySize)
	require.NoError(t, err)
}

func dialWriter(t *testing.T, f *fixture) net.Conn {
	stream, err := net.Dial("tcp", f.target.Address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	response, err := wire.ExchangeHandshakes(stream, &pb.Handshake{Version: 2, Channel: pb.Channel_CHANNEL_CALL, IsWriter: true})
	require.NoError(t, err)
	require.Nil(t, response.Error)
	require.Eventually(t, func() bool { return f.server.CountPolledWriters() == 1 }, writerTestTimeout, time.Millisecond)
	return stream
}

func TestWriterConnectionEnds(t *testing.T) {
	for name, input := range map[string][]byte{"without input": nil, "with its last request": wire.EncodeWriteFrame(newWrite(1)), "inside a frame": {1}} {
		t.Run(name, func(t *testing.T) {
			f := startLoopback(t, nil, nil)
			wire.MethodWrite.HandleAsync(f.server, func(*pb.WriteRequest, func(*pb.WriteResponse, error)) {})
			stream := dialWriter(t, f)
			f.server.DeferWriters(true)
			_, err := stream.Write(input)
			require.NoError(t, err)
			require.NoError(t, stream.Close())
			require.Eventually(t, func() bool { f.server.ReadWriters(); return f.server.CountPolledWriters() == 0 }, writerTestTimeout, time.Millisecond)
		})
	}
	for name, end := range map[string]func(*fixture, net.Conn){
		"after a corrupt frame": func(_ *fixture, stream net.Conn) { _, _ = stream.Write(bytes.Repeat([]byte{1}, 100)) },
		"with its server":       func(f *fixture, _ net.Conn) { f.server.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			f := startLoopback(t, nil, nil)
			stream := dialWriter(t, f)
			end(f, stream)
			require.NoError(t, stream.SetReadDeadline(time.Now().Add(writerTestTimeout)))
			_, err := io.ReadAll(stream)
			require.NoError(t, err)
		})
	}
}

func TestWritesUseTheOrdinaryConnectionWhileTheNodeIsHalfFull(t *testing.T) {
	limits := connlimit.NewSet(1024, 2)
	require.Equal(t, 2, limits.Clients.GetLimit())
	f := startFixture(t, wire.TCP{}, "127.0.0.1:0", wire.ServerConfig{Connections: limits}, &wire.Dialer{})
	f.serveWrites(0)
	refused := make(chan *pb.Error, 1)
	f.dialer.OnRefusal = func(refusal *pb.Error) { refused <- refusal }
	require.Eventually(t, func() bool { return f.write(t, newWrite(1)) == nil && len(refused) > 0 }, writerTestTimeout, time.Millisecond)
	for range 100 {
		require.NoError(t, f.write(t, newWrite(1)))
	}
	require.Zero(t, limits.Clients.GetRefusedCount())
	// The refusal has taken no slot, and delays no other dial.
	conn, err := f.dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_CALL)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}

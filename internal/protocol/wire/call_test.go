package wire_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/protocol/connlimit"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
)

func TestConcurrentCallsOfEverySize(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		var group errgroup.Group
		for worker := range 8 {
			group.Go(func() error {
				for size := worker; size < 2<<20; size += 1 + size/6 {
					expected := bytes.Repeat([]byte{byte(size)}, size)
					if actual, err := f.echo(t.Context(), expected); err != nil || !bytes.Equal(expected, actual) {
						return fmt.Errorf("echo of %d bytes returned %d bytes: %w", size, len(actual), err)
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
	})
}

func runSimulated(t *testing.T, test func(*testing.T, *fixture, *simnet.Network)) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		test(t, startFixture(t, network.StartHost("server"), "server:1", wire.ServerConfig{}, &wire.Dialer{Network: network.StartHost("client")}), network)
	})
}

// handleUntilCancelled makes MethodCheck wait for its context, and reports each return.
func handleUntilCancelled(server *wire.Server) <-chan struct{} {
	returned := make(chan struct{}, 1)
	wire.MethodCheck.Handle(server, func(ctx context.Context, _ *pb.PartitionRequest) (*pb.CheckResponse, error) {
		<-ctx.Done()
		returned <- struct{}{}
		return nil, ctx.Err()
	})
	return returned
}

func TestErrorsKeepTheirCodes(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, _ *simnet.Network) {
		_, err := wire.MethodWrite.Call(t.Context(), f.pool, f.target, &pb.WriteRequest{})
		requireCode(t, pb.Code_CODE_UNAVAILABLE, err)

		wire.MethodWrite.Handle(f.server, func(context.Context, *pb.WriteRequest) (*pb.WriteResponse, error) {
			return nil, &pb.Error{Code: pb.Code_CODE_NOT_LEADER, Message: "key \xff", Routes: []*pb.Route{{Term: 7}}}
		})
		_, err = wire.MethodWrite.Call(t.Context(), f.pool, f.target, &pb.WriteRequest{})
		requireCode(t, pb.Code_CODE_NOT_LEADER, err)
		require.EqualValues(t, 7, pb.ToError(err).Routes[0].Term)
		require.False(t, wire.IsNotSent(err))

		_, err = f.echo(t.Context(), make([]byte, wire.MaxFrameSize))
		requireCode(t, pb.Code_CODE_TOO_LARGE, err)
		require.True(t, wire.IsNotSent(err))

		_, err = wire.MethodWrite.Call(t.Context(), f.pool, wire.Target{Address: "server:2"}, &pb.WriteRequest{})
		requireCode(t, pb.Code_CODE_UNAVAILABLE, err)
		require.True(t, wire.IsNotSent(err))
	})
}

func TestSlowHandlerRunsUntilTheCallerGivesUp(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, _ *simnet.Network) {
		returned := handleUntilCancelled(f.server)
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		_, err := wire.MethodCheck.Call(ctx, f.pool, f.target, &pb.PartitionRequest{})
		requireCode(t, pb.Code_CODE_UNAVAILABLE, err)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		<-returned

		done := make(chan error)
		wire.MethodCheck.Start(f.pool, f.target, &pb.PartitionRequest{}, time.Minute, func(_ *pb.CheckResponse, err error) { done <- err })
		require.ErrorIs(t, <-done, context.DeadlineExceeded)
		<-returned
		require.Equal(t, 11*time.Minute, time.Since(start))
	})
}

func TestSilentConnectionFailsItsCallsAndIsReplaced(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, network *simnet.Network) {
		_, err := f.echo(t.Context(), nil)
		require.NoError(t, err)
		network.Block("server", "client")
		start := time.Now()
		_, err = f.echo(t.Context(), nil)
		requireCode(t, pb.Code_CODE_UNAVAILABLE, err)
		require.False(t, wire.IsNotSent(err))
		require.Less(t, time.Since(start), 2500*time.Millisecond)
		network.Heal()
		_, err = f.echo(t.Context(), nil)
		require.NoError(t, err)
	})
}

func TestLargeRequestOnASlowLinkIsNotSilence(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, network *simnet.Network) {
		network.SetConditions(simnet.Conditions{MinDelay: 300 * time.Millisecond, MaxDelay: 300 * time.Millisecond})
		actual, err := f.echo(t.Context(), make([]byte, 8<<20))
		require.NoError(t, err)
		require.Len(t, actual, 8<<20)
	})
}

func TestIdleConnectionCloses(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, network *simnet.Network) {
		for range 2 {
			_, err := f.echo(t.Context(), nil)
			require.NoError(t, err)
			time.Sleep(30 * time.Second)
			require.Equal(t, 1, network.CountConnections("server"))
			time.Sleep(time.Minute)
			require.Zero(t, network.CountConnections("server")+network.CountConnections("client"))
		}
	})
}

func TestPoolEvictsIdleConnections(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, network *simnet.Network) {
		host := network.StartHost("many")
		for port := range 4200 {
			f.target.Address = fmt.Sprintf("many:%d", port)
			listener, err := host.Listen(f.target.Address)
			require.NoError(t, err)
			go func() { _ = f.server.Serve(listener) }()
			_, err = f.echo(t.Context(), nil)
			require.NoError(t, err)
		}
		synctest.Wait()
		require.Equal(t, 4096, network.CountConnections("client"))
	})
}

func TestHeldRepliesWaitForTheFlush(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, _ *simnet.Network) {
		const callCount = 10
		replies := make(chan func(*pb.WriteResponse, error), callCount)
		wire.MethodWrite.HandleAsync(f.server, func(_ *pb.WriteRequest, reply func(*pb.WriteResponse, error)) { replies <- reply })
		results := make(chan error, callCount)
		for range callCount {
			wire.MethodWrite.Start(f.pool, f.target, &pb.WriteRequest{}, 0, func(_ *pb.WriteResponse, err error) { results <- err })
		}
		time.Sleep(time.Millisecond)
		f.server.HoldReplies()
		for range callCount {
			(<-replies)(&pb.WriteResponse{}, nil)
		}
		synctest.Wait()
		require.Empty(t, results)
		f.server.FlushReplies()
		synctest.Wait()
		require.Len(t, results, callCount)
		require.NoError(t, <-results)
	})
}

func TestUnsentRequestsAreBounded(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, network *simnet.Network) {
		network.Block("client", "server")
		results := make(chan error, 40)
		for range cap(results) {
			wire.MethodGet.Start(f.pool, f.target, &pb.GetRequest{Keys: [][]byte{make([]byte, 1<<20)}}, 0, func(_ *pb.GetResponse, err error) { results <- err })
		}
		err := <-results
		requireCode(t, pb.Code_CODE_OVERLOADED, err)
		require.True(t, wire.IsNotSent(err))
	})
}

func TestClosingTheServerEndsCalls(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		wire.MethodCheck.Handle(f.server, func(ctx context.Context, _ *pb.PartitionRequest) (*pb.CheckResponse, error) {
			go f.server.Close()
			<-ctx.Done()
			return nil, ctx.Err()
		})
		_, err := wire.MethodCheck.Call(t.Context(), f.pool, f.target, &pb.PartitionRequest{})
		requireCode(t, pb.Code_CODE_UNAVAILABLE, err)
	})
}

// BenchmarkCall times the round trip of a 1 KB request and response, both ends in this process.
func BenchmarkCall(b *testing.B) {
	serverTLS, clientTLS := createTLS(b, wire.RoleNode)
	for name, f := range map[string]*fixture{"plaintext": startLoopback(b, nil, nil), "tls": startLoopback(b, serverTLS, clientTLS)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			value := make([]byte, 1000)
			for b.Loop() {
				if _, err := f.echo(b.Context(), value); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestIdleConnectionStaysOpenBesideABusyWriterConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, network *simnet.Network) {
		wire.MethodWrite.Handle(f.server, func(context.Context, *pb.WriteRequest) (*pb.WriteResponse, error) { return &pb.WriteResponse{}, nil })
		for index := range 600 {
			_, err := wire.MethodWrite.Call(t.Context(), f.pool, f.target, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("key")}}})
			require.NoError(t, err)
			time.Sleep(time.Second)
			if index > 10 {
				require.Equal(t, 2, network.CountConnections("server"))
			}
		}
		time.Sleep(3 * time.Minute)
		require.Zero(t, network.CountConnections("server"))
	})
}

func TestRefusedWriterConnectionIsRarelyDialledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, refusalCount := simnet.New(1), atomic.Int64{}
		dialer := &wire.Dialer{Network: network.StartHost("client"), OnRefusal: func(*pb.Error) { refusalCount.Add(1) }}
		f := startFixture(t, network.StartHost("server"), "server:7400", wire.ServerConfig{Connections: connlimit.NewSet(1024, 2)}, dialer)
		wire.MethodWrite.Handle(f.server, func(context.Context, *pb.WriteRequest) (*pb.WriteResponse, error) { return &pb.WriteResponse{}, nil })
		for range 20 * 60 {
			require.NoError(t, f.write(t, newWrite(1)))
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 2, refusalCount.Load())
	})
}

func TestPoolReportsOnlyTheLossOfARecentlyUsedConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, network *simnet.Network) {
		var disconnectCount atomic.Int64
		f.pool.OnDisconnect = func(wire.Target) { disconnectCount.Add(1) }
		for _, idleTime := range []time.Duration{time.Second, connlimit.IdleTimeout} {
			_, err := f.echo(t.Context(), nil)
			require.NoError(t, err)
			time.Sleep(idleTime)
			network.ResetConnections("server")
			time.Sleep(time.Second)
			require.EqualValues(t, 1, disconnectCount.Load())
		}
	})
}

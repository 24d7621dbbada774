package wire_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/pb"
	"github.com/telwick/telwick/internal/wire"
)

func TestConcurrentCallsOfEverySize(t *testing.T) {
	listener, err := wire.TCP{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := wire.NewServer(wire.ServerConfig{})
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	wire.MethodGet.Handle(server, func(_ context.Context, r *pb.GetRequest) (*pb.GetResponse, error) {
		return &pb.GetResponse{Results: []*pb.GetResult{{Value: r.Keys[0]}}}, nil
	})
	pool := wire.NewPool(&wire.Dialer{})
	defer pool.Close()
	var group errgroup.Group
	for worker := range 8 {
		group.Go(func() error {
			for size := worker; size < 3<<20; size += 1 + size/8 {
				value := bytes.Repeat([]byte{byte(size)}, size)
				response, err := wire.MethodGet.Call(t.Context(), pool, wire.Target{Address: listener.Addr().String()}, &pb.GetRequest{Keys: [][]byte{value}})
				if err != nil {
					return err
				}
				require.True(t, bytes.Equal(value, response.Results[0].Value))
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

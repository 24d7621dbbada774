package kvclient

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// GetWithDecodingDelay reads key as if each response took delay to decode after its arrival.
func (c *Client) GetWithDecodingDelay(ctx context.Context, key []byte, delay time.Duration) (*pb.GetResponse, error) {
	e := exchange[*pb.GetResponse]{
		client: c, kind: kindGet, state: new(c.newRetryState()),
		locate: func() (*pb.Route, error) { return c.table.LocateKey(position.HashKey(key), key), nil },
		send: func(partitionID uint64, target wire.Target, done func(*pb.GetResponse, error)) wire.StartedCall {
			request := &pb.GetRequest{PartitionId: partitionID, Keys: [][]byte{key}}
			return wire.MethodGet.Start(c.calls, target, request, c.getAttemptTimeout(), func(response *pb.GetResponse, err error) {
				time.Sleep(delay)
				done(response, err)
			})
		},
	}
	return e.run(ctx)
}

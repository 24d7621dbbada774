package client

import (
	"context"
	"errors"

	"github.com/telwick/telwick/internal/pb"
	"github.com/telwick/telwick/internal/wire"
	"github.com/telwick/telwick/position"
)

// Get returns the record of key, or ErrNotFound. It sees every write that was acknowledged before
// the call.
func (c *Client) Get(ctx context.Context, key []byte) (Record, error) {
	if err := pb.ValidateKey(key); err != nil {
		return Record{}, classifyError(err)
	}
	o := &operation{hash: position.HashKey(key), mutation: pb.Mutation{Key: key}}
	if err := c.gets.execute(ctx, o); err != nil {
		return Record{}, err
	}
	return Record{Key: key, Value: o.value, Version: o.version}, nil
}

// sendGets sets the result of every operation. A response may answer only the first keys.
func (c *Client) sendGets(ctx context.Context, operations []*operation, state retryState) {
	for len(operations) > 0 {
		results, err := c.exchangeGets(ctx, operations, &state)
		if errors.Is(err, errDivided) {
			c.sendDivided(operations, state, func(part []*operation, state retryState) { c.sendGets(ctx, part, state) })
			return
		}
		if err != nil {
			failOperations(operations, err)
			return
		}
		for i, result := range results {
			if operations[i].version, operations[i].value = result.Version, result.Value; result.Version == 0 {
				operations[i].err = ErrNotFound
			}
		}
		operations = operations[len(results):]
	}
}

func (c *Client) exchangeGets(ctx context.Context, operations []*operation, state *retryState) ([]*pb.GetResult, error) {
	request := &pb.GetRequest{Keys: make([][]byte, len(operations))}
	for i, o := range operations {
		request.Keys[i] = o.mutation.Key
	}
	e := exchange[*pb.GetResponse]{
		client: c, kind: kindGet, state: state,
		locate: func() (*pb.Route, error) { return c.locateOperations(operations) },
		send: func(partitionID uint64, target wire.Target, done func(*pb.GetResponse, error)) {
			request.PartitionId = partitionID
			wire.MethodGet.Start(c.calls, target, request, c.getAttemptTimeout(), done)
		},
	}
	response, err := e.run(ctx)
	if count := len(response.GetResults()); err == nil && (count == 0 || count > len(operations)) {
		return nil, wrapf(ErrUnavailable, "the response has %d results for %d keys", count, len(operations))
	}
	return response.GetResults(), err
}

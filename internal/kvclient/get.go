package kvclient

import (
	"context"
	"errors"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// Get returns the record of key, or ErrNotFound. It sees every write that was acknowledged before
// the call.
func (c *Client) Get(ctx context.Context, key []byte) (Record, error) {
	return c.GetReserving(ctx, key, nil)
}

// GetReserving is Get for a caller that bounds the memory of many concurrent calls. If reserve
// returns false when the value arrives, the client drops the value and returns ErrNotReserved, also
// to the GetReserving calls that share the request and are still unanswered.
// reserve must not block. It may run on another goroutine, even after an interrupted call.
func (c *Client) GetReserving(ctx context.Context, key []byte, reserve func(valueSize int) bool) (Record, error) {
	if err := pb.ValidateKey(key); err != nil {
		return Record{}, classifyError(err)
	}
	o := &operation{hash: position.HashKey(key), mutation: pb.Mutation{Key: key}, reserve: reserve}
	if err := c.gets.execute(ctx, o); err != nil {
		return Record{}, err
	}
	return Record{Key: key, Value: o.value, Version: o.version}, nil
}

// sendGets sets the result of every operation. A response may answer only the first keys.
func (c *Client) sendGets(ctx context.Context, operations []*operation, state retryState) {
	for len(operations) > 0 {
		response, err := c.exchangeGets(ctx, operations, 0, &state)
		if errors.Is(err, errMultiplePartitions) {
			c.sendDivided(operations, state, func(part []*operation, state retryState) { c.sendGets(ctx, part, state) })
			return
		}
		if err != nil {
			failOperations(operations, err)
			return
		}
		results := response.Results
		for i, result := range results {
			operations[i].setGetResult(result)
		}
		isDropped := func(o *operation) bool { return errors.Is(o.err, ErrNotReserved) }
		hasDropped := slices.ContainsFunc(operations[:len(results)], isDropped)
		operations = operations[len(results):]
		if hasDropped {
			operations = dropReservingOperations(operations)
		}
	}
}

// dropReservingOperations fails the operations whose values would be dropped too, and returns the others.
func dropReservingOperations(operations []*operation) (others []*operation) {
	for _, o := range operations {
		if o.reserve == nil {
			others = append(others, o)
		} else {
			o.err = ErrNotReserved
		}
	}
	return others
}

func (o *operation) setGetResult(result *pb.GetResult) {
	switch {
	case result.Version == 0:
		o.err = ErrNotFound
	case o.reserve != nil && !o.reserve(len(result.Value)):
		o.err = ErrNotReserved
	default:
		o.version, o.value = result.Version, result.Value
	}
}

// exchangeGets sends one request. maxTotalSize is GetRequest.MaxTotalSize.
func (c *Client) exchangeGets(ctx context.Context, operations []*operation, maxTotalSize int, state *retryState) (*pb.GetResponse, error) {
	request := &pb.GetRequest{Keys: make([][]byte, len(operations)), MaxTotalSize: uint32(maxTotalSize)}
	for i, o := range operations {
		request.Keys[i] = o.mutation.Key
	}
	e := exchange[*pb.GetResponse]{
		client: c, kind: kindGet, state: state,
		locate: func() (*pb.Route, error) { return c.locateOperations(operations) },
		send: func(partitionID uint64, target wire.Target, done func(*pb.GetResponse, error)) wire.StartedCall {
			request.PartitionId = partitionID
			return wire.MethodGet.Start(c.calls, target, request, c.getAttemptTimeout(), done)
		},
	}
	response, err := e.run(ctx)
	if count := len(response.GetResults()); err == nil && (count == 0 || count > len(operations)) {
		return nil, wrapf(ErrUnavailable, "the response has %d results for %d keys", count, len(operations))
	}
	return response, err
}

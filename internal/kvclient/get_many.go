package kvclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// The limits of GetMany: its keys, and the bytes of their values.
const (
	MaxGetManyKeys = 1000
	MaxGetManySize = limits.MaxBatchSize
)

// GetMany returns the record of each of keys, in their order, with version 0 if it is absent. Each is
// read as by Get, and the keys of one tag at one moment, unless that tag spans partitions.
func (c *Client) GetMany(ctx context.Context, keys [][]byte) ([]Record, error) {
	return c.GetManyUpTo(ctx, keys, MaxGetManySize)
}

// GetManyUpTo is GetMany that fails with ErrTooLarge if the values have more than maxSize bytes, which must be positive.
func (c *Client) GetManyUpTo(ctx context.Context, keys [][]byte, maxSize int) ([]Record, error) {
	if len(keys) > MaxGetManyKeys {
		return nil, wrapf(ErrTooLarge, "the request has %d keys; the limit is %d", len(keys), MaxGetManyKeys)
	}
	operations, sorted := make([]operation, len(keys)), make([]*operation, len(keys))
	for i, key := range keys {
		if err := pb.ValidateKey(key); err != nil {
			return nil, classifyError(fmt.Errorf("key %d: %w", i, err))
		}
		operations[i] = operation{hash: position.HashKey(key), mutation: pb.Mutation{Key: key}}
		sorted[i] = &operations[i]
	}
	// A node reads adjacent keys with equal hashes at one moment.
	slices.SortFunc(sorted, func(a, b *operation) int { return cmp.Compare(a.hash, b.hash) })
	if len(sorted) > 0 {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		call := getManyCall{client: c, maxSize: maxSize, cancel: cancel}
		call.sendPart(ctx, sorted, c.newRetryState())
		if err := call.firstErr.Load(); err != nil {
			return nil, *err
		}
	}
	records := make([]Record, len(keys))
	for i := range operations {
		records[i] = Record{Key: keys[i], Value: operations[i].value, Version: operations[i].version}
	}
	return records, nil
}

// getManyCall is what the concurrent requests of one GetMany share. The first error ends them all.
type getManyCall struct {
	client   *Client
	maxSize  int
	size     atomic.Int64
	firstErr atomic.Pointer[error]
	cancel   context.CancelFunc
}

// sendPart sends one request to each partition of operations. It bypasses the batcher, which would spread a tag's keys over several.
func (g *getManyCall) sendPart(ctx context.Context, operations []*operation, state retryState) {
	response, err := g.client.exchangeGets(ctx, operations, g.maxSize, &state)
	if errors.Is(err, errMultiplePartitions) {
		g.client.sendDivided(operations, state, func(part []*operation, state retryState) { g.sendPart(ctx, part, state) })
		return
	}
	if err == nil {
		err = g.storeResults(operations, response)
	}
	if err != nil && g.firstErr.CompareAndSwap(nil, &err) {
		g.cancel()
	}
}

func (g *getManyCall) storeResults(operations []*operation, response *pb.GetResponse) error {
	if !response.HasReadTagsAtOnce || len(response.Results) != len(operations) {
		return wrapf(ErrUnavailable, "a node of release 0.3.0 cannot read several keys at one moment; upgrade every node")
	}
	for i, result := range response.Results {
		if g.size.Add(int64(len(result.Value))) > int64(g.maxSize) {
			return wrapf(ErrTooLarge, "the values of the keys have more than the limit of %d bytes", g.maxSize)
		}
		operations[i].version, operations[i].value = result.Version, result.Value
	}
	return nil
}

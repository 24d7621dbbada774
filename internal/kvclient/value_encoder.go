package kvclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/protocol/writecodec"
)

const (
	// A client fetches a table once it has written minOutdatedCount values without it, whose encoding has cost the nodes more than sending it.
	minOutdatedCount = 8
	// minTableFetchInterval outlasts most disagreements of nodes about the table.
	minTableFetchInterval = 10 * time.Second
)

// valueEncoder holds the symbol table that the nodes offer for values, which then need no encoding on any of three replicas.
// Correctness does not depend on its state: a node verifies each request, and plain values always work. It is safe for concurrent use.
type valueEncoder struct {
	table atomic.Pointer[encodingTable]

	mutex sync.Mutex
	// outdatedCount counts the values whose nodes have offered another table.
	outdatedCount int
	fetchTime     time.Time
}

type encodingTable struct {
	*symbols.Shared
	matcher *symbols.Matcher
}

// encodedValues is the encoded form of one request, which its attempts send until one of them fails.
type encodedValues struct {
	// table is nil if the client had none, and mutations if no value has shrunk.
	table     *encodingTable
	mutations []*pb.Mutation
	checksum  uint64
	hasFailed atomic.Bool
}

func (c *Client) encodeValues(request *pb.WriteRequest) *encodedValues {
	values := &encodedValues{table: c.values.table.Load()}
	if values.table != nil {
		values.mutations, values.checksum = writecodec.Encode(request.Mutations, values.table.matcher)
	}
	return values
}

// startWrite is method.Start, with the encoded values if they are usable.
func (c *Client) startWrite(method wire.Method[*pb.WriteRequest, *pb.WriteResponse], target wire.Target, request *pb.WriteRequest,
	values *encodedValues, done func(*pb.WriteResponse, error)) wire.StartedCall {
	plain, encodableCount := request.Mutations, 0
	for _, mutation := range plain {
		if writecodec.CanEncode(mutation.Value) {
			encodableCount++
		}
	}
	isEncoded := values.mutations != nil && !values.hasFailed.Load()
	if isEncoded {
		method = wire.MethodWriteLevel2
		request.Mutations, request.TableId, request.ValueChecksum = values.mutations, uint64(values.table.ID()), values.checksum
		defer func() { request.Mutations, request.TableId, request.ValueChecksum = plain, 0, 0 }()
	}
	return method.Start(c.calls, target, request, c.getAttemptTimeout(), func(response *pb.WriteResponse, err error) {
		if err == nil {
			c.observeOfferedTable(target, response.SharedTableDigest, values, encodableCount)
		} else if isEncoded {
			err = c.handleEncodedFailure(values, err)
		}
		done(response, err)
	})
}

// handleEncodedFailure returns the error for the exchange, which repeats a refused attempt with plain values.
func (c *Client) handleEncodedFailure(values *encodedValues, err error) error {
	switch coded := pb.ToError(err); {
	case coded.IsTableUnusable:
		values.hasFailed.Store(true)
		c.values.table.CompareAndSwap(values.table, nil)
		return pb.NewOverloadError(0, "%v", err)
	case coded.Code == pb.Code_CODE_UNAVAILABLE: // Release 0.3.0 gives this answer to an unknown method.
		values.hasFailed.Store(true)
	}
	return err
}

// observeOfferedTable follows a write of encodableCount values, whose node has offered the table with offeredDigest, or 0. It does not block.
func (c *Client) observeOfferedTable(target wire.Target, offeredDigest uint64, values *encodedValues, encodableCount int) {
	e := &c.values
	if offeredDigest == 0 && values.hasFailed.Load() {
		e.table.CompareAndSwap(values.table, nil)
	}
	if table := e.table.Load(); offeredDigest == 0 || (table != nil && table.Digest == offeredDigest) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.outdatedCount += encodableCount
	if e.outdatedCount >= minOutdatedCount && time.Since(e.fetchTime) >= minTableFetchInterval {
		e.outdatedCount, e.fetchTime = 0, time.Now()
		go c.fetchSharedTable(target)
	}
}

// fetchSharedTable leaves a failure to a later fetch.
func (c *Client) fetchSharedTable(target wire.Target) {
	ctx, cancel := context.WithTimeout(c.lifetime, minTableFetchInterval)
	defer cancel()
	response, _ := wire.MethodGetSharedTable.Call(ctx, c.calls, target, &pb.SharedTableRequest{})
	if shared, err := symbols.ParseShared(response.GetSymbols()); err == nil {
		c.values.table.Store(&encodingTable{Shared: shared, matcher: shared.GetMatcher()})
	}
}

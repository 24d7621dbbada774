package kvclient

import (
	"errors"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// operation is one put, delete or get of a key, with its result.
type operation struct {
	// isBulk is set in a bulk write.
	isBulk bool
	// isIndependent is set for a Put or a Delete, which must not fail because it shares a request.
	isIndependent bool
	// isFenced is set once a hold has refused the operation while another attempt of it may apply; see fenceHeld.
	isFenced bool
	hash     uint64
	// mutation holds the key of a get too.
	mutation pb.Mutation
	// startTime and deadline are set by a batcher.
	startTime time.Time
	deadline  callDeadline
	// reserve, if not nil, may refuse the value of a get.
	reserve func(valueSize int) bool

	version uint64
	// sum is the result of an add.
	sum   int64
	value []byte
	err   error
}

// failsBatch is false for a success, and for a failure that BatchResult lists.
func (o *operation) failsBatch() bool {
	return o.err != nil && !errors.Is(o.err, ErrConditionFailed) && !IsHeld(o.err)
}

func (o *operation) getSize() int { return len(o.mutation.Key) + len(o.mutation.Value) }

// recordResponse sets the result of a write.
func (o *operation) recordResponse(response *pb.WriteResponse) {
	ordinal := o.mutation.Ordinal
	switch reason, hasFailed := response.FindFailure(ordinal); {
	case hasFailed && o.isFenced:
		o.err = ErrHeld
	case reason == pb.FailureReason_FAILURE_REASON_NOT_INTEGER:
		o.err = ErrNotInteger
	case reason == pb.FailureReason_FAILURE_REASON_OVERFLOW:
		o.err = ErrOverflow
	case hasFailed:
		o.err = ErrConditionFailed
	case !o.mutation.CheckOnly:
		o.version, o.sum = response.BaseVersion+uint64(ordinal), response.Details.GetSum(ordinal)
	}
}

// copyArguments replaces the caller's key and value with copies.
func (o *operation) copyArguments() {
	keySize := len(o.mutation.Key)
	copied := append(append(make([]byte, 0, o.getSize()), o.mutation.Key...), o.mutation.Value...)
	o.mutation.Key, o.mutation.Value = copied[:keySize], copied[keySize:]
}

// locateOperation returns the route for the key of o, or nil.
func (c *Client) locateOperation(o *operation) *pb.Route {
	return c.table.LocateKey(o.hash, o.mutation.Key)
}

// locateOperations returns the route that all operations share, or errMultiplePartitions.
func (c *Client) locateOperations(operations []*operation) (*pb.Route, error) {
	route := c.locateOperation(operations[0])
	for _, o := range operations[1:] {
		if c.locateOperation(o).GetPartition().GetPartitionId() != route.GetPartition().GetPartitionId() {
			return nil, errMultiplePartitions
		}
	}
	return route, nil
}

// groupByPartition divides operations among their owners, and keeps their order in each group.
// It reads one state of the table. Otherwise a route learned halfway could put two keys of one
// partition into two groups, and that partition would discard the second group as a duplicate.
func (c *Client) groupByPartition(operations []*operation) map[uint64][]*operation {
	groups := map[uint64][]*operation{}
	routes := c.table.LocateKeys(len(operations), func(i int) (uint64, []byte) { return operations[i].hash, operations[i].mutation.Key })
	for i, route := range routes {
		partitionID := route.GetPartition().GetPartitionId()
		groups[partitionID] = append(groups[partitionID], operations[i])
	}
	return groups
}

// sendDivided calls send concurrently for the operations of each partition, with a copy of state.
func (c *Client) sendDivided(operations []*operation, state retryState, send func([]*operation, retryState)) {
	var parts sync.WaitGroup
	for _, group := range c.groupByPartition(operations) {
		parts.Go(func() { send(group, state) })
	}
	parts.Wait()
}

func failOperations(operations []*operation, err error) {
	for _, o := range operations {
		o.err = err
	}
}

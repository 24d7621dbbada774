package kvclient

import (
	"context"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Writer is a client whose writes carry the authority of a job. Its methods are those of Client. It is safe for concurrent use.
type Writer struct {
	Client *Client
	// LockGeneration, unless it is 0, makes a write apply only where that generation holds the lock.
	LockGeneration uint64
	// Grant, unless it is nil, makes a write apply only while the process holds its segment of a job.
	Grant *Grant
	// RequiresUniqueIfAbsentKey makes a batch refuse a repeated key with IfAbsent, as it does one with IfVersion or Add.
	RequiresUniqueIfAbsentKey bool
}

// Batch is Client.Batch.
func (w Writer) Batch(ctx context.Context, mutations []Mutation) (BatchResult, error) {
	return w.writeBatch(ctx, mutations, isBulkBatch(mutations))
}

// WriteBulkBatch is Batch as a bulk write at any size. A node slows bulk writes while it has others,
// so a load must not send any of those itself.
func (w Writer) WriteBulkBatch(ctx context.Context, mutations []Mutation) (BatchResult, error) {
	return w.writeBatch(ctx, mutations, true)
}

func (w Writer) newRetryState() retryState {
	state := w.Client.newRetryState()
	state.lockGeneration, state.grant = w.LockGeneration, w.Grant
	return state
}

// getGrantToken returns WriteRequest.GrantToken for an attempt on a partition, and records that partition.
func (s *retryState) getGrantToken(partitionID uint64) uint64 {
	if s.grant == nil {
		return 0
	}
	s.lastPartitionID = partitionID
	if token := s.grant.getPartition(partitionID).token.Load(); token != nil {
		return token.value
	}
	return pb.NoGrantToken
}

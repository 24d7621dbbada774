package workload

import (
	"context"
	"time"

	"github.com/telwick/telwick/client"
)

// Store is the part of client.Client that the load uses. The peer comparison implements it for
// other databases.
type Store interface {
	Batch(context.Context, []client.Mutation) (client.BatchResult, error)
	Put(ctx context.Context, key, value []byte, options ...client.WriteOption) (version uint64, err error)
	Delete(ctx context.Context, key []byte, options ...client.WriteOption) error
	Get(ctx context.Context, key []byte) (client.Record, error)
	ScanParallel(context.Context, client.ParallelOptions, func(context.Context, *client.Page) error) error
	LocateLeader(key []byte) (nodeID uint64)
	Stats() client.Stats
	Close() error
}

// OpenStore returns a client that shares nothing with any other. jobIndex is 0 for a writer. A call
// fails after timeout without progress.
type OpenStore func(jobIndex int, timeout time.Duration) (Store, error)

package workload

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
)

// Store is the part of kvclient.Client that the load uses. The peer comparison implements it for
// other databases.
type Store interface {
	Batch(context.Context, []kvclient.Mutation) (kvclient.BatchResult, error)
	Put(ctx context.Context, key, value []byte, options ...kvclient.WriteOption) (version uint64, err error)
	Delete(ctx context.Context, key []byte, options ...kvclient.WriteOption) error
	Get(ctx context.Context, key []byte) (kvclient.Record, error)
	ScanParallel(context.Context, kvclient.ParallelOptions, func(context.Context, *kvclient.Page) error) error
	LocateLeader(key []byte) (nodeID uint64)
	Stats() kvclient.Stats
	Close() error
}

// The values of Parameters.ScanInterface.
const (
	InterfaceGo   = "go"
	InterfaceGRPC = "grpc"
	InterfaceHTTP = "http"
	// InterfaceGateway is gRPC to a standalone gateway beside each job.
	InterfaceGateway = "gateway"
	// InterfaceChanges is the Go client, with change scans after the first pass.
	InterfaceChanges = "changes"
)

// StoreOptions describes one client. Only Timeout is set unless it serves a job or listings.
type StoreOptions struct {
	// Timeout is how long a call may go without progress.
	Timeout                        time.Duration
	JobIndex                       int
	ScanInterface, ScanCompression string
}

// OpenStore returns a client that shares nothing with any other.
type OpenStore func(StoreOptions) (Store, error)

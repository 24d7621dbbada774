// Package gateway serves the public HTTP and gRPC interfaces, in a node or in a process of its own.
//
// Both are thin encodings of one service, which passes every request to an embedded client. That
// client is the only retry layer, and lets any node serve any key.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/bufferpool"
	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/connlimit"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// ClientTimeout is the Timeout for the embedded client. It outlasts an election after a silent
// loss, and is short enough that callers get a retryable error before their own timeouts.
const ClientTimeout = 5 * time.Second

// Config configures a Gateway.
type Config struct {
	// GetClient returns the embedded client, or a retryable error while the node has none.
	GetClient func() (*kvclient.Client, error)
	// GetScheduler returns the scheduler of the node's background work, or such an error.
	GetScheduler func() (*admission.Scheduler, error)
	// FindRoutes returns the node's routes of an interval, which are newer than the embedded client's, or such an error.
	FindRoutes func(context.Context, position.Interval) ([]*pb.Route, error)
	// IsStandalone is set outside a node. Pages are then as large as those of the Go client, all callers
	// count as one job, and no response names the address of a node.
	IsStandalone bool
	// MemoryBudget bounds the bytes of pages until they are sent, separately those of large
	// batches, and separately those of other large requests and values.
	MemoryBudget int64
	// Connections bounds the HTTP and gRPC connections together. Its limit also applies, separately, to
	// the gRPC calls in progress.
	Connections *connlimit.Limiter
	// Metrics and Logger may be nil.
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// Gateway is the service behind both interfaces.
type Gateway struct {
	getClient                             func() (*kvclient.Client, error)
	getScheduler                          func() (*admission.Scheduler, error)
	findRoutes                            func(context.Context, position.Interval) ([]*pb.Route, error)
	isStandalone                          bool
	maxPageSize                           int
	pageMemory, listingMemory, bodyMemory *budget
	// batchMemory is separate from bodyMemory because leaders may admit a batch for longer than memoryWaitTimeout.
	batchMemory *budget
	buffers     *bufferpool.Pool
	connections *connlimit.Limiter
	grpcCalls   countLimit
	activity    requestActivity
	metrics     metrics
	logger      *slog.Logger
	witnesses   atomic.Pointer[fetchedWitnesses]
}

// New returns a gateway, which the caller must close.
func New(config Config) *Gateway {
	metrics, connectionLimit := newMetrics(config.Metrics), int64(config.Connections.GetLimit())
	pageSize := maxPageSize
	if config.IsStandalone {
		pageSize = maxStandalonePageSize
	}
	return &Gateway{
		isStandalone:  config.IsStandalone,
		logger:        cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		maxPageSize:   pageSize,
		getClient:     config.GetClient,
		getScheduler:  config.GetScheduler,
		findRoutes:    config.FindRoutes,
		pageMemory:    newPageBudget(config.MemoryBudget, connectionLimit, pageSize, metrics.abortedTransfers),
		listingMemory: newBudget(config.MemoryBudget/admission.ListingMemoryDivisor, connectionLimit, metrics.abortedTransfers),
		// A gRPC request that waits may already have sent a window of data.
		bodyMemory:  newBudget(config.MemoryBudget, config.MemoryBudget/grpcStreamWindowSize, metrics.abortedTransfers),
		batchMemory: newBudget(config.MemoryBudget, config.MemoryBudget/grpcStreamWindowSize, metrics.abortedTransfers),
		buffers:     bufferpool.New(int(config.MemoryBudget / 4)),
		connections: config.Connections,
		grpcCalls:   countLimit{limit: connectionLimit, subject: "gRPC calls in progress"},
		metrics:     metrics,
	}
}

// Close fails the requests that wait for memory.
func (g *Gateway) Close() {
	g.pageMemory.close()
	g.pageMemory.largePageMemory.Close()
	g.listingMemory.close()
	g.bodyMemory.close()
	g.batchMemory.close()
}

func newInvalidError(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, format, arguments...)
}

func newTooLargeError(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_TOO_LARGE, format, arguments...)
}

func newOverloadError(format string, arguments ...any) error {
	return pb.NewOverloadError(retryDelay, "the node is overloaded: "+format, arguments...)
}

var errTooManyMutations = newTooLargeError("batch has more than the limit of %d mutations", limits.MaxBatchMutations)

// condition is the precondition of a put or a delete.
type condition struct {
	ifVersion *uint64
	ifAbsent  bool
}

func (c condition) getOptions() ([]kvclient.WriteOption, error) {
	switch {
	case c.ifVersion != nil && c.ifAbsent:
		return nil, newInvalidError("a write cannot require both a version and an absent key")
	case c.ifVersion != nil:
		return []kvclient.WriteOption{kvclient.IfVersion(*c.ifVersion)}, nil
	case c.ifAbsent:
		return []kvclient.WriteOption{kvclient.IfAbsent()}, nil
	}
	return nil, nil
}

// leaseRequest waits for the memory of a request of size bytes, and starts to watch its transfer.
func (b *budget) leaseRequest(ctx context.Context, caller string, conn *countedConn, size int64, abort func()) (*lease, error) {
	if size <= maxUnleasedSize {
		return &lease{budget: b}, nil
	}
	// The request and the writes that are made from it are in memory together.
	lease, err := b.acquire(ctx, caller, 2*size)
	if err == nil {
		lease.beginTransfer(conn, int(size), abort)
	}
	return lease, err
}

// get returns a record, and the lease of its value if that is large. The size is unknown until the
// value arrives, so without free memory the value is dropped, and read again after the wait.
func (g *Gateway) get(ctx context.Context, caller string, key []byte) (kvclient.Record, *lease, error) {
	store, err := g.getClient()
	if err != nil {
		return kvclient.Record{}, nil, err
	}
	immediate := &lease{budget: g.bodyMemory}
	record, err := store.GetReserving(ctx, key, func(size int) bool { return size <= maxUnleasedSize || immediate.tryReserve(2*size) })
	valueLease := immediate
	if errors.Is(err, kvclient.ErrNotReserved) {
		valueLease, err = g.bodyMemory.acquire(ctx, caller, 2*limits.MaxValueSize)
		if err != nil {
			return kvclient.Record{}, nil, err
		}
		record, err = store.Get(ctx, key)
	}
	if err != nil || len(record.Value) <= maxUnleasedSize {
		valueLease.release()
		return record, nil, err
	}
	return record, valueLease, nil
}

func (g *Gateway) put(ctx context.Context, key, value []byte, condition condition) (uint64, error) {
	options, err := condition.getOptions()
	if err != nil {
		return 0, err
	}
	store, err := g.getClient()
	if err != nil {
		return 0, err
	}
	ctx, release := g.bodyMemory.newWriteContext(ctx, store, kvclient.Mutation{Key: key, Value: value})
	defer release()
	return store.Put(ctx, key, value, options...)
}

func (g *Gateway) delete(ctx context.Context, key []byte, condition condition) error {
	options, err := condition.getOptions()
	if err != nil {
		return err
	}
	store, err := g.getClient()
	if err != nil {
		return err
	}
	return store.Delete(addCallerDeadline(ctx, len(key)), key, options...)
}

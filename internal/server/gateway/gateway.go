// Package gateway serves the public HTTP and gRPC interfaces of a node.
//
// Both are thin encodings of one service, which passes every request to an embedded client. That
// client is the only retry layer, and lets any node serve any key.
package gateway

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/limits"
	"github.com/telwick/telwick/internal/pb"
	"github.com/telwick/telwick/internal/scanrange"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// ClientTimeout is the Timeout for the embedded client. It outlasts an election after a silent
// loss, and is short enough that callers get a retryable error before their own timeouts.
const ClientTimeout = 5 * time.Second

// The gateway lowers max_bytes from maxPageSize to minPageSize as more scans share its memory.
const (
	maxPageSize = 1 << 20
	minPageSize = 32 << 10
	// minRecordCost stands for the memory of a record beyond its key and value, in bytes.
	minRecordCost = 100
)

// Config configures a Gateway.
type Config struct {
	// GetClient returns the embedded client, or a retryable error while the node has none.
	GetClient func() (*client.Client, error)
	// MemoryBudget bounds the bytes of pages until they are sent, and separately those of large
	// HTTP request bodies.
	MemoryBudget int64
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Gateway is the service behind both interfaces.
type Gateway struct {
	getClient          func() (*client.Client, error)
	pageMemory, bodies *budget
	metrics            metrics
}

// New returns a gateway, which the caller must close.
func New(config Config) *Gateway {
	metrics := newMetrics(config.Metrics)
	return &Gateway{
		getClient:  config.GetClient,
		pageMemory: newBudget(config.MemoryBudget, metrics.abortedTransfers),
		bodies:     newBudget(config.MemoryBudget, metrics.abortedTransfers),
		metrics:    metrics,
	}
}

// Close fails the requests that wait for memory.
func (g *Gateway) Close() {
	g.pageMemory.close()
	g.bodies.close()
}

func newInvalidError(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, format, arguments...)
}

// condition is the precondition of a put or a delete.
type condition struct {
	ifVersion *uint64
	ifAbsent  bool
}

func (c condition) getOptions() ([]client.WriteOption, error) {
	switch {
	case c.ifVersion != nil && c.ifAbsent:
		return nil, newInvalidError("a write cannot require both a version and an absent key")
	case c.ifVersion != nil:
		return []client.WriteOption{client.IfVersion(*c.ifVersion)}, nil
	case c.ifAbsent:
		return []client.WriteOption{client.IfAbsent()}, nil
	}
	return nil, nil
}

func (g *Gateway) get(ctx context.Context, key []byte) (client.Record, error) {
	store, err := g.getClient()
	if err != nil {
		return client.Record{}, err
	}
	return store.Get(ctx, key)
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
	return store.Delete(ctx, key, options...)
}

func (g *Gateway) batch(ctx context.Context, mutations []client.Mutation) error {
	for i, mutation := range mutations {
		if mutation.Delete && len(mutation.Value) > 0 {
			return newInvalidError("mutation %d has both a value and delete", i)
		}
	}
	store, err := g.getClient()
	if err != nil {
		return err
	}
	_, err = store.Batch(ctx, mutations)
	return err
}

// scanResult is a page and the lease that covers it and its encoding. The receiver releases both.
type scanResult struct {
	*client.Page
	lease *lease
}

// scan reads one page. Requests that wait for memory are served fairly among callers.
func (g *Gateway) scan(ctx context.Context, caller string, request *telwickv1.ScanRequest) (scanResult, error) {
	unread, err := scanrange.Parameters{Token: request.Token, End: request.End, Segment: request.Segment, Prefix: request.Prefix}.Resolve()
	if err != nil {
		return scanResult{}, err
	}
	store, err := g.getClient()
	if err != nil {
		return scanResult{}, err
	}
	pageSize := min(max(int(g.pageMemory.getFairShare()/2), minPageSize), maxPageSize)
	options := client.ScanOptions{
		Interval: &unread, Prefix: request.Prefix, KeysOnly: request.KeysOnly,
		PageRecords: lowerLimit(request.Limit, pageSize/minRecordCost),
		PageBytes:   lowerLimit(request.MaxBytes, pageSize),
		JobID:       xxh3.HashString(caller),
	}
	// A page can be one record of the largest size, whatever PageBytes is.
	lease, err := g.pageMemory.acquire(ctx, caller, int64(options.PageBytes+limits.MaxWriteRequestSize))
	if err != nil {
		return scanResult{}, err
	}
	page, err := store.ReadPage(ctx, unread.Start, options)
	if err != nil {
		lease.release()
		return scanResult{}, err
	}
	g.metrics.scannedRecords.Add(float64(len(page.Records)))
	return scanResult{page, lease}, nil
}

// lowerLimit returns requested, or serverLimit if requested is 0 or higher.
func lowerLimit(requested uint32, serverLimit int) int {
	if requested == 0 {
		return serverLimit
	}
	return min(int(requested), serverLimit)
}

// Package kvclient implements the Go client. Package client is its public API, and documents the
// calls that both have. The gateway, the jobs and the benchmark use this package directly, for the
// calls that need internal types.
package kvclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/bufferpool"
	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/retry"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// DefaultTimeout is the default of Config.Timeout.
const DefaultTimeout = 30 * time.Second

// DefaultIdleBufferSize is the default of Config.IdleBufferSize.
const DefaultIdleBufferSize = 64 << 20

// Record is a key with its value and version.
type Record = page.Record

// Network opens connections.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Config configures a Client.
type Config struct {
	// Endpoints holds the HOST:PORT listen address of one or more nodes. The client learns the
	// other nodes from them.
	Endpoints []string
	// ClusterID, unless empty, is the only cluster that the client uses.
	ClusterID string
	// TLS holds the client certificate and the cluster's CA. Nil means plain TCP.
	TLS *tls.Config
	// Timeout limits how long a call may go without progress. Zero means DefaultTimeout.
	Timeout time.Duration
	// IdleBufferSize limits the bytes of released pages that the client keeps for reuse. Zero means
	// DefaultIdleBufferSize.
	IdleBufferSize int
	// Network replaces TCP if it is not nil.
	Network Network
	// Priority decides whether a node at its connection limit keeps this client.
	Priority wire.Priority
	// FindLocalPages, if not nil, returns nil for a node in another process.
	FindLocalPages func(wire.Target) LocalPages
	// ExportLocalDirectory, if not nil, returns the directory of the node in this process. It is the
	// result of the first lookup, so the client shares its descriptors, and holds none until it is used.
	ExportLocalDirectory func() *pb.DirectoryUpdate
}

// Client is safe for concurrent use. Share one in a process: batching, routes and the retry
// budget all work per Client.
type Client struct {
	id        uint64
	endpoints []string
	timeout   time.Duration

	discovery  *rpc.Discovery
	table      *directory.Table
	lookups    *lookupState
	health     nodeHealth
	paths      pathTable
	reconnects reconnectQueue
	budget     *retry.Budget
	calls      *wire.Pool
	pageConns  *pageConnPool
	// findLocalPages and exportLocalDirectory may be nil.
	findLocalPages       func(wire.Target) LocalPages
	exportLocalDirectory func() *pb.DirectoryUpdate

	// overflowQueries is a semaphore for the queries of FetchAvailableWatermarks that exceed its fan-out.
	overflowQueries chan struct{}

	cutLocators       cutLocators
	reloads           reloadTrigger
	watermarkObserver atomic.Pointer[WatermarkObserver]

	// Puts and deletes do not share requests, because a full disk refuses only puts.
	puts, deletes, gets batcher
	callers             sequentialDetector
	transfers           slowTransfers
	largePuts           largePutWindows
	lastSequence        atomic.Uint64
	// majorityClock is the last result of FetchClock for which a majority has answered.
	majorityClock clusterclock.Estimate
	// clockOffsetMs is added to the local clock to give an issue time that partitions accept.
	clockOffsetMs atomic.Int64
	// partitionOffsetsMs replaces it, by ID, for each partition that has refused an issue time. It is nil before the first.
	partitionOffsetsMs atomic.Pointer[sync.Map]
	pageBuffers        sync.Pool
	symbolTables       symbolTableCache
	// A listing takes far less time than another page, so their latencies are kept apart.
	pageHealth, listingHealth pageHealth
	buffers                   *bufferpool.Pool
	counters                  counters
	values                    valueEncoder

	// lifetime ends on Close, or when an endpoint of a second cluster answers. Calls fail with its cause.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
}

// New returns a client. It connects on first use, or at its first poll.
func New(config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	c := &Client{
		id:        rand.Uint64(),
		endpoints: slices.Clone(config.Endpoints),
		timeout:   cmp.Or(config.Timeout, DefaultTimeout),
		lookups:   newLookupState(),
		health:    nodeHealth{nodes: map[uint64]nodeState{}},
		paths:     pathTable{paths: map[uint64]path{}},
		budget:    retry.NewBudget(),
		buffers:   bufferpool.New(cmp.Or(config.IdleBufferSize, DefaultIdleBufferSize)),
	}
	c.overflowQueries = make(chan struct{}, maxOverflowQueryCount)
	c.lifetime, c.endLifetime = context.WithCancelCause(context.Background())
	c.discovery = rpc.NewDiscovery(c.lifetime, rpc.DiscoveryConfig{
		Endpoints: c.endpoints, ClusterID: config.ClusterID, Network: config.Network, TLS: config.TLS, Priority: config.Priority,
		OnConflict: func(err error) { c.endLifetime(classifyError(err)) },
	})
	c.table, c.findLocalPages, c.exportLocalDirectory = c.discovery.Table, config.FindLocalPages, config.ExportLocalDirectory
	c.calls, c.pageConns = wire.NewPool(c.discovery.Dialer), newPageConnPool(c.discovery.Dialer)
	c.calls.OnDisconnect = func(target wire.Target) { c.startReconnecting(target.NodeID) }
	c.puts.initialize(c, kindWrite, c.sendWrites)
	c.deletes.initialize(c, kindWrite, c.sendWrites)
	c.gets.initialize(c, kindGet, c.sendGets)
	c.pageBuffers.New = func() any { return &pageBuffer{decoder: page.Decoder{Buffers: c.buffers}} }
	c.schedulePoll(0)
	return c, nil
}

func (config Config) validate() error {
	if err := rpc.ValidateEndpoints(config.Endpoints); err != nil {
		return classifyError(err)
	}
	if config.IdleBufferSize < 0 {
		return wrapf(ErrInvalidArgument, "idle buffer size %d is negative", config.IdleBufferSize)
	}
	if config.Timeout < 0 {
		return wrapf(ErrInvalidArgument, "timeout %v is negative", config.Timeout)
	}
	return nil
}

// Close closes every connection. Calls in progress, and later calls, fail with ErrClosed.
func (c *Client) Close() error {
	c.endLifetime(ErrClosed)
	c.lookups.stopPolling()
	c.pageConns.close()
	c.calls.Close()
	return nil
}

// GetClusterID returns the ID of the cluster. The client refuses any other cluster afterwards.
func (c *Client) GetClusterID(ctx context.Context) (string, error) {
	state := c.newRetryState()
	for c.table.GetClusterID() == "" {
		if err := c.waitForLookup(ctx, &state); err != nil {
			return "", err
		}
	}
	return c.table.GetClusterID(), nil
}

// LocateLeader returns the ID of the node that, as far as the client knows, leads the partition of
// key, or 0. It sends no request.
func (c *Client) LocateLeader(key []byte) uint64 {
	return c.table.LocateKey(position.HashKey(key), key).GetLeaderNodeId()
}

// Stats counts the work of a Client since New.
type Stats struct {
	// Requests counts write, get and page requests, retries included.
	Requests uint64
	// PageRequests counts page requests, retries included.
	PageRequests uint64
	// Pages counts the page requests whose records were delivered.
	Pages uint64
	// Redirects counts the replies of nodes that were not the owner or not the leader.
	Redirects uint64
	// DirectoryLookups counts the requests for the directory that reached a connection.
	DirectoryLookups uint64
	// PageWireBytes counts the bytes of page bodies received.
	PageWireBytes uint64
}

type counters struct {
	requests, pageRequests, pages, redirects, pageWireBytes atomic.Uint64
}

// Stats returns the current counts.
func (c *Client) Stats() Stats {
	return Stats{
		Requests:         c.counters.requests.Load(),
		PageRequests:     c.counters.pageRequests.Load(),
		Pages:            c.counters.pages.Load(),
		Redirects:        c.counters.redirects.Load(),
		DirectoryLookups: c.discovery.GetRequestCount(),
		PageWireBytes:    c.counters.pageWireBytes.Load(),
	}
}

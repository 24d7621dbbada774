// Package admin implements the administrative commands.
//
// It talks to nodes and partition leaders directly, and needs the controller only to change
// settings and to drain nodes, so the rest works without a system quorum. Each operation retries
// through elections and returns when it is done.
package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/retry"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const defaultTimeout = 30 * time.Second

// Config configures a Client.
type Config struct {
	// Endpoints holds the --listen addresses of any nodes.
	Endpoints []string
	// ClusterID, unless empty, is the only cluster that the client uses.
	ClusterID string
	// TLS is nil for plaintext.
	TLS *tls.Config
	// Network is TCP if nil.
	Network wire.Network
	// Timeout is how long an operation may go without progress. The default is 30 s.
	Timeout time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	config    Config
	discovery *rpc.Discovery
	router    *rpc.Router
	budget    *retry.Budget
	// endpointIndex is the endpoint that answered last.
	endpointIndex atomic.Int64
	// lifetime ends at Close, or with the error for an endpoint of a second cluster.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
}

// New returns a client without connecting.
func New(config Config) *Client {
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	lifetime, endLifetime := context.WithCancelCause(context.Background())
	discovery := rpc.NewDiscovery(lifetime, rpc.DiscoveryConfig{
		Endpoints: config.Endpoints, ClusterID: config.ClusterID, Network: config.Network, TLS: config.TLS, Priority: wire.PriorityOperator,
		OnConflict: endLifetime,
	})
	router := &rpc.Router{Table: discovery.Table, Pool: wire.NewPool(discovery.Dialer)}
	return &Client{config: config, discovery: discovery, router: router, budget: retry.NewBudget(), lifetime: lifetime, endLifetime: endLifetime}
}

// Close closes every connection.
func (c *Client) Close() {
	c.endLifetime(nil)
	c.router.Pool.Close()
}

// operation ends its context when it has made no progress for the client's timeout. It belongs to
// one goroutine.
type operation struct {
	*Client
	ctx      context.Context
	timer    *time.Timer
	deadline time.Time
	// nextCollectionTime is the earliest start of the next status collection.
	nextCollectionTime time.Time
}

// runOperation is Client.run for an operation with a result.
func runOperation[Result any](ctx context.Context, c *Client, run func(*operation) (Result, error)) (result Result, err error) {
	err = c.run(ctx, func(o *operation) error {
		result, err = run(o)
		return err
	})
	return result, err
}

// run loads the directory, and then calls run.
func (c *Client) run(ctx context.Context, run func(*operation) error) error {
	return c.runWithTimeout(ctx, func(o *operation) error {
		if err := o.retry(o.refreshDirectory); err != nil {
			return err
		}
		return run(o)
	})
}

func (c *Client) runWithTimeout(ctx context.Context, run func(*operation) error) error {
	if err := context.Cause(c.lifetime); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.lifetime, func() { cancel(context.Cause(c.lifetime)) })()
	timeout := c.config.Timeout
	timer := time.AfterFunc(timeout, func() { cancel(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no progress for %s", timeout)) })
	defer timer.Stop()
	err := run(&operation{Client: c, ctx: ctx, timer: timer, deadline: time.Now().Add(timeout)})
	cause := context.Cause(c.lifetime)
	if pb.HasCode(cause, pb.Code_CODE_WRONG_CLUSTER) {
		return fmt.Errorf("%w; the command had started, so a change may have taken effect in cluster %s", cause, c.discovery.GetSelectedClusterID())
	}
	return cmp.Or(cause, err)
}

func (o *operation) recordProgress() { o.resetTimeout(o.config.Timeout) }

func (o *operation) resetTimeout(timeout time.Duration) {
	o.deadline = time.Now().Add(timeout)
	o.timer.Reset(timeout)
}

// suspendTimeout stops the timeout until resetTimeout, and returns what remained of it.
func (o *operation) suspendTimeout() time.Duration {
	o.timer.Stop()
	return time.Until(o.deadline)
}

// retry repeats attempt while its error is retryable. After a timeout, the error names the last
// failure that the timeout itself did not cause.
func (o *operation) retry(attempt func() error) error {
	var lastErr error
	err := retry.Do(o.ctx, o.budget, func() error {
		err := attempt()
		if o.ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		return err
	})
	if err != nil && o.ctx.Err() != nil {
		return fmt.Errorf("%w: %w", context.Cause(o.ctx), lastErr)
	}
	return err
}

// newPendingError returns a retryable error that says what an operation is waiting for.
func newPendingError(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, format, arguments...)
}

// refreshDirectory fetches the directory's changes from the first endpoint that answers.
func (o *operation) refreshDirectory() error {
	endpoints, firstIndex := o.config.Endpoints, int(o.endpointIndex.Load())
	targets := make([]wire.Target, len(endpoints))
	for i := range targets {
		targets[i].Address = endpoints[(firstIndex+i)%len(endpoints)]
	}
	lookup, err := o.discovery.RefreshDirectory(o.ctx, o.router.Pool, targets, func() func() {
		o.suspendTimeout()
		return o.recordProgress
	})
	if err == nil {
		o.endpointIndex.Store(int64(slices.Index(endpoints, lookup.Source.Address)))
	}
	return err
}

// refreshFromController fetches the changes that the endpoint has yet to receive, if the controller answers.
func (o *operation) refreshFromController() {
	o.refreshFromNode(o.router.Table.GetRoute(pb.SystemPartitionID).GetLeaderNodeId())
}

func (o *operation) refreshFromNode(nodeID uint64) {
	request := o.router.Table.BuildRequest()
	ctx, cancel := context.WithTimeout(o.ctx, downNodeTimeout)
	defer cancel()
	if update, err := rpc.CallNode(ctx, o.router, nodeID, wire.MethodDirectory, request); err == nil && !o.isFromBeforeRecovery(update) {
		o.router.Table.Apply(update)
	}
}

// callLeader is rpc.CallLeader, and refreshes the directory after a retryable failure.
func callLeader[Request, Response proto.Message](o *operation, partitionID uint64, method wire.Method[Request, Response], request Request) (Response, error) {
	response, err := rpc.CallLeader(o.ctx, o.router, partitionID, method, request)
	if err != nil && pb.ToError(err).IsRetryable() {
		_ = o.refreshDirectory() // A stale directory is only one possible cause of err.
	}
	return response, err
}

// callController repeats a request until the controller answers it, and discards the response.
func callController[Request, Response proto.Message](o *operation, method wire.Method[Request, Response], request Request) error {
	_, err := queryController(o, method, request)
	return err
}

func queryController[Request, Response proto.Message](o *operation, method wire.Method[Request, Response], request Request) (response Response, err error) {
	err = o.retry(func() error {
		response, err = callLeader(o, pb.SystemPartitionID, method, request)
		if err != nil && pb.ToError(err).IsRetryable() {
			return fmt.Errorf("the controller does not answer; `telwick cluster status` shows whether the system partition has a quorum: %w", err)
		}
		return err
	})
	return response, err
}

// findNode returns the record of a node, or a NOT_FOUND error.
func (o *operation) findNode(nodeID uint64) (*pb.NodeRecord, error) {
	if o.router.Table.GetNode(nodeID) == nil {
		o.refreshFromController()
	}
	if record := o.router.Table.GetNode(nodeID); record != nil {
		return record, nil
	}
	return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "node %d does not exist; `telwick cluster status` lists the nodes", nodeID)
}

// isFromBeforeRecovery reports whether the system route of update lacks a recovery that the table has.
func (o *operation) isFromBeforeRecovery(update *pb.DirectoryUpdate) bool {
	recoveryEpoch := o.router.Table.GetRoute(pb.SystemPartitionID).GetPartition().GetRecoveryEpoch()
	return slices.ContainsFunc(update.GetRoutes(), func(route *pb.Route) bool {
		return route.GetPartition().IsSystem() && route.Partition.RecoveryEpoch < recoveryEpoch
	})
}

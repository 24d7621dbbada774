package workload

import (
	"context"
	"fmt"
	"net"
	"net/rpc"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

const (
	serviceName = "Worker"
	// dialTimeout is how long a worker may take to start listening.
	dialTimeout    = 2 * time.Minute
	dialRetryDelay = 200 * time.Millisecond
)

// Remote is a connection to a worker. It is safe for concurrent use.
type Remote struct {
	Address string
	client  *rpc.Client
}

// Dial connects to the worker at address, waiting for it to start.
func Dial(ctx context.Context, address string) (*Remote, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return &Remote{Address: address, client: rpc.NewClient(conn)}, nil
		}
		if wakeup.Sleep(ctx, dialRetryDelay) != nil {
			return nil, fmt.Errorf("connect to worker %s: %w", address, err)
		}
	}
}

// Close disconnects. A worker ends when the connection that configured it closes.
func (r *Remote) Close() error { return r.client.Close() }

// Configure makes the worker a writer or a scanner. The writers must be configured first.
func (r *Remote) Configure(ctx context.Context, assignment Assignment) error {
	_, err := call[bool](ctx, r, "Configure", assignment)
	return err
}

// ReadClock returns the worker's monotonic time in nanoseconds.
func (r *Remote) ReadClock(ctx context.Context) (int64, error) {
	return call[int64](ctx, r, "ReadClock", true)
}

// ReadCounters returns the worker's totals, or the error that ended its phase.
func (r *Remote) ReadCounters(ctx context.Context) (Counters, error) {
	return call[Counters](ctx, r, "ReadCounters", true)
}

// LoadKeys makes a writer load its shard, and returns when it has.
func (r *Remote) LoadKeys(ctx context.Context) error {
	_, err := call[bool](ctx, r, "LoadKeys", true)
	return err
}

// StartPhase starts the worker's writes or jobs.
func (r *Remote) StartPhase(ctx context.Context) error {
	_, err := call[bool](ctx, r, "StartPhase", false)
	return err
}

// StartBulkPhase is StartPhase, with a bulk load beside a writer's other operations.
func (r *Remote) StartBulkPhase(ctx context.Context) error {
	_, err := call[bool](ctx, r, "StartPhase", true)
	return err
}

// AgeKeys makes a writer overwrite Parameters.AgeShare of its shard, and returns when it has.
func (r *Remote) AgeKeys(ctx context.Context) error {
	_, err := call[bool](ctx, r, "AgeKeys", true)
	return err
}

// StopPhase returns once every operation of the phase has ended and has been checked.
func (r *Remote) StopPhase(ctx context.Context) (Result, error) {
	return call[Result](ctx, r, "StopPhase", true)
}

// AuditKeys makes a writer read every key of its shard and check linearizability, between phases.
func (r *Remote) AuditKeys(ctx context.Context) (Result, error) {
	return call[Result](ctx, r, "AuditKeys", true)
}

func call[Response, Request any](ctx context.Context, remote *Remote, method string, request Request) (Response, error) {
	var response, zero Response
	pending := remote.client.Go(serviceName+"."+method, request, &response, make(chan *rpc.Call, 1))
	select {
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	case <-pending.Done:
	}
	if pending.Error != nil {
		return zero, fmt.Errorf("worker %s: %w", remote.Address, pending.Error)
	}
	return response, nil
}

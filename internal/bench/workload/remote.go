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

// LoadShard makes the only writer of a run load its shard, and returns when it has. The keys of
// several writers interleave, so their sorted runs would overlap; they need LoadRange.
func (r *Remote) LoadShard(ctx context.Context) error {
	_, err := call[bool](ctx, r, "LoadShard", true)
	return err
}

// LoadRange makes any worker load keys.
func (r *Remote) LoadRange(ctx context.Context, keys KeyRange) error {
	_, err := call[bool](ctx, r, "LoadRange", keys)
	return err
}

// ResetShard has the only writer undo the writes of earlier runs on a loaded store.
func (r *Remote) ResetShard(ctx context.Context) error {
	_, err := call[bool](ctx, r, "ResetShard", false)
	return err
}

// LoadDeletedRun makes a writer load and delete its share of Parameters.DeletedKeyCount.
func (r *Remote) LoadDeletedRun(ctx context.Context) error {
	_, err := call[bool](ctx, r, "LoadDeletedRun", true)
	return err
}

// LoadListings makes a writer load the records that listings read.
func (r *Remote) LoadListings(ctx context.Context) error {
	_, err := call[bool](ctx, r, "LoadListings", true)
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

// ReadRange makes any worker read each of keys. No phase may be running.
func (r *Remote) ReadRange(ctx context.Context, keys KeyRange) (RangeState, error) {
	return call[RangeState](ctx, r, "ReadRange", keys)
}

// AuditRange makes the writer of state.Shard check state, and the linearizability of its keys.
func (r *Remote) AuditRange(ctx context.Context, state RangeState) (Findings, error) {
	return call[Findings](ctx, r, "AuditRange", state)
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

// AuditShard has a writer scan the store, and check each of its keys as AuditRange does.
func (r *Remote) AuditShard(ctx context.Context) (Result, error) {
	return call[Result](ctx, r, "AuditShard", true)
}

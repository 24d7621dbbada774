package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/hostport"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// lookupHedgeDelay is how long a lookup waits for one node before it also asks the next.
const lookupHedgeDelay = 500 * time.Millisecond

// DiscoveryConfig configures a Discovery.
type DiscoveryConfig struct {
	// Endpoints holds the --listen addresses of any nodes.
	Endpoints []string
	// ClusterID, unless empty, is the only acceptable cluster.
	ClusterID string
	// Network is TCP if nil, and TLS is nil for plaintext.
	Network  wire.DialNetwork
	TLS      *tls.Config
	Priority wire.Priority
	// OnConflict, which may be nil, receives the error for an endpoint of a second cluster that
	// answers only after the first has been selected.
	OnConflict func(error)
}

// Discovery binds a client to the one cluster at its endpoints, and keeps a copy of that cluster's
// directory. It is safe for concurrent use.
type Discovery struct {
	Table *directory.Table
	// Dialer opens connections that the nodes of any other cluster refuse.
	Dialer *wire.Dialer

	// endpointDialer keeps its identity when a cluster is selected, for an endpoint that connects late.
	endpointDialer *wire.Dialer
	config         DiscoveryConfig
	lifetime       context.Context
	// clusterID is nil until an endpoint has answered, and never changes afterwards.
	clusterID    atomic.Pointer[string]
	requestCount atomic.Uint64
}

// NewDiscovery returns a Discovery with an empty table, without connecting. The end of lifetime
// stops the handshakes that it runs in the background.
func NewDiscovery(lifetime context.Context, config DiscoveryConfig) *Discovery {
	d := &Discovery{Table: directory.New(), config: config, lifetime: lifetime}
	d.Dialer = d.newDialer(d.getClusterID)
	d.endpointDialer = d.newDialer(func() string { return config.ClusterID })
	return d
}

func (d *Discovery) newDialer(getClusterID func() string) *wire.Dialer {
	getIdentity := func() *pb.Identity { return &pb.Identity{ClusterId: getClusterID()} }
	return &wire.Dialer{Network: d.config.Network, TLS: d.config.TLS, Priority: d.config.Priority, Identity: getIdentity}
}

// ValidateEndpoints returns INVALID_ARGUMENT unless endpoints holds one or more HOST:PORT addresses.
func ValidateEndpoints(endpoints []string) error {
	if len(endpoints) == 0 {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "no endpoints were given")
	}
	for _, endpoint := range endpoints {
		if err := hostport.ValidateEndpoint(endpoint); err != nil {
			return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "endpoint %v", err)
		}
	}
	return nil
}

func (d *Discovery) getClusterID() string { return *cmp.Or(d.clusterID.Load(), &d.config.ClusterID) }

// GetSelectedClusterID returns the ID of the only cluster that the client uses, or "" before it has one.
func (d *Discovery) GetSelectedClusterID() string { return d.getClusterID() }

// CheckClusterID selects the cluster with the ID actual if none is selected, and otherwise returns
// WRONG_CLUSTER unless it is the selected one.
func (d *Discovery) CheckClusterID(actual string) error {
	if actual == "" {
		return errNoCluster
	}
	if d.clusterID.Load() == nil {
		d.clusterID.CompareAndSwap(nil, new(cmp.Or(d.config.ClusterID, actual)))
	}
	if expected := d.getClusterID(); actual != expected {
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the reply has the cluster ID %q, expected %q", actual, expected)
	}
	return nil
}

// GetRequestCount returns the number of requests for the directory that have reached a connection.
func (d *Discovery) GetRequestCount() uint64 { return d.requestCount.Load() }

// Lookup is the answer of one node to a request for the directory.
type Lookup struct {
	Source wire.Target
	Update *pb.DirectoryUpdate
}

// RefreshDirectory asks targets in turn until one answers with the changes that the table lacks, and
// applies them. pool must use d.Dialer. suspendTimeout may be nil.
func (d *Discovery) RefreshDirectory(ctx context.Context, pool *wire.Pool, targets []wire.Target, suspendTimeout SuspendTimeoutFunc) (Lookup, error) {
	lookup, err := d.fetchDirectory(ctx, pool, targets, d.Table.BuildRequest(), suspendTimeout)
	if err == nil {
		d.Table.Apply(lookup.Update)
	}
	return lookup, err
}

// ReloadDirectory is RefreshDirectory for a cluster that may have gone back: a whole directory replaces the table.
func (d *Discovery) ReloadDirectory(ctx context.Context, pool *wire.Pool, targets []wire.Target) error {
	lookup, err := d.FetchWholeDirectory(ctx, pool, targets)
	if lookup.Update.GetVersion() > 0 {
		d.Table.Replace(lookup.Update)
	}
	return err
}

// FetchWholeDirectory returns the directory of the first of targets that answers, and leaves the table unchanged.
func (d *Discovery) FetchWholeDirectory(ctx context.Context, pool *wire.Pool, targets []wire.Target) (Lookup, error) {
	return d.fetchDirectory(ctx, pool, targets, &pb.DirectoryRequest{}, nil)
}

func (d *Discovery) fetchDirectory(ctx context.Context, pool *wire.Pool, targets []wire.Target, request *pb.DirectoryRequest,
	suspendTimeout SuspendTimeoutFunc) (Lookup, error) {
	if d.clusterID.Load() == nil {
		endpoint, err := d.selectCluster(ctx, suspendTimeout)
		if err != nil {
			return Lookup{}, err
		}
		others := slices.DeleteFunc(slices.Clone(targets), func(target wire.Target) bool { return target.Address == endpoint })
		targets = append([]wire.Target{{Address: endpoint}}, others...)
	}
	return CallHedged(ctx, targets, lookupHedgeDelay, func(ctx context.Context, target wire.Target) (Lookup, error) {
		update, err := wire.MethodDirectory.Call(ctx, pool, target, request)
		if !wire.IsNotSent(err) {
			d.requestCount.Add(1)
		}
		if pb.HasCode(err, pb.Code_CODE_INTERNAL) {
			// The fault is one node's, and may be temporary.
			err = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", err)
		}
		if err == nil {
			err = d.CheckClusterID(update.ClusterId)
		}
		if err != nil {
			return Lookup{}, fmt.Errorf("directory lookup at %s: %w", target.Address, err)
		}
		return Lookup{Source: target, Update: update}, nil
	})
}

// Package relay keeps a node's copy of the directory current, and passes its changes on.
//
// The nodes form a tree under the controller. The cost to an idle node does not depend on the size
// of the cluster: one watch of a parent, and the watches of at most Fanout children.
package relay

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// Fanout gives 1,000 nodes a tree of depth 3.
	Fanout = 10
	// watchTimeout is how long a node holds a watch without a change.
	watchTimeout = 30 * time.Second
	// The stall timeout is how long a node waits for its parent to deliver a version that the controller has.
	// It doubles after each stall, since the cause may be a large update or this node's own slowness.
	// It grows with the cluster, so that a slow tree sends at most 200 watches a second to other relays.
	minStallTimeout     = 700 * time.Millisecond
	stallTimeoutPerNode = 5 * time.Millisecond
	maxStallDoublings   = 4
	// The fallback delay spaces the attempts of a node that reaches none of its ancestors.
	minFallbackDelay     = 250 * time.Millisecond
	fallbackDelayPerNode = 2 * time.Millisecond
	// maxWatcherCount leaves room for the children of relays that are down.
	maxWatcherCount = 5 * Fanout
	// exportSpacingPerRoute is several times the time to list and send a route whose encoding is cached.
	exportSpacingPerRoute = 2 * time.Microsecond
)

// Config configures a Relay.
type Config struct {
	Identity *identity.Store
	// Seeds holds the --join addresses of other nodes.
	Seeds []string
	// OnUpdate is called after each update has been merged, except those that Open loads.
	OnUpdate func(*pb.DirectoryUpdate)
	Logger   *slog.Logger
}

// Relay is a node's copy of the directory. It is safe for concurrent use.
type Relay struct {
	Table     *directory.Table
	Addresses *AddressBook
	// Router has no pool before Register.
	Router *rpc.Router

	identity *identity.Store
	seeds    []string
	onUpdate func(*pb.DirectoryUpdate)
	logger   *slog.Logger

	// exportLock is held by each export for a caller, and after a large one for a while longer.
	exportLock chanlock.Lock
	// saveLock is held from exporting the table until the file is written.
	saveLock     chanlock.Lock
	saveSignal   wakeup.Signal
	watcherCount atomic.Int64
	// progressSignal follows a change of controllerVersion, the version in the last report's response.
	progressSignal    wakeup.Signal
	controllerVersion atomic.Uint64

	mu sync.RWMutex
	// versionSignal is closed and replaced when the table's version rises.
	versionSignal chan struct{}
	deltas        deltaLog
	// nodeIDs holds the nodes that are not removed, in order. It is replaced, never modified.
	nodeIDs []uint64
}

// Open loads the saved directory, if there is one.
func Open(config Config) (*Relay, error) {
	table := directory.New()
	addresses := &AddressBook{identity: config.Identity, table: table, hints: map[uint64]addressHint{}}
	r := &Relay{
		Table: table, Addresses: addresses, Router: &rpc.Router{Table: table, FindAddress: addresses.Find},
		identity: config.Identity, seeds: config.Seeds, onUpdate: config.OnUpdate, logger: config.Logger,
		exportLock: chanlock.New(), saveLock: chanlock.New(), versionSignal: make(chan struct{}),
		saveSignal: wakeup.NewSignal(), progressSignal: wakeup.NewSignal(),
	}
	return r, r.load()
}

// Register serves the directory on server, and makes Router call through pool.
func (r *Relay) Register(server *wire.Server, pool *wire.Pool) {
	r.Router.Pool = pool
	wire.MethodDirectory.Handle(server, r.handleDirectory)
	wire.MethodWatch.Handle(server, r.handleWatch)
}

// Run follows and saves the directory until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { r.followDirectory(ctx) })
	r.runSaves(ctx)
	loops.Wait()
}

// Apply merges an update of this cluster's directory, and passes it on.
func (r *Relay) Apply(update *pb.DirectoryUpdate) {
	r.merge(update)
	r.onUpdate(update)
}

func (r *Relay) merge(update *pb.DirectoryUpdate) {
	baseVersion, selfID := r.Table.GetVersion(), r.identity.GetNodeID()
	r.Table.Apply(update)
	r.saveSignal.Notify()

	r.mu.Lock()
	defer r.mu.Unlock()
	// Most nodes have no children, and need not encode the update.
	if hasChildren(r.nodeIDs, selfID) || r.GetSystemLeaderID() == selfID {
		r.deltas = r.deltas.add(baseVersion, update)
	} else {
		r.deltas = nil
	}
	if len(update.Nodes) > 0 {
		r.refreshNodeIDsLocked()
		r.Addresses.dropRecordedHints(update.Nodes)
	}
	close(r.versionSignal)
	r.versionSignal = make(chan struct{})
}

func (r *Relay) refreshNodeIDsLocked() {
	r.nodeIDs = nil
	for _, record := range r.Table.ListNodes() {
		if !record.IsRemoved() {
			r.nodeIDs = append(r.nodeIDs, record.Id)
		}
	}
}

// ListNodeIDs returns the nodes that are not removed, in order. The caller must not modify the result.
func (r *Relay) ListNodeIDs() []uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.nodeIDs
}

// ScaleInterval returns an interval that bounds the rate of an action over all nodes.
func (r *Relay) ScaleInterval(minInterval, intervalPerNode time.Duration) time.Duration {
	return max(minInterval, time.Duration(len(r.ListNodeIDs()))*intervalPerNode)
}

// GetWatcherCount returns the number of nodes that are watching this one.
func (r *Relay) GetWatcherCount() int { return int(r.watcherCount.Load()) }

// GetSystemLeaderID returns the presumed leader of the system partition, or 0.
func (r *Relay) GetSystemLeaderID() uint64 {
	return r.Table.GetRoute(pb.SystemPartitionID).GetLeaderNodeId()
}

// CheckDirectory returns a retryable error if the node has no directory.
func (r *Relay) CheckDirectory() error {
	if r.Table.GetVersion() > 0 {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node at %s has not joined a cluster; a new cluster needs `telwick cluster init`", r.identity.GetAddress())
}

// ExportSince serializes exports, so that many large ones cannot starve the node's Raft groups.
// The routes of the result are already encoded, so only its receiver can read them.
func (r *Relay) ExportSince(ctx context.Context, knownVersion uint64) (*pb.DirectoryUpdate, error) {
	if r.exportLock.LockContext(ctx) != nil {
		return nil, ctx.Err()
	}
	update, routeCount := r.Table.EncodeSince(knownVersion)
	if routeCount <= maxDeltaRouteCount {
		r.exportLock.Unlock()
	} else {
		time.AfterFunc(time.Duration(routeCount)*exportSpacingPerRoute, r.exportLock.Unlock)
	}
	return update, nil
}

// handleDirectory answers a client. It adds the addresses that the controller has yet to record.
func (r *Relay) handleDirectory(ctx context.Context, request *pb.DirectoryRequest) (*pb.DirectoryUpdate, error) {
	if err := r.CheckDirectory(); err != nil {
		return nil, err
	}
	update, err := r.ExportSince(ctx, request.KnownVersion)
	if err != nil {
		return nil, err
	}
	records := map[uint64]*pb.NodeRecord{}
	for _, nodeID := range request.HintedNodeIds {
		if record := r.Table.GetNode(nodeID); record != nil {
			records[nodeID] = record
		}
	}
	for _, nodeID := range r.Addresses.listMovedNodeIDs() {
		record := proto.CloneOf(r.Table.GetNode(nodeID))
		if address, _ := r.Addresses.Find(nodeID); record != nil && record.Address != address {
			record.Address, record.IsAddressHint, records[nodeID] = address, true, record
		}
	}
	update.Nodes = slices.DeleteFunc(update.Nodes, func(record *pb.NodeRecord) bool { return records[record.Id] != nil })
	update.Nodes = slices.AppendSeq(update.Nodes, maps.Values(records))
	return update, nil
}

// handleWatch answers when this node has a newer version than the caller, or after watchTimeout.
func (r *Relay) handleWatch(ctx context.Context, request *pb.DirectoryRequest) (*pb.DirectoryUpdate, error) {
	if err := r.CheckDirectory(); err != nil {
		return nil, err
	}
	defer r.watcherCount.Add(-1)
	if r.watcherCount.Add(1) > maxWatcherCount {
		return nil, pb.Errorf(pb.Code_CODE_OVERLOADED, "the node at %s already has %d watchers", r.identity.GetAddress(), maxWatcherCount)
	}
	timeout := time.After(watchTimeout)
	for {
		r.mu.RLock()
		versionSignal, deltas := r.versionSignal, r.deltas
		r.mu.RUnlock()
		if update := deltas.mergeSince(request.KnownVersion); update != nil {
			return update, nil
		}
		if r.Table.GetVersion() > request.KnownVersion {
			return r.ExportSince(ctx, request.KnownVersion)
		}
		select {
		case <-versionSignal:
		case <-timeout:
			return &pb.DirectoryUpdate{}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

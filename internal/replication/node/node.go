// Package node runs the replicas of one node: their Raft groups, reads, splits, moves and repair.
//
// One event loop owns every group, so groups need no locks, and messages, syncs and replies are
// batched across partitions. The loop does no network or log I/O itself. Timers count the loop's
// ticks and affect only liveness: no safety property depends on a clock.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/transport"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// Cluster is what a node knows about the other nodes. Its methods are cheap and thread-safe.
type Cluster interface {
	FindAddress(nodeID uint64) (string, bool)
	// IsLost reports whether the node's disk is known never to return.
	IsLost(nodeID uint64) bool
	// FindRoutes returns the directory's routes for the data partitions that overlap interval.
	FindRoutes(interval position.Interval) []*pb.Route
	// GetRoute returns the directory's route of a partition, or nil.
	GetRoute(partitionID uint64) *pb.Route
	GetSplitSize() int64
	IsBalancerOn() bool
	// GetCheckInterval returns the period of each partition's background replica comparison.
	GetCheckInterval() time.Duration
}

// Config holds a node's dependencies. The caller closes them after the node.
type Config struct {
	NodeID    uint64
	Engine    *storage.Engine
	Log       *raftlog.Log
	Dialer    *wire.Dialer
	Pool      *wire.Pool
	Scheduler *admission.Scheduler
	Cluster   Cluster
	// WriteMemory bounds the bytes of the writes that the node has accepted and not answered. It
	// defaults to 32 MiB.
	WriteMemory int64
	// MaxConcurrentGets bounds the get requests that read storage at a time, each of which can take
	// 4 MiB. It defaults to 64.
	MaxConcurrentGets int64
	// IsDiskFull reports whether to refuse puts and snapshots. It must be cheap.
	IsDiskFull func() bool
	// OnFatal is called once if the node stops because its log or its store failed. It must not block.
	OnFatal func(error)
	// Hooks is nil outside simulations.
	Hooks *testhook.Hooks
	// Metrics may be nil.
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// Node is the set of replicas on one node.
type Node struct {
	config    Config
	server    *wire.Server
	transport *transport.Transport
	metrics   *metrics
	// routes holds the newest routes of the partitions that are or were on this node.
	routes        *directory.Table
	recentChanges recentChanges
	// getSlots admits Config.MaxConcurrentGets.
	getSlots *semaphore.Weighted
	// medianSlots admits maxMedianSearches.
	medianSlots *semaphore.Weighted
	// nonce distinguishes this process's probes and read barriers from those before a restart.
	nonce uint64

	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	events     chan func()
	changes    wakeup.Signal

	pendingWriteSize atomic.Int64
	blockDecoders    sync.Pool
	// systemTerm is the term in which this node leads the system partition, or 0.
	systemTerm atomic.Uint64

	// The event loop owns the remaining fields.
	tick        uint64
	groups      groupSet
	dirtyGroups []*group
	// dueGroups holds the groups whose isStoreDue the last tick set.
	dueGroups []*group
	peers     peerSet
	syncer    syncer
	throttle  throttle
	health    healthTracker
	// lastID numbers proposals and read barriers.
	lastID uint64
	// earlyVotes holds, by partition, a vote request that arrived before the replica could answer.
	earlyVotes map[uint64]receivedEnvelope
	// tombstones holds, by partition, the ID of the last replica that was removed from this node.
	tombstones map[uint64]uint64
	snapshots  snapshotSet
	checks     map[uint64]*check
	alarms     []string
	isDraining bool
	// wasReady is true once IsReady has returned true.
	wasReady bool
}

var errStopped = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node is stopping")

// Start loads the node's replicas and serves them on server.
func Start(config Config, server *wire.Server) (*Node, error) {
	config.WriteMemory = cmp.Or(config.WriteMemory, defaultWriteMemory)
	n := &Node{
		config:      config,
		server:      server,
		metrics:     newMetrics(config.Metrics),
		routes:      directory.New(),
		getSlots:    semaphore.NewWeighted(cmp.Or(config.MaxConcurrentGets, defaultMaxConcurrentGets)),
		medianSlots: semaphore.NewWeighted(maxMedianSearches),
		nonce:       rand.Uint64(),
		events:      make(chan func(), maxQueuedEvents),
		changes:     wakeup.NewSignal(),
		groups:      newGroupSet(),
		peers:       peerSet{byID: map[uint64]*peer{}},
		syncer:      syncer{requests: make(chan struct{}, 1), timer: time.NewTimer(0)},
		tombstones:  map[uint64]uint64{},
		earlyVotes:  map[uint64]receivedEnvelope{},
		snapshots:   snapshotSet{incoming: map[uint64]*pb.Descriptor{}},
		checks:      map[uint64]*check{},
	}
	n.blockDecoders.New = func() any { return new(page.BlockDecoder) }
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.transport = transport.New(transport.Config{
		Dialer: config.Dialer, FindAddress: config.Cluster.FindAddress, Handler: transportHandler{n}, Logger: config.Logger,
	})
	if err := catchFatalError(n.loadGroups); err != nil {
		n.Close()
		return nil, fmt.Errorf("load replicas: %w", err)
	}
	n.goroutines.Go(n.runLoop)
	n.goroutines.Go(n.runSyncer)
	n.goroutines.Go(n.runMaintenance)
	n.goroutines.Go(n.runSizeEstimates)
	n.goroutines.Go(n.runBackgroundChecks)
	n.transport.Register(server)
	n.registerHandlers()
	return n, nil
}

// Close stops the node. Requests in progress fail with a retryable error.
func (n *Node) Close() {
	n.cancel(errStopped)
	n.goroutines.Wait()
	n.transport.Close()
}

// fail stops the node after an error of its log or its store.
func (n *Node) fail(err error) {
	n.cancel(err)
	if errors.Is(context.Cause(n.ctx), err) {
		n.config.OnFatal(err)
	}
}

// fatalError carries a log or store failure out of Raft's callbacks, which cannot return one.
type fatalError struct{ error }

func catchFatalError(run func() error) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case fatalError:
			err = recovered.error
		default:
			panic(recovered)
		}
	}()
	return run()
}

// Changes signals that a descriptor or a leader has changed. It has one consumer.
func (n *Node) Changes() <-chan struct{} { return n.changes }

// findTarget returns where to call nodeID.
func (n *Node) findTarget(nodeID uint64) (wire.Target, error) {
	address, ok := n.config.Cluster.FindAddress(nodeID)
	if !ok {
		return wire.Target{}, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d has no known address", nodeID)
	}
	return wire.Target{Address: address, NodeID: nodeID}, nil
}

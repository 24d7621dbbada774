// Package node runs the replicas of one node. It gives their Raft groups inputs, performs the
// groups' effects, and serves the requests of clients and peers.
//
// One event loop owns every group, so groups need no locks, and messages, syncs and replies are
// batched across partitions. The loop never waits for a file or a socket: other goroutines do, and
// post their results to it as events.
package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/consistency"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/transport"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// Cluster is what a node knows about the other nodes. Its methods are thread-safe, and cheap unless noted.
type Cluster interface {
	FindAddress(nodeID uint64) (string, bool)
	// IsLost reports whether the node's disk is known never to return.
	IsLost(nodeID uint64) bool
	// GetSupportedFeatureLevel returns the newest level of the node's executable, or 0 if it is unknown.
	GetSupportedFeatureLevel(nodeID uint64) feature.Level
	// IsEvicted reports whether a recovery has continued without the node.
	IsEvicted(nodeID uint64) bool
	// MayServe is false while the node may have missed a recovery of its partitions.
	MayServe() bool
	// IsAwaitingMajority reports whether the node reaches other nodes, but too few for a lease.
	IsAwaitingMajority() bool
	// GetClock returns the node's estimate of the cluster's time.
	GetClock() *clusterclock.Estimate
	// IsDirectoryConfirmed reports whether the directory is known not to come from restored disks alone.
	IsDirectoryConfirmed() bool
	// ListUncontactedNodes returns some of the nodes whose answers would confirm the directory.
	ListUncontactedNodes() []uint64
	// ListNodes returns the directory's nodes in order of their IDs.
	ListNodes() []*pb.NodeRecord
	// FindRoutes returns the directory's routes for the data partitions that overlap interval.
	FindRoutes(interval position.Interval) []*pb.Route
	// GetRoute returns the directory's route of a partition, or nil.
	GetRoute(partitionID uint64) *pb.Route
	GetSplitSize() int64
	// GetMaxAtomicTagSize returns the size below which no split divides a tag.
	GetMaxAtomicTagSize() int64
	IsBalancerOn() bool
	// GetCheckInterval returns the period of each partition's background replica comparison.
	GetCheckInterval() time.Duration
	// GetWriteLatencyTarget returns writepolicy.Load.Target.
	GetWriteLatencyTarget() time.Duration
	// GetFeatureLevel returns the level that the node may use. It never falls.
	GetFeatureLevel() feature.Level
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
	// Incarnation identifies this process among those of the node.
	Incarnation uint64
	// Files and Marker hold the node's lineage. Files also holds the ages of its recoveries.
	Files  lineage.Files
	Marker *lineage.Marker
	// WriteMemory bounds the bytes of the writes that the node has accepted and not answered. It
	// defaults to 32 MiB.
	WriteMemory int64
	// RecentWriteMemory bounds the written keys that the replicas remember for change scans, beyond 16 KiB each. It defaults to 8 MiB.
	RecentWriteMemory int64
	// HoldMemory is the size of its replicas' legal holds from which a leader refuses further ones. It defaults to 512 MiB.
	HoldMemory int64
	// MaxConcurrentGets bounds the get requests that read storage at a time, each of which can take
	// 4 MiB. It defaults to 64.
	MaxConcurrentGets int64
	// MaxReplicaCount, unless 0, is the number of replicas from which the node's partitions do not split.
	MaxReplicaCount int
	Disk            Disk
	// NewWaiter is nil on simulated time.
	NewWaiter func() (wakeup.Waiter, error)
	Prober    Prober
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
	*shared
	transport *transport.Transport
	service   *service
	sealOnce  func() (*pb.SealReport, error)
	closeOnce sync.Once
}

// Start loads the node's replicas and serves them on server.
func Start(config Config, server *wire.Server) (*Node, error) {
	config.WriteMemory = cmp.Or(config.WriteMemory, defaultWriteMemory)
	config.MaxConcurrentGets = cmp.Or(config.MaxConcurrentGets, defaultMaxConcurrentGets)
	lineageManager, err := openLineage(&config)
	if err != nil {
		return nil, err
	}
	if config.NewWaiter == nil {
		config.NewWaiter = func() (wakeup.Waiter, error) { return wakeup.NewWaiter(), nil }
	}
	executor, err := newExecutor(config.NewWaiter, config.OnFatal)
	if err != nil {
		return nil, err
	}
	n := &Node{shared: newShared(&config, executor)}
	n.sealOnce = chanlock.OnceValues(n.seal)
	n.transport = transport.New(transport.Config{
		Dialer: config.Dialer, FindAddress: config.Cluster.FindAddress, Handler: transportHandler{n.shared}, Logger: config.Logger,
		// This lets the queues of two followers each hold every accepted write.
		Memory:      min(4*config.WriteMemory, transport.DefaultMemory),
		ObservePong: config.Scheduler.ObservePong, ObservePreload: config.Scheduler.CountLargeWrite,
	})
	config.Scheduler.SetPinger(n.transport.PingNextPeer)
	l := newLoop(n.shared, n.transport, server, lineageManager)
	if err := l.lifecycle.loadReplicas(); err != nil {
		n.Close()
		return nil, fmt.Errorf("load replicas: %w", err)
	}
	n.service = newService(n.shared)
	router := &rpc.Router{Table: n.routes.local, Pool: config.Pool, FindAddress: config.Cluster.FindAddress}
	splitter := newSplitter(n.shared, router)
	n.checker = &consistency.Checker{
		NodeID: config.NodeID, Replicas: n.service, Checksums: &n.checksums, Stopped: n.executor.ctx.Done(),
		GetFeatureLevel: config.Cluster.GetFeatureLevel,
		Router:          router, GetInterval: config.Cluster.GetCheckInterval, SetAlarm: n.alarms.setDifference, CheckCount: n.metrics.checks, Logger: config.Logger,
	}
	n.sharedTables.start(n.service, router, server)
	n.executor.spawn(l.run)
	n.executor.spawn(func() { l.syncs.run(config.Disk) })
	n.executor.spawn(func() { lineageManager.Run(n.executor.ctx, lineageClient{n.executor}) })
	n.executor.spawn((&logTruncator{shared: n.shared}).run)
	n.executor.spawn(retainedSpanCleaner{n.shared, router}.run)
	n.executor.spawn(n.unowned.run)
	n.executor.spawn(func() { n.pins.Run(n.executor.ctx) })
	n.executor.spawn(splitter.runSizeEstimates)
	n.executor.spawn(splitter.runLoadWindows)
	n.executor.spawn(func() { n.metrics.recentWrites.run(n.executor.ctx, n.metrics.writeSeconds) })
	n.executor.spawn(func() { n.checker.RunBackgroundChecks(n.executor.ctx, n.checkRequests) })

	n.transport.Register(server)
	n.service.register(server)
	n.service.registerCutMethods(server)
	snapshotTransfers{n.shared}.register(server)
	n.checker.Register(server)
	methodReadPatch.Handle(server, l.damage.patcher.readPatch)
	wire.MethodSplit.Handle(server, splitter.split)
	return n, nil
}

// Close stops the node. Requests in progress fail with a retryable error.
func (n *Node) Close() {
	n.closeOnce.Do(func() {
		n.executor.stop()
		n.transport.Close()
	})
}

// Drain transfers every leadership that has a successor, and waits for the writes in progress.
// The node does not campaign afterwards.
func (n *Node) Drain(ctx context.Context) {
	n.executor.post(func(l *loop) {
		l.isDraining = true
		l.updateEnvironment()
	})
	for len(queryReplicas(n.executor, func(l *loop, r *replica) (*replica, bool) { return r, l.advanceDrain(r) })) > 0 {
		if wakeup.Sleep(ctx, group.TickInterval/5) != nil {
			return
		}
	}
}

// ObserveDescriptors removes the replicas that descriptors show to be no longer members.
func (n *Node) ObserveDescriptors(descriptors []*pb.Descriptor) {
	n.routes.recent.add(descriptors)
	n.executor.post(func(l *loop) {
		for _, descriptor := range descriptors {
			l.lifecycle.observeRoute(&pb.Route{Partition: descriptor})
			l.lifecycle.trackMissingVoter(descriptor)
		}
	})
}

// ReportCorruption makes the replicas that overlap span verify and repair their data. It clears the rest of span.
func (n *Node) ReportCorruption(span storage.Span, cause error) {
	if span.Keyspace == storage.KeyspaceData {
		n.unowned.requestClear(span.Interval)
	}
	n.executor.post(func(l *loop) {
		l.sweeps.add(func(r *replica) {
			if spansOverlap(r.group.Span(), span) {
				l.damage.handleReadError(r, cause)
			}
		}, nil)
	})
}

// ListAlarms returns the current faults of replicas that need an operator's attention.
func (n *Node) ListAlarms() []string { return n.alarms.list() }

// IsReady reports whether the node runs and no replica is fenced, corrupt or missing, so that
// another node may stop without any partition having to wait.
func (n *Node) IsReady() bool {
	isReady, _ := callLoop(n.executor.ctx, n.executor, func(l *loop, done func(bool, error)) {
		areReplicasReady := true
		finish := func() {
			isReady := areReplicasReady && !l.isDraining && !l.isConnecting() && !l.lifecycle.hasMissingVoter()
			l.replicas.wasReady = l.replicas.wasReady || isReady
			done(isReady, nil)
		}
		if l.replicas.wasReady && l.replicas.fencedOrStoppedCount == 0 {
			finish()
			return
		}
		l.sweeps.add(func(r *replica) {
			if !l.replicas.wasReady {
				l.checkCatchUp(r)
			}
			areReplicasReady = areReplicasReady && l.replicas.isReady(r)
		}, finish)
	})
	return isReady
}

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
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/wakeup"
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

// Cluster is what a node knows about the other nodes. Its methods are cheap and thread-safe.
type Cluster interface {
	FindAddress(nodeID uint64) (string, bool)
	// IsLost reports whether the node's disk is known never to return.
	IsLost(nodeID uint64) bool
	// IsForcedLost reports whether an operator has accepted the loss of what only the node holds.
	IsForcedLost(nodeID uint64) bool
	// ListNodes returns the directory's nodes in order of their IDs.
	ListNodes() []*pb.NodeRecord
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
	// Files and Marker hold the node's lineage.
	Files  lineage.Files
	Marker *lineage.Marker
	// WriteMemory bounds the bytes of the writes that the node has accepted and not answered. It
	// defaults to 32 MiB.
	WriteMemory int64
	// MaxConcurrentGets bounds the get requests that read storage at a time, each of which can take
	// 4 MiB. It defaults to 64.
	MaxConcurrentGets int64
	// MaxReplicaCount, unless 0, is the number of replicas from which the node's partitions do not split.
	MaxReplicaCount int
	Disk            Disk
	// Machine is nil on simulated time.
	Machine Machine
	// ListBlockedNodeIDs returns the nodes that cannot connect to this one. It must be cheap.
	ListBlockedNodeIDs func() []uint64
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
	executor  *executor
	metrics   *metrics
	routes    *routeTable
	transport *transport.Transport
	loop      *loop
	service   *service
}

// Start loads the node's replicas and serves them on server.
func Start(config Config, server *wire.Server) (*Node, error) {
	config.WriteMemory = cmp.Or(config.WriteMemory, defaultWriteMemory)
	config.MaxConcurrentGets = cmp.Or(config.MaxConcurrentGets, defaultMaxConcurrentGets)
	keeper, err := openLineage(&config)
	if err != nil {
		return nil, err
	}
	config.Machine = cmp.Or(config.Machine, Machine(simulatedMachine{}))
	executor, err := newExecutor(config.Machine, config.OnFatal)
	if err != nil {
		return nil, err
	}
	n := &Node{executor: executor, metrics: newMetrics(config.Metrics), routes: newRouteTable(config.NodeID, config.Cluster)}
	inbox := newInbox()
	n.transport = transport.New(transport.Config{
		Dialer: config.Dialer, FindAddress: config.Cluster.FindAddress, Handler: inbox, Logger: config.Logger,
		// This lets the queues of two followers each hold every accepted write.
		Memory:       min(4*config.WriteMemory, transport.DefaultMemory),
		ObserveProbe: config.Scheduler.ObserveProbe,
	})
	config.Scheduler.SetProber(n.transport.SendProbe)
	n.loop = newLoop(&config, n, inbox, server, keeper)
	if err := n.loop.lifecycle.loadReplicas(); err != nil {
		n.Close()
		return nil, fmt.Errorf("load replicas: %w", err)
	}
	n.service = newService(n.loop)
	router := &rpc.Router{Table: n.routes.local, Pool: config.Pool, FindAddress: config.Cluster.FindAddress}
	splitter := newSplitter(n.loop, router)
	checker := &consistency.Checker{
		NodeID: config.NodeID, Replicas: n.service, Checksums: &n.loop.checksums, Stopped: n.executor.ctx.Done(),
		Router: router, GetInterval: config.Cluster.GetCheckInterval, SetAlarm: n.loop.alarms.setDifference, CheckCount: n.metrics.checks, Logger: config.Logger,
	}
	n.executor.spawn(n.loop.run)
	n.executor.spawn(func() { n.loop.syncs.run(config.Disk) })
	n.executor.spawn(func() { keeper.Run(n.executor.ctx, lineageClient{n.loop}) })
	n.executor.spawn((&logTruncator{loop: n.loop}).run)
	n.executor.spawn(splitter.runSizeEstimates)
	n.executor.spawn(splitter.runLoadWindows)
	n.executor.spawn(func() { checker.RunBackgroundChecks(n.executor.ctx) })

	n.transport.Register(server)
	n.service.register(server)
	n.loop.snapshots.register(server)
	checker.Register(server)
	wire.MethodSplit.Handle(server, splitter.split)
	wire.MethodRecover.Handle(server, recoverer{n.loop}.recoverPartition)
	return n, nil
}

// Close stops the node. Requests in progress fail with a retryable error.
func (n *Node) Close() {
	n.executor.stop()
	n.transport.Close()
}

// Drain transfers every leadership that has a successor, and waits for the writes in progress.
// The node does not campaign afterwards.
func (n *Node) Drain(ctx context.Context) {
	for queryLoop(n.executor, n.loop.advanceDrain) {
		if wakeup.Sleep(ctx, group.TickInterval/5) != nil {
			return
		}
	}
}

// Changes signals that a descriptor or a leader has changed. It has one consumer.
func (n *Node) Changes() <-chan struct{} { return n.routes.changes }

// ObserveDescriptors removes the replicas that descriptors show to be no longer members.
func (n *Node) ObserveDescriptors(descriptors []*pb.Descriptor) {
	n.routes.recent.add(descriptors)
	n.executor.post(func() {
		for _, descriptor := range descriptors {
			n.loop.lifecycle.observeRoute(&pb.Route{Partition: descriptor})
			n.loop.lifecycle.trackMissingVoter(descriptor)
		}
	})
}

// ReportCorruption takes the replicas that overlap span out of service, so that they are rebuilt.
func (n *Node) ReportCorruption(span storage.Span, cause error) {
	n.executor.post(func() {
		for r := range n.loop.replicas.running {
			if spansOverlap(r.group.Span(), span) {
				n.loop.lifecycle.markCorrupt(r, cause)
			}
		}
	})
}

// ListReplicas reports on each replica that is in service or recovering.
func (n *Node) ListReplicas() []*pb.ReplicaReport {
	return queryLoop(n.executor, func() (reports []*pb.ReplicaReport) {
		for r := range n.loop.replicas.running {
			report := r.buildReport()
			report.IsRecovering = report.IsRecovering || n.loop.isConnecting()
			reports = append(reports, report)
		}
		return reports
	})
}

// ListAlarms returns the current faults of replicas that need an operator's attention.
func (n *Node) ListAlarms() []string { return n.loop.alarms.list() }

// IsReady reports whether the node runs and no replica is recovering, corrupt or missing, so that
// another node may stop without any partition having to wait.
func (n *Node) IsReady() bool {
	return queryLoop(n.executor, func() bool { return !n.loop.isDraining && !n.loop.isConnecting() && n.loop.replicas.updateReadiness() })
}

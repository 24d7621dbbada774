// Package membership makes a node a member of a cluster: it keeps the node's identity, founds or joins
// a cluster, keeps a copy of the directory, reports to the controller, and hosts the controller
// while the node leads the system partition.
//
// Nothing on the data path waits for it. The cost to an idle node does not depend on the size of
// the cluster: at most one report a second, one watch of a parent in the relay tree, and the watches of at
// most relayFanout children.
package membership

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/controller"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// callTimeout bounds a small request between nodes.
const callTimeout = 3 * time.Second

// ErrIdentityLost reports that the cluster has declared this node lost. Its data must not be used again.
var ErrIdentityLost = errors.New("this node's identity was declared lost")

// ErrDuplicateIdentity reports that another process runs on a copy of this node's data. It needs the operator.
var ErrDuplicateIdentity = errors.New("another process has this node's identity")

// Config configures a Member.
type Config struct {
	// FS is the operating system's if nil.
	FS vfs.FS
	// Directory holds the identity file and the copy of the cluster's directory.
	Directory string
	// Address and HTTPAddress are the advertised addresses.
	Address, HTTPAddress, Zone string
	// Join holds addresses of other nodes, and may include Address.
	Join []string
	// MaxInitialReplicaCount is 0 for no limit.
	MaxInitialReplicaCount uint32
	Logger                 *slog.Logger
}

// Node is the set of replicas in this process. *node.Node implements it.
type Node interface {
	controller.Store
	ListReplicas() []*pb.ReplicaReport
	ListAlarms() []string
	GetWriteP99() float64
	Changes() <-chan struct{}
	ObserveDescriptors([]*pb.Descriptor)
	GetSystemTerm() (term uint64, isLeader bool)
}

// Member is safe for concurrent use. Call Join and then Run, once each.
type Member struct {
	config Config
	logger *slog.Logger
	table  *directory.Table
	router *rpc.Router
	server *wire.Server

	// state is replaced, never modified. stateLock is held from reading it to storing its successor,
	// and while the directory is saved; it is a channel because the holder waits for the disk.
	state     atomic.Pointer[pb.MemberState]
	stateLock chan struct{}
	// reservationDeadline is when a coordinator's reservation expires. stateLock guards it.
	reservationDeadline time.Time

	// exportLock is held by each export for a caller, and after a large one for a while longer.
	exportLock   chan struct{}
	watcherCount atomic.Int64

	controller atomic.Pointer[controller.Controller]
	// replicas is the node's latest list of replicas.
	replicas atomic.Pointer[[]*pb.ReplicaReport]
	// isReporting means that the last report was acknowledged.
	isReporting atomic.Bool

	joinSignal, reportSignal, hostSignal, gossipSignal, saveSignal, lostSignal wakeup.Signal
	// leaderSignal follows a directory update with a new leader of the system partition.
	leaderSignal wakeup.Signal
	// progressSignal follows a change of controllerVersion, the version in the last report's response.
	progressSignal    wakeup.Signal
	controllerVersion atomic.Uint64

	mu sync.RWMutex
	// node is nil outside Run.
	node Node
	// versionSignal is closed and replaced when the table's version rises.
	versionSignal chan struct{}
	deltas        deltaLog
	// nodeIDs holds the nodes that are not removed, in order. It is replaced, never modified.
	nodeIDs      []uint64
	addressHints map[uint64]addressHint
}

// Open loads the member's files, and creates the identity file at the first start.
func Open(config Config) (*Member, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Join = slices.DeleteFunc(slices.Clone(config.Join), func(address string) bool { return address == config.Address })
	m := &Member{
		config: config, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), table: directory.New(),
		exportLock: make(chan struct{}, 1), stateLock: make(chan struct{}, 1), versionSignal: make(chan struct{}), addressHints: map[uint64]addressHint{},
		joinSignal: wakeup.NewSignal(), reportSignal: wakeup.NewSignal(), hostSignal: wakeup.NewSignal(), gossipSignal: wakeup.NewSignal(),
		saveSignal: wakeup.NewSignal(), lostSignal: wakeup.NewSignal(), leaderSignal: wakeup.NewSignal(), progressSignal: wakeup.NewSignal(),
	}
	m.router = &rpc.Router{Table: m.table, FindAddress: m.FindAddress}
	if err := m.loadState(); err != nil {
		return nil, err
	}
	return m, m.loadDirectory()
}

// Run serves as a member until ctx ends, and then returns nil, or returns ErrIdentityLost.
func (m *Member) Run(ctx context.Context, node Node) error {
	m.setNode(node)
	defer m.setNode(nil)
	node.ObserveDescriptors(listDescriptors(m.table.Export().Routes))
	m.refreshReplicas(node)
	wire.MethodSurvey.Handle(m.server, func(context.Context, *pb.Empty) (*pb.NodeSurvey, error) { return m.survey(node), nil })

	ctx, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	defer loops.Wait()
	defer cancel()
	loops.Go(func() { m.watchReplicas(ctx, node) })
	loops.Go(func() { m.runReports(ctx) })
	loops.Go(func() { m.hostController(ctx, node) })
	loops.Go(func() { m.followDirectory(ctx) })
	loops.Go(func() { m.runGossip(ctx) })
	loops.Go(func() { m.runSaves(ctx) })
	for !m.IsLost(m.state.Load().NodeId) {
		select {
		case <-m.lostSignal:
		case <-ctx.Done():
			return nil
		}
	}
	return ErrIdentityLost
}

func (m *Member) setNode(node Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.node = node
}

// IsReady reports whether Run is running with a directory, so that the node can route requests.
func (m *Member) IsReady() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.node != nil && m.table.GetVersion() > 0
}

// Identity returns the node's identity, which has no cluster or node ID before it has joined.
func (m *Member) Identity() *pb.Identity {
	state := m.state.Load()
	return &pb.Identity{ClusterId: state.ClusterId, NodeId: state.NodeId, Address: m.config.Address}
}

func (m *Member) describeSelf() *pb.NodeRecord {
	state := m.state.Load()
	return &pb.NodeRecord{Id: state.NodeId, Address: m.config.Address, HttpAddress: m.config.HTTPAddress, Zone: m.config.Zone, StoreId: state.StoreId}
}

// Admit refuses a connection from a lost node, and learns the address of any other node.
func (m *Member) Admit(identity *pb.Identity) error {
	if identity.NodeId == 0 || identity.ClusterId != m.state.Load().ClusterId {
		return nil
	}
	if m.IsLost(identity.NodeId) {
		return pb.NewLostError(identity.NodeId)
	}
	m.learnAddress(identity.NodeId, identity.Address)
	return nil
}

// IsLost reports whether a node's disk is known never to return.
func (m *Member) IsLost(nodeID uint64) bool {
	_, isLost := slices.BinarySearch(m.state.Load().LostNodeIds, nodeID)
	return isLost
}

// FindRoutes returns the newest known routes of the data partitions in interval.
func (m *Member) FindRoutes(interval position.Interval) []*pb.Route {
	return m.table.FindRoutes(interval)
}

// GetRoute returns the newest known route of a partition, or nil.
func (m *Member) GetRoute(partitionID uint64) *pb.Route { return m.table.GetRoute(partitionID) }

// GetSplitSize returns the setting split-size.
func (m *Member) GetSplitSize() int64 { return setting.SplitSize.Get(m.table) }

// IsBalancerOn returns the setting balancer.
func (m *Member) IsBalancerOn() bool { return setting.Balancer.Get(m.table) }

// GetCheckInterval returns the setting check-interval.
func (m *Member) GetCheckInterval() time.Duration { return setting.CheckInterval.Get(m.table) }

// GetDirectoryVersion returns the version of this node's copy of the directory.
func (m *Member) GetDirectoryVersion() uint64 { return m.table.GetVersion() }

func (m *Member) getNodeIDs() []uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.nodeIDs
}

// scaleInterval returns an interval that bounds the rate of an action over all nodes.
func (m *Member) scaleInterval(minInterval, intervalPerNode time.Duration) time.Duration {
	return max(minInterval, time.Duration(len(m.getNodeIDs()))*intervalPerNode)
}

func listDescriptors(routes []*pb.Route) []*pb.Descriptor {
	descriptors := make([]*pb.Descriptor, 0, len(routes))
	for _, route := range routes {
		if route.GetPartition() != nil {
			descriptors = append(descriptors, route.Partition)
		}
	}
	return descriptors
}

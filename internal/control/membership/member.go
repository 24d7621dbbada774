// Package membership makes a node a member of a cluster. It joins or creates the cluster, admits
// peers and handles losses, and connects the node's identity, directory, reports and controller.
//
// Nothing on the data path waits for the controller.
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
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/control/reporter"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/storage"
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
	controller.Node
	reporter.Node
	ObserveDescriptors([]*pb.Descriptor)
}

// Member is safe for concurrent use. Call Join and then Run, once each.
type Member struct {
	identity *identity.Store
	relay    *relay.Relay
	reporter *reporter.Reporter
	host     *controller.Host
	joiner   *joiner
	gossiper *gossiper
	losses   *lossRegistry

	// server is nil before Join.
	server *wire.Server
	// node is nil outside Run.
	node       atomic.Pointer[Node]
	lostSignal wakeup.Signal
}

// Open loads the member's files, and creates the identity file at the first start.
func Open(config Config) (*Member, error) {
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	seeds := slices.DeleteFunc(slices.Clone(config.Join), func(address string) bool { return address == config.Address })
	store, err := identity.Open(identity.Config{
		FS: cmp.Or(config.FS, vfs.Default), Directory: config.Directory, Address: config.Address, HTTPAddress: config.HTTPAddress, Zone: config.Zone,
	})
	if err != nil {
		return nil, err
	}
	m := &Member{identity: store, lostSignal: wakeup.NewSignal()}
	m.relay, err = relay.Open(relay.Config{Identity: store, Seeds: seeds, OnUpdate: m.observeUpdate, Logger: logger})
	if err != nil {
		return nil, err
	}
	m.losses = &lossRegistry{identity: store, relay: m.relay, onChange: m.observeLosses, logger: logger}
	m.reporter = reporter.New(reporter.Config{
		Identity: store, Relay: m.relay, Losses: m.losses, Logger: logger,
		OnRefresh: func() { m.host.CheckLeadership(*m.node.Load()) }, OnFailure: m.observeReportFailure,
	})
	m.host = controller.NewHost(controller.HostConfig{Address: config.Address, Router: m.relay.Router, Publish: m.publish, OnStart: m.reporter.RequestReport, Logger: logger})
	m.gossiper = &gossiper{identity: store, relay: m.relay, reporter: m.reporter, losses: m.losses, gossipSignal: wakeup.NewSignal()}
	m.joiner = &joiner{
		identity: store, relay: m.relay, seeds: seeds, maxInitialReplicaCount: config.MaxInitialReplicaCount, logger: logger, joinSignal: wakeup.NewSignal(),
		announceLosses: m.gossiper.announceLosses,
	}
	if founding := store.GetState().Founding; founding != nil && m.GetDirectoryVersion() == 0 {
		m.relay.Apply(buildFirstDirectory(founding))
	}
	return m, nil
}

// Join serves the control plane on server, and returns once the node has an identity: a stored one,
// one from `cluster init`, or one from a member at a Config.Join address.
func (m *Member) Join(ctx context.Context, server *wire.Server, pool *wire.Pool, engine *storage.Engine) error {
	m.server = server
	m.relay.Register(server, pool)
	m.host.Register(server)
	m.joiner.registerHandlers(server)
	wire.MethodGossip.Handle(server, m.gossiper.handleGossip)
	wire.MethodDeclareLost.Handle(server, m.gossiper.handleDeclareLost)
	return m.joiner.join(ctx, engine)
}

// Run serves as a member until ctx ends, and then returns nil, or returns ErrIdentityLost.
func (m *Member) Run(ctx context.Context, node Node) error {
	m.node.Store(&node)
	defer m.node.Store(nil)
	node.ObserveDescriptors(listDescriptors(m.relay.Table.Export().Routes))

	ctx, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	defer loops.Wait()
	defer cancel()
	loops.Go(func() { m.reporter.Run(ctx, m.server, node) })
	loops.Go(func() { m.host.Run(ctx, node) })
	loops.Go(func() { m.relay.Run(ctx) })
	loops.Go(func() { m.gossiper.runGossip(ctx) })
	for !m.IsLost(m.identity.GetNodeID()) {
		select {
		case <-m.lostSignal:
		case <-ctx.Done():
			return nil
		}
	}
	return ErrIdentityLost
}

func (m *Member) publish(update *pb.DirectoryUpdate) {
	update.ClusterId = m.identity.GetClusterID()
	m.relay.Apply(update)
}

func (m *Member) observeUpdate(update *pb.DirectoryUpdate) {
	var lostNodeIDs []uint64
	for _, record := range update.Nodes {
		if record.IsLost() {
			lostNodeIDs = append(lostNodeIDs, record.Id)
		}
	}
	m.losses.markLost(lostNodeIDs)
	m.reporter.ObserveDirectory()
	if node := m.node.Load(); node != nil && len(update.Routes) > 0 {
		(*node).ObserveDescriptors(listDescriptors(update.Routes))
	}
}

func (m *Member) observeLosses() {
	m.lostSignal.Notify()
	m.gossiper.gossipSignal.Notify()
}

func (m *Member) observeReportFailure(err error) {
	m.gossiper.checkForOwnLoss(err)
	m.gossiper.gossipSignal.Notify()
}

// IsReady reports whether Run is running with a directory, so that the node can route requests.
func (m *Member) IsReady() bool { return m.node.Load() != nil && m.GetDirectoryVersion() > 0 }

// IsLost reports whether a node was declared lost.
func (m *Member) IsLost(nodeID uint64) bool { return m.losses.IsLost(nodeID) }

// IsForcedLost reports whether an operator has accepted the loss of whatever only that node holds.
// The node is never admitted again.
func (m *Member) IsForcedLost(nodeID uint64) bool { return m.losses.IsLost(nodeID) }

// FindAddress returns the advertised address of a node.
func (m *Member) FindAddress(nodeID uint64) (string, bool) { return m.relay.Addresses.Find(nodeID) }

// Identity returns the node's identity, which has no cluster or node ID before it has joined.
func (m *Member) Identity() *pb.Identity {
	state := m.identity.GetState()
	return &pb.Identity{ClusterId: state.ClusterId, NodeId: state.NodeId, Address: m.identity.GetAddress()}
}

// Admit refuses a connection from a lost node, and learns the address of any other node.
func (m *Member) Admit(identity *pb.Identity) error {
	if identity.NodeId == 0 || identity.ClusterId != m.identity.GetClusterID() {
		return nil
	}
	if m.IsLost(identity.NodeId) {
		return pb.NewLostError(identity.NodeId)
	}
	m.relay.Addresses.Learn(identity.NodeId, identity.Address)
	return nil
}

// FindRoutes returns the newest known routes of the data partitions in interval.
func (m *Member) FindRoutes(interval position.Interval) []*pb.Route {
	return m.relay.Table.FindRoutes(interval)
}

// GetRoute returns the newest known route of a partition, or nil.
func (m *Member) GetRoute(partitionID uint64) *pb.Route { return m.relay.Table.GetRoute(partitionID) }

// GetSplitSize returns the setting split-size.
func (m *Member) GetSplitSize() int64 { return setting.SplitSize.Get(m.relay.Table) }

// IsBalancerOn returns the setting balancer.
func (m *Member) IsBalancerOn() bool { return setting.Balancer.Get(m.relay.Table) }

// GetCheckInterval returns the setting check-interval.
func (m *Member) GetCheckInterval() time.Duration { return setting.CheckInterval.Get(m.relay.Table) }

// GetDirectoryVersion returns the version of this node's copy of the directory.
func (m *Member) GetDirectoryVersion() uint64 { return m.relay.Table.GetVersion() }

func listDescriptors(routes []*pb.Route) []*pb.Descriptor {
	descriptors := make([]*pb.Descriptor, 0, len(routes))
	for _, route := range routes {
		if route.GetPartition() != nil {
			descriptors = append(descriptors, route.Partition)
		}
	}
	return descriptors
}

// Package membership makes a node a member of a cluster. It joins or creates the cluster, admits
// peers and handles losses, and connects the node's identity, directory, reports and controller.
//
// Nothing on the data path waits for the controller.
package membership

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/controller"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/jobrecord"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/control/reporter"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// callTimeout bounds a small request between nodes.
const callTimeout = 3 * time.Second

// Config configures a Member.
type Config struct {
	// FS is the operating system's if nil.
	FS vfs.FS
	// Directory holds the identity file and the copy of the cluster's directory.
	Directory string
	// Address and HTTPAddress are the advertised addresses.
	Address, HTTPAddress, Zone, Rack string
	// Join holds addresses of other nodes, and may include Address.
	Join []string
	// ClusterName, unless it is empty, is the name of the only cluster that an empty node joins or creates.
	ClusterName string
	// FormerCluster, unless it is zero, is the only cluster that the node joins through Join.
	FormerCluster FormerCluster
	// MaxInitialReplicaCount is 0 for no limit.
	MaxInitialReplicaCount uint32
	ReleaseLock            jobrecord.LockReleaser
	// MarkLevel is identity.Config.MarkLevel.
	MarkLevel func(feature.Level) error
	// Hooks is nil outside simulations.
	Hooks  *testhook.Hooks
	Logger *slog.Logger
}

// Node is the set of replicas in this process. *node.Node implements it.
type Node interface {
	controller.Node
	reporter.Node
	ObserveDescriptors([]*pb.Descriptor)
	SetStalledPeerIDs(peerIDs []uint64)
}

// Member is safe for concurrent use. Call Join and then Run, once each.
type Member struct {
	identity    *identity.Store
	relay       *relay.Relay
	reporter    *reporter.Reporter
	host        *controller.Host
	joiner      *joiner
	gossiper    *gossiper
	coordinator *lossCoordinator
	peers       *peerRegistry
	guard       *identityGuard
	gate        *deliveryGate
	renewer     *leaseRenewer
	features    *featureGuard
	memberships *membershipSaver
	clock       *clusterclock.Estimate

	// hasAdoptedTimeline is set before Join, if the node has just met its peers in a recovery.
	hasAdoptedTimeline bool
	// server is nil before Join.
	server *wire.Server
	// node is nil outside Run.
	node atomic.Pointer[Node]
}

// Open loads the member's files, and creates the identity file at the first start.
func Open(config Config) (*Member, error) {
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	seeds := slices.DeleteFunc(slices.Clone(config.Join), func(address string) bool { return address == config.Address })
	store, err := identity.Open(identity.Config{
		FS: cmp.Or(config.FS, vfs.Default), Directory: config.Directory, Address: config.Address, HTTPAddress: config.HTTPAddress, Zone: config.Zone, Rack: config.Rack,
		MarkLevel: config.MarkLevel, Hooks: config.Hooks,
	})
	if err != nil {
		return nil, err
	}
	m := &Member{identity: store, gate: newDeliveryGate(), clock: &clusterclock.Estimate{Hooks: config.Hooks}}
	// Peers enforce the order of incarnations, so a full disk need not prevent the start.
	if err := store.ObserveIncarnation(store.GetIncarnation()); err != nil {
		logger.Warn("cannot save the incarnation", "error", err)
	}
	m.relay, err = relay.Open(relay.Config{Identity: store, Seeds: seeds, OnUpdate: m.observeUpdate, Logger: logger})
	if err != nil {
		return nil, err
	}
	m.features = newFeatureGuard(store, m.relay.Table, logger)
	m.reporter = reporter.New(reporter.Config{
		Identity: store, Relay: m.relay, Clock: m.clock, Logger: logger,
		OnRefresh: func() { m.host.CheckLeadership(*m.node.Load()) }, OnFailure: m.observeReportFailure, GetWithheldRepairs: m.GetWithheldRepairs,
	})
	m.host = controller.NewHost(controller.HostConfig{Address: config.Address, Router: m.relay.Router, GetTimeline: func() *pb.Timeline { return store.GetState().Timeline },
		ReleaseLock: config.ReleaseLock, Clock: m.clock,
		Publish: m.publish, OnStart: m.reporter.RequestReport, GetLeaseAge: func() time.Duration { return m.renewer.getGrantedLeaseAge() }, Logger: logger})
	m.peers = newPeerRegistry(store, m.gate)
	m.gossiper = &gossiper{
		identity: store, relay: m.relay, reporter: m.reporter, peers: m.peers, gate: m.gate,
		gossipSignal: wakeup.NewSignal(), fetchLock: semaphore.NewWeighted(1),
	}
	m.renewer = &leaseRenewer{gossiper: m.gossiper, isController: m.host.HasController, logger: logger, responseSignal: wakeup.NewSignal()}
	m.memberships = newMembershipSaver(store, m.relay.Table, m.peers, logger)
	m.coordinator = &lossCoordinator{relay: m.relay, gossiper: m.gossiper}
	m.guard = &identityGuard{identity: store, relay: m.relay, gossiper: m.gossiper,
		seeds: seeds, logger: logger, changeSignal: wakeup.NewSignal()}
	m.joiner = &joiner{
		identity: store, relay: m.relay, seeds: seeds, maxInitialReplicaCount: config.MaxInitialReplicaCount, logger: logger, joinSignal: wakeup.NewSignal(),
		formerCluster: config.FormerCluster, clusterName: config.ClusterName, onFound: m.gossiper.confirmFirstDirectory,
	}
	if bootstrapConfig := store.GetState().BootstrapConfig; bootstrapConfig != nil && m.GetDirectoryVersion() == 0 {
		m.relay.Apply(buildFirstDirectory(bootstrapConfig))
	}
	return m, nil
}

// Join serves the control plane on server, and returns once the node has an identity: a stored one,
// one from `cluster init`, or one from a member at a Config.Join address. It can return
// ErrIdentityLost, ErrDuplicateIdentity or ErrPeerLevelTooLow.
func (m *Member) Join(ctx context.Context, server *wire.Server, dialer *wire.Dialer, pool *wire.Pool, engine *storage.Engine) error {
	m.server = server
	m.relay.Register(server, pool)
	m.host.Register(server)
	m.joiner.registerHandlers(server)
	wire.MethodGossip.Handle(server, m.gossiper.handleGossip)
	wire.MethodDeclareLoss.Handle(server, m.coordinator.handleDeclareLoss)
	if m.hasAdoptedTimeline || m.peers.isRestricted() {
		return nil
	}
	isFirstStart := m.identity.GetNodeID() == 0
	if err := m.joiner.join(ctx, engine); err != nil {
		return err
	}
	// A disk that was copied during `cluster init` gets the ID of the original, which is recorded at another address.
	if isFirstStart && m.relay.Table.GetNode(m.identity.GetNodeID()).GetAddress() == m.identity.GetAddress() {
		return nil
	}
	if err := m.features.raiseToLowestLevel(ctx, m.guard.newStartingDialer(dialer), m.guard.listCheckInTargets()); err != nil {
		return err
	}
	if err := m.guard.checkInAtStart(ctx, dialer); err != nil {
		return err
	}
	m.joiner.checkReplicaCount()
	return nil
}

// DescribeJoinWait returns what the node waits for while it has no cluster.
func (m *Member) DescribeJoinWait() string { return m.joiner.describeWait() }

// Run serves as a member until ctx ends, and then returns nil. It returns an error, such as
// ErrIdentityLost or ErrDuplicateIdentity, if this process may no longer use its identity.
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
	loops.Go(func() { m.memberships.run(ctx) })
	loops.Go(func() { m.gate.run(ctx, m.guard.checkInAfterSuspension) })
	loops.Go(func() { m.renewer.run(ctx) })
	featureResult := make(chan error, 1)
	loops.Go(func() { featureResult <- m.features.run(ctx) })
	for {
		if err := m.guard.check(ctx); err != nil {
			return err
		}
		select {
		case <-m.guard.changeSignal:
		case err := <-featureResult:
			return err
		case <-ctx.Done():
			return nil
		}
	}
}

func (m *Member) publish(update *pb.DirectoryUpdate) {
	update.ClusterId = m.identity.GetClusterID()
	m.relay.Apply(update)
}

func (m *Member) observeUpdate(update *pb.DirectoryUpdate) {
	m.observeRoutes(update.Routes)
	m.features.observeUpdate(update)
	if len(update.LeaseMemberships) > 0 {
		m.memberships.updateSignal.Notify()
	}
	if len(update.Nodes) > 0 {
		m.guard.changeSignal.Notify()
	}
	m.reporter.ObserveDirectory()
}

func (m *Member) observeRoutes(routes []*pb.Route) {
	if node := m.node.Load(); node != nil && len(routes) > 0 {
		(*node).ObserveDescriptors(slices.DeleteFunc(listDescriptors(routes), m.relay.Table.IsSuperseded))
	}
}

func (m *Member) observeReportFailure(err error) {
	m.guard.observeRefusal(pb.ToError(err))
	m.gossiper.gossipSignal.Notify()
}

// CheckReadiness returns why the node is not ready as a member, or nil.
func (m *Member) CheckReadiness() error {
	if m.node.Load() != nil && m.gate.isLeaseExpired(time.Now()) {
		return errLeaseExpired
	}
	if m.node.Load() == nil || m.GetDirectoryVersion() == 0 || !m.MayServe() {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node is connecting to its cluster")
	}
	return checkPredecessors(m.relay.Table, m.identity.DescribeNode())
}

// MayServe reports whether the node has checked in and holds a lease.
func (m *Member) MayServe() bool { return m.gate.isOpen(time.Now()) }

// IsAwaitingMajority reports whether the lease has expired although another node has answered recently.
func (m *Member) IsAwaitingMajority() bool {
	return m.gate.isLeaseExpired(time.Now()) && m.gossiper.contacts.hasContactWithin(leasePollAge)
}

// IsReporting reports whether the controller acknowledged this node's last report.
func (m *Member) IsReporting() bool { return m.reporter.IsReporting() }

// IsLost reports whether a node was declared lost, or IsEvicted.
func (m *Member) IsLost(nodeID uint64) bool { return m.gossiper.isLost(nodeID) }

// GetSupportedFeatureLevel returns the level that the directory lists for a node's executable, or 0.
func (m *Member) GetSupportedFeatureLevel(nodeID uint64) feature.Level {
	return feature.Level(m.relay.Table.GetNode(nodeID).GetSupportedFeatureLevel())
}

// IsEvicted reports whether an operator has accepted the loss of whatever only that node holds.
// The node is never admitted again.
func (m *Member) IsEvicted(nodeID uint64) bool {
	return m.identity.IsEvicted(nodeID) || m.relay.Table.GetNode(nodeID).GetForcedLossTime() != 0
}

// FindAddress returns the advertised address of a node.
func (m *Member) FindAddress(nodeID uint64) (string, bool) { return m.relay.Addresses.Find(nodeID) }

// Identity returns the node's identity, which has no cluster or node ID before it has joined.
func (m *Member) Identity() *pb.Identity {
	state := m.identity.GetState()
	return &pb.Identity{
		ClusterId: state.ClusterId, NodeId: state.NodeId, Address: m.identity.GetAddress(), Incarnation: m.identity.GetIncarnation(),
		SupportedFeatureLevel: m.identity.GetSupportedFeatureLevel(), FeatureLevels: state.FeatureLevels,
		TimelineNumber: state.Timeline.GetNumber(), TimelineId: state.Timeline.GetId(),
	}
}

// AdmitPeer is a wire.AdmitFunc. It refuses another timeline, a lost node, an outdated binary and a superseded process,
// and learns the address of any other.
func (m *Member) AdmitPeer(remote *pb.Identity, channel pb.Channel, conn io.Closer) (wire.Admission, error) {
	if err := m.features.checkPeerLevel(remote); err != nil {
		return nil, pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "%v", err)
	}
	if remote.ClusterId != m.identity.GetClusterID() {
		return nil, nil
	}
	if err := checkTimeline(m.identity.GetState().Timeline, remote); err != nil {
		return nil, err
	}
	if remote.NodeId == m.identity.GetNodeID() && channel == pb.Channel_CHANNEL_CALL {
		return nil, nil
	}
	if m.IsLost(remote.NodeId) {
		return nil, pb.NewLostError(remote.NodeId)
	}
	if err := m.features.admit(remote); err != nil {
		return nil, cmp.Or(m.peers.checkSuperseded(remote), err) // Only that refusal makes the process exit.
	}
	admission, err := m.peers.admit(remote, channel, conn)
	if admission != nil {
		m.relay.Addresses.Learn(remote.NodeId, remote.Address)
	}
	return admission, err
}

// ObserveRefusal must receive the error of each handshake that another node refuses.
func (m *Member) ObserveRefusal(refusal *pb.Error) { m.guard.observeRefusal(refusal) }

// FindRoutes returns the newest known routes of the data partitions in interval.
func (m *Member) FindRoutes(interval position.Interval) []*pb.Route {
	return m.relay.Table.FindRoutes(interval)
}

// GetRoute returns the newest known route of a partition, or nil.
func (m *Member) GetRoute(partitionID uint64) *pb.Route { return m.relay.Table.GetRoute(partitionID) }

// GetMaxAtomicTagSize returns the setting max-atomic-tag-size. A node that lacks the directory divides no tag,
// since that cannot be undone.
func (m *Member) GetMaxAtomicTagSize() int64 {
	if m.relay.Table.GetVersion() == 0 {
		return math.MaxInt64
	}
	return setting.MaxAtomicTagSize.Get(m.relay.Table)
}

// GetReplicaCount returns the setting replicas.
func (m *Member) GetReplicaCount() int { return setting.Replicas.Get(m.relay.Table) }

// GetSplitSize returns the setting split-size.
func (m *Member) GetSplitSize() int64 { return setting.SplitSize.Get(m.relay.Table) }

// IsBalancerOn returns the setting balancer.
func (m *Member) IsBalancerOn() bool { return setting.Balancer.Get(m.relay.Table) }

// GetWriteLatencyTarget returns the setting write-latency-target.
func (m *Member) GetWriteLatencyTarget() time.Duration {
	return setting.WriteLatencyTarget.Get(m.relay.Table)
}

// GetCheckInterval returns the setting check-interval.
func (m *Member) GetCheckInterval() time.Duration { return setting.CheckInterval.Get(m.relay.Table) }

// GetFeatureLevel returns the level that the node may use. It never falls.
func (m *Member) GetFeatureLevel() feature.Level { return m.identity.GetFeatureLevel() }

// ListNodes returns the directory's nodes in order of their IDs.
func (m *Member) ListNodes() []*pb.NodeRecord { return m.relay.Table.ListNodes() }

// ExportDirectory returns this node's copy of the directory. The caller must not modify its routes and nodes.
func (m *Member) ExportDirectory() *pb.DirectoryUpdate { return m.relay.Table.Export() }

// GetIdentityStore returns the store of the node's small files.
func (m *Member) GetIdentityStore() *identity.Store { return m.identity }

// GetRelay returns the node's copy of the directory.
func (m *Member) GetRelay() *relay.Relay { return m.relay }

// GetWithheldRepairs returns nil unless the controller runs on this node.
func (m *Member) GetWithheldRepairs() *pb.WithheldRepairs { return m.host.GetWithheldRepairs() }

// GetDirectoryVersion returns the version of this node's copy of the directory.
func (m *Member) GetDirectoryVersion() uint64 { return m.relay.Table.GetVersion() }

// GetClock continues the time of the last controller.
func (m *Member) GetClock() *clusterclock.Estimate { return m.clock }

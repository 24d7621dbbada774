// Package recovery changes a cluster's timeline: it continues without every node that does not answer.
//
// Any node can coordinate an attempt. The nodes that answer its survey are present, and each step needs all of them:
//
//  1. Guard. The absent nodes must be unable to renew a lease, unless the present ones become a new cluster.
//  2. Exclude the absent nodes, and wait until their leases have ended. Partitions with a quorum still serve.
//  3. Seal: each node stops its replicas, and reports them.
//  4. Plan, with package recoveryplan, and store each node's part of the plan on that node.
//  5. Commit. Each node reopens its data, applies its part, and enters the timeline.
//
// Until a node has stored its part, it can leave the attempt by itself, and does so when the coordinator falls
// silent or the node restarts. The attempt can then never commit. Afterwards only a majority of the present nodes
// decides, and any of them takes over under a higher ballot. So no failure of a minority leaves the cluster sealed.
//
// Invariant: at most one timeline of a cluster ID can serve, unless disks that stored a plan are rolled back.
// journal/decisions/recovery-protocol.md has the argument.
package recovery

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/membership"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// callTimeout bounds one request that does little work.
	callTimeout = 3 * time.Second
	// The coordinator renews its attempt on each node every renewalInterval. Either side gives up after silenceTimeout.
	renewalInterval = 500 * time.Millisecond
	silenceTimeout  = 5 * time.Second
)

// Replicas is the set of replicas in this process.
type Replicas interface {
	// ReportSpans describes the replicas without stopping them.
	ReportSpans(ctx context.Context) (*pb.SealReport, error)
	// Seal stops the replicas and the member until the data is reopened. Later calls have the result of the first.
	Seal() (*pb.SealReport, error)
	ListReplicas() []*pb.ReplicaReport
}

// Config configures an Agent.
type Config struct {
	Member *membership.Member
	// Seeds holds the --join addresses.
	Seeds []string
	// Network is TCP if nil, and TLS is nil for plaintext.
	Network wire.DialNetwork
	TLS     *tls.Config
	// Hooks is nil outside simulations.
	Hooks  *testhook.Hooks
	Logger *slog.Logger
}

// environment is what the parts of an Agent share.
type environment struct {
	Config
	identity *identity.Store
	relay    *relay.Relay
	// pool names no node and no cluster in its handshakes, so it reaches sealed nodes and other timelines.
	// Each handler checks its request instead.
	pool   *wire.Pool
	dialer *wire.Dialer
}

// Agent is one node's part in recoveries, for one opening of its data. It is safe for concurrent use.
type Agent struct {
	participant *participant
	coordinator *coordinator
}

// Open loads the stored change. If that is committed, it calls applyPlan and enters the timeline. It must precede Member.Join.
func Open(config Config, applyPlan func(*pb.RecoveryPlan) error) (*Agent, error) {
	e := &environment{Config: config, identity: config.Member.GetIdentityStore(), relay: config.Member.GetRelay()}
	p, err := openParticipant(e, applyPlan)
	if err != nil {
		return nil, err
	}
	anonymous := &pb.Identity{Address: e.identity.GetAddress()}
	e.dialer = &wire.Dialer{Network: config.Network, TLS: config.TLS, Identity: func() *pb.Identity { return anonymous }}
	e.pool = wire.NewPool(e.dialer)
	return &Agent{participant: p, coordinator: newCoordinator(e, p)}, nil
}

// Close closes the connections.
func (a *Agent) Close() { a.participant.pool.Close() }

// IsSealed reports whether the replicas must not run, until the data is reopened.
func (a *Agent) IsSealed() bool { return a.participant.isSealed.Load() }

// SetReplicas lets the node take part in attempts.
func (a *Agent) SetReplicas(replicas Replicas) { a.participant.replicas.Store(&replicas) }

// Register serves the protocol on server.
func (a *Agent) Register(server *wire.Server) {
	a.participant.server = server
	if a.IsSealed() {
		a.participant.serveSealedStatus()
	}
	wire.MethodPreviewRecovery.Handle(server, a.coordinator.handlePreview)
	wire.MethodRecoverCluster.Handle(server, a.coordinator.handleRecover)
	wire.MethodSurvey.Handle(server, a.participant.handleSurvey)
	wire.MethodProbeNodes.Handle(server, a.participant.handleProbe)
	wire.MethodExclude.Handle(server, a.participant.handleExclude)
	wire.MethodRenewChange.Handle(server, a.participant.handleRenew)
	wire.MethodSeal.Handle(server, a.participant.handleSeal)
	wire.MethodStoreChange.Handle(server, a.participant.handleStore)
	wire.MethodVote.Handle(server, a.participant.handleVote)
}

// Run returns nil when ctx ends. It can also return ErrReopen, or membership.ErrIdentityLost.
func (a *Agent) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	defer loops.Wait()
	defer cancel()
	loops.Go(func() { a.coordinator.runCommands(ctx) })
	loops.Go(func() { a.coordinator.runAutomaticRecoveries(ctx) })
	return a.participant.run(ctx)
}

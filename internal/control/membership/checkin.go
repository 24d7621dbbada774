package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// checkInTimeout bounds a check-in. It ends checkInGracePeriod after the first answer of a node
	// that is not checking in itself, so that a silent peer costs little.
	checkInTimeout     = 1500 * time.Millisecond
	checkInGracePeriod = 250 * time.Millisecond
)

var (
	// ErrIdentityLost reports that the cluster has declared this node lost, or has recovered without it. Its data must not be used again.
	ErrIdentityLost = errors.New("this node's identity was declared lost")
	// ErrDuplicateIdentity reports that another process runs on a copy of this node's data. It needs the operator.
	ErrDuplicateIdentity = errors.New("another process has this node's identity")

	errSuperseded = errors.New("a later process has used this node's identity, so the data must be reopened")
)

// identityGuard finds out whether this process may still use its identity.
type identityGuard struct {
	identity *identity.Store
	relay    *relay.Relay
	gossiper *gossiper
	// seeds holds the --join addresses of other nodes.
	seeds  []string
	logger *slog.Logger

	// isRefusedAsLost and laterProcess hold what other nodes have refused this one with.
	isRefusedAsLost atomic.Bool
	laterProcess    atomic.Pointer[pb.NodeProcess]
	// changeSignal follows whatever may change the result of check.
	changeSignal wakeup.Signal
}

// observeRefusal takes note of an error from another node that concerns this one's identity.
func (g *identityGuard) observeRefusal(refusal *pb.Error) {
	switch {
	case refusal.LostNodeId != 0 && refusal.LostNodeId == g.identity.GetNodeID():
		g.isRefusedAsLost.Store(true)
	case refusal.LaterProcess != nil:
		g.laterProcess.Store(refusal.LaterProcess)
	default:
		return
	}
	g.changeSignal.Notify()
}

// check returns why this process must stop, or nil.
func (g *identityGuard) check(ctx context.Context) error {
	if g.isRefusedAsLost.Load() || g.gossiper.isLost(g.identity.GetNodeID()) {
		return ErrIdentityLost
	}
	later := g.laterProcess.Load()
	if later == nil {
		return nil
	}
	if later.IsConnected && later.Address != g.identity.GetAddress() {
		return g.newDuplicateError(later.Address)
	}
	// Two machines can advertise one address. The later process then answers there.
	other, _ := describeProcess(ctx, g.relay.Router.Pool, wire.Target{Address: later.Address, NodeID: g.identity.GetNodeID()})
	if other.GetIncarnation() > g.identity.GetIncarnation() {
		return g.newDuplicateError(later.Address)
	}
	// The later process has stopped, as when this one runs on an old disk with a clock that is behind.
	return errors.Join(errSuperseded, g.identity.ObserveIncarnation(later.Incarnation))
}

func (g *identityGuard) newDuplicateError(otherAddress string) error {
	return fmt.Errorf("%w: the data directory of this process, at %s, is a copy of the data of node %d, which runs at %s; start this one on an empty data directory",
		ErrDuplicateIdentity, g.identity.GetAddress(), g.identity.GetNodeID(), otherAddress)
}

// checkInAfterSuspension finds out whether this node was lost or superseded meanwhile.
func (g *identityGuard) checkInAfterSuspension(ctx context.Context) error {
	g.checkIn(ctx, g.relay.Router.Pool, g.gossiper.buildGossip())
	return g.check(ctx)
}

// newStartingDialer returns a dialer whose connections say that this process is starting, so they supersede no other process.
func (g *identityGuard) newStartingDialer(dialer *wire.Dialer) *wire.Dialer {
	starting := dialer.Identity()
	starting.IsStarting = true
	return &wire.Dialer{Network: dialer.Network, TLS: dialer.TLS, Identity: func() *pb.Identity { return starting }, OnRefusal: g.observeRefusal}
}

// checkInAtStart also looks for a running process with this identity, which keeps it.
func (g *identityGuard) checkInAtStart(ctx context.Context, dialer *wire.Dialer) error {
	starting, pool := dialer.Identity(), wire.NewPool(g.newStartingDialer(dialer))
	defer pool.Close()

	request := g.gossiper.buildGossip()
	request.Address = ""
	recordedAddress := g.relay.Table.GetNode(starting.NodeId).GetAddress()
	var informedPeers []wire.Target
	for _, response := range g.checkIn(ctx, pool, request) {
		if response.CallerAddress != "" && response.CallerAddress != starting.Address {
			informedPeers = append(informedPeers, wire.Target{Address: response.Address, NodeID: response.NodeId})
		}
	}
	if err := g.check(ctx); err != nil {
		return err
	}
	if other := g.findOtherProcess(ctx, pool, recordedAddress, informedPeers); other != nil {
		return g.newDuplicateError(other.Address)
	}
	return ctx.Err()
}

// findOtherProcess returns another process with this identity, or nil. It looks at recordedAddress,
// and asks informedPeers, which know this node under another address.
func (g *identityGuard) findOtherProcess(ctx context.Context, pool *wire.Pool, recordedAddress string, informedPeers []wire.Target) *pb.NodeProcess {
	ctx, cancel := context.WithTimeout(ctx, checkInTimeout)
	defer cancel()
	self, probe := g.identity.DescribeNode(), g.gossiper.buildGossip()
	probe.Address, probe.ProbeNodeId = "", self.Id
	if recordedAddress != "" && recordedAddress != self.Address {
		informedPeers = append(informedPeers, wire.Target{Address: recordedAddress, NodeID: self.Id})
	}
	processes, _ := rpc.CallEach(informedPeers, func(peer wire.Target) (*pb.NodeProcess, error) {
		if peer.NodeID == self.Id {
			return describeProcess(ctx, pool, peer)
		}
		response, err := wire.MethodGossip.Call(ctx, pool, peer, probe)
		return response.GetProbedProcess(), err
	})
	for _, process := range processes {
		if process != nil && process.Incarnation != g.identity.GetIncarnation() {
			return process
		}
	}
	return nil
}

// listCheckInTargets returns the peers and some --join nodes.
func (g *identityGuard) listCheckInTargets() []wire.Target {
	targets := g.gossiper.listTargets(listPeerIDs(g.relay.Table, g.identity.GetNodeID()))
	for _, address := range chooseSeeds(g.seeds, maxSeedsPerRound) {
		if !slices.ContainsFunc(targets, func(target wire.Target) bool { return target.Address == address }) {
			targets = append(targets, wire.Target{Address: address})
		}
	}
	return targets
}

// checkIn exchanges gossip with listCheckInTargets, and returns their responses.
func (g *identityGuard) checkIn(ctx context.Context, pool *wire.Pool, request *pb.Gossip) []*pb.Gossip {
	ctx, cancel := context.WithTimeout(ctx, checkInTimeout)
	defer cancel()
	responses, _ := rpc.CallEach(g.listCheckInTargets(), func(target wire.Target) (*pb.Gossip, error) {
		// Any member at the address can answer, also one that has replaced the peer.
		response, err := g.gossiper.exchange(ctx, pool, wire.Target{Address: target.Address}, request)
		if err != nil && !wire.IsNotSent(err) && pb.ToError(err).IsRetryable() && ctx.Err() == nil {
			// A connection from before the peer's restart fails at its first use.
			response, err = g.gossiper.exchange(ctx, pool, wire.Target{Address: target.Address}, request)
		}
		if pb.HasCode(err, pb.Code_CODE_WRONG_CLUSTER) && wire.IsNotSent(err) {
			g.logger.Warn("a peer's or --join address belongs to another cluster; check --data-dir and --join", "error", err)
		}
		if err != nil {
			g.observeRefusal(pb.ToError(err))
		} else if !response.IsCheckingIn {
			time.AfterFunc(checkInGracePeriod, cancel)
		}
		return response, err
	})
	return slices.DeleteFunc(responses, func(response *pb.Gossip) bool { return response == nil })
}

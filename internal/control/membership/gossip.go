package membership

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/control/reporter"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// All nodes together start at most 200 exchanges a second, half of them with the --join nodes.
	minGossipInterval     = 500 * time.Millisecond
	gossipIntervalPerNode = 5 * time.Millisecond
	gossipTimeout         = time.Second
)

// gossiper spreads new addresses and final forced losses from node to node until the directory has
// them, since the system partition's own quorum can depend on them. It decides nothing.
type gossiper struct {
	identity *identity.Store
	relay    *relay.Relay
	reporter *reporter.Reporter
	losses   *lossRegistry
	peers    *peerRegistry
	gate     *deliveryGate
	contacts contactTable
	// receivedPolls holds a receivedPoll by node ID.
	receivedPolls sync.Map
	// observeRoutes passes routes to the node's replicas.
	observeRoutes func([]*pb.Route)
	gossipSignal  wakeup.Signal
	// fetchLock is held while the directory's changes are fetched from another node.
	fetchLock *semaphore.Weighted
}

// runGossip talks to a random node while the controller is unreachable or lacks a final loss.
func (g *gossiper) runGossip(ctx context.Context) {
	for ctx.Err() == nil {
		if g.reporter.IsReporting() && len(g.losses.ListUnrecorded().ListFinal()) == 0 {
			select {
			case <-g.gossipSignal:
			case <-ctx.Done():
			}
			continue
		}
		if target, ok := g.relay.ChooseRandomTarget(); ok {
			responses := g.exchangeWithTargets(ctx, []wire.Target{target}, g.buildGossip(), gossipTimeout)
			g.visitNewAddresses(ctx, responses[0].GetNewAddresses())
		}
		_ = wakeup.Sleep(ctx, g.relay.ScaleInterval(minGossipInterval, gossipIntervalPerNode)) // The loop's condition checks ctx.
	}
}

// visitNewAddresses learns addresses at first hand, so that a stale one cannot circulate.
func (g *gossiper) visitNewAddresses(ctx context.Context, addresses []string) {
	request := g.buildGossip()
	var targets []wire.Target
	for _, address := range addresses[:min(len(addresses), relay.MaxAddressHints)] {
		if address != request.Address && !slices.Contains(request.NewAddresses, address) {
			targets = append(targets, wire.Target{Address: address})
		}
	}
	g.exchangeWithTargets(ctx, targets, request, gossipTimeout)
}

func (g *gossiper) listTargets(nodeIDs []uint64) []wire.Target {
	targets := make([]wire.Target, len(nodeIDs))
	for i, nodeID := range nodeIDs {
		address, _ := g.relay.Addresses.Find(nodeID) // A call without an address fails.
		targets[i] = wire.Target{Address: address, NodeID: nodeID}
	}
	return targets
}

func (g *gossiper) exchangeWithNodes(ctx context.Context, nodeIDs []uint64, request *pb.Gossip, timeout time.Duration) []*pb.Gossip {
	return g.exchangeWithTargets(ctx, g.listTargets(nodeIDs), request, timeout)
}

// exchangeWithTargets returns the response of each target, which is nil if the exchange failed.
func (g *gossiper) exchangeWithTargets(ctx context.Context, targets []wire.Target, request *pb.Gossip, timeout time.Duration) []*pb.Gossip {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responses, _ := rpc.CallEach(targets, func(target wire.Target) (*pb.Gossip, error) {
		return g.exchange(ctx, g.relay.Router.Pool, target, request)
	})
	return responses
}

func (g *gossiper) exchange(ctx context.Context, pool *wire.Pool, target wire.Target, request *pb.Gossip) (*pb.Gossip, error) {
	requestTime := time.Now()
	response, err := wire.MethodGossip.Call(ctx, pool, target, request)
	if err != nil {
		return nil, err
	}
	if err := g.acceptRoutes(response); err != nil {
		return nil, err
	}
	if err := g.acceptLosses(ctx, pool, target, response); err != nil {
		return nil, err
	}
	g.contacts.recordResponse(response, requestTime)
	return response, nil
}

func (g *gossiper) handleGossip(ctx context.Context, request *pb.Gossip) (*pb.Gossip, error) {
	if err := g.acceptRoutes(request); err != nil {
		return nil, err
	}
	// A node that has missed joins may know no running peer, and needs the record of the probed node to confirm its loss.
	hasMissedJoin := request.ProbeNodeId != 0 && g.relay.Table.GetNode(request.ProbeNodeId) == nil && !g.reporter.IsReporting()
	if request.Address != "" && (hasMissedJoin || len(g.losses.listUnknown(request.ForcedLosses)) > 0) {
		// The caller repeats its losses until the directory has them, and its probes while a loss is provisional.
		_ = g.acceptLosses(ctx, g.relay.Router.Pool, wire.Target{Address: request.Address, NodeID: request.NodeId}, request)
	}
	var probed *pb.NodeProcess
	if g.relay.Table.GetNode(request.ProbeNodeId) != nil {
		probed = g.probeNode(ctx, request.ProbeNodeId)
	}
	g.acceptConfirmation(request)
	response := g.buildGossip()
	response.UnconfirmedIncarnation = g.requestConfirmation(request)
	response.ProbedProcess, response.ContactAgesMs = probed, g.contacts.exportAges()
	response.CallerAddress, _ = g.relay.Addresses.Find(request.NodeId)
	if request.IsCheckingIn {
		response.RecoveredRoutes = g.relay.Table.ListRecoveredRoutes()
	}
	return response, ctx.Err()
}

// probeNode returns the process of a node that answers or sends Raft messages, or nil.
func (g *gossiper) probeNode(ctx context.Context, nodeID uint64) *pb.NodeProcess {
	process, err := describeProcess(ctx, g.relay.Router.Pool, g.listTargets([]uint64{nodeID})[0])
	if err != nil {
		return g.peers.listenForProcess(ctx, nodeID)
	}
	return process
}

func describeProcess(ctx context.Context, pool *wire.Pool, target wire.Target) (*pb.NodeProcess, error) {
	description, err := describeNode(ctx, pool, target)
	if err != nil {
		return nil, err
	}
	return &pb.NodeProcess{Incarnation: description.Incarnation, Address: description.Node.GetAddress(), IsConnected: true}, nil
}

func (g *gossiper) buildGossip() *pb.Gossip {
	// The version is read after the losses, so that it is at least the one that they were accepted with.
	losses := g.losses.getForced().ListFinal()
	return &pb.Gossip{
		ClusterId: g.identity.GetClusterID(), NodeId: g.identity.GetNodeID(), Address: g.identity.GetAddress(),
		ForcedLosses: losses, DirectoryVersion: g.relay.Table.GetVersion(),
		NewAddresses: g.relay.Addresses.ListHintedAddresses(), IsCheckingIn: !g.gate.isOpen(time.Now()),
	}
}

// acceptRoutes takes the sender's address and routes. It checks the cluster ID itself, since a
// connection can date from before either node joined.
func (g *gossiper) acceptRoutes(gossip *pb.Gossip) error {
	if clusterID := g.identity.GetClusterID(); clusterID == "" || gossip.ClusterId != clusterID {
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the node at %s does not belong to cluster %s", g.identity.GetAddress(), gossip.ClusterId)
	}
	if g.losses.isEvicted(gossip.NodeId) {
		return pb.NewLostError(gossip.NodeId)
	}
	if gossip.Address != "" {
		g.relay.Addresses.Learn(gossip.NodeId, gossip.Address)
	}
	g.relay.Table.MergeRoutes(gossip.RecoveredRoutes)
	g.observeRoutes(gossip.RecoveredRoutes)
	return nil
}

// acceptLosses fetches the changes of a newer directory from sender, and then takes its losses.
func (g *gossiper) acceptLosses(ctx context.Context, pool *wire.Pool, sender wire.Target, gossip *pb.Gossip) error {
	if gossip.DirectoryVersion > g.relay.Table.GetVersion() {
		if err := g.fetchDirectory(ctx, pool, sender, gossip.DirectoryVersion); err != nil {
			return err
		}
	}
	return g.losses.add(gossip.ForcedLosses...)
}

func (g *gossiper) fetchDirectory(ctx context.Context, pool *wire.Pool, source wire.Target, version uint64) error {
	if err := g.fetchLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.fetchLock.Release(1)
	knownVersion := g.relay.Table.GetVersion()
	if knownVersion >= version {
		return nil
	}
	update, err := wire.MethodWatch.Call(ctx, pool, source, &pb.DirectoryRequest{KnownVersion: knownVersion})
	if err != nil {
		return err
	}
	if update.ClusterId != g.identity.GetClusterID() || update.Version < version {
		return fmt.Errorf("the node at %s no longer has directory version %d", source.Address, version)
	}
	g.relay.Apply(update)
	return nil
}

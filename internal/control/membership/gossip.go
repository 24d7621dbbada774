package membership

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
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

// gossiper spreads new addresses from node to node until the directory has
// them, since the system partition's own quorum can depend on them. It decides nothing.
type gossiper struct {
	identity *identity.Store
	relay    *relay.Relay
	reporter *reporter.Reporter
	peers    *peerRegistry
	gate     *deliveryGate
	contacts contactTable
	// confirmedContactTime is nil, or the last contact with a node whose directory was confirmed.
	confirmedContactTime atomic.Pointer[time.Time]
	// receivedPolls holds a receivedPoll by node ID.
	receivedPolls sync.Map
	// isPolling is Gossip.IsPolling, and isPollingByNodeID holds that of each node that has answered a poll since it became true.
	isPolling         atomic.Bool
	isPollingByNodeID sync.Map
	gossipSignal      wakeup.Signal
	// fetchLock is held while the directory's changes are fetched from another node.
	fetchLock *semaphore.Weighted
}

// runGossip talks to a random node while the controller is unreachable.
func (g *gossiper) runGossip(ctx context.Context) {
	for ctx.Err() == nil {
		if g.reporter.IsReporting() {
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
	if err := g.acceptSender(response); err != nil {
		return nil, err
	}
	if response.DirectoryVersion > g.relay.Table.GetVersion() {
		if err := g.fetchDirectory(ctx, pool, target, response.DirectoryVersion); err != nil {
			return nil, err
		}
	}
	if response.IsDirectoryConfirmed {
		g.confirmedContactTime.Store(&requestTime)
	}
	g.contacts.recordResponse(response, requestTime)
	return response, nil
}

func (g *gossiper) handleGossip(ctx context.Context, request *pb.Gossip) (*pb.Gossip, error) {
	if err := g.acceptSender(request); err != nil {
		return nil, err
	}
	var probed *pb.NodeProcess
	if g.relay.Table.GetNode(request.ProbeNodeId) != nil {
		probed = g.probeNode(ctx, request.ProbeNodeId)
	}
	g.acceptConfirmation(request)
	g.pollDelegatedNodes(ctx, request.DelegatedNodeIds)
	// The directory version is read second, so that it includes the membership that came with each contact.
	contactAges, isDirectoryConfirmed := g.contacts.exportAges(), g.gate.isDirectoryConfirmed(time.Now())
	response := g.buildGossip()
	response.IsDirectoryConfirmed = isDirectoryConfirmed
	response.UnconfirmedIncarnation = g.requestConfirmation(request)
	response.ProbedProcess, response.ContactAgesMs, response.IsPolling = probed, contactAges, g.isPolling.Load()
	response.CallerAddress, _ = g.relay.Addresses.Find(request.NodeId)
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
	return &pb.Gossip{
		ClusterId: g.identity.GetClusterID(), NodeId: g.identity.GetNodeID(), Address: g.identity.GetAddress(),
		TimelineId: g.identity.GetState().Timeline.GetId(), DirectoryVersion: g.relay.Table.GetVersion(),
		NewAddresses: g.relay.Addresses.ListHintedAddresses(), IsCheckingIn: !g.gate.isOpen(time.Now()),
	}
}

// acceptSender takes the sender's address. It repeats the checks of the handshake, since a connection
// can date from before either node joined, and this node's outgoing calls pass no admission.
func (g *gossiper) acceptSender(gossip *pb.Gossip) error {
	state := g.identity.GetState()
	switch {
	case state.ClusterId == "" || gossip.ClusterId != state.ClusterId:
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the node at %s does not belong to cluster %s", g.identity.GetAddress(), gossip.ClusterId)
	case g.isLost(gossip.NodeId):
		return pb.NewLostError(gossip.NodeId)
	case gossip.TimelineId != state.Timeline.GetId():
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d is in another timeline than the node at %s", gossip.NodeId, g.identity.GetAddress())
	}
	if err := g.peers.checkExclusion(gossip.NodeId); err != nil {
		return err
	}
	if gossip.Address != "" {
		g.relay.Addresses.Learn(gossip.NodeId, gossip.Address)
	}
	return nil
}

// isLost reports whether a node was declared lost, or absent from a recovery.
func (g *gossiper) isLost(nodeID uint64) bool {
	return g.identity.IsEvicted(nodeID) || g.relay.Table.GetNode(nodeID).IsLost()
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

package membership

import (
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/control/reporter"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// Losses and new addresses normally spread through the directory. The system partition's own
// quorum can depend on them, so they also spread from node to node until the directory has them.
//
// A node never knows of a loss without a directory as new as its informer's. The fence of a
// restarted replica does not wait for a lost voter, which may be the only voter of an outdated
// descriptor that knew its successor.

const (
	// All nodes together start at most 200 exchanges a second, half of them with the --join nodes.
	minGossipInterval     = 500 * time.Millisecond
	gossipIntervalPerNode = 5 * time.Millisecond
	gossipTimeout         = time.Second
)

// gossiper exchanges losses and addresses with other nodes.
type gossiper struct {
	identity     *identity.Store
	relay        *relay.Relay
	reporter     *reporter.Reporter
	losses       *lossRegistry
	gossipSignal wakeup.Signal
}

// checkForOwnLoss records that this node is lost if err says so.
func (g *gossiper) checkForOwnLoss(err error) {
	if nodeID := g.identity.GetNodeID(); err != nil && pb.ToError(err).LostNodeId == nodeID {
		g.losses.markLost([]uint64{nodeID})
	}
}

// announceLosses records losses, and tells every node that answers in time.
func (g *gossiper) announceLosses(ctx context.Context, nodeIDs []uint64) {
	if len(nodeIDs) == 0 {
		return
	}
	g.losses.markLost(nodeIDs)
	g.reporter.RequestReport()
	rpc.CallEach(slices.DeleteFunc(slices.Clone(g.relay.ListNodeIDs()), g.losses.IsLost), func(nodeID uint64) (*pb.Gossip, error) {
		address, _ := g.relay.Addresses.Find(nodeID)
		return g.exchangeGossip(ctx, wire.Target{Address: address, NodeID: nodeID})
	})
}

func (g *gossiper) handleDeclareLost(ctx context.Context, request *pb.NodeRequest) (*pb.Empty, error) {
	if err := g.relay.CheckDirectory(); err != nil {
		return nil, err
	}
	address, isKnown := g.relay.Addresses.Find(request.NodeId)
	if !isKnown {
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "node %d does not exist", request.NodeId)
	}
	if !g.losses.IsLost(request.NodeId) {
		if _, err := describeNode(ctx, g.relay.Router.Pool, wire.Target{Address: address, NodeID: request.NodeId}); err == nil {
			return nil, pb.NewAnsweringError(request.NodeId, address)
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	g.announceLosses(ctx, []uint64{request.NodeId})
	return &pb.Empty{}, nil
}

// runGossip talks to a random node while the controller is unreachable or lacks a loss.
func (g *gossiper) runGossip(ctx context.Context) {
	for ctx.Err() == nil {
		if g.reporter.IsReporting() && len(g.losses.ListUnrecorded()) == 0 {
			select {
			case <-g.gossipSignal:
			case <-ctx.Done():
			}
			continue
		}
		if target, ok := g.relay.ChooseRandomTarget(); ok {
			response, _ := g.exchangeGossip(ctx, target) // The next round tries another node.
			g.visitNewAddresses(ctx, response.GetNewAddresses())
		}
		_ = wakeup.Sleep(ctx, g.relay.ScaleInterval(minGossipInterval, gossipIntervalPerNode)) // The loop's condition checks ctx.
	}
}

// visitNewAddresses learns addresses at first hand, so that a stale one cannot circulate.
func (g *gossiper) visitNewAddresses(ctx context.Context, addresses []string) {
	known := g.buildGossip().NewAddresses
	addresses = slices.DeleteFunc(addresses, func(address string) bool {
		return address == g.identity.GetAddress() || slices.Contains(known, address)
	})
	rpc.CallEach(addresses[:min(len(addresses), relay.MaxAddressHints)], func(address string) (*pb.Gossip, error) {
		return g.exchangeGossip(ctx, wire.Target{Address: address})
	})
}

func (g *gossiper) exchangeGossip(ctx context.Context, target wire.Target) (*pb.Gossip, error) {
	ctx, cancel := context.WithTimeout(ctx, gossipTimeout)
	defer cancel()
	response, err := wire.MethodGossip.Call(ctx, g.relay.Router.Pool, target, g.buildGossip())
	if err != nil {
		g.checkForOwnLoss(err)
		return nil, err
	}
	return response, g.acceptGossip(response)
}

func (g *gossiper) handleGossip(ctx context.Context, request *pb.Gossip) (response *pb.Gossip, err error) {
	if err := g.acceptGossip(request); err != nil {
		return nil, err
	}
	response = g.buildGossip()
	isUnknownToCaller := func(nodeID uint64) bool { return !slices.Contains(request.LostNodeIds, nodeID) }
	if response.DirectoryVersion > request.DirectoryVersion && slices.ContainsFunc(response.LostNodeIds, isUnknownToCaller) {
		response.Directory, err = g.relay.ExportSince(ctx, request.DirectoryVersion)
	}
	return response, err
}

func (g *gossiper) buildGossip() *pb.Gossip {
	state := g.identity.GetState()
	gossip := &pb.Gossip{ClusterId: state.ClusterId, NodeId: state.NodeId, Address: g.identity.GetAddress()}
	// A node learns of its own loss from a refusal, which carries no directory, so it must not pass that on.
	gossip.LostNodeIds = slices.DeleteFunc(slices.Clone(state.LostNodeIds), func(nodeID uint64) bool { return nodeID == state.NodeId })
	gossip.DirectoryVersion = g.relay.Table.GetVersion()
	gossip.NewAddresses = g.relay.Addresses.ListHintedAddresses()
	return gossip
}

// acceptGossip checks the cluster ID itself, since a connection can date from before either node joined.
func (g *gossiper) acceptGossip(gossip *pb.Gossip) error {
	if clusterID := g.identity.GetClusterID(); clusterID == "" || gossip.ClusterId != clusterID {
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the node at %s does not belong to cluster %s", g.identity.GetAddress(), gossip.ClusterId)
	}
	if g.losses.IsLost(gossip.NodeId) {
		return pb.NewLostError(gossip.NodeId)
	}
	g.relay.Addresses.Learn(gossip.NodeId, gossip.Address)
	if gossip.Directory != nil {
		g.relay.Apply(gossip.Directory)
	}
	if g.relay.Table.GetVersion() >= gossip.DirectoryVersion {
		g.losses.markLost(gossip.LostNodeIds)
	}
	return nil
}

package membership

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// A node that cannot connect to a peer still runs Raft on the peer's connection, so the peer's polls must renew its
// lease too. A poll can have been delayed for any time. It therefore counts only once the peer confirms that
// it has accepted the response, and from when it arrived.

// receivedPoll is the last poll of a node that was asked for a confirmation.
type receivedPoll struct {
	id          uint64
	arrivalTime time.Time
}

// pollNode exchanges request with target, and confirms the response if that asks for it.
func (g *gossiper) pollNode(ctx context.Context, target wire.Target, request *pb.Gossip) error {
	request = proto.CloneOf(request)
	request.PollId = rand.Uint64() | 1
	response, err := g.exchange(ctx, g.relay.Router.Pool, target, request)
	if err == nil {
		g.isPollingByNodeID.Store(response.NodeId, response.IsPolling)
	}
	if response.GetUnconfirmedIncarnation() == 0 {
		return err
	}
	// This node would refuse the polls of a superseded process.
	if err := g.peers.checkSuperseded(&pb.Identity{NodeId: response.NodeId, Incarnation: response.UnconfirmedIncarnation}); err != nil {
		return err
	}
	confirmation := g.buildGossip()
	confirmation.ConfirmedPollId = request.PollId
	_, err = g.exchange(ctx, g.relay.Router.Pool, target, confirmation)
	return err
}

// requestConfirmation returns Gossip.UnconfirmedIncarnation for the response to request. A poller
// comes about every leasePollAge, so the lease must not be much older than that before it is asked.
func (g *gossiper) requestConfirmation(request *pb.Gossip) (incarnation uint64) {
	now := time.Now()
	if request.PollId == 0 || g.gate.getLeaseAge(now) < controllerPollAge || g.relay.Table.GetNode(request.NodeId) == nil {
		return 0
	}
	g.receivedPolls.Store(request.NodeId, receivedPoll{request.PollId, now})
	return g.identity.GetIncarnation()
}

// acceptConfirmation records a contact only if this node knows the sender's directory, and so its lease membership, as after its own exchange.
func (g *gossiper) acceptConfirmation(request *pb.Gossip) {
	stored, _ := g.receivedPolls.Load(request.NodeId)
	poll, isPolled := stored.(receivedPoll)
	isInformed := request.DirectoryVersion <= g.relay.Table.GetVersion()
	if isPolled && poll.id == request.ConfirmedPollId && isInformed {
		g.contacts.recordContact(request.NodeId, poll.arrivalTime)
	}
}

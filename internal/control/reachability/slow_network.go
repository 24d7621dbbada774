package reachability

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// A dial-back's exchange of full packets is slow if it takes minExcessDelay more than slowFactor times a reference.
	minExcessDelay = 20 * time.Millisecond
	slowFactor     = 3
	// minSlowRoundCount consecutive rounds make the network slow.
	minSlowRoundCount = 3
)

// networkMeter finds that this node's network is slow, and not a peer's or the whole cluster's. Distance is no fault, so an
// exchange must be slow for its own link. Only then is it compared with a second link of this node, and with the link of those two peers.
type networkMeter struct {
	// baseTimes holds, for each node, its shortest handshake or exchange with this one.
	baseTimes      map[uint64]time.Duration
	slowRoundCount int
}

func getExchangeTime(response *pb.DialBackResponse) time.Duration {
	return time.Duration(response.GetExchangeMicroseconds()) * time.Microsecond
}

func isSlow(exchangeTime, reference time.Duration) bool {
	return exchangeTime >= slowFactor*reference+minExcessDelay
}

// addDialBack reports whether the exchange with nodeID was slow for that link. A node of release 0.3.0 measures nothing.
func (m *networkMeter) addDialBack(nodeID uint64, response *pb.DialBackResponse) (isSuspect bool) {
	exchangeTime := getExchangeTime(response)
	if exchangeTime == 0 {
		return false
	}
	handshakeTime := time.Duration(response.HandshakeMicroseconds) * time.Microsecond
	m.baseTimes[nodeID] = min(cmp.Or(m.baseTimes[nodeID], exchangeTime), exchangeTime, handshakeTime)
	return isSlow(exchangeTime, m.baseTimes[nodeID])
}

// checkNetwork follows each round in which nodeID has connected, with its response.
func (p *Prober) checkNetwork(ctx context.Context, nodeID uint64, response *pb.DialBackResponse) {
	m := &p.network
	if !m.addDialBack(nodeID, response) || !p.isOwnLinkSlow(ctx, nodeID, getExchangeTime(response)) {
		p.resetNetworkCheck()
		return
	}
	m.slowRoundCount++
	p.isNetworkSlow.Store(m.slowRoundCount >= minSlowRoundCount)
}

func (p *Prober) resetNetworkCheck() {
	p.network.slowRoundCount = 0
	p.isNetworkSlow.Store(false)
}

// isOwnLinkSlow asks a second node to dial both this one and suspectID, whose exchange with this one has taken exchangeTime.
func (p *Prober) isOwnLinkSlow(ctx context.Context, suspectID uint64, exchangeTime time.Duration) bool {
	otherIDs := slices.DeleteFunc(p.chooseNodes(suspectID+1, 1), func(nodeID uint64) bool { return nodeID == suspectID })
	if len(otherIDs) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	responses, _ := rpc.CallEach([]uint64{p.config.NodeID, suspectID}, func(dialedID uint64) (*pb.DialBackResponse, error) {
		return rpc.CallNode(ctx, p.config.Router, otherIDs[0], wire.MethodDialBack, &pb.NodeRequest{NodeId: dialedID})
	}) // A failed call has no exchange time.
	controlTime := getExchangeTime(responses[1])
	return controlTime > 0 && isSlow(min(exchangeTime, getExchangeTime(responses[0])), controlTime)
}

// Package reachability finds out whether other nodes can connect to this one, by asking them to try.
//
// A healthy node asks one other node every probeInterval, so each node opens and accepts one
// connection in that time at any cluster size.
package reachability

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	probeInterval = 2 * time.Second
	// dialTimeout covers one retransmission of a connection request.
	dialTimeout = 1500 * time.Millisecond
	callTimeout = dialTimeout + time.Second
	// A dial that ends over maxTimerDelay after its timeout has waited for the CPU.
	maxTimerDelay = 100 * time.Millisecond
	// A dial-back is stalled if its handshake takes less than maxHandshakeTime, and full packets then get no
	// answer. Congestion can cause that too, so stalls count as failures only from minStalledRoundCount
	// consecutive rounds without any success.
	maxHandshakeTime     = dialTimeout / 3
	minStalledRoundCount = 4
	// selfDialInterval is the period of the warning of a node that cannot connect to itself.
	selfDialInterval = 10 * time.Second
)

// rounds asks one node, and three unless that one connects at once. A blocked node so gives up its
// leaderships within 5 s, and within 2 s of RequestProbe, which skips the first round.
var rounds = []struct {
	nodeCount int
	timeout   time.Duration
}{{1, 300 * time.Millisecond}, {3, callTimeout}}

// Config configures a Prober.
type Config struct {
	NodeID uint64
	Router *rpc.Router
	Dialer *wire.Dialer
	// ListNodeIDs returns the nodes of the cluster in order.
	ListNodeIDs func() []uint64
	// GetNode returns nil unless the replicas run.
	GetNode func() Node
}

// Prober is safe for concurrent use.
type Prober struct {
	config         Config
	blockedNodeIDs atomic.Pointer[[]uint64]
	// silentRoundCount counts the consecutive rounds in which no node answered.
	silentRoundCount atomic.Int64
	isNetworkSlow    atomic.Bool
	requests         wakeup.Signal
	// These belong to the goroutine of Run.
	stalledRoundCount int
	network           networkMeter
}

// New returns a prober that serves the requests of other nodes on server.
func New(config Config, server *wire.Server) *Prober {
	p := &Prober{config: config, requests: wakeup.NewSignal(), network: networkMeter{baseTimes: map[uint64]time.Duration{}}}
	p.blockedNodeIDs.Store(new([]uint64))
	wire.MethodDialBack.Handle(server, p.handleDialBack)
	return p
}

// ListBlockedNodeIDs returns the nodes that cannot connect, or nil if this node counts as reachable.
func (p *Prober) ListBlockedNodeIDs() []uint64 { return *p.blockedNodeIDs.Load() }

// IsUnanswered reports whether no other node has answered in the last two probes.
func (p *Prober) IsUnanswered() bool { return p.silentRoundCount.Load() >= int64(2*len(rounds)) }

// IsNetworkSlow reports whether this node's links have been slow in the last probes, and a link between its peers has not.
func (p *Prober) IsNetworkSlow() bool { return p.isNetworkSlow.Load() }

// RequestProbe starts the next probe early, with several nodes at once. It does not block.
func (p *Prober) RequestProbe() { p.requests.Notify() }

// Run probes until ctx ends.
func (p *Prober) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { p.probeFlappingPeers(ctx) })
	var reachability health.Reachability
	firstNodeID := p.config.NodeID + 1
	for waitTime := time.Now(); p.requests.Wait(ctx, probeInterval) == nil; waitTime = time.Now() {
		dueRounds := rounds
		if isRequested := time.Since(waitTime) < probeInterval; isRequested {
			dueRounds = rounds[1:]
		}
		for _, round := range dueRounds {
			nodeIDs := p.chooseNodes(firstNodeID, round.nodeCount)
			responses, errs := p.callDialBacks(ctx, nodeIDs, round.timeout)
			failedNodeIDs, succeededNodeIDs := p.classifyDials(nodeIDs, responses, errs)
			reachability.AddRound(failedNodeIDs, len(succeededNodeIDs))
			p.blockedNodeIDs.Store(new(reachability.ListBlockedNodeIDs()))
			if len(failedNodeIDs)+len(succeededNodeIDs) == 0 {
				p.silentRoundCount.Add(1)
			} else {
				p.silentRoundCount.Store(0)
			}
			if len(succeededNodeIDs) > len(failedNodeIDs) {
				firstNodeID = succeededNodeIDs[0]
				p.checkNetwork(ctx, firstNodeID, responses[slices.Index(nodeIDs, firstNodeID)])
				break
			}
			if len(nodeIDs) > 1 {
				p.resetNetworkCheck()
				firstNodeID = nodeIDs[1]
			}
		}
	}
}

// CheckOwnAddress logs a warning until this node has connected to its advertised address, or ctx ends.
// It needs no other node. The node keeps running, because a name may resolve only some time after its start.
func (p *Prober) CheckOwnAddress(ctx context.Context, logger *slog.Logger) {
	for {
		address := p.config.Dialer.Identity().Address
		_, err := p.dialNode(ctx, wire.Target{Address: address, NodeID: p.config.NodeID})
		if err == nil || ctx.Err() != nil {
			return
		}
		if wire.IsLookupPending(err) {
			continue
		}
		logger.Warn("this node cannot connect to its advertised address; check --advertise", "address", address, "error", err)
		if wakeup.Sleep(ctx, selfDialInterval) != nil {
			return
		}
	}
}

// chooseNodes returns up to count other nodes in cyclic order from firstNodeID, those that are up
// first. A controller whose own port is blocked lists every node as down.
func (p *Prober) chooseNodes(firstNodeID uint64, count int) (chosen []uint64) {
	nodeIDs := p.config.ListNodeIDs()
	firstIndex, _ := slices.BinarySearch(nodeIDs, firstNodeID)
	for _, isDown := range []bool{false, true} {
		for offset := 0; offset < len(nodeIDs) && len(chosen) < count; offset++ {
			nodeID := nodeIDs[(firstIndex+offset)%len(nodeIDs)]
			if nodeID != p.config.NodeID && p.config.Router.Table.GetNode(nodeID).GetIsDown() == isDown {
				chosen = append(chosen, nodeID)
			}
		}
	}
	return chosen
}

func (p *Prober) callDialBacks(ctx context.Context, nodeIDs []uint64, timeout time.Duration) ([]*pb.DialBackResponse, []error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return rpc.CallEach(nodeIDs, func(nodeID uint64) (*pb.DialBackResponse, error) {
		return rpc.CallNode(ctx, p.config.Router, nodeID, wire.MethodDialBack, &pb.NodeRequest{NodeId: p.config.NodeID})
	})
}

// classifyDials takes the results of callDialBacks. It omits the nodes that have not answered.
func (p *Prober) classifyDials(nodeIDs []uint64, responses []*pb.DialBackResponse, errs []error) (failedNodeIDs, succeededNodeIDs []uint64) {
	var stalledNodeIDs []uint64
	for i, nodeID := range nodeIDs {
		switch {
		case errs[i] != nil, responses[i].IsHandshakeLate && p.isBusy():
		case responses[i].IsStalled:
			stalledNodeIDs = append(stalledNodeIDs, nodeID)
		case responses[i].IsReachable:
			succeededNodeIDs = append(succeededNodeIDs, nodeID)
		default:
			failedNodeIDs = append(failedNodeIDs, nodeID)
		}
	}
	switch {
	case len(succeededNodeIDs) > 0:
		p.stalledRoundCount = 0
	case len(stalledNodeIDs) > 0:
		p.stalledRoundCount++
		if p.stalledRoundCount < minStalledRoundCount {
			return failedNodeIDs, stalledNodeIDs
		}
		failedNodeIDs = append(failedNodeIDs, stalledNodeIDs...)
	}
	return failedNodeIDs, succeededNodeIDs
}

// handleDialBack opens a new connection, because a firewall may keep admitting an established one.
func (p *Prober) handleDialBack(ctx context.Context, request *pb.NodeRequest) (*pb.DialBackResponse, error) {
	address, isKnown := p.config.Router.FindAddress(request.NodeId)
	if !isKnown {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the address of node %d is unknown", request.NodeId)
	}
	response, err := p.dialNode(ctx, wire.Target{Address: address, NodeID: request.NodeId})
	if wire.IsLookupPending(err) {
		return nil, err
	}
	if response.IsHandshakeLate && p.isBusy() {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d is too busy to judge a late handshake", p.config.NodeID)
	}
	return response, nil
}

// isBusy reports whether this node may lack the CPU time for a handshake, which then says nothing about any port.
func (p *Prober) isBusy() bool {
	node := p.config.GetNode()
	return node != nil && node.GetHealth().GetIsBusy()
}

// dialNode succeeds if target answers a handshake, even if it has too many connections to accept this one. The response is never nil.
func (p *Prober) dialNode(ctx context.Context, target wire.Target) (*pb.DialBackResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	startTime := time.Now()
	conn, err := p.config.Dialer.Dial(ctx, target, pb.Channel_CHANNEL_CALL)
	handshakeTime := time.Since(startTime)
	switch {
	case pb.HasCode(err, pb.Code_CODE_OVERLOADED):
		return &pb.DialBackResponse{IsReachable: true}, nil
	case err != nil:
		return &pb.DialBackResponse{IsHandshakeLate: wire.IsHandshakeInterrupted(err) || handshakeTime > dialTimeout+maxTimerDelay}, err
	case conn.ProbeAndClose(ctx) != nil:
		return &pb.DialBackResponse{IsReachable: true, IsStalled: handshakeTime < maxHandshakeTime}, nil
	}
	return &pb.DialBackResponse{IsReachable: true, HandshakeMicroseconds: convertToMicroseconds(handshakeTime),
		ExchangeMicroseconds: convertToMicroseconds(time.Since(startTime) - handshakeTime)}, nil
}

// convertToMicroseconds never returns 0, which stands for no measurement.
func convertToMicroseconds(duration time.Duration) uint32 {
	return uint32(max(duration.Microseconds(), 1))
}

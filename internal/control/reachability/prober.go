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
	// A dial-back is stalled if its handshake takes less than maxHandshakeTime, and full packets then get no
	// answer. Congestion can cause that too, so stalls count as failures only from minStalledRoundCount
	// consecutive rounds without any success.
	maxHandshakeTime     = dialTimeout / 3
	minStalledRoundCount = 4
	// selfDialInterval is the period of the warning of a node that cannot connect to itself.
	selfDialInterval = 10 * time.Second
)

// rounds asks one node, and three unless that one connects at once. A blocked node so gives up its
// leaderships within 5 s.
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
	// stalledRoundCount belongs to the goroutine of Run.
	stalledRoundCount int
}

// New returns a prober that serves the requests of other nodes on server.
func New(config Config, server *wire.Server) *Prober {
	p := &Prober{config: config}
	p.blockedNodeIDs.Store(new([]uint64))
	wire.MethodDialBack.Handle(server, p.handleDialBack)
	return p
}

// ListBlockedNodeIDs returns the nodes that cannot connect, or nil if this node counts as reachable.
func (p *Prober) ListBlockedNodeIDs() []uint64 { return *p.blockedNodeIDs.Load() }

// IsUnanswered reports whether no other node has answered in the last two probes.
func (p *Prober) IsUnanswered() bool { return p.silentRoundCount.Load() >= int64(2*len(rounds)) }

// Run probes until ctx ends.
func (p *Prober) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { p.probeFlappingPeers(ctx) })
	var reachability health.Reachability
	firstNodeID := p.config.NodeID + 1
	for wakeup.Sleep(ctx, probeInterval) == nil {
		for _, round := range rounds {
			nodeIDs := p.chooseNodes(firstNodeID, round.nodeCount)
			failedNodeIDs, succeededNodeIDs := p.requestDials(ctx, nodeIDs, round.timeout)
			reachability.AddRound(failedNodeIDs, len(succeededNodeIDs))
			p.blockedNodeIDs.Store(new(reachability.ListBlockedNodeIDs()))
			if len(failedNodeIDs)+len(succeededNodeIDs) == 0 {
				p.silentRoundCount.Add(1)
			} else {
				p.silentRoundCount.Store(0)
			}
			if len(succeededNodeIDs) > len(failedNodeIDs) {
				firstNodeID = succeededNodeIDs[0]
				break
			}
			if len(nodeIDs) > 1 {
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

// requestDials omits the nodes that do not answer.
func (p *Prober) requestDials(ctx context.Context, nodeIDs []uint64, timeout time.Duration) (failedNodeIDs, succeededNodeIDs []uint64) {
	responses, errs := p.callDialBacks(ctx, nodeIDs, timeout)
	var stalledNodeIDs []uint64
	for i, nodeID := range nodeIDs {
		switch {
		case errs[i] != nil:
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
	isStalled, err := p.dialNode(ctx, wire.Target{Address: address, NodeID: request.NodeId})
	if wire.IsLookupPending(err) {
		return nil, err
	}
	return &pb.DialBackResponse{IsReachable: err == nil, IsStalled: isStalled}, nil
}

// dialNode succeeds if target answers a handshake, even if it has too many connections to accept this one.
func (p *Prober) dialNode(ctx context.Context, target wire.Target) (isStalled bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	startTime := time.Now()
	conn, err := p.config.Dialer.Dial(ctx, target, pb.Channel_CHANNEL_CALL)
	if err == nil {
		handshakeTime := time.Since(startTime)
		return conn.ProbeAndClose(ctx) != nil && handshakeTime < maxHandshakeTime, nil
	}
	if pb.HasCode(err, pb.Code_CODE_OVERLOADED) {
		return false, nil
	}
	return false, err
}

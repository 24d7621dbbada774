package cuts

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// A cluster of up to maxDirectCount nodes gets each step from the controller. A larger one has a relay for each group of √n.
	maxDirectCount = 16
	// A node is slow if its round trip exceeds twice the median by slowMargin. The slowest maxSlowCount are remembered.
	slowMargin   = 5 * time.Millisecond
	maxSlowCount = 32
	// slowNodeTimeout is how long a step that can do without the slow nodes waits for them, after the others have answered.
	slowNodeTimeout = 20 * time.Millisecond
)

// fanOut remembers which nodes delay a step. It is safe for concurrent use.
type fanOut struct {
	router *rpc.Router

	mutex sync.Mutex
	// relayFaultTimes holds when each node last was slow, or failed as a relay.
	relayFaultTimes map[uint64]time.Time
	// slowNodeIDs were slow or failed in the last preparation.
	slowNodeIDs []uint64
}

// routing says how the steps of one attempt reach each node. A pause thus uses the connections that the preparation has opened.
type routing struct {
	*fanOut
	// relayIDs has no entry for a node that the controller calls itself.
	relayIDs map[uint64]uint64
	// A slow node has no relay, whose answer for the whole group it would delay.
	isSlow map[uint64]bool
}

func newFanOut(router *rpc.Router) *fanOut {
	return &fanOut{router: router, relayFaultTimes: map[uint64]time.Time{}}
}

// RegisterRelay makes server pass steps on to other nodes.
func RegisterRelay(server *wire.Server, router *rpc.Router) {
	wire.MethodRelayCutStep.Handle(server, func(ctx context.Context, request *pb.RelayedCutStep) (*pb.CutStepResults, error) {
		return &pb.CutStepResults{Results: callNodes(ctx, router, request.Step, request.NodeIds, time.Duration(request.TimeoutUs)*time.Microsecond)}, nil
	})
}

func callNodes(ctx context.Context, router *rpc.Router, step *pb.CutStep, nodeIDs []uint64, timeout time.Duration) []*pb.CutStepResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results, _ := rpc.CallEach(nodeIDs, func(nodeID uint64) (*pb.CutStepResult, error) {
		startTime := time.Now()
		result, err := rpc.CallNode(ctx, router, nodeID, wire.MethodRunCutStep, step)
		if err != nil {
			result = &pb.CutStepResult{Failure: err.Error()}
		}
		result.NodeId, result.RoundTripUs = nodeID, time.Since(startTime).Microseconds()
		return result, nil
	})
	return results
}

// listMemberIDs returns the nodes that can hold a replica or a pin, in order.
func (f *fanOut) listMemberIDs() (nodeIDs []uint64) {
	for _, node := range f.router.Table.ListNodes() {
		if !node.IsRemoved() {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	return nodeIDs
}

func (f *fanOut) omitDownNodes(nodeIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint64) bool { return f.router.Table.GetNode(nodeID).GetIsDown() })
}

// newRouting groups nodes by their index among all members, so that a relay keeps its connections from cut to cut.
func (f *fanOut) newRouting() *routing {
	r, memberIDs := &routing{fanOut: f, relayIDs: map[uint64]uint64{}, isSlow: map[uint64]bool{}}, f.listMemberIDs()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, nodeID := range f.slowNodeIDs {
		r.isSlow[nodeID] = true
	}
	if len(memberIDs) <= maxDirectCount {
		return r
	}
	compareRelays := func(a, b uint64) int { return f.relayFaultTimes[a].Compare(f.relayFaultTimes[b]) }
	for group := range slices.Chunk(memberIDs, int(math.Sqrt(float64(len(memberIDs))))+1) {
		if group = slices.DeleteFunc(f.omitDownNodes(group), func(nodeID uint64) bool { return r.isSlow[nodeID] }); len(group) > 0 {
			relayID := slices.MinFunc(group, compareRelays)
			for _, nodeID := range group {
				r.relayIDs[nodeID] = relayID
			}
		}
	}
	return r
}

// run returns a result for each of nodeIDs, in no particular order.
func (r *routing) run(ctx context.Context, step *pb.CutStep, nodeIDs []uint64, timeout time.Duration) []*pb.CutStepResult {
	return r.runUntil(ctx, step, nodeIDs, timeout, func([]*pb.CutStepResult) bool { return false })
}

// runUntil is run, but omits the slow nodes that have not answered once the results suffice. Their calls go on until the timeout.
// isSufficient is called only while such nodes, and no others, are missing.
func (r *routing) runUntil(ctx context.Context, step *pb.CutStep, nodeIDs []uint64, timeout time.Duration,
	isSufficient func([]*pb.CutStepResult) bool) []*pb.CutStepResult {
	ordinaryAnswers, slowAnswers := make(chan []*pb.CutStepResult, len(nodeIDs)), make(chan []*pb.CutStepResult, len(nodeIDs))
	groups, slowCount := map[uint64][]uint64{}, 0
	for _, nodeID := range nodeIDs {
		answers := ordinaryAnswers
		if relayID := r.relayIDs[nodeID]; relayID != 0 {
			groups[relayID] = append(groups[relayID], nodeID)
			continue
		} else if r.isSlow[nodeID] {
			answers, slowCount = slowAnswers, slowCount+1
		}
		go func() { answers <- callNodes(ctx, r.router, step, []uint64{nodeID}, timeout) }()
	}
	for relayID, group := range groups {
		go func() { ordinaryAnswers <- r.callRelay(ctx, relayID, step, group, timeout) }()
	}
	results := make([]*pb.CutStepResult, 0, len(nodeIDs))
	for len(results) < len(nodeIDs)-slowCount {
		results = append(results, <-ordinaryAnswers...)
	}
	timer := time.NewTimer(slowNodeTimeout)
	defer timer.Stop()
	for hasTimedOut := false; len(results) < len(nodeIDs) && (!hasTimedOut || len(slowAnswers) > 0 || !isSufficient(results)); {
		select {
		case answer := <-slowAnswers:
			results = append(results, answer...)
		case <-timer.C:
			hasTimedOut = true
		}
	}
	return results
}

func (f *fanOut) callRelay(ctx context.Context, relayID uint64, step *pb.CutStep, group []uint64, timeout time.Duration) []*pb.CutStepResult {
	relayCtx, cancel := context.WithTimeout(ctx, timeout+timeout/4)
	defer cancel()
	request, startTime := &pb.RelayedCutStep{Step: step, NodeIds: group, TimeoutUs: timeout.Microseconds()}, time.Now()
	response, err := rpc.CallNode(relayCtx, f.router, relayID, wire.MethodRelayCutStep, request)
	if err != nil || len(response.Results) != len(group) {
		f.recordRelayFault(relayID)
		if step.Kind != pb.CutStep_KIND_PAUSE {
			return callNodes(ctx, f.router, step, group, max(timeout-time.Since(startTime), timeout/8))
		}
		// A pause is sent at most once. The relay's copy could otherwise follow the decision, and begin the pause that logs the cut.
		failures := make([]*pb.CutStepResult, len(group))
		for i, nodeID := range group {
			failures[i] = &pb.CutStepResult{NodeId: nodeID, Failure: fmt.Sprintf("its relay, node %d, failed: %v", relayID, err)}
		}
		return failures
	}
	relayDelay := max(time.Since(startTime)-getRoundTrip(slices.MaxFunc(response.Results, compareRoundTrips)), 0)
	for _, result := range response.Results {
		result.RoundTripUs += relayDelay.Microseconds()
	}
	// The fault of a node that the relay cannot reach may be the relay's.
	if _, failure := separateFailures(response.Results); failure != "" && step.Kind == pb.CutStep_KIND_PREPARE {
		f.recordRelayFault(relayID)
	}
	return response.Results
}

// recordPreparation selects the slow nodes of the next routing among nodeIDs. Those without an answer are slow at once, and no relays.
func (r *routing) recordPreparation(nodeIDs []uint64, answers []*pb.CutStepResult) {
	slowNodeIDs := omitNodes(nodeIDs, answers)
	for _, nodeID := range slowNodeIDs {
		r.isSlow[nodeID] = true
	}
	maps.DeleteFunc(r.relayIDs, func(nodeID, relayID uint64) bool { return r.isSlow[nodeID] || r.isSlow[relayID] })
	for _, tier := range slices.Backward(divideByRoundTrip(answers)[1:]) {
		slowNodeIDs = append(slowNodeIDs, listNodeIDs(tier)...)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.slowNodeIDs = slowNodeIDs[:min(len(slowNodeIDs), maxSlowCount)]
	for _, nodeID := range slowNodeIDs {
		r.relayFaultTimes[nodeID] = time.Now()
	}
}

// divideByRoundTrip returns the answers of the nodes that are not slow, and then tiers of the others, in each of which
// the round trips differ by less than a factor of two. All are in ascending order, and only the first can be empty.
func divideByRoundTrip(answers []*pb.CutStepResult) [][]*pb.CutStepResult {
	tiers := [][]*pb.CutStepResult{nil}
	if len(answers) == 0 {
		return tiers
	}
	answers = slices.SortedFunc(slices.Values(answers), compareRoundTrips)
	limit := 2*getRoundTrip(answers[(len(answers)-1)/2]) + slowMargin
	for _, answer := range answers {
		if getRoundTrip(answer) >= limit {
			tiers, limit = append(tiers, nil), 2*getRoundTrip(answer)
		}
		tiers[len(tiers)-1] = append(tiers[len(tiers)-1], answer)
	}
	return tiers
}

func (f *fanOut) recordRelayFault(nodeID uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.relayFaultTimes[nodeID] = time.Now()
}

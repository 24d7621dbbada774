package cuts

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// Up to maxDirectCount nodes get a step from the controller. More get it through one relay for each group of √n.
	maxDirectCount = 16
	// A relay that adds more than maxRelayDelay, or fails, is replaced.
	maxRelayDelay = 20 * time.Millisecond
)

// fanOut runs a step on many nodes. It is safe for concurrent use.
type fanOut struct {
	router *rpc.Router

	mutex sync.Mutex
	// relayFaultTimes holds when each node last was a failed or slow relay.
	relayFaultTimes map[uint64]time.Time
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

// run returns a result for each of nodeIDs, in no particular order.
func (f *fanOut) run(ctx context.Context, step *pb.CutStep, nodeIDs []uint64, timeout time.Duration) []*pb.CutStepResult {
	if len(nodeIDs) <= maxDirectCount {
		return callNodes(ctx, f.router, step, nodeIDs, timeout)
	}
	results, _ := rpc.CallEach(f.divideNodes(nodeIDs), func(group []uint64) ([]*pb.CutStepResult, error) {
		return f.callRelay(ctx, step, group, timeout), nil
	})
	return slices.Concat(results...)
}

// divideNodes groups nodes by their index among all members, so that a relay keeps its connections from step to step.
func (f *fanOut) divideNodes(nodeIDs []uint64) [][]uint64 {
	memberIDs := f.listMemberIDs()
	groupSize := int(math.Sqrt(float64(len(memberIDs)))) + 1
	groups := make([][]uint64, len(memberIDs)/groupSize+1)
	for _, nodeID := range nodeIDs {
		index, _ := slices.BinarySearch(memberIDs, nodeID)
		groups[index/groupSize] = append(groups[index/groupSize], nodeID)
	}
	return slices.DeleteFunc(groups, func(group []uint64) bool { return len(group) == 0 })
}

func (f *fanOut) callRelay(ctx context.Context, step *pb.CutStep, group []uint64, timeout time.Duration) []*pb.CutStepResult {
	ctx, cancel := context.WithTimeout(ctx, timeout+timeout/4)
	defer cancel()
	relayID, startTime := f.chooseRelay(group), time.Now()
	request := &pb.RelayedCutStep{Step: step, NodeIds: group, TimeoutUs: timeout.Microseconds()}
	response, err := rpc.CallNode(ctx, f.router, relayID, wire.MethodRelayCutStep, request)
	if err != nil || len(response.Results) != len(group) {
		f.recordRelayFault(relayID)
		if step.Kind != pb.CutStep_KIND_PAUSE { // After a timeout, this only yields the failures.
			return callNodes(ctx, f.router, step, group, timeout)
		}
		// A pause is sent at most once. The relay's copy could otherwise follow the decision, and begin the pause that logs the cut.
		failures := make([]*pb.CutStepResult, len(group))
		for i, nodeID := range group {
			failures[i] = &pb.CutStepResult{NodeId: nodeID, Failure: fmt.Sprintf("its relay, node %d, failed: %v", relayID, err)}
		}
		return failures
	}
	slowest := slices.MaxFunc(response.Results, func(a, b *pb.CutStepResult) int { return cmp.Compare(a.RoundTripUs, b.RoundTripUs) })
	relayDelay := max(time.Since(startTime)-getRoundTrip(slowest), 0)
	for _, result := range response.Results {
		result.RoundTripUs += relayDelay.Microseconds()
	}
	// The fault of a node that the relay cannot reach may be the relay's.
	if _, failure := separateFailures(response.Results); relayDelay > maxRelayDelay || (failure != "" && step.Kind == pb.CutStep_KIND_PREPARE) {
		f.recordRelayFault(relayID)
	}
	return response.Results
}

// chooseRelay returns the node of group whose last fault as a relay is the oldest.
func (f *fanOut) chooseRelay(group []uint64) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.MinFunc(group, func(a, b uint64) int {
		return cmp.Or(f.relayFaultTimes[a].Compare(f.relayFaultTimes[b]), cmp.Compare(a, b))
	})
}

func (f *fanOut) recordRelayFault(nodeID uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.relayFaultTimes[nodeID] = time.Now()
}

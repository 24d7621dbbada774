package cuts

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// The replies to a pause may take minReplyTimeout more than roundTripFactor round trips of the preparation.
	// Each failure in a row doubles that, up to maxReplyTimeout, or maxSlowReplyTimeout for the slow nodes.
	minReplyTimeout     = 40 * time.Millisecond
	roundTripFactor     = 3
	maxReplyTimeout     = 400 * time.Millisecond
	maxSlowReplyTimeout = time.Second
	maxDoublingCount    = 3
	// A node is slow if its round trip exceeds twice the median by slowMargin.
	slowMargin = 5 * time.Millisecond
)

// pause describes one pause.
type pause struct {
	id        uint64
	positions *position.Set
	isShared  bool
}

// pauser runs the steps during which writes wait.
type pauser struct {
	fanOut *fanOut
	// failureCount counts the pauses in a row that a node has not answered.
	failureCount int
}

// run pauses and resumes leaders, which are results of the preparation, and returns the results of the resumption.
//
// The pauses need only overlap. So the slow nodes pause first, and the others only once those have replied:
// a slow or dead node then delays no write of another node.
func (p *pauser) run(ctx context.Context, current pause, leaders []*pb.CutStepResult, decisionTime *time.Time) ([]*pb.CutStepResult, error) {
	slices.SortFunc(leaders, func(a, b *pb.CutStepResult) int { return cmp.Compare(a.RoundTripUs, b.RoundTripUs) })
	threshold := 2*getRoundTrip(leaders[(len(leaders)-1)/2]) + slowMargin
	fastCount, _ := slices.BinarySearchFunc(leaders, threshold, func(r *pb.CutStepResult, t time.Duration) int { return cmp.Compare(getRoundTrip(r), t) })
	fastTimeout := min(p.computeReplyTimeout(leaders[fastCount-1]), maxReplyTimeout)
	slowTimeout := min(p.computeReplyTimeout(leaders[len(leaders)-1]), maxSlowReplyTimeout)

	pausedCount, failure := len(leaders)-fastCount, p.pauseNodes(ctx, current, leaders[fastCount:], slowTimeout, 2*(slowTimeout+fastTimeout))
	if failure == "" {
		pausedCount, failure = len(leaders), p.pauseNodes(ctx, current, leaders[:fastCount], fastTimeout, 2*fastTimeout)
	}
	nodeIDs := listNodeIDs(leaders[len(leaders)-pausedCount:])
	if failure != "" {
		p.failureCount++
		p.fanOut.run(ctx, &pb.CutStep{Kind: pb.CutStep_KIND_ABORT, PauseId: current.id}, nodeIDs, slowTimeout)
		return nil, pb.NewCutError(pb.CutFailure_CUT_FAILURE_NOT_MADE, "a pause failed: %s", failure)
	}
	p.failureCount, *decisionTime = 0, time.Now()
	return p.fanOut.run(ctx, &pb.CutStep{Kind: pb.CutStep_KIND_RESUME, PauseId: current.id}, nodeIDs, stepTimeout), nil
}

// pauseNodes returns "" if all of nodes have replied. Each resumes by itself after pauseTimeout, without an entry.
func (p *pauser) pauseNodes(ctx context.Context, current pause, nodes []*pb.CutStepResult, replyTimeout, pauseTimeout time.Duration) (failure string) {
	step := &pb.CutStep{
		Kind: pb.CutStep_KIND_PAUSE, PauseId: current.id, Intervals: pb.EncodeSet(current.positions), IsShared: current.isShared,
		PauseTimeoutMs: uint32(pauseTimeout.Milliseconds()),
	}
	_, failure = separateFailures(p.fanOut.run(ctx, step, listNodeIDs(nodes), replyTimeout))
	return failure
}

func (p *pauser) computeReplyTimeout(slowest *pb.CutStepResult) time.Duration {
	return (minReplyTimeout + roundTripFactor*getRoundTrip(slowest)) << min(p.failureCount, maxDoublingCount)
}

func getRoundTrip(result *pb.CutStepResult) time.Duration {
	return time.Duration(result.RoundTripUs) * time.Microsecond
}

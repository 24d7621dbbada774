package cuts

import (
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// The replies to a pause may take minReplyTimeout more than roundTripFactor round trips of the preparation.
	// Each failure doubles that, up to maxReplyTimeout, until a pause is answered promptly.
	minReplyTimeout  = 40 * time.Millisecond
	roundTripFactor  = 3
	maxReplyTimeout  = time.Second
	maxDoublingCount = 3
)

// pause describes one pause.
type pause struct {
	routing   *routing
	id        uint64
	positions *position.Set
	isShared  bool
}

// pauser runs the steps during which writes wait.
type pauser struct {
	// doublingCount rises with each pause that a node has not answered.
	doublingCount int
}

// pauseTier holds the nodes that pause together.
type pauseTier struct {
	step         *pb.CutStep
	nodeIDs      []uint64
	replyTimeout time.Duration
}

// run pauses and resumes leaders, which are results of the preparation, and returns the results of the resumption.
// After an error, the caller must end the pause.
//
// The pauses need only overlap. So the slowest nodes pause first, and each tier only once the one before it has replied:
// a slow or dead node then delays no write of a faster node.
func (p *pauser) run(ctx context.Context, current pause, leaders []*pb.CutStepResult, decisionTime *time.Time) ([]*pb.CutStepResult, error) {
	tiers, nodeIDs := p.buildTiers(current, leaders), listNodeIDs(leaders)
	var startTime time.Time
	for _, tier := range slices.Backward(tiers) {
		startTime = time.Now()
		if _, failure := separateFailures(current.routing.run(ctx, tier.step, tier.nodeIDs, tier.replyTimeout)); failure != "" {
			p.doublingCount = min(p.doublingCount+1, maxDoublingCount)
			return nil, pb.NewCutError(pb.CutFailure_CUT_FAILURE_NOT_MADE, "a pause failed: %s", failure)
		}
	}
	*decisionTime = time.Now()
	if decisionTime.Sub(startTime) < minReplyTimeout/2 { // Otherwise the next pause would probably fail with the shortest timeout.
		p.doublingCount = 0
	}
	return current.routing.run(ctx, &pb.CutStep{Kind: pb.CutStep_KIND_RESUME, PauseId: current.id}, nodeIDs, stepTimeout), nil
}

// buildTiers returns the fastest tier first. A node resumes by itself, without an entry, after twice the timeouts that can follow its pause.
func (p *pauser) buildTiers(current pause, leaders []*pb.CutStepResult) (tiers []pauseTier) {
	var totalTimeout time.Duration
	for index, nodes := range divideByRoundTrip(leaders) {
		step := &pb.CutStep{Kind: pb.CutStep_KIND_PAUSE, PauseId: current.id, Intervals: pb.EncodeSet(current.positions), IsShared: current.isShared}
		roundTrip := getRoundTrip(nodes[len(nodes)-1])
		if index > 0 {
			// A write to a slow node waits about this long without any cut. If it counted, one such node would ration the cuts of all.
			step.UnchargedPauseUs = 2 * roundTrip.Microseconds()
		}
		replyTimeout := min((minReplyTimeout+roundTripFactor*roundTrip)<<p.doublingCount, maxReplyTimeout)
		totalTimeout += replyTimeout
		step.PauseTimeoutMs = uint32(2 * totalTimeout.Milliseconds())
		tiers = append(tiers, pauseTier{step, listNodeIDs(nodes), replyTimeout})
	}
	return tiers
}

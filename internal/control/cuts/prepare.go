package cuts

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// A partition that no node leads is polled for leaderTimeout, at intervals that double up to maxLeaderPollInterval.
	leaderTimeout           = 500 * time.Millisecond
	firstLeaderPollInterval = 5 * time.Millisecond
	maxLeaderPollInterval   = 80 * time.Millisecond
)

// preparation collects the answers to the first step.
type preparation struct {
	routing *routing
	step    *pb.CutStep
	// results holds the latest result of each node.
	results map[uint64]*pb.CutStepResult
	// gaps holds those of positions for which no answer has named a leader.
	positions, gaps *position.Set
}

// prepare returns the answers of nodeIDs, and fails the cuts for which a pause would be in vain.
//
// A large cluster almost always has a split or a transfer in progress. The first round delays new ones, so the later
// rounds, which ask only the replicas of those partitions, find them finished.
func (a *attempt) prepare(ctx context.Context, nodeIDs []uint64) []*pb.CutStepResult {
	p := &preparation{routing: a.routing, results: map[uint64]*pb.CutStepResult{}, positions: a.listRemaining(), gaps: a.listRemaining()}
	p.step = &pb.CutStep{Kind: pb.CutStep_KIND_PREPARE, Leases: a.leases, Intervals: pb.EncodeSet(p.positions), IsShared: a.isShared}
	p.runRound(ctx, nodeIDs)
	answers, _ := p.listAnswers()
	a.routing.recordPreparation(nodeIDs, answers)
	a.checkLimits(answers)
	for _, interval := range a.listRemaining().Complement(position.All()).Intervals() {
		p.gaps.Remove(interval)
	}
	deadline, isRepeated := time.Now().Add(leaderTimeout), !p.gaps.IsEmpty()
	for interval := firstLeaderPollInterval; !p.gaps.IsEmpty() && time.Now().Before(deadline); interval = min(2*interval, maxLeaderPollInterval) {
		if wakeup.Sleep(ctx, interval) != nil {
			break
		}
		p.runRound(ctx, p.listReplicasOfGaps())
	}
	answers, failure := p.listAnswers()
	if isRepeated { // A node that has closed a gap may since have failed, or have ceased to lead.
		p.gaps = findCovered(answers, (*pb.CutStepResult).GetIntervals, 1).Complement(position.All())
	}
	a.failUncovered(p.gaps.Complement(position.All()), "has no leader, or is changing its leader or its bounds", failure)
	return answers
}

// runRound waits for a slow node only if the directory says that the cuts need it.
func (p *preparation) runRound(ctx context.Context, nodeIDs []uint64) {
	addedCount := 0
	addResults := func(results []*pb.CutStepResult) {
		for _, result := range results[addedCount:] {
			p.results[result.NodeId] = result
		}
		for _, interval := range findCovered(results[addedCount:], (*pb.CutStepResult).GetIntervals, 1).Intervals() {
			p.gaps.Remove(interval)
		}
		addedCount = len(results)
	}
	addResults(p.routing.runUntil(ctx, p.step, nodeIDs, stepTimeout, func(results []*pb.CutStepResult) bool {
		addResults(results)
		return !p.needsAnyNode(omitNodes(nodeIDs, results))
	}))
}

// needsAnyNode reports whether one of missingNodeIDs leads a gap, or has a replica without which a partition lacks pins.
// A replica that applies the cut's entry before its node has the lease keeps no pin.
func (p *preparation) needsAnyNode(missingNodeIDs []uint64) bool {
	if slices.ContainsFunc(p.listRoutes(p.gaps), func(route *pb.Route) bool { return slices.Contains(missingNodeIDs, route.LeaderNodeId) }) {
		return true
	}
	return slices.ContainsFunc(p.listRoutes(p.positions), func(route *pb.Route) bool {
		answerCount, isAnyMissing := 0, false
		for _, member := range route.Partition.Members {
			if result := p.results[member.NodeId]; result != nil && result.Failure == "" && member.Role != pb.Role_ROLE_LEARNER {
				answerCount++
			}
			isAnyMissing = isAnyMissing || slices.Contains(missingNodeIDs, member.NodeId)
		}
		return isAnyMissing && answerCount < countRequiredPins(route)
	})
}

func (p *preparation) listAnswers() (answers []*pb.CutStepResult, failure string) {
	return separateFailures(slices.SortedFunc(maps.Values(p.results), func(a, b *pb.CutStepResult) int { return cmp.Compare(a.NodeId, b.NodeId) }))
}

func (p *preparation) listRoutes(positions *position.Set) (routes []*pb.Route) {
	for _, interval := range positions.Intervals() {
		routes = append(routes, p.routing.router.Table.FindRoutes(interval)...)
	}
	return routes
}

// listReplicasOfGaps omits the nodes that are down, or have failed to answer.
func (p *preparation) listReplicasOfGaps() (nodeIDs []uint64) {
	for _, route := range p.listRoutes(p.gaps) {
		for _, member := range route.Partition.Members {
			if p.results[member.NodeId].GetFailure() == "" {
				nodeIDs = append(nodeIDs, member.NodeId)
			}
		}
	}
	slices.Sort(nodeIDs)
	return p.routing.omitDownNodes(slices.Compact(nodeIDs))
}

// checkLimits fails the cuts for which the nodes lack room, or whose pause is not due.
func (a *attempt) checkLimits(nodes []*pb.CutStepResult) {
	for _, isShort := range []bool{true, false} {
		a.checkRoom(nodes, isShort)
	}
	a.failSelected(func(cut *attemptedCut) error {
		delaying := selectResults(nodes, func(node *pb.CutStepResult) bool {
			return node.PauseDelayMs > 0 && hasOverlap(node.Intervals, position.NewSet(cut.interval))
		})
		if len(delaying) == 0 {
			return nil
		}
		last := slices.MaxFunc(delaying, func(a, b *pb.CutStepResult) int { return cmp.Compare(a.PauseDelayMs, b.PauseDelayMs) })
		delay := time.Duration(last.PauseDelayMs) * time.Millisecond
		return pb.NewOverloadError(delay, "node %d has spent its share of time in pauses, and admits the next in %v", last.NodeId, delay)
	})
}

// checkRoom fails a cut if as many replicas of a position lack room as it requires pins: two of three, or three of five.
// One suffices for a shared cut, because its failure frees the room.
func (a *attempt) checkRoom(nodes []*pb.CutStepResult, isShort bool) {
	getRefusal := (*pb.CutStepResult).GetLongRefusal
	if isShort {
		getRefusal = (*pb.CutStepResult).GetShortRefusal
	}
	refusing := selectResults(nodes, func(node *pb.CutStepResult) bool { return getRefusal(node) != "" })
	refused := a.pinCounts.findCovered(refusing, (*pb.CutStepResult).GetRefusedIntervals)
	if a.isShared {
		refused = findCovered(refusing, (*pb.CutStepResult).GetRefusedIntervals, 1)
	}
	a.failSelected(func(cut *attemptedCut) error {
		if cut.record.IsShort != isShort || !refused.Overlaps(cut.interval) {
			return nil
		}
		index := slices.IndexFunc(refusing, func(node *pb.CutStepResult) bool {
			return hasOverlap(node.RefusedIntervals, position.NewSet(cut.interval))
		})
		return pb.NewCutError(pb.CutFailure_CUT_FAILURE_NO_ROOM, "%s", getRefusal(refusing[index]))
	})
}

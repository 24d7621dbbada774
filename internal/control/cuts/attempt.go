package cuts

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// stepTimeout bounds each step during which no write waits.
	stepTimeout = time.Second
	// A node that lacks a pin answers after firstPinTimeout, which admits a standby's delay, and then after twice as long each time.
	firstPinTimeout = 300 * time.Millisecond
	pinRoundCount   = 4
)

func (c *Coordinator) runAttempts(ctx context.Context) error {
	pauser := &pauser{}
	for {
		select {
		case <-c.attemptSignal:
		case <-ctx.Done():
			return ctx.Err()
		}
		if a := c.startAttempt(); len(a.cuts) > 0 {
			a.run(ctx, pauser)
			c.finishAttempt(a)
			_ = wakeup.Sleep(ctx, time.Until(a.nextHoldTime)) // The loop checks the context.
		}
	}
}

// attempt makes the cuts of the requests that have waited, with one pause.
type attempt struct {
	routing *routing
	pauseID uint64
	// isShared holds for all cuts or none, since the nodes limit the pauses and pins of each kind separately.
	isShared       bool
	leases         *pb.CutLeases
	pinCounts      *pinCounts
	cuts           []*attemptedCut
	decisionTime   time.Time
	longestPauseUs int64
	// Before nextHoldTime, the nodes would not delay their splits and transfers for another attempt.
	nextHoldTime time.Time
}

type attemptedCut struct {
	record   *pb.Cut
	interval position.Interval
	requests []*request
	err      error
}

// startAttempt takes the waiting requests of the first one's kind. Every write that was acknowledged before one of them precedes the pause.
func (c *Coordinator) startAttempt() *attempt {
	a := &attempt{routing: c.fanOut.newRouting(), pauseID: rand.Uint64() | 1}
	a.pinCounts = newPinCounts(c.config.Router.Table.FindRoutes(position.All()), len(c.fanOut.listMemberIDs()))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	waiting := c.waiting
	c.waiting, a.isShared = nil, len(waiting) > 0 && waiting[0].isShared()
	for _, r := range waiting {
		if r.isShared() != a.isShared {
			c.waiting = append(c.waiting, r)
			c.attemptSignal.Notify()
			continue
		}
		if existing := c.findExistingLocked(r); existing != nil || r.ctx.Err() != nil {
			r.finish(existing, r.ctx.Err())
			continue
		}
		index := slices.IndexFunc(a.cuts, func(cut *attemptedCut) bool { return a.isShared && cut.interval == r.interval })
		if index < 0 {
			record := &pb.Cut{
				Id: rand.Uint64() | 1, PauseId: a.pauseID, RequestId: r.RequestId, Range: r.Range, IsShort: r.IsShort || r.isShared(), IsShared: r.isShared(),
				ExpiryTimeMs: c.getTimeMsLocked() + attemptLeaseDuration.Milliseconds(),
			}
			index, a.cuts, c.attempted = len(a.cuts), append(a.cuts, &attemptedCut{record: record, interval: r.interval}), append(c.attempted, record)
		}
		a.cuts[index].requests = append(a.cuts[index].requests, r)
	}
	a.leases = c.buildLeasesLocked()
	return a
}

func (c *Coordinator) finishAttempt(a *attempt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	timeMs := c.dateDecisionLocked(a.decisionTime)
	for _, cut := range a.cuts {
		var record *pb.Cut
		if cut.err == nil {
			record = proto.CloneOf(cut.record)
			record.TimeMs, record.LongestPauseUs = timeMs, a.longestPauseUs
			record.ExpiryTimeMs = c.computeExpiryLocked(record, slices.MaxFunc(cut.requests, func(a, b *request) int { return cmp.Compare(a.TtlMs, b.TtlMs) }).TtlMs)
			c.addLocked(record)
		} else {
			c.config.Logger.Debug("an attempt to make a cut failed", "error", cut.err)
		}
		for _, r := range cut.requests {
			r.changes = c.uncommitted
			r.finish(record, cut.err)
		}
	}
	c.attempted = nil
	if a.isShared && slices.ContainsFunc(a.cuts, func(cut *attemptedCut) bool { return pb.GetCutFailure(cut.err) == pb.CutFailure_CUT_FAILURE_NO_ROOM }) {
		c.evictSharedLocked() // The client's retry then has room.
	}
	if !a.decisionTime.IsZero() { // Otherwise no node has a pin.
		c.uncommitted.changesLeases = true
		c.commitSignal.Notify()
	}
}

// run sets the error of each cut that it does not make.
func (a *attempt) run(ctx context.Context, pauser *pauser) {
	startTime, nodeIDs := time.Now(), a.routing.omitDownNodes(a.routing.listMemberIDs())
	nodes := a.prepare(ctx, nodeIDs)
	nodeIDs = omitNodes(nodeIDs, selectResults(nodes, func(node *pb.CutStepResult) bool { return node.ReplicaCount == 0 }))
	logged := a.logCuts(ctx, pauser, nodes)
	// This ends a failed pause, and the hold of each node that was not resumed.
	abort := &pb.CutStep{Kind: pb.CutStep_KIND_ABORT, PauseId: a.pauseID}
	a.routing.runUntil(ctx, abort, omitNodes(nodeIDs, logged), stepTimeout, func([]*pb.CutStepResult) bool { return true })
	a.nextHoldTime = time.Now().Add(time.Since(startTime))
	a.waitForPins(ctx, nodeIDs)
}

// logCuts returns the results of the nodes that it has resumed.
func (a *attempt) logCuts(ctx context.Context, pauser *pauser, nodes []*pb.CutStepResult) []*pb.CutStepResult {
	remaining := a.listRemaining()
	if remaining.IsEmpty() {
		return nil
	}
	leaders := selectResults(nodes, func(node *pb.CutStepResult) bool { return hasOverlap(node.Intervals, remaining) })
	logged, err := pauser.run(ctx, pause{routing: a.routing, id: a.pauseID, positions: remaining, isShared: a.isShared}, leaders, &a.decisionTime)
	if err != nil {
		a.failSelected(func(*attemptedCut) error { return err })
		return nil
	}
	for _, result := range logged {
		a.longestPauseUs = max(a.longestPauseUs, result.PauseUs)
	}
	// A node whose reply is missing may have logged the cut all the same.
	if answers, failure := separateFailures(logged); failure == "" {
		a.failUncovered(findCovered(answers, (*pb.CutStepResult).GetIntervals, 1), "changed its leader or its bounds during the pause", "")
	}
	return logged
}

func (a *attempt) waitForPins(ctx context.Context, nodeIDs []uint64) {
	remaining := a.listRemaining()
	for round := 1; !remaining.IsEmpty(); round++ {
		timeout := firstPinTimeout << (round - 1)
		step := &pb.CutStep{Kind: pb.CutStep_KIND_LIST_PINS, PauseId: a.pauseID, Intervals: pb.EncodeSet(remaining), PinTimeoutMs: uint32(timeout.Milliseconds())}
		var pinned *position.Set
		checkedCount := -1
		isComplete := func(results []*pb.CutStepResult) bool {
			if len(results) != checkedCount {
				pinned, checkedCount = a.pinCounts.findCovered(results, (*pb.CutStepResult).GetIntervals), len(results)
			}
			return !slices.ContainsFunc(remaining.Intervals(), func(i position.Interval) bool { return !pinned.Covers(i) })
		}
		results := a.routing.runUntil(ctx, step, nodeIDs, timeout+stepTimeout, isComplete)
		answers, failure := separateFailures(results)
		if isComplete(results) || round == pinRoundCount {
			a.failUncovered(pinned, "has too few pins", failure)
			return
		}
		nodeIDs = listNodeIDs(answers)
	}
}

// listRemaining returns the positions of the cuts that have not failed.
func (a *attempt) listRemaining() *position.Set {
	remaining := &position.Set{}
	for _, cut := range a.cuts {
		if cut.err == nil {
			remaining.Add(cut.interval)
		}
	}
	return remaining
}

func (a *attempt) failSelected(check func(*attemptedCut) error) {
	for _, cut := range a.cuts {
		if cut.err == nil {
			cut.err = check(cut)
		}
	}
}

// failUncovered names the first partition with problem, and nodeFailure unless that is "".
func (a *attempt) failUncovered(covered *position.Set, problem, nodeFailure string) {
	if nodeFailure != "" {
		problem += "; " + nodeFailure
	}
	a.failSelected(func(cut *attemptedCut) error {
		if covered.Covers(cut.interval) {
			return nil
		}
		gap := covered.Complement(cut.interval).Intervals()[0]
		return pb.NewCutError(pb.CutFailure_CUT_FAILURE_NOT_MADE, "partition %d %s", a.routing.router.Table.Locate(gap.Start).GetPartition().GetPartitionId(), problem)
	})
}

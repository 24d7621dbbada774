package cuts

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// stepTimeout bounds each step during which no write waits.
	stepTimeout = time.Second
	// A node that lacks a pin answers after firstPinTimeout, which admits a standby's delay, and then after twice as long each time.
	firstPinTimeout = 300 * time.Millisecond
	pinRoundCount   = 4
	// requiredPinCount nodes hold each position of a cut.
	requiredPinCount = 2
)

func (c *Coordinator) runAttempts(ctx context.Context) error {
	pauser := &pauser{fanOut: c.fanOut}
	for {
		select {
		case <-c.attemptSignal:
		case <-ctx.Done():
			return ctx.Err()
		}
		if a := c.startAttempt(); len(a.cuts) > 0 {
			a.run(ctx, pauser)
			c.finishAttempt(a)
		}
	}
}

// attempt makes the cuts of the requests that have waited, with one pause.
type attempt struct {
	fanOut  *fanOut
	pauseID uint64
	// isShared holds for all cuts or none, since the nodes limit the pauses and pins of each kind separately.
	isShared bool
	leases   *pb.CutLeases
	// pinCount is requiredPinCount, unless the cluster has fewer nodes.
	pinCount       int
	cuts           []*attemptedCut
	decisionTime   time.Time
	longestPauseUs int64
}

type attemptedCut struct {
	record   *pb.Cut
	interval position.Interval
	requests []*request
	err      error
}

// startAttempt takes the waiting requests of the first one's kind. Every write that was acknowledged before one of them precedes the pause.
func (c *Coordinator) startAttempt() *attempt {
	a := &attempt{fanOut: c.fanOut, pauseID: rand.Uint64() | 1, pinCount: min(requiredPinCount, len(c.fanOut.listMemberIDs()))}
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
				ExpiryTimeMs: time.Now().Add(attemptLeaseDuration).UnixMilli(),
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
	for _, cut := range a.cuts {
		var record *pb.Cut
		if cut.err == nil {
			record = proto.CloneOf(cut.record)
			record.TimeMs, record.LongestPauseUs = a.decisionTime.UnixMilli(), a.longestPauseUs
			record.ExpiryTimeMs = c.computeExpiry(record, slices.MaxFunc(cut.requests, func(a, b *request) int { return cmp.Compare(a.TtlMs, b.TtlMs) }).TtlMs)
			c.addLocked(record)
		} else {
			c.config.Logger.Debug("an attempt to make a cut failed", "error", cut.err)
		}
		for _, r := range cut.requests {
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
	prepare := &pb.CutStep{Kind: pb.CutStep_KIND_PREPARE, Leases: a.leases, Intervals: pb.EncodeSet(a.listRemaining()), IsShared: a.isShared}
	nodes, failure := separateFailures(a.fanOut.run(ctx, prepare, a.fanOut.omitDownNodes(a.fanOut.listMemberIDs()), stepTimeout))
	a.checkPreparation(nodes, failure)
	remaining := a.listRemaining()
	if remaining.IsEmpty() {
		return
	}
	leaders := selectResults(nodes, func(node *pb.CutStepResult) bool { return hasOverlap(node.Intervals, remaining) })
	logged, err := pauser.run(ctx, pause{id: a.pauseID, positions: remaining, isShared: a.isShared}, leaders, &a.decisionTime)
	if err != nil {
		a.failSelected(func(*attemptedCut) error { return err })
		return
	}
	for _, result := range logged {
		a.longestPauseUs = max(a.longestPauseUs, result.PauseUs)
	}
	// A node whose reply is missing may have logged the cut all the same.
	if answers, failure := separateFailures(logged); failure == "" {
		a.failUncovered(findCovered(answers, (*pb.CutStepResult).GetIntervals, 1), "changed its leader or its bounds during the pause", "")
	}
	a.waitForPins(ctx, listNodeIDs(selectResults(nodes, func(node *pb.CutStepResult) bool { return node.ReplicaCount > 0 })))
}

// checkPreparation fails the cuts for which a pause would be in vain, or is not due.
func (a *attempt) checkPreparation(nodes []*pb.CutStepResult, failure string) {
	a.failUncovered(findCovered(nodes, (*pb.CutStepResult).GetIntervals, 1), "has no leader, or is changing its leader or its bounds", failure)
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

// checkRoom fails a cut if two replicas of a position lack room, since the third could not outlast a failure.
// One suffices for a shared cut, because its failure frees the room.
func (a *attempt) checkRoom(nodes []*pb.CutStepResult, isShort bool) {
	getRefusal := (*pb.CutStepResult).GetLongRefusal
	if isShort {
		getRefusal = (*pb.CutStepResult).GetShortRefusal
	}
	refusing := selectResults(nodes, func(node *pb.CutStepResult) bool { return getRefusal(node) != "" })
	refusalCount := a.pinCount
	if a.isShared {
		refusalCount = 1
	}
	refused := findCovered(refusing, (*pb.CutStepResult).GetRefusedIntervals, refusalCount)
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

func (a *attempt) waitForPins(ctx context.Context, nodeIDs []uint64) {
	remaining := a.listRemaining()
	for round := 1; !remaining.IsEmpty(); round++ {
		timeout := firstPinTimeout << (round - 1)
		step := &pb.CutStep{Kind: pb.CutStep_KIND_LIST_PINS, PauseId: a.pauseID, Intervals: pb.EncodeSet(remaining), PinTimeoutMs: uint32(timeout.Milliseconds())}
		answers, failure := separateFailures(a.fanOut.run(ctx, step, nodeIDs, timeout+stepTimeout))
		pinned := findCovered(answers, (*pb.CutStepResult).GetIntervals, a.pinCount)
		if round == pinRoundCount || !slices.ContainsFunc(remaining.Intervals(), func(i position.Interval) bool { return !pinned.Covers(i) }) {
			a.failUncovered(pinned, fmt.Sprintf("has fewer than %d pins", a.pinCount), failure)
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
		return pb.NewCutError(pb.CutFailure_CUT_FAILURE_NOT_MADE, "partition %d %s", a.fanOut.router.Table.Locate(gap.Start).GetPartition().GetPartitionId(), problem)
	})
}

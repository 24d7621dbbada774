package kvclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/base/retry"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/internal/protocol/wire"
)

type requestKind int

const (
	kindWrite requestKind = iota
	kindGet
	kindPage
)

// maxPendingAttempts bounds the unanswered attempts of one request.
const maxPendingAttempts = pb.MaxReplicationFactor

// transferCheckInterval is how often an overdue exchange checks whether an attempt is still in transit.
const transferCheckInterval = 20 * time.Millisecond

var (
	// errMultiplePartitions ends an exchange whose keys no longer belong to one partition.
	errMultiplePartitions = errors.New("the keys of the request belong to several partitions")
	// errDeferred ends an exchange whose worker should try other work first.
	errDeferred = errors.New("the partition is unavailable")
)

// returnedRefusal ends the exchange of a write that has had no effect, so that its batcher can delay the next attempt.
type returnedRefusal struct{ cause error }

func (r *returnedRefusal) Error() string { return r.cause.Error() }

// retryState is the part of a call's history that outlives one exchange.
type retryState struct {
	deadline time.Time
	// callDeadline is that of a write. Without a lastSendTime, only deadline ends its retries.
	callDeadline callDeadline
	// returnsRefusal lets a refusal for overload end a write with a returnedRefusal.
	returnsRefusal bool
	backoff        retry.Backoff
	// lastErr is the most recent retryable failure.
	lastErr error
	// mayHaveEffect is set once an attempt has ended without proof that it had no effect.
	mayHaveEffect bool
	// lockedOrdinals and isGrantMissing are from the refusal that has ended a write.
	lockedOrdinals []uint32
	isGrantMissing bool
	// lockGeneration and grant are those of the Writer.
	lockGeneration uint64
	grant          *Grant
	// group, unless it is nil, has the other requests of the call.
	group *writeGroup
	// lastPartitionID is that of the last attempt under grant.
	lastPartitionID uint64
	// deferAfter, unless zero, is the time after which repeated failures give errDeferred.
	deferAfter time.Time
	// partRoute is the last route of a part of a divided write, or nil.
	partRoute *pb.Route
	// otherParts are the operations of that write which other parts send.
	otherParts []*operation
	// releaseWindow, if not nil, lets other large puts proceed. It may be called repeatedly.
	releaseWindow func()
}

func (c *Client) newRetryState() retryState { return retryState{deadline: time.Now().Add(c.timeout)} }

// getAttemptTimeout returns how long an attempt stays pending without input. Hedging, not this
// timeout, handles a silent node.
func (c *Client) getAttemptTimeout() time.Duration { return max(10*time.Second, c.timeout/3) }

// checkInterruption returns the error for a call that must end without an answer, or nil.
func (c *Client) checkInterruption(ctx context.Context, state *retryState) error {
	switch {
	case ctx.Err() != nil:
		return newInterruptedError(interruption.GetError(ctx), state.lastErr)
	case c.lifetime.Err() != nil:
		return context.Cause(c.lifetime)
	case time.Until(state.deadline) <= 0:
		return newInterruptedError(c.newTimeoutError(), state.lastErr)
	}
	return nil
}

// reply is a successful answer of a partition.
type reply interface{ GetWatermark() *pb.Watermark }

type attemptResult[Response any] struct {
	target   wire.Target
	response Response
	err      error
}

type pendingAttempt struct {
	target    wire.Target
	route     *pb.Route
	startTime time.Time
	// call is zero for a page.
	call       wire.StartedCall
	hedgeDelay time.Duration
}

// exchange delivers one request to one partition. It is the client's only retry layer.
//
// An unanswered attempt is not cancelled when another replica is asked, because its node may
// only be slow. The first success wins: reads have no effect, and writes are deduplicated.
type exchange[Response reply] struct {
	client *Client
	kind   requestKind
	state  *retryState
	// isLarge is true for a request that is costly to send twice.
	isLarge bool
	// isBulk is true for a bulk write.
	isBulk bool
	// locate returns the current route, which is nil if none is known, or errMultiplePartitions.
	locate func() (*pb.Route, error)
	// send starts one attempt, and calls done exactly once.
	send func(partitionID uint64, target wire.Target, done func(Response, error)) wire.StartedCall
	// page is nil unless kind is kindPage.
	page *pageFetch

	// watermark is that of the response that run has returned.
	watermark watermark.Watermark

	results chan attemptResult[Response]
	pending []pendingAttempt
	// failureCounts makes the attempts rotate over the replicas. Its key is a node ID.
	failureCounts map[uint64]int
	// awaitedNodeID is the node of the latest attempt while that attempt is unanswered.
	awaitedNodeID uint64
	// silentNodeID is the first node that has left an attempt unanswered, for its hedge delay or until its connection ended.
	silentNodeID uint64
	// refusingNodeIDs holds the nodes that refused a connection with a non-retryable error.
	refusingNodeIDs []uint64
	// unreachedNodeID is the first node to which an attempt got no connection.
	unreachedNodeID uint64
	// hasAvoidedLeader means that the latest attempt went to another node than the hinted leader.
	hasAvoidedLeader bool
	// hasLostAttempt means that an attempt has ended without a result since the last new route.
	hasLostAttempt bool
	// refusal ends a write once no attempt is pending; see endAfterPendingAttempts.
	refusal error
}

// run returns the first successful response.
func (e *exchange[Response]) run(ctx context.Context) (response Response, err error) {
	e.results = make(chan attemptResult[Response], maxPendingAttempts)
	defer func() { e.state.mayHaveEffect = e.state.mayHaveEffect || len(e.pending) > 0 }()
	delay, err := e.startAttempt(ctx)
	if err != nil {
		return response, err
	}
	timer := time.NewTimer(min(delay, time.Until(e.state.deadline)))
	defer timer.Stop()
	for transitTime := time.Duration(0); ; {
		select {
		case result := <-e.results:
			attempt := e.finishAttempt(result)
			if result.err == nil {
				e.watermark, result.err = decodeWatermark(result.response.GetWatermark(), attempt)
			}
			if result.err == nil {
				e.observeLeader(attempt)
				e.client.reloadIfRecoveryUndone(attempt.route.Partition, e.watermark.RecoveryEpoch)
				return result.response, nil
			}
			delay, err = e.handleFailure(attempt, result.err)
			if err == nil && delay == 0 {
				delay, err = e.startAttempt(ctx)
			}
		case <-timer.C:
			if extension := e.page.getTimerExtension(e.state.deadline, e.awaitedNodeID != 0); extension > 0 {
				timer.Reset(extension)
				continue
			}
			if index := slices.IndexFunc(e.pending, e.isInTransit); index >= 0 {
				if transitTime += transferCheckInterval; transitTime > minSlowTransferTime {
					e.client.transfers.recordProgress(e.pending[index])
				}
				timer.Reset(transferCheckInterval)
				continue
			}
			delay, err = e.startAttempt(ctx)
		case <-ctx.Done():
			if e.awaitedNodeID != 0 && e.client.health.recordAbandonedAttempt(e.awaitedNodeID) >= delay {
				e.handleSilentNode(e.awaitedNodeID)
			}
			err = e.client.checkInterruption(ctx, e.state)
		case <-e.client.lifetime.Done():
			err = context.Cause(e.client.lifetime)
		}
		if err != nil {
			return response, err
		}
		transitTime = 0
		timer.Reset(min(delay, time.Until(e.state.deadline)))
	}
}

// isInTransit reports whether the link may still be carrying attempt. A hedge would then only compete
// with it, and it outlasts the deadline, which limits the time without progress.
func (e *exchange[Response]) isInTransit(attempt pendingAttempt) bool {
	maxSilence := attempt.hedgeDelay
	if time.Until(e.state.deadline) <= 0 {
		maxSilence = min(wire.MaxSilence, e.client.timeout)
	}
	transferTime := attempt.call.CheckTransfer()
	return transferTime.After(attempt.startTime) && time.Since(transferTime) < maxSilence
}

// startAttempt sends the request to one more replica if it can, and returns the delay until the
// next attempt.
func (e *exchange[Response]) startAttempt(ctx context.Context) (time.Duration, error) {
	if e.refusal != nil {
		return 0, e.refusal // The deadline has passed.
	}
	c := e.client
	if e.isBulk && len(e.pending) > 0 && !e.hasLostAttempt && time.Until(e.state.deadline) <= 0 {
		e.state.restartTimeout(c) // The timeout of the pending attempt bounds this.
	}
	route, err := e.waitForRoute(ctx)
	if err != nil {
		return 0, err
	}
	if e.shouldDefer(route) {
		return 0, errDeferred
	}
	if e.awaitedNodeID != 0 {
		e.handleSilentNode(e.awaitedNodeID)
		e.silentNodeID, e.awaitedNodeID = cmp.Or(e.silentNodeID, e.awaitedNodeID), 0
	}
	candidates := e.appendCandidates(make([]candidate, 0, pb.MaxReplicationFactor+1), route)
	if len(candidates) == 0 || len(e.pending) == maxPendingAttempts {
		if len(e.pending) == 0 {
			e.state.lastErr = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no replica of partition %d has a known address", route.Partition.PartitionId)
			if route.Partition.IsAbandoned() {
				e.state.lastErr = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a recovery has abandoned partition %d, because no node had its records", route.Partition.PartitionId)
			}
		}
		return silentHedgeDelay, nil
	}
	target, delay := e.chooseReplica(candidates)
	results := e.results
	attempt := pendingAttempt{target: target, route: route, startTime: time.Now(), hedgeDelay: delay}
	e.awaitedNodeID, e.hasAvoidedLeader = target.NodeID, route.LeaderNodeId != 0 && route.LeaderNodeId != target.NodeID
	c.counters.requests.Add(1)
	attempt.call = e.send(route.Partition.PartitionId, target, func(response Response, err error) {
		results <- attemptResult[Response]{target: target, response: response, err: err}
	})
	e.pending = append(e.pending, attempt)
	return delay, nil
}

func (e *exchange[Response]) chooseReplica(candidates []candidate) (wire.Target, time.Duration) {
	if e.page != nil {
		return e.page.chooseReplica(candidates)
	}
	return e.client.health.chooseReplica(e.kind, e.isLarge, candidates)
}

func (e *exchange[Response]) handleSilentNode(nodeID uint64) {
	c := e.client
	for _, attempt := range e.pending {
		if attempt.target.NodeID == nodeID && attempt.call.IsLarge() {
			c.paths.requireLargeConnection(attempt.target)
		}
	}
	c.health.recordTimeout(nodeID)
	c.startPathProbe(nodeID)
	c.refreshDirectory()
}

func (e *exchange[Response]) waitForRoute(ctx context.Context) (*pb.Route, error) {
	if err := e.client.checkInterruption(ctx, e.state); err != nil {
		return nil, err
	}
	for {
		if route, err := e.locate(); route != nil || err != nil {
			return route, err
		}
		if err := e.client.waitForLookup(ctx, e.state); err != nil {
			return nil, err
		}
	}
}

// shouldDefer reports whether the replicas refuse the request and the worker's time for them is
// over. Slowness does not count: abandoning slow attempts would starve a saturated cluster.
func (e *exchange[Response]) shouldDefer(route *pb.Route) bool {
	if e.state.deferAfter.IsZero() || time.Now().Before(e.state.deferAfter) || len(e.failureCounts) <= route.Partition.CountToleratedFailures() {
		return false
	}
	isFirstOnNode := func(attempt pendingAttempt) bool { return e.failureCounts[attempt.target.NodeID] == 0 }
	return !slices.ContainsFunc(e.pending, isFirstOnNode) &&
		!pb.HasCode(e.state.lastErr, pb.Code_CODE_OVERLOADED) && !errors.Is(e.state.lastErr, os.ErrDeadlineExceeded)
}

// appendCandidates appends the voters of route that have no pending attempt on their current path.
func (e *exchange[Response]) appendCandidates(candidates []candidate, route *pb.Route) []candidate {
	for _, member := range route.Partition.Members {
		isLeader := member.NodeId == route.LeaderNodeId
		if member.Role == pb.Role_ROLE_LEARNER && !isLeader {
			continue
		}
		node := e.client.table.GetNode(member.NodeId)
		if node == nil {
			e.client.startLookup()
			continue
		}
		target := e.client.getTarget(node)
		if e.findPending(target) < 0 {
			candidates = append(candidates, candidate{node: node, target: target, isLeader: isLeader, failureCount: e.failureCounts[node.Id]})
		}
	}
	return candidates
}

func (e *exchange[Response]) findPending(target wire.Target) int {
	return slices.IndexFunc(e.pending, func(attempt pendingAttempt) bool { return attempt.target == target })
}

func (e *exchange[Response]) finishAttempt(result attemptResult[Response]) pendingAttempt {
	index := e.findPending(result.target)
	attempt := e.pending[index]
	e.pending = slices.Delete(e.pending, index, index+1)
	if e.awaitedNodeID == attempt.target.NodeID {
		e.awaitedNodeID = 0
	}
	// The failure of an earlier path says nothing about the current one.
	if e.client.paths.getPath(attempt.target.NodeID).proxyAddress == attempt.target.ProxyAddress {
		e.client.health.recordResult(attempt.target.NodeID, e.kind, time.Since(attempt.startTime), result.err)
	}
	if wire.IsNotSent(result.err) && pb.HasCode(result.err, pb.Code_CODE_UNAVAILABLE) && (attempt.call.IsLarge() || e.kind == kindPage) {
		e.client.paths.requireLargeConnection(attempt.target)
	}
	return attempt
}

// observeLeader follows a success. Only a leader applies a write, so a node other than the hinted
// leader has led in a later term. No redirect or directory may say so.
func (e *exchange[Response]) observeLeader(attempt pendingAttempt) {
	route, nodeID := attempt.route, attempt.target.NodeID
	if e.kind == kindWrite && route.LeaderNodeId != 0 && route.LeaderNodeId != nodeID {
		e.client.table.MergeRoutes([]*pb.Route{{Partition: route.Partition, LeaderNodeId: nodeID, Term: route.Term + 1}})
	}
}

// handleFailure returns the delay until the next attempt, or the error that ends the exchange.
func (e *exchange[Response]) handleFailure(attempt pendingAttempt, err error) (time.Duration, error) {
	c, coded := e.client, pb.ToError(err)
	// The next attempt follows from this failure, and so says nothing about an awaited node.
	e.awaitedNodeID = 0
	if (coded.Code == pb.Code_CODE_UNAVAILABLE || coded.Code == pb.Code_CODE_INTERNAL) && !wire.IsNotSent(err) {
		e.state.mayHaveEffect, e.hasLostAttempt, e.silentNodeID = true, true, cmp.Or(e.silentNodeID, attempt.target.NodeID)
	}
	if e.refusal != nil {
		return e.endAfterPendingAttempts(e.refusal)
	}
	if prefix := fmt.Sprintf("partition %d on node %d: ", attempt.route.Partition.PartitionId, attempt.target.NodeID); !strings.HasPrefix(err.Error(), prefix) {
		err = fmt.Errorf("%s%w", prefix, err)
	}
	if coded.Code == pb.Code_CODE_REQUEST_EXPIRED {
		return e.endAfterPendingAttempts(err)
	}
	if !coded.IsRetryable() && !e.isFaultOfOneNode(attempt, err) {
		e.state.lockedOrdinals, e.state.isGrantMissing = coded.LockedOrdinals, coded.IsGrantMissing
		return e.endAfterPendingAttempts(classifyError(err))
	}
	if !coded.IsRetryable() && wire.IsNotSent(err) {
		err = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", err)
	}
	e.state.lastErr = err
	if coded.Code == pb.Code_CODE_NOT_OWNER || coded.Code == pb.Code_CODE_NOT_LEADER {
		c.counters.redirects.Add(1)
	}
	isRefusal := coded.Code == pb.Code_CODE_OVERLOADED || coded.Code == pb.Code_CODE_DISK_FULL
	if e.kind != kindWrite || !isRefusal {
		e.countFailure(attempt.target.NodeID)
	}
	c.table.MergeRoutes(coded.Routes)
	e.probeNeededPaths(attempt, err)
	hasNewRoute, locateErr := e.checkForNewRoute(attempt.route)
	if hasNewRoute && coded.Code == pb.Code_CODE_UNAVAILABLE && time.Since(attempt.startTime) >= attempt.hedgeDelay {
		c.health.recordTimeout(attempt.target.NodeID) // A new term of the same leader does not end its silence.
	}
	if hasNewRoute || locateErr != nil {
		if e.hasLostAttempt = false; e.isBulk {
			e.state.restartTimeout(c)
		}
		return 0, locateErr
	}
	if e.kind != kindWrite {
		c.health.recordReadFailure(attempt.target.NodeID, err)
	}
	if !isRefusal && e.state.releaseWindow != nil {
		e.state.releaseWindow()
	}
	if !isRefusal {
		c.refreshDirectory()
		isUsable := func(member *pb.Member) bool { return c.isUsable(c.table.GetNode(member.NodeId)) }
		if used := attempt.route.Partition; c.reloads.recordFailure(used, err, wire.IsNotSent(err) && !slices.ContainsFunc(used.Members, isUsable)) {
			go c.reloadDirectory()
		}
	}
	if e.kind == kindWrite && isCongestionRefusal(err) {
		if e.isBulk {
			e.state.restartTimeout(c)
		}
		if !e.state.mayHaveEffect {
			return e.handleOverload(err)
		}
	}
	// Another replica holds the write until it knows the next leader.
	isTolerated := len(e.failureCounts) <= attempt.route.Partition.CountToleratedFailures() && e.failureCounts[attempt.target.NodeID] == 1
	if e.kind == kindWrite && coded.Code == pb.Code_CODE_UNAVAILABLE && len(coded.Routes) == 0 && isTolerated {
		return 0, nil
	}
	return e.getRetryDelay(err), nil
}

// isCongestionRefusal is false for a refusal without a delay, as for an unusable symbol table, which says nothing about the load.
func isCongestionRefusal(err error) bool {
	coded := pb.ToError(err)
	return coded.Code == pb.Code_CODE_OVERLOADED && coded.RetryAfterMs > 0
}

// handleOverload returns the results of handleFailure for the refusal of a write that has had no effect so far.
func (e *exchange[Response]) handleOverload(refusal error) (time.Duration, error) {
	if e.state.returnsRefusal && len(e.pending) == 0 {
		return 0, &returnedRefusal{refusal}
	}
	delay, lastSendTime := e.getRetryDelay(refusal), e.state.callDeadline.lastSendTime
	if !lastSendTime.IsZero() && delay > time.Until(lastSendTime) {
		return e.endAfterPendingAttempts(newInterruptedError(errTooLate, refusal))
	}
	return delay, nil
}

// endAfterPendingAttempts returns the results of handleFailure for refusal. A partition does not remember a refused
// write, so a pending attempt may still apply, and only its answer makes the outcome known. After ErrHeld, fenceHeld does.
func (e *exchange[Response]) endAfterPendingAttempts(refusal error) (time.Duration, error) {
	remaining := time.Until(e.state.deadline)
	if e.kind != kindWrite || e.state.mayHaveEffect || e.state.isGrantMissing || len(e.pending) == 0 || remaining <= 0 || errors.Is(refusal, ErrHeld) {
		return 0, refusal
	}
	e.refusal = refusal
	return remaining, nil
}

// getRetryDelay returns the backoff after err. A write without effect so far is not retried in the last
// 1% of its timeout, because an attempt that is pending at the deadline makes its outcome unknown.
func (e *exchange[Response]) getRetryDelay(err error) time.Duration {
	delay, remaining := e.state.backoff.NextDelay(e.client.budget, err), time.Until(e.state.deadline)
	if e.kind == kindWrite && !e.state.mayHaveEffect && remaining-delay < e.client.timeout/100 {
		return max(delay, remaining)
	}
	return delay
}

// countFailure also raises the count of nodeID to the largest. A node that was silent during an outage
// would otherwise get every attempt until it had failed as often as the leader, which kept refusing.
func (e *exchange[Response]) countFailure(nodeID uint64) {
	if e.failureCounts == nil {
		e.failureCounts = map[uint64]int{}
	}
	count := e.failureCounts[nodeID] + 1
	for _, otherCount := range e.failureCounts {
		count = max(count, otherCount)
	}
	e.failureCounts[nodeID] = count
}

// isFaultOfOneNode reports whether another replica can succeed after the non-retryable err. A refused
// connection counts until more nodes refuse than the partition may lose, because a process of another cluster can take the
// address of a dead node.
func (e *exchange[Response]) isFaultOfOneNode(attempt pendingAttempt, err error) bool {
	if !wire.IsNotSent(err) {
		return pb.ToError(err).Code == pb.Code_CODE_INTERNAL
	}
	if !slices.Contains(e.refusingNodeIDs, attempt.target.NodeID) {
		e.refusingNodeIDs = append(e.refusingNodeIDs, attempt.target.NodeID)
	}
	return len(e.refusingNodeIDs) <= attempt.route.Partition.CountToleratedFailures()
}

// checkForNewRoute reports whether any worker has learned a newer descriptor or another leader
// since used was read. Only then is a retry free of backoff.
func (e *exchange[Response]) checkForNewRoute(used *pb.Route) (bool, error) {
	current, err := e.locate()
	if current == nil {
		return false, err
	}
	hasNewLeader := current.LeaderNodeId != 0 && (current.LeaderNodeId != used.LeaderNodeId || current.Term != used.Term)
	if hasNewLeader {
		e.client.health.resetNode(current.LeaderNodeId)
	}
	if !hasNewLeader && current.Partition == used.Partition {
		return false, nil
	}
	delete(e.failureCounts, current.LeaderNodeId)
	return true, nil
}

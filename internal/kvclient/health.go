package kvclient

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/retry"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

const (
	// unreachablePeriod outlasts an election, so that a write spends no attempt on a crashed leader.
	unreachablePeriod = time.Second
	// healthSampleLifetime is how long silence, a failed read or a page latency counts against a node.
	healthSampleLifetime = 3 * time.Second

	// hedgeDelay is how long an attempt may go unanswered before another replica is asked too.
	hedgeDelay = time.Second
	// silentHedgeDelay replaces hedgeDelay for a node that has just left an attempt unanswered. For one
	// that has just answered, it is added to that latency, unless the request is large.
	silentHedgeDelay = 250 * time.Millisecond
	// A node that has recently taken minCongestionDelay for a write gets all of hedgeDelay for the next ones.
	minCongestionDelay = 150 * time.Millisecond
)

// nodeState is what recent attempts showed about one node.
type nodeState struct {
	// isDisconnected is set if the last attempt that ended got no connection or no answer.
	isDisconnected   bool
	lastResultTime   time.Time
	unreachableUntil time.Time
	silentUntil      time.Time
	// isReconnecting is set while the node is in the reconnectQueue, and has not answered since it entered.
	isReconnecting bool
	// firstAbandonTime is when a caller first left an attempt unanswered since the last success, or zero.
	firstAbandonTime time.Time
	// refusesReadsUntil keeps each later page from paying for the same refusal.
	refusesReadsUntil time.Time
	// callLatency is that of the last write or get, which ended at callTime.
	callLatency time.Duration
	callTime    time.Time
	// congestedUntil follows a slow write, or a refusal for overload.
	congestedUntil time.Time
}

// nodeHealth ranks the replicas of a partition. It affects speed only.
type nodeHealth struct {
	mu    sync.Mutex
	nodes map[uint64]nodeState
}

// recordResult notes how an attempt of kind on nodeID ended, after latency.
func (h *nodeHealth) recordResult(nodeID uint64, kind requestKind, latency time.Duration, err error) {
	now := time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	state := h.nodes[nodeID]
	state.lastResultTime = now
	state.isDisconnected = (wire.IsNotSent(err) && !pb.HasCode(err, pb.Code_CODE_OVERLOADED)) || errors.Is(err, os.ErrDeadlineExceeded)
	switch {
	case err == nil:
		state.unreachableUntil, state.silentUntil, state.firstAbandonTime = time.Time{}, time.Time{}, time.Time{}
		state.isReconnecting = false
		if kind != kindPage {
			state.callLatency, state.callTime = latency, now
		}
	case wire.IsNotSent(err):
		state.unreachableUntil = now.Add(unreachablePeriod)
	}
	if kind == kindWrite && ((err == nil && latency >= minCongestionDelay) || (err != nil && isCongestionRefusal(err))) {
		state.congestedUntil = now.Add(healthSampleLifetime)
	}
	h.nodes[nodeID] = state
}

// recordTimeout notes that nodeID has left an attempt unanswered for its hedge delay.
func (h *nodeHealth) recordTimeout(nodeID uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	state := h.nodes[nodeID]
	state.silentUntil = time.Now().Add(healthSampleLifetime)
	h.nodes[nodeID] = state
}

// recordAbandonedAttempt returns for how long the callers of nodeID have been leaving without an answer.
func (h *nodeHealth) recordAbandonedAttempt(nodeID uint64) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	state := h.nodes[nodeID]
	state.firstAbandonTime = cmp.Or(state.firstAbandonTime, time.Now())
	h.nodes[nodeID] = state
	return time.Since(state.firstAbandonTime)
}

// recordReadFailure notes that nodeID failed a read with err and supplied no better route.
func (h *nodeHealth) recordReadFailure(nodeID uint64, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	state := h.nodes[nodeID]
	state.refusesReadsUntil = time.Now().Add(healthSampleLifetime)
	if pb.HasCode(err, pb.Code_CODE_OVERLOADED) {
		// The client sleeps for the requested delay first.
		state.refusesReadsUntil = time.Now().Add(4 * retry.GetRequestedDelay(err))
	}
	h.nodes[nodeID] = state
}

// resetNode forgets the failures of nodeID, which has just become a leader or got another path.
func (h *nodeHealth) resetNode(nodeID uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.nodes, nodeID)
}

// candidate is a replica that the next attempt can go to.
type candidate struct {
	node     *pb.NodeRecord
	target   wire.Target
	isLeader bool
	// failureCount counts the failures of this request on the node.
	failureCount int
	// isSlow is set only for a page, by pageHealth.markSlow.
	isSlow bool
}

// chooseReplica returns the best of candidates, and how long to wait for its answer alone.
// Every client prefers the leader, so that one replica of each partition fills its cache.
func (h *nodeHealth) chooseReplica(kind requestKind, isLarge bool, candidates []candidate) (wire.Target, time.Duration) {
	now := time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	// A node whose connection has ended has usually lost its leaderships, which another replica can say without a handshake.
	isFirstAttempt := !slices.ContainsFunc(candidates, func(c candidate) bool { return c.failureCount > 0 })
	computeRank := func(c candidate) [4]int {
		state := h.nodes[c.node.Id]
		// Only the leader can serve a write, however slow it is.
		hasFailed := now.Before(state.silentUntil) || now.Before(state.refusesReadsUntil)
		isDegraded := kind != kindWrite && (c.node.IsDown || hasFailed || c.target.ProxyAddress != "")
		isDegraded = isDegraded || (isFirstAttempt && state.isReconnecting && c.target.ProxyAddress == "")
		return [4]int{toInt(now.Before(state.unreachableUntil)), c.failureCount, toInt(isDegraded || c.isSlow), toInt(!c.isLeader)}
	}
	chosen := slices.MinFunc(candidates, func(a, b candidate) int {
		rankA, rankB := computeRank(a), computeRank(b)
		return slices.Compare(rankA[:], rankB[:])
	}).target
	switch {
	case kind == kindWrite && now.Before(h.nodes[chosen.NodeID].congestedUntil):
		// A follower could only redirect the write, and under overload every write would be sent twice.
		return chosen, hedgeDelay
	case now.Before(h.nodes[chosen.NodeID].silentUntil):
		return chosen, silentHedgeDelay
	case !isLarge && now.Sub(h.nodes[chosen.NodeID].callTime) < healthSampleLifetime:
		return chosen, min(silentHedgeDelay+h.nodes[chosen.NodeID].callLatency, hedgeDelay)
	}
	return chosen, hedgeDelay
}

func toInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// isResponsive reports whether nodeID has answered its recent attempts.
func (h *nodeHealth) isResponsive(nodeID uint64) bool {
	now := time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	state := h.nodes[nodeID]
	return !now.Before(state.unreachableUntil) && !now.Before(state.silentUntil) && !now.Before(state.refusesReadsUntil)
}

// LacksQuorum is mayLackQuorumSince without the disconnections that are older than Timeout, whose nodes may be back.
func (c *Client) LacksQuorum(p position.Position) bool {
	return c.mayLackQuorumSince(p, time.Now().Add(-c.timeout))
}

// mayLackQuorumSince reports whether too many voters of the partition of p are down, or have been found disconnected since minResultTime.
func (c *Client) mayLackQuorumSince(p position.Position, minResultTime time.Time) bool {
	route := c.table.Locate(p)
	c.health.mu.Lock()
	defer c.health.mu.Unlock()
	return route != nil && !route.Partition.HasQuorum(func(member *pb.Member) bool {
		state := c.health.nodes[member.NodeId]
		return (!state.isDisconnected || state.lastResultTime.Before(minResultTime)) && !c.table.GetNode(member.NodeId).GetIsDown()
	})
}

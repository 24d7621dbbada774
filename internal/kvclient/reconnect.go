package kvclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// A client dials one unreachable node in each interval of 1 to 2 times minReconnectInterval. That is well within
	// the time for which a node that has returned gets no leadership.
	minReconnectInterval = 750 * time.Millisecond
	// reconnectSpacing follows a successful dial instead, so that a zone of 200 nodes takes seconds.
	reconnectSpacing = 5 * time.Millisecond
	// It gives a node up after maxReconnectDuration, and all nodes after maxReconnectIdleTime without a request.
	maxReconnectDuration = 15 * time.Minute
	maxReconnectIdleTime = 10 * time.Second
)

// reconnectQueue holds the nodes that the client has lost or failed to connect to. The first writes to a node that has
// returned would otherwise wait for the handshakes of all its clients.
type reconnectQueue struct {
	mu sync.Mutex
	// nodes is in the order of the next dials. A goroutine runs while it is not empty.
	nodes []unreachedNode
}

type unreachedNode struct {
	id          uint64
	failureTime time.Time
}

// startReconnecting connects to nodeID in the background, once it is reachable.
func (c *Client) startReconnecting(nodeID uint64) {
	if nodeID == 0 {
		return
	}
	c.health.setReconnecting(nodeID, true)
	q := &c.reconnects
	q.mu.Lock()
	defer q.mu.Unlock()
	if slices.ContainsFunc(q.nodes, func(node unreachedNode) bool { return node.id == nodeID }) {
		return
	}
	if q.nodes = append(q.nodes, unreachedNode{nodeID, time.Now()}); len(q.nodes) == 1 {
		go c.runReconnects(q.nodes[0])
	}
}

func (c *Client) runReconnects(node unreachedNode) {
	requestCount, requestTime := c.counters.requests.Load(), time.Now()
	for hasNext, isKept := true, true; hasNext; {
		delay := reconnectSpacing
		if isKept {
			delay = minReconnectInterval + rand.N(minReconnectInterval)
		}
		if wakeup.Sleep(c.lifetime, delay) != nil {
			return
		}
		if count := c.counters.requests.Load(); count != requestCount {
			requestCount, requestTime = count, time.Now()
		}
		isNeeded := time.Since(requestTime) < maxReconnectIdleTime && time.Since(node.failureTime) < maxReconnectDuration
		isKept = isNeeded && c.isStillUnreachable(node.id)
		c.health.setReconnecting(node.id, isKept)
		node, hasNext = c.reconnects.advance(isKept)
	}
}

// isStillUnreachable opens the pooled connection to nodeID, unless that node has left or has a proxy. If another node
// has its address, as after the replacement of a disk, it connects to that one, which is about to take over the replicas.
func (c *Client) isStillUnreachable(nodeID uint64) bool {
	record := c.table.GetNode(nodeID)
	if record == nil || !record.IsActive() || c.paths.getPath(nodeID).proxyAddress != "" {
		return false
	}
	ctx, cancel := context.WithTimeout(c.lifetime, wire.DialTimeout)
	defer cancel()
	err := c.calls.Probe(ctx, wire.Target{Address: record.Address, NodeID: nodeID}, false)
	if successorID, _ := wire.ParseUnexpectedNodeID(err); successorID != 0 {
		successor := wire.Target{Address: record.Address, NodeID: successorID}
		if err = c.calls.Probe(ctx, successor, false); err == nil && c.table.GetNode(successorID) == nil {
			_ = c.fetchDirectory(c.calls, []wire.Target{successor}, nil) // Otherwise the first redirect to it starts a lookup.
		}
	}
	return pb.HasCode(err, pb.Code_CODE_UNAVAILABLE) || pb.HasCode(err, pb.Code_CODE_OVERLOADED)
}

// advance removes the first node, or moves it to the end if isKept. It returns the next.
func (q *reconnectQueue) advance(isKept bool) (next unreachedNode, hasNext bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if isKept {
		q.nodes = append(q.nodes, q.nodes[0])
	}
	if q.nodes = q.nodes[1:]; len(q.nodes) == 0 {
		return next, false
	}
	return q.nodes[0], true
}

// probeNeededPaths follows the failure of attempt with err. After the first failed dial of a request it starts no probe: the node
// has usually crashed, and all its clients would open tunnels through the nodes that are taking its work over.
func (e *exchange[Response]) probeNeededPaths(attempt pendingAttempt, err error) {
	c, earlierID := e.client, e.unreachedNodeID
	if wire.IsNotSent(err) && pb.HasCode(err, pb.Code_CODE_UNAVAILABLE) {
		c.startReconnecting(attempt.target.NodeID)
		if earlierID == 0 && attempt.target.ProxyAddress == "" {
			e.unreachedNodeID = attempt.target.NodeID
			return
		}
		c.startPathProbe(attempt.target.NodeID)
	}
	if route, _ := e.locate(); pb.HasCode(err, pb.Code_CODE_NOT_LEADER) && route.GetLeaderNodeId() != 0 {
		if c.health.isUnreachable(route.LeaderNodeId) {
			c.startPathProbe(route.LeaderNodeId)
		}
	} else if earlierID != 0 {
		c.startPathProbe(earlierID)
	}
}

func (h *nodeHealth) isUnreachable(nodeID uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Now().Before(h.nodes[nodeID].unreachableUntil)
}

func (h *nodeHealth) setReconnecting(nodeID uint64, isReconnecting bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	state := h.nodes[nodeID]
	state.isReconnecting = isReconnecting
	h.nodes[nodeID] = state
}

package wire

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// A client needs a connection to every leader. If full nodes each kept whichever clients came first,
// hardly any client would have them all, and none would make progress. So each node keeps the clients
// with the earliest Handshake.client_start_time, which are the same on every node.

// Priority decides which connections a node keeps at its limit. A node's identity overrides it.
type Priority uint8

// The priorities.
const (
	PriorityClient Priority = iota
	// PriorityGateway precedes every other client, because it carries requests that a node has admitted.
	PriorityGateway
	// PriorityOperator uses the connections that are reserved for administrative commands.
	PriorityOperator
)

const (
	// Refused clients are told to return redialSpacing apart, which bounds the CPU of their handshakes.
	redialSpacing       = 10 * time.Millisecond
	maxRedialDelay      = 10 * time.Second
	maxHandshakeBackoff = 4 * time.Second
	// maxRefusalRetryDelay bounds the wait of a refused request, which another node may be able to serve.
	maxRefusalRetryDelay = time.Second
	// gatewayStartTime precedes the start of every other client.
	gatewayStartTime = 1
)

func (d *Dialer) getStartTime() int64 {
	d.startTime.CompareAndSwap(0, time.Now().UnixNano())
	return d.startTime.Load()
}

// isOrdinaryClient is false for a node, a gateway and an operator.
func (d *Dialer) isOrdinaryClient() bool {
	identity := getIdentity(d.Identity)
	return d.Priority == PriorityClient && identity.GetNodeId() == 0 && identity.GetAddress() == ""
}

// setPriority fills in the fields of request that acquireSlot reads.
func (d *Dialer) setPriority(request *pb.Handshake) {
	request.ClientStartTime, request.IsOperator = d.getStartTime(), d.Priority == PriorityOperator
	switch {
	case request.IsWriter: // Every other connection may displace it.
		request.ClientStartTime, request.IsOperator = math.MaxInt64, false
	case d.Priority == PriorityGateway:
		request.ClientStartTime = gatewayStartTime
	}
}

// acquireSlot gives conn a slot and the memory budget of its class.
func (s *Server) acquireSlot(conn *Conn, request *pb.Handshake) error {
	limits, now := s.config.Connections, time.Now().UnixNano()
	limiter, className, priority, budget := limits.Clients, "client", -request.ClientStartTime, &s.clientBudget
	switch {
	case conn.remote.NodeId != 0 || (conn.remote.Address != "" && conn.role == RoleNode):
		limiter, className, priority, budget = limits.Peers, "node", 0, &s.reservedBudget
	case request.IsOperator:
		// The newest displaces the oldest, so none is ever refused.
		limiter, priority, budget = limits.Operators, now, &s.reservedBudget
	case request.ClientStartTime == 0:
		priority = -now
	}
	if request.IsWriter && limiter.CountSlots() >= limiter.GetLimit()/2 {
		return pb.NewOverloadError(0, "the node takes no writer connection beyond half of its limit of %d", limiter.GetLimit())
	}
	slot := limiter.TryAcquire(conn, priority)
	if slot == nil {
		return pb.NewOverloadError(s.redials.reserveDelay(redialSpacing), "the node has reached its limit of %d %s connections", limiter.GetLimit(), className)
	}
	conn.socket.replaceSlot(slot)
	conn.budget, conn.buffers = budget, &budget.buffers
	conn.isWriter, conn.isFromGateway = request.IsWriter, request.ClientStartTime == gatewayStartTime
	return nil
}

// redialSchedule spreads the next attempts of refused clients.
type redialSchedule struct {
	mu       sync.Mutex
	lastTime time.Time
}

func (s *redialSchedule) reserveDelay(spacing time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	delay := min(max(time.Until(s.lastTime), 0)+spacing, maxRedialDelay)
	s.lastTime = time.Now().Add(delay)
	if delay == maxRedialDelay {
		return delay/2 + rand.N(delay/2)
	}
	return delay
}

// chooseRedialDelay returns how long to leave a node alone after a handshake that failed with err.
func (d *Dialer) chooseRedialDelay(err error, handshakeTime time.Duration) time.Duration {
	if refusal, ok := errors.AsType[*pb.Error](err); ok {
		if refusal.Code != pb.Code_CODE_OVERLOADED {
			return 0
		}
		return min(time.Duration(refusal.RetryAfterMs)*time.Millisecond, maxRedialDelay)
	}
	if d.TLS == nil || !d.isOrdinaryClient() || errors.Is(err, context.Canceled) {
		return 0
	}
	// Thousands of clients that repeat slow TLS handshakes at once would keep all of them from finishing.
	return rand.N(min(10*handshakeTime, maxHandshakeBackoff) + 1)
}

// refusalCache repeats the error of a handshake until the next may start.
type refusalCache struct {
	mu sync.Mutex
	// byPath has keys without a node ID.
	byPath map[Target]cachedRefusal
}

type cachedRefusal struct {
	err    error
	expiry time.Time
}

func (c *refusalCache) add(path Target, err error, delay time.Duration) {
	if delay == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byPath == nil {
		c.byPath = map[Target]cachedRefusal{}
	}
	now := time.Now()
	maps.DeleteFunc(c.byPath, func(_ Target, cached cachedRefusal) bool { return now.After(cached.expiry) })
	c.byPath[path] = cachedRefusal{err, now.Add(delay)}
}

// check returns the refusal of the node at path, until its delay has passed.
func (c *refusalCache) check(path Target) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cached := c.byPath[path]; time.Now().Before(cached.expiry) {
		return cached.err
	}
	return nil
}

package kvclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// The time between polls is random, so that clients which start together do not poll together.
	minPollInterval = 15 * time.Second
	maxPollInterval = 25 * time.Second
	// lookupNodeCount is how many known nodes a lookup may ask beside the endpoints, which can be
	// cut off or decommissioned.
	lookupNodeCount = 3
)

// lookupState lets all workers of a client share one directory lookup at a time.
type lookupState struct {
	// limiter paces every lookup. refreshLimiter drops most of those that no call waits for.
	limiter, refreshLimiter *rate.Limiter

	mu        sync.Mutex
	current   *lookup
	pollTimer *time.Timer
}

type lookup struct {
	done chan struct{}
	err  error
	// timeoutSuspended and timeoutRestarted close in this order, and only in a lookup that selects the cluster.
	timeoutSuspended, timeoutRestarted chan struct{}
}

func (l *lookup) suspendTimeout() (restartTimeout func()) {
	close(l.timeoutSuspended)
	return func() { close(l.timeoutRestarted) }
}

func newLookupState() *lookupState {
	return &lookupState{limiter: rate.NewLimiter(rate.Every(time.Second), 3), refreshLimiter: rate.NewLimiter(rate.Every(2*time.Second), 1)}
}

// refreshDirectory looks for newer routes in the background, after an attempt that taught nothing.
func (c *Client) refreshDirectory() {
	if c.lookups.refreshLimiter.Allow() {
		c.startLookup()
	}
}

// startLookup returns the lookup in progress, and starts one if there is none.
func (c *Client) startLookup() *lookup {
	c.lookups.mu.Lock()
	defer c.lookups.mu.Unlock()
	if c.lookups.current != nil {
		return c.lookups.current
	}
	started := &lookup{done: make(chan struct{}), timeoutSuspended: make(chan struct{}), timeoutRestarted: make(chan struct{})}
	c.lookups.current = started
	go func() {
		started.err = c.lookups.limiter.Wait(c.lifetime)
		if started.err == nil {
			started.err = c.fetchDirectory(c.calls, nil, started.suspendTimeout)
		}
		c.lookups.mu.Lock()
		c.lookups.current = nil
		c.lookups.mu.Unlock()
		close(started.done)
	}()
	return started
}

// waitForLookup waits for one lookup. It returns an error only if the call must end.
func (c *Client) waitForLookup(ctx context.Context, state *retryState) error {
	awaited := c.startLookup()
	for suspended, isWaiting := awaited.timeoutSuspended, true; isWaiting; {
		isWaiting = false
		select {
		case <-suspended:
			select {
			case <-awaited.timeoutRestarted:
				state.deadline, suspended, isWaiting = time.Now().Add(c.timeout), nil, true
			case <-ctx.Done():
			}
		case <-awaited.done:
		case <-time.After(time.Until(state.deadline)):
		case <-ctx.Done():
		}
	}
	if err := c.checkInterruption(ctx, state); err != nil {
		return err
	}
	<-awaited.done
	if awaited.err != nil && !IsRetryable(awaited.err) {
		return classifyError(awaited.err)
	}
	state.lastErr = awaited.err
	return nil
}

// fetchDirectory applies the changes that the table lacks. It asks preferredTargets first.
func (c *Client) fetchDirectory(pool *wire.Pool, preferredTargets []wire.Target, suspendTimeout rpc.SuspendTimeoutFunc) error {
	if c.isAwaitingLocalDirectory() {
		if update := c.exportLocalDirectory(); update.Version > 0 {
			return c.adoptLocalDirectory(update)
		}
	}
	targets := slices.Concat(preferredTargets, c.listLookupTargets())
	ctx, cancel := context.WithTimeout(c.lifetime, c.getAttemptTimeout())
	defer cancel()
	answer, err := c.discovery.RefreshDirectory(ctx, pool, targets, suspendTimeout)
	c.reloads.isDirectoryOlder.Store(err == nil && answer.Update.Version < c.table.GetVersion())
	return err
}

func (c *Client) isAwaitingLocalDirectory() bool {
	return c.exportLocalDirectory != nil && c.table.GetVersion() == 0
}

func (c *Client) adoptLocalDirectory(update *pb.DirectoryUpdate) error {
	if err := c.discovery.CheckClusterID(update.ClusterId); err != nil {
		return err
	}
	c.table.Apply(update)
	return nil
}

// schedulePoll makes the client look for new nodes periodically, so that it can outlive all that it
// knows, even while it is idle. requestCount is the client's count of requests at the last poll.
func (c *Client) schedulePoll(requestCount uint64) {
	c.lookups.mu.Lock()
	defer c.lookups.mu.Unlock()
	if c.lifetime.Err() != nil {
		return
	}
	c.lookups.pollTimer = time.AfterFunc(minPollInterval+rand.N(maxPollInterval-minPollInterval), func() {
		currentCount := c.counters.requests.Load()
		if !c.isAwaitingLocalDirectory() {
			_ = c.pollDirectory(currentCount != requestCount) // No call waits for this lookup, and the next poll repeats it.
		}
		c.schedulePoll(currentCount)
	})
}

// pollDirectory uses an open connection if isBusy, since a TLS handshake costs a node as much as dozens of writes.
// Otherwise it closes its connection, so that an idle client holds none.
func (c *Client) pollDirectory(isBusy bool) error {
	if connected := c.calls.ListConnectedTargets(); isBusy && len(connected) > 0 {
		return c.fetchDirectory(c.calls, []wire.Target{connected[rand.N(len(connected))]}, nil)
	}
	pool := wire.NewPool(c.discovery.Dialer)
	defer pool.Close()
	return c.fetchDirectory(pool, nil, nil)
}

// stopPolling requires that the client's lifetime has ended.
func (s *lookupState) stopPolling() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pollTimer.Stop()
}

// listServingNodes returns the nodes that are active and up, in random order.
func (c *Client) listServingNodes() []*pb.NodeRecord {
	nodes := slices.DeleteFunc(c.table.ListNodes(), func(node *pb.NodeRecord) bool {
		return node.Membership != pb.Membership_MEMBERSHIP_ACTIVE || node.IsDown
	})
	shuffle(nodes)
	return nodes
}

// listLookupTargets returns the endpoints and a few known nodes, in random order.
func (c *Client) listLookupTargets() (targets []wire.Target) {
	nodes := c.listServingNodes()
	for _, node := range nodes[:min(len(nodes), lookupNodeCount)] {
		targets = append(targets, wire.Target{Address: node.Address, NodeID: node.Id})
	}
	for _, endpoint := range c.endpoints {
		targets = append(targets, wire.Target{Address: endpoint})
	}
	shuffle(targets)
	// Any member at a known address can answer. These come last, because they need connections of their own.
	for _, target := range slices.Clone(targets) {
		if target.NodeID != 0 && !slices.Contains(c.endpoints, target.Address) {
			targets = append(targets, wire.Target{Address: target.Address})
		}
	}
	return targets
}

func shuffle[Element any](elements []Element) {
	rand.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
}

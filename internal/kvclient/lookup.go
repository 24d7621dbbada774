package kvclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// lookupHedgeDelay is how long a lookup waits for one node before it also asks the next.
	lookupHedgeDelay = 500 * time.Millisecond
	// lookupNodeCount is how many known nodes a lookup may ask beside the endpoints, which can be
	// cut off or decommissioned.
	lookupNodeCount = 3
)

// lookupState lets all workers of a client share one directory lookup at a time.
type lookupState struct {
	// limiter paces every lookup. refreshLimiter drops most of those that no call waits for.
	limiter, refreshLimiter *rate.Limiter

	mu      sync.Mutex
	current *lookup
}

type lookup struct {
	done chan struct{}
	err  error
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
	started := &lookup{done: make(chan struct{})}
	c.lookups.current = started
	go func() {
		if started.err = c.lookups.limiter.Wait(c.lifetime); started.err == nil {
			started.err = c.fetchDirectory()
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
	select {
	case <-awaited.done:
	case <-time.After(time.Until(state.deadline)):
	case <-ctx.Done():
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

// fetchDirectory asks nodes in turn until one answers with the changes that the table lacks.
func (c *Client) fetchDirectory() (err error) {
	targets := c.listLookupTargets()
	results := make(chan attemptResult[*pb.DirectoryUpdate], len(targets))
	request := &pb.DirectoryRequest{KnownVersion: c.table.GetVersion()}
	for startedCount, failedCount := 0, 0; failedCount < len(targets); {
		if startedCount < len(targets) {
			target := targets[startedCount]
			startedCount++
			wire.MethodDirectory.Start(c.calls, target, request, c.getAttemptTimeout(), func(update *pb.DirectoryUpdate, err error) {
				if !wire.IsNotSent(err) {
					c.counters.directoryLookups.Add(1)
				}
				results <- attemptResult[*pb.DirectoryUpdate]{target: target, response: update, err: err}
			})
		}
		select {
		case result := <-results:
			if result.err == nil {
				result.err = c.applyDirectory(result.response)
			}
			if result.err == nil {
				return nil
			}
			failedCount++
			// A retryable failure takes precedence: that node may yet serve the client.
			if !IsRetryable(err) {
				err = fmt.Errorf("directory lookup at %s: %w", result.target.Address, result.err)
			}
		case <-time.After(lookupHedgeDelay):
		case <-c.lifetime.Done():
			return ErrClosed
		}
	}
	return err
}

func (c *Client) applyDirectory(update *pb.DirectoryUpdate) error {
	if update.ClusterId == "" {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node belongs to no cluster yet")
	}
	if err := c.checkClusterID(update.ClusterId); err != nil {
		return err
	}
	c.recoveries.addRoutes(update.Routes)
	c.table.Apply(update)
	return nil
}

func (c *Client) checkClusterID(actual string) error {
	if expected := c.table.GetClusterID(); expected != "" && actual != expected {
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the reply has the cluster ID %q, expected %q", actual, expected)
	}
	return nil
}

// listLookupTargets returns the endpoints and a few known nodes, in random order.
func (c *Client) listLookupTargets() []wire.Target {
	var targets []wire.Target
	for _, node := range c.table.ListNodes() {
		if node.Membership == pb.Membership_MEMBERSHIP_ACTIVE && !node.IsDown {
			targets = append(targets, wire.Target{Address: node.Address, NodeID: node.Id})
		}
	}
	shuffle(targets)
	targets = targets[:min(len(targets), lookupNodeCount)]
	for _, endpoint := range c.endpoints {
		targets = append(targets, wire.Target{Address: endpoint})
	}
	shuffle(targets)
	return targets
}

func shuffle[Element any](elements []Element) {
	rand.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
}

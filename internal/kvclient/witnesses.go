package kvclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// uptimeTimeout bounds one request for the uptime of a node.
	uptimeTimeout = time.Second
	// uptimeFanOut is the number of those requests in flight.
	uptimeFanOut = 2 * watermark.MaxWitnessCount
	// maxClockDrift bounds the share by which the clock of a node runs faster than that of the client.
	maxClockDrift = 0.001
)

// computeMaxBootTime returns a local time at or after the start of an uptime that a node has just measured as duration.
func computeMaxBootTime(duration int64) time.Time {
	return time.Now().Add(-time.Duration(float64(duration) * (1 - maxClockDrift)))
}

// fetchUptimes asks nodes in order, until collect, which gets one result at a time, returns true. It returns the error of any node.
func (c *Client) fetchUptimes(ctx context.Context, nodes []*pb.NodeRecord, collect func(watermark.Witness, time.Time) (isEnough bool)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var requests errgroup.Group
	requests.SetLimit(uptimeFanOut)
	for _, node := range nodes {
		requests.Go(func() error {
			callCtx, cancelCall := context.WithTimeout(ctx, uptimeTimeout)
			defer cancelCall()
			uptime, err := wire.MethodGetUptime.Call(callCtx, c.calls, c.getTarget(node), &pb.Empty{})
			if err != nil {
				return fmt.Errorf("node %d: %w", node.Id, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() == nil && collect(watermark.Witness{NodeID: node.Id, UptimeID: uptime.Id}, computeMaxBootTime(uptime.Duration)) {
				cancel()
			}
			return nil
		})
	}
	return requests.Wait()
}

// FetchWitnesses returns nodes that have been up since startTime, or none if none answers in time.
func (c *Client) FetchWitnesses(ctx context.Context, startTime time.Time) (witnesses watermark.Witnesses) {
	ctx, cancel := context.WithTimeout(ctx, uptimeTimeout)
	defer cancel()
	if _, err := c.GetClusterID(ctx); err != nil {
		return witnesses
	}
	nodes, count := c.listServingNodes(), 0
	// Beside nodes of release 0.3.0, a gateway's own node may be the only one with an uptime.
	if index := slices.IndexFunc(nodes, func(node *pb.NodeRecord) bool { return node.Address == c.endpoints[0] }); index > 0 {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	_ = c.fetchUptimes(ctx, nodes, func(witness watermark.Witness, bootTime time.Time) bool { // Any nodes will do.
		if (watermark.Start{Time: startTime}).Follows(bootTime) {
			witnesses[count] = witness
			count++
		}
		return count == len(witnesses)
	})
	return witnesses
}

// HasWitness reports whether a node has been up since start, which rules out a restore of every disk. Without
// start.Time, only start.Witnesses count. It returns false only once each node that counts has answered or is removed.
func (c *Client) HasWitness(ctx context.Context, start watermark.Start) (hasWitness bool, err error) {
	for state := c.newRetryState(); ; {
		nodes := slices.DeleteFunc(c.table.ListNodes(), func(node *pb.NodeRecord) bool {
			isRecorded := slices.ContainsFunc(start.Witnesses[:], func(witness watermark.Witness) bool { return witness.NodeID == node.Id })
			return node.IsRemoved() || (start.Time.IsZero() && !isRecorded)
		})
		shuffle(nodes)
		err := c.fetchUptimes(ctx, nodes, func(witness watermark.Witness, bootTime time.Time) bool {
			hasWitness = start.Follows(bootTime) || slices.Contains(start.Witnesses[:], witness)
			return hasWitness
		})
		if hasWitness || err == nil {
			return hasWitness, nil
		}
		state.lastErr = fmt.Errorf("%w: %w", errNoWitness, err)
		c.refreshDirectory()
		_ = wakeup.Sleep(ctx, state.backoff.NextDelay(c.budget, err)) // The next line reports an ended ctx.
		if err := c.checkInterruption(ctx, &state); err != nil {
			return false, err
		}
	}
}

var errNoWitness error = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a partition was unavailable at the start, so a node that has not rebooted since must "+
	"rule out a restore of every disk; nodes of release 0.3.0 cannot. Start the silent nodes, or start again")

package kvclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

const (
	// uptimeTimeout bounds one request for the uptime of a node.
	uptimeTimeout = time.Second
	// uptimeFanOut is the number of those requests in flight.
	uptimeFanOut = 2 * watermark.MaxWitnessCount
	// maxClockDrift bounds the share by which the clock of a node runs faster than that of the client.
	maxClockDrift = 0.001
)

// SubtractClockDrift returns the least time that any clock measures while another measures duration.
func SubtractClockDrift(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * (1 - maxClockDrift))
}

// computeMaxBootTime returns a local time at or after the start of an uptime that a node has just measured as duration.
func computeMaxBootTime(duration int64) time.Time {
	return time.Now().Add(-SubtractClockDrift(time.Duration(duration)))
}

// nodeUptime is an answer to wire.MethodGetUptime, which has just arrived.
type nodeUptime struct {
	nodeID, id uint64
	duration   time.Duration
	sendTime   time.Time
}

// locateStart reports whether u covers start, and then returns a local time at or before start.
func (u nodeUptime) locateStart(start watermark.Start) (startTime time.Time, isCovered bool) {
	age, isRecorded := start.Witnesses.MeasureAge(u.nodeID, u.id, u.duration)
	if start.Time.IsZero() {
		return u.sendTime.Add(-time.Duration(float64(age) * (1 + maxClockDrift))), isRecorded
	}
	return start.Time, isRecorded || start.Follows(computeMaxBootTime(int64(u.duration)))
}

// fetchUptimes asks nodes in order, until collect, which gets one result at a time, returns true. It returns the error of any node.
func (c *Client) fetchUptimes(ctx context.Context, nodes []*pb.NodeRecord, collect func(nodeUptime) (isEnough bool)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var requests errgroup.Group
	requests.SetLimit(uptimeFanOut)
	for _, node := range nodes {
		requests.Go(func() error {
			callCtx, cancelCall := context.WithTimeout(ctx, uptimeTimeout)
			defer cancelCall()
			sendTime := time.Now()
			uptime, err := wire.MethodGetUptime.Call(callCtx, c.calls, c.getTarget(node), &pb.Empty{})
			if err != nil {
				return fmt.Errorf("node %d: %w", node.Id, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() == nil && collect(nodeUptime{nodeID: node.Id, id: uptime.Id, duration: time.Duration(uptime.Duration), sendTime: sendTime}) {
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
	_ = c.fetchUptimes(ctx, nodes, func(uptime nodeUptime) bool { // Any nodes will do.
		if _, isCovered := uptime.locateStart(watermark.Start{Time: startTime}); isCovered {
			witnesses[count] = watermark.NewWitness(uptime.nodeID, uptime.id, max(uptime.duration-time.Since(startTime), 0))
			count++
		}
		return count == len(witnesses)
	})
	return witnesses
}

// HasWitness reports whether a node has been up since start, which rules out a restore of every disk. Without
// start.Time, only start.Witnesses count. It returns false only once each node that counts has answered or is removed.
func (c *Client) HasWitness(ctx context.Context, start watermark.Start) (hasWitness bool, err error) {
	startTime, err := c.findStartTime(ctx, start)
	return !startTime.IsZero(), err
}

// findStartTime returns a local time at or before start, or zero if HasWitness is false.
func (c *Client) findStartTime(ctx context.Context, start watermark.Start) (startTime time.Time, err error) {
	listCandidates := func() []*pb.NodeRecord {
		return slices.DeleteFunc(c.table.ListNodes(), func(node *pb.NodeRecord) bool {
			return start.Time.IsZero() && !slices.ContainsFunc(start.Witnesses[:], func(witness watermark.Witness) bool { return witness.NodeID == node.Id })
		})
	}
	err = c.searchUptimes(ctx, listCandidates, func(uptime nodeUptime) bool {
		located, isCovered := uptime.locateStart(start)
		if isCovered {
			startTime = located
		}
		return isCovered
	})
	return startTime, err
}

// ListUnwitnessed returns the parts of intervals that may have lost a write from before start: every part unless HasWitness,
// and otherwise the partitions without a majority of voters that have been up since start. Such a majority has every acknowledged write.
func (c *Client) ListUnwitnessed(ctx context.Context, start watermark.Start, intervals []position.Interval) (unwitnessed []position.Interval, err error) {
	if len(intervals) == 0 {
		return nil, nil
	}
	if start.Time, err = c.findStartTime(ctx, start); err != nil {
		return nil, err
	} else if start.Time.IsZero() {
		return intervals, nil
	}
	var pending []*unwitnessedPart
	listCandidates := func() []*pb.NodeRecord {
		pending, unwitnessed = c.divideByVoters(intervals), nil
		return slices.DeleteFunc(c.table.ListNodes(), func(node *pb.NodeRecord) bool {
			return !slices.ContainsFunc(pending, func(part *unwitnessedPart) bool { return part.findVoterOn(node.Id) != nil })
		})
	}
	err = c.searchUptimes(ctx, listCandidates, func(uptime nodeUptime) bool {
		pending = slices.DeleteFunc(pending, func(part *unwitnessedPart) bool {
			part.addUptime(uptime, start)
			majority := len(part.voters)/2 + 1
			isUnwitnessed := len(part.voters)-part.nonWitnessCount < majority
			if isUnwitnessed {
				unwitnessed = append(unwitnessed, part.interval)
			}
			return isUnwitnessed || part.witnessCount >= majority
		})
		return len(pending) == 0
	})
	if err != nil {
		return nil, err
	}
	for _, part := range pending {
		unwitnessed = append(unwitnessed, part.interval)
	}
	return unwitnessed, nil
}

// unwitnessedPart is a part of one partition.
type unwitnessedPart struct {
	interval position.Interval
	// voters is empty if the client has no route.
	voters []*pb.Member
	// witnessCount and nonWitnessCount count the voters that have answered.
	witnessCount, nonWitnessCount int
}

func (p *unwitnessedPart) findVoterOn(nodeID uint64) *pb.Member {
	return (&pb.Descriptor{Members: p.voters}).FindMemberOnNode(nodeID)
}

// addUptime counts the voter, if any, on the node of uptime.
func (p *unwitnessedPart) addUptime(uptime nodeUptime, start watermark.Start) {
	voter := p.findVoterOn(uptime.nodeID)
	if voter == nil {
		return
	}
	_, isCovered := uptime.locateStart(start)
	duration := voter.LimitUptime(uptime.id, uptime.duration)
	if (isCovered && duration >= uptime.duration) || start.Follows(computeMaxBootTime(int64(duration))) {
		p.witnessCount++
	} else {
		p.nonWitnessCount++
	}
}

// divideByVoters omits a partition with a voter of release 0.3.0, which reports no uptime.
func (c *Client) divideByVoters(intervals []position.Interval) (parts []*unwitnessedPart) {
	lacksUptime := func(voter *pb.Member) bool {
		return c.GetFeatureLevel() < feature.Level2 && feature.Level(c.table.GetNode(voter.NodeId).GetSupportedFeatureLevel()) < feature.Level2
	}
	for _, interval := range intervals {
		for part, route := range c.divideByRoute(interval) {
			if voters := route.GetPartition().ListVoters(); !slices.ContainsFunc(voters, lacksUptime) {
				parts = append(parts, &unwitnessedPart{interval: part, voters: voters})
			}
		}
	}
	return parts
}

// searchUptimes repeats fetchUptimes until collect returns true, or each node of one call to listCandidates has answered or is removed.
func (c *Client) searchUptimes(ctx context.Context, listCandidates func() []*pb.NodeRecord, collect func(nodeUptime) (isEnough bool)) error {
	for state := c.newRetryState(); ; {
		nodes, isEnough := slices.DeleteFunc(listCandidates(), (*pb.NodeRecord).IsRemoved), false
		shuffle(nodes)
		err := c.fetchUptimes(ctx, nodes, func(uptime nodeUptime) bool {
			isEnough = collect(uptime)
			return isEnough
		})
		if isEnough || err == nil {
			return nil
		}
		state.lastErr = fmt.Errorf("%w: %w", errNoWitness, err)
		c.refreshDirectory()
		if err := c.waitForRetry(ctx, &state); err != nil {
			return err
		}
	}
}

var errNoWitness error = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a partition was unavailable at the start, so a majority of its voters must "+
	"show that they have not rebooted since, to rule out a restore of its disks. Start the silent nodes, or start again")

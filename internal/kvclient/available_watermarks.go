package kvclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// splitCheckInterval is how often FetchAvailableWatermarks looks for new routes inside its unanswered parts.
const splitCheckInterval = 100 * time.Millisecond

// maxOverflowQueryCount bounds the queries beyond the fan-out, for all calls of one client together.
const maxOverflowQueryCount = 2048

// ProbeRandomPartition reports whether one partition of intervals answers before more of its replicas have failed than it may lose.
// It keeps the request rate during an outage independent of the number of partitions.
func (c *Client) ProbeRandomPartition(ctx context.Context, intervals []position.Interval) bool {
	var starts []position.Position
	for _, interval := range intervals {
		for part := range c.divideByRoute(interval) {
			starts = append(starts, part.Start)
		}
	}
	if len(starts) == 0 {
		return false
	}
	state := retryState{deadline: time.Now().Add(watermark.InitialTimeout), deferAfter: time.Now()}
	_, _, err := c.queryPartitionWithState(ctx, starts[rand.N(len(starts))], &pb.GetRequest{}, state)
	return err == nil
}

// FetchAvailableWatermarks returns the watermarks in intervals that arrive within watermark.InitialTimeout.
//
// Queries of silent partitions can occupy the whole fan-out. So that every query starts in the first
// half of the timeout, one that is behind that schedule may exceed the fan-out.
func (c *Client) FetchAvailableWatermarks(ctx context.Context, intervals ...position.Interval) (fetched []watermark.Watermark) {
	ctx, cancel := context.WithTimeout(ctx, watermark.InitialTimeout)
	defer cancel()
	if _, err := c.GetClusterID(ctx); err != nil {
		return nil
	}
	var parts, partsWithoutQuorum []position.Interval
	for _, interval := range intervals {
		for part := range c.divideByRoute(interval) {
			if c.LacksQuorum(part.Start) {
				partsWithoutQuorum = append(partsWithoutQuorum, part)
			} else {
				parts = append(parts, part)
			}
		}
	}
	var mu sync.Mutex
	unanswered := position.NewSet(intervals...)
	collect := func(w watermark.Watermark, _ *pb.GetResponse) {
		mu.Lock()
		defer mu.Unlock()
		if unanswered.Overlaps(w.Interval) {
			unanswered.Remove(w.Interval)
			fetched = append(fetched, w)
		}
	}
	var originalQueries, splitQueries sync.WaitGroup
	deadline, _ := ctx.Deadline()
	startTime, period := time.Now(), time.Until(deadline)/2/time.Duration(max(len(parts), 1))
	fanOut := make(chan struct{}, c.GetFanOut())
	queriedStarts := map[position.Position]bool{}
	startQuery := func(group *sync.WaitGroup, part position.Interval, overflowTime time.Time) {
		queriedStarts[part.Start] = true
		semaphore := acquireOrOverflow(fanOut, c.overflowQueries, overflowTime)
		group.Go(func() {
			defer func() { <-semaphore }()
			_ = c.queryPart(ctx, part, false, collect) // The caller itself waits for a partition that fails here.
		})
	}
	for i, part := range slices.Concat(parts, partsWithoutQuorum) {
		overflowTime := deadline
		if i < len(parts) {
			overflowTime = startTime.Add(time.Duration(i) * period)
		}
		startQuery(&originalQueries, part, overflowTime)
	}
	finished := make(chan struct{})
	go func() {
		originalQueries.Wait()
		close(finished)
	}()
	// queryPart reaches the right side of a split only through the left, which may be silent.
	for {
		select {
		case <-finished:
			cancel()
			splitQueries.Wait()
			return fetched
		case <-time.After(splitCheckInterval):
		}
		mu.Lock()
		rest := unanswered.Intervals()
		mu.Unlock()
		for _, interval := range rest {
			for part := range c.divideByRoute(interval) {
				if !queriedStarts[part.Start] {
					startQuery(&splitQueries, part, startTime)
				}
			}
		}
	}
}

// acquireOrOverflow acquires the semaphore primary or, from overflowTime on, overflow. It returns the one to release.
func acquireOrOverflow(primary, overflow chan struct{}, overflowTime time.Time) chan struct{} {
	select {
	case primary <- struct{}{}:
		return primary
	case <-time.After(time.Until(overflowTime)):
	}
	select {
	case primary <- struct{}{}:
		return primary
	case overflow <- struct{}{}:
		return overflow
	}
}

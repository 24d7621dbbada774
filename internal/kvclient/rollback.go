package kvclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// InitialWatermarkTimeout bounds how long an unavailable partition delays the start of a job.
const InitialWatermarkTimeout = 2 * time.Second

// splitCheckInterval is how often FetchAvailableWatermarks looks for new routes inside its unanswered parts.
const splitCheckInterval = 100 * time.Millisecond

// maxOverflowQueryCount bounds the queries beyond the fan-out, for all calls of one client together.
const maxOverflowQueryCount = 2048

// A query that yields no shared head can wait for a down replica. Such partitions are then skipped for
// headRetryFactor times its duration, up to maxHeadRetryDelay.
const (
	headRetryFactor   = 20
	maxHeadRetryDelay = 10 * time.Second
)

// maxUnansweredCount bounds Checkpoint.Unanswered. Further intervals are joined.
const maxUnansweredCount = 64

func (c *Checkpoint) getMatchingInterval() position.Interval {
	return c.Interval.Intersect(position.OfPrefix(c.Prefix))
}

// cloneWatermarks returns Watermarks and Unanswered without the intervals that the caller has added to c.Unread, whose scan starts again.
func (c *Checkpoint) cloneWatermarks() (watermark.Set, []position.Interval) {
	issued, repeated := position.NewSet(c.IssuedUnread...), position.NewSet()
	for _, interval := range c.Unread {
		for _, added := range issued.Complement(interval).Intervals() {
			repeated.Add(added)
		}
		issued.Remove(interval)
	}
	watermarks, unanswered := c.Watermarks.Clone(), position.NewSet(c.Unanswered...)
	for _, interval := range repeated.Intervals() {
		watermarks.Remove(interval)
		unanswered.Remove(interval)
	}
	for _, head := range watermarks.ListHeads() {
		if repeated.Covers(head.Interval.Intersect(c.getMatchingInterval())) {
			watermarks.RemoveHead(head)
		}
	}
	return watermarks, unanswered.Intervals()
}

// listIntervalsWithoutHead returns the parts of intervals in which watermarks has no head.
func listIntervalsWithoutHead(watermarks *watermark.Set, intervals ...position.Interval) []position.Interval {
	rest := position.NewSet(intervals...)
	for _, head := range watermarks.ListHeads() {
		rest.Remove(head.Interval)
	}
	return rest.Intervals()
}

// fetchInitialWatermarks must precede the job's goroutines.
func (j *scanJob) fetchInitialWatermarks(ctx context.Context) {
	defer time.AfterFunc(initialWatermarkDelay, func() { j.baseline.getEarlierRecoveries() }).Stop()
	matching := j.origin.getMatchingInterval()
	gaps := j.addAvailableWatermarks(ctx, j.watermarks.ListGaps(matching))
	unanswered := position.NewSet(append(gaps, j.origin.Unanswered...)...).Intervals()
	if len(unanswered) > maxUnansweredCount {
		unanswered[maxUnansweredCount-1].End = unanswered[len(unanswered)-1].End
		unanswered = unanswered[:maxUnansweredCount]
	}
	j.origin.Unanswered = unanswered
}

// fetchMissingWatermarks asks the partitions that were silent at the start again, until each has answered.
func (j *scanJob) fetchMissingWatermarks(ctx context.Context) {
	j.mu.Lock()
	missing := listIntervalsWithoutHead(&j.watermarks, j.origin.Unanswered...)
	j.mu.Unlock()
	if len(missing) > 0 {
		repeatWatermarkQuery(ctx, func() bool {
			j.mu.Lock()
			isStalled := !j.stalledSince.IsZero() // The readers then ask the unavailable partitions themselves.
			j.mu.Unlock()
			if !isStalled && j.client.probeRandomPartition(ctx, missing) {
				missing = j.addAvailableWatermarks(ctx, missing)
			}
			return len(missing) == 0
		})
	}
}

func (j *scanJob) addAvailableWatermarks(ctx context.Context, intervals []position.Interval) (unanswered []position.Interval) {
	fetched, rest := j.client.FetchAvailableWatermarks(ctx, intervals...), position.NewSet(intervals...)
	for _, w := range fetched {
		rest.Remove(w.Interval)
	}
	var marker watermark.Watermark
	if !j.hasRestoreMarker {
		marker, j.hasRestoreMarker = j.client.WriteRestoreMarker(ctx, j.origin.getMatchingInterval(), rest.Intervals())
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.watermarks.AddHead(marker)
	j.client.addInitialWatermarks(&j.watermarks, fetched, j.origin.getMatchingInterval())
	for _, w := range fetched {
		j.baseline.markLaterRecovery(&j.watermarks, w)
		j.recordHeadKindLocked(w)
	}
	return rest.Intervals()
}

// followLocalHead records a shared head that covers the writes of w, whose own head only its replica can verify.
func (j *scanJob) followLocalHead(ctx context.Context, w watermark.Watermark) {
	j.mu.Lock()
	isFollowed := j.followedHeads == nil || j.followedHeads[w.HeadPosition] == w.Head
	startTime := time.Now()
	isSkipped := startTime.Before(j.headRetryTime) && j.withoutSharedHead.Covers(w.Interval)
	j.mu.Unlock()
	if isFollowed || isSkipped {
		return
	}
	fetched := j.client.FetchAvailableWatermarks(ctx, w.Interval)
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, current := range fetched {
		j.watermarks.AddHead(current)
		j.followedHeads[w.HeadPosition] = w.Head
		j.recordHeadKindLocked(current)
	}
	if slices.ContainsFunc(fetched, watermark.Watermark.HasLocalHead) {
		j.headRetryTime = time.Now().Add(min(headRetryFactor*time.Since(startTime), maxHeadRetryDelay))
	}
}

// recordHeadKindLocked updates withoutSharedHead with the result w of a query.
func (j *scanJob) recordHeadKindLocked(w watermark.Watermark) {
	if w.HasLocalHead() {
		j.withoutSharedHead.Add(w.Interval)
	} else {
		j.withoutSharedHead.Remove(w.Interval)
	}
}

// probeRandomPartition reports whether one partition of intervals answers before two of its replicas have failed.
// It keeps the request rate during an outage independent of the number of partitions.
func (c *Client) probeRandomPartition(ctx context.Context, intervals []position.Interval) bool {
	var starts []position.Position
	for _, interval := range intervals {
		for part := range c.divideByRoute(interval) {
			starts = append(starts, part.Start)
		}
	}
	if len(starts) == 0 {
		return false
	}
	state := retryState{deadline: time.Now().Add(InitialWatermarkTimeout), deferAfter: time.Now()}
	_, err := c.queryPartitionWithState(ctx, starts[rand.N(len(starts))], &pb.GetRequest{}, state)
	return err == nil
}

// repeatWatermarkQuery calls query after doubling delays, until it reports completion or ctx ends.
func repeatWatermarkQuery(ctx context.Context, query func() (isComplete bool)) {
	for delay := initialWatermarkDelay; wakeup.Sleep(ctx, delay) == nil && !query(); {
		delay = min(2*delay, maxWatermarkRetryDelay)
	}
}

// FetchAvailableWatermarks returns the watermarks in intervals that arrive within InitialWatermarkTimeout.
//
// Queries of silent partitions can occupy the whole fan-out. So that every query starts in the first
// half of the timeout, one that is behind that schedule may exceed the fan-out.
func (c *Client) FetchAvailableWatermarks(ctx context.Context, intervals ...position.Interval) (fetched []watermark.Watermark) {
	ctx, cancel := context.WithTimeout(ctx, InitialWatermarkTimeout)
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

// addInitialWatermarks adds fetched, and the cached routes of the parts of interval that watermarks then does not cover.
func (c *Client) addInitialWatermarks(watermarks *watermark.Set, fetched []watermark.Watermark, interval position.Interval) {
	for _, w := range fetched {
		watermarks.Add(w)
		watermarks.AddHead(w)
	}
	for _, gap := range watermarks.ListGaps(interval) {
		for _, w := range c.ListKnownWatermarks(gap) {
			watermarks.Add(w)
		}
	}
}

// FindRollbacks returns the parts of the range of checkpoint that may have lost writes since its scan
// started. It sends up to two requests to each partition there.
func (c *Client) FindRollbacks(ctx context.Context, checkpoint *Checkpoint) ([]watermark.Rollback, error) {
	clusterID, err := c.GetClusterID(ctx)
	if err != nil {
		return nil, err
	}
	if checkpoint.ClusterID != clusterID {
		return nil, checkpoint.newClusterMismatchError(clusterID)
	}
	watermarks, unanswered := checkpoint.cloneWatermarks()
	matching := checkpoint.getMatchingInterval()
	current, err := c.FetchWatermarks(ctx, matching)
	if err != nil {
		return nil, err
	}
	restored, err := c.findRestoredIntervals(ctx, watermarks.ListHeads())
	if err != nil {
		return nil, err
	}
	if len(restored) > 0 {
		// A restore affects every partition, and nothing shows that one without a head from the start is intact.
		restored = slices.Concat(restored, unanswered, listIntervalsWithoutHead(&watermarks, matching))
	}
	for _, interval := range restored {
		watermarks.MarkRestored(interval)
	}
	for _, w := range current {
		watermarks.Add(w)
	}
	return watermarks.ListRollbacks(), nil
}

func (c *Client) findRestoredIntervals(ctx context.Context, heads []watermark.SeenHead) ([]position.Interval, error) {
	intervals := make([]position.Interval, len(heads))
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(c.GetFanOut())
	for i, head := range heads {
		requests.Go(func() error {
			current, verdict, err := c.VerifyHead(ctx, head.Interval.Start, head.Head)
			if verdict == pb.HeadVerdict_HEAD_VERDICT_LOST && current.RecoveryEpoch == head.RecoveryEpoch {
				intervals[i] = head.Interval
			}
			return err
		})
	}
	err := requests.Wait()
	return slices.DeleteFunc(intervals, position.Interval.IsEmpty), err
}

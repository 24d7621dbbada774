package kvclient

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/base/retry"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	// DefaultWorkers is the default of ParallelOptions.Workers.
	DefaultWorkers = 8
	// MaxWorkers is the limit of ParallelOptions.Workers.
	MaxWorkers = 1024

	// deferDelay is how long a worker retries a failing partition before it reads elsewhere, and
	// how long that partition then waits for its next worker.
	deferDelay = 500 * time.Millisecond
)

// ParallelOptions configures ScanParallel.
type ParallelOptions struct {
	ScanOptions
	// Workers is the number of concurrent handlers, and of readers, each of which holds at most one
	// page. Zero means DefaultWorkers handlers, and as many readers as readerController chooses.
	Workers int
	// HasLongVisits makes each reader stay in one interval for maxVisitBytes, for a job whose output
	// is one file for each sequence of consecutive pages.
	HasLongVisits bool
	// Checkpoint, if not nil, resumes an earlier scan. ScanParallel does not modify it.
	Checkpoint *Checkpoint
	// MaxCheckpointAge limits the time since the resumed scan first started. Zero means
	// DefaultMaxCheckpointAge.
	MaxCheckpointAge time.Duration
	// MaxRate limits the whole job, in records per second, with a burst of at most one second.
	// Zero means no limit.
	MaxRate float64
	// Limiter, unless it is nil, replaces MaxRate with a rate that can change during the scan.
	Limiter *ratelimit.Limiter
}

func (o *ParallelOptions) validate() error {
	if o.Workers < 0 || o.Workers > MaxWorkers {
		return wrapf(ErrInvalidArgument, "%d workers; expected 0 to %d", o.Workers, MaxWorkers)
	}
	if o.MaxRate < 0 || math.IsNaN(o.MaxRate) {
		return wrapf(ErrInvalidArgument, "the rate limit %v is not a number of records per second", o.MaxRate)
	}
	return o.ScanOptions.validate()
}

// scanJob is one call of ScanParallel.
type scanJob struct {
	client       *Client
	options      ScanOptions
	tasks        *taskQueue
	readers      *readerController // nil if the number of readers is fixed
	hints        *cacheHints
	limiter      *ratelimit.Limiter
	handlerCount int
	// minPageRate is the least pages a second of a rate-limited job. Each page has a fixed cost on its node.
	minPageRate int
	// origin supplies every field of a checkpoint but its unread intervals and Watermarks.
	origin Checkpoint
	// monitor includes the watermarks of the pages that are in a handler.
	monitor *watermark.Monitor
	// witnessLock is held during the request for witnesses that precedes the first checkpoint.
	witnessLock           chanlock.Lock
	hasRequestedWitnesses atomic.Bool
	// rollbacks and checkErr are the result of checkRollbacks.
	rollbacks []watermark.Rollback
	checkErr  error

	mu sync.Mutex
	// unread holds the positions of every page whose handler has not returned nil.
	unread *position.Set
	// unfetched holds the positions of the pages that have yet to arrive.
	unfetched    *position.Set
	lastPageTime time.Time
	// stalledSince is the start of the first failed read since the last page, or zero.
	stalledSince time.Time
}

// ScanParallel calls handle with pages that together cover the range exactly once, in no
// particular order, and returns nil only after all of them. Calls with different Page.Worker
// indexes are concurrent. The memory of a page is reused after its handler returns.
//
// An error of handle ends the scan and is returned. While a partition is unavailable the workers
// read other intervals; the scan fails once no page has arrived for Config.Timeout.
//
// With FailsOnRollback, the last page reaches handle only if FindRollbacks finds nothing, so no checkpoint is done without that check.
func (c *Client) ScanParallel(ctx context.Context, options ParallelOptions, handle func(context.Context, *Page) error) error {
	if err := options.validate(); err != nil {
		return err
	}
	job, err := c.newScanJob(ctx, options)
	if err != nil {
		return err
	}
	if job.unfetched.IsEmpty() {
		job.checkRollbacks(ctx)
	}
	workers, ctx := errgroup.WithContext(ctx)
	var fetcher sync.WaitGroup
	defer fetcher.Wait() // workers.Wait ends ctx.
	fetcher.Go(func() { job.monitor.ObserveUnanswered(ctx, job.isStalled) })
	defer context.AfterFunc(ctx, job.tasks.close)()
	handlers := newHandlerPool(workers, job.handlerCount, func(p *Page) error { return job.handlePage(ctx, p, handle) })
	for range cmp.Or(options.Workers, MaxAutomaticReaders) {
		workers.Go(func() error { return job.readPages(ctx, handlers.newSequence()) })
	}
	err = workers.Wait()
	if len(job.rollbacks) > 0 && err == nil {
		return newRollbackError(job.buildCheckpoint(position.Interval{}), job.rollbacks)
	}
	if err = cmp.Or(err, job.checkErr); err != nil || job.unread.IsEmpty() {
		return err
	}
	return newInterruptedError(interruption.GetError(ctx), nil)
}

func (c *Client) newScanJob(ctx context.Context, options ParallelOptions) (*scanJob, error) {
	origin, err := c.NewCheckpoint(ctx, options.ScanOptions)
	if err != nil {
		return nil, err
	}
	if options.Checkpoint != nil {
		if err := options.Checkpoint.Validate(origin.ClusterID, options.ScanOptions, options.MaxCheckpointAge); err != nil {
			return nil, err
		}
		origin = options.Checkpoint
	}
	job := &scanJob{client: c, options: options.ScanOptions, origin: *origin, unread: position.NewSet(origin.Unread...), witnessLock: chanlock.New()}
	job.unfetched = job.unread.Clone()
	baseline := &watermark.Baseline{}
	if options.checksRollbacks() {
		baseline = watermark.RecordBaseline(c, origin.getMatchingInterval())
	}
	seen, unanswered := origin.cloneWatermarks()
	job.monitor, job.origin.Unanswered = watermark.NewMonitor(c, seen, baseline), unanswered
	job.monitor.ObserveAvailable(ctx, job.monitor.ListUnanswered()...)
	job.limiter, job.handlerCount = cmp.Or(options.Limiter, ratelimit.New(options.MaxRate)), cmp.Or(options.Workers, DefaultWorkers)
	job.minPageRate = cmp.Or(options.Workers, minAutomaticReaders)
	readerCount := options.Workers
	if readerCount == 0 {
		job.readers = newReaderController(c.table, job.limiter.GetRate() > 0, options.HasLongVisits)
		readerCount = job.readers.count
	}
	job.hints = newCacheHints(c)
	job.tasks = newTaskQueue(newVisitPlanner(c, job.unread, position.OfPrefix(options.Prefix), options.HasLongVisits), readerCount)
	return job, nil
}

// getMaxPageRecords makes one page for each of the fewest readers add up to one second, which also bounds the reads ahead.
func (j *scanJob) getMaxPageRecords() int {
	return j.limiter.GetBatchSize(j.minPageRate, math.MaxInt32)
}

func (j *scanJob) getPageOptions() *ScanOptions {
	if j.limiter.GetRate() == 0 {
		return &j.options
	}
	options := j.options
	options.PageRecords = min(cmp.Or(options.PageRecords, math.MaxInt32), j.getMaxPageRecords())
	return &options
}

// readPages reads the tasks that one reader takes.
func (j *scanJob) readPages(ctx context.Context, pages *pageSequence) error {
	// The backoff outlives a task, so that trying many unavailable partitions adds no requests.
	var backoff retry.Backoff
	listCached := func(nodeID uint64) []position.Interval { return j.hints.fetch(ctx, nodeID) }
	for task := j.tasks.take(nil, listCached); task != nil; task = j.tasks.take(task, listCached) {
		for isActive := true; isActive; {
			// Each request to a dead node takes up to seconds, so a few would use up the timeout.
			if !task.isDeferred && j.tasks.planner.mayLackQuorum(&task.visit) {
				isActive = j.tasks.deferPartition(task, false)
				continue
			}
			startTime := time.Now()
			state := retryState{deadline: startTime.Add(j.client.timeout), deferAfter: startTime.Add(deferDelay), backoff: backoff}
			p, err := j.client.readPage(ctx, task.unread, j.getPageOptions(), &state)
			hasTimedOut := errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil
			if errors.Is(err, errDeferred) || hasTimedOut {
				if j.recordStall(startTime) >= j.client.timeout {
					return newInterruptedError(j.client.newTimeoutError(), state.lastErr)
				}
				backoff = state.backoff
				isActive = j.tasks.deferPartition(task, true)
				continue
			}
			if err != nil {
				return err
			}
			backoff, p.job = retry.Backoff{}, j
			j.adjustReaders(time.Since(startTime), p.serviceTime)
			isActive = j.tasks.advance(task, p.Interval.End, p.estimateStoredSize())
			p.IsContinued = isActive
			if err := j.deliverPage(ctx, pages, p); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *scanJob) adjustReaders(pageLatency, serviceTime time.Duration) {
	if j.readers != nil {
		j.tasks.setReaderCount(j.readers.observePage(pageLatency, serviceTime, j.hints.getRoundTripTime()))
	}
}

// recordStall notes that a read that began at startTime failed, and returns for how long no read
// has succeeded.
func (j *scanJob) recordStall(startTime time.Time) time.Duration {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.stalledSince = cmp.Or(j.stalledSince, startTime)
	return min(time.Since(j.stalledSince), time.Since(j.lastPageTime))
}

// isStalled reports whether the readers themselves are asking unavailable partitions.
func (j *scanJob) isStalled() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return !j.stalledSince.IsZero()
}

// requestWitnessesOnce follows a page. No node may have answered at the start, and a checkpoint without witnesses would resume as if all had rebooted.
func (j *scanJob) requestWitnessesOnce(ctx context.Context) {
	if j.hasRequestedWitnesses.Load() {
		return
	}
	j.witnessLock.Lock()
	defer j.witnessLock.Unlock()
	if !j.hasRequestedWitnesses.Load() {
		j.monitor.RecordWitnesses(ctx)
		j.hasRequestedWitnesses.Store(true)
	}
}

func (j *scanJob) deliverPage(ctx context.Context, pages *pageSequence, p *Page) error {
	j.requestWitnessesOnce(ctx)
	inRange := p.Watermark
	inRange.Interval = inRange.Interval.Intersect(j.origin.getMatchingInterval())
	j.monitor.Update(func(seen *watermark.Set) { seen.Add(inRange) }) // findRollbacks does the checks that this leaves due.
	j.mu.Lock()
	j.lastPageTime, j.stalledSince = time.Now(), time.Time{}
	j.unfetched.Remove(p.Interval)
	isLast := j.unfetched.IsEmpty()
	j.mu.Unlock()
	if isLast && !j.checkRollbacks(ctx) {
		p.Release()
		return nil // An error would cancel the handlers of earlier pages.
	}
	// Tokens that a page took before a handler was free would add to the burst.
	return pages.submit(ctx, p, func() error { return j.limiter.Wait(ctx, len(p.Records), j.getMaxPageRecords()) })
}

// checkRollbacks reports whether the scan may end normally. It runs once, after every page has arrived.
func (j *scanJob) checkRollbacks(ctx context.Context) bool {
	if j.options.checksRollbacks() {
		j.rollbacks, j.checkErr = findRollbacks(ctx, j.monitor, j.origin.getMatchingInterval(), j.origin.Unanswered)
	}
	return j.checkErr == nil && len(j.rollbacks) == 0
}

func (j *scanJob) handlePage(ctx context.Context, p *Page, handle func(context.Context, *Page) error) error {
	if ctx.Err() != nil {
		return newInterruptedError(interruption.GetError(ctx), nil)
	}
	interval, startTime := p.Interval, time.Now()
	if err := handle(ctx, p); err != nil {
		return err
	}
	j.readers.observeHandler(time.Since(startTime))
	p.Release()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.unread.Remove(interval)
	return nil
}

// Checkpoint returns the checkpoint that covers p and every page whose handler has returned nil.
// It is nil unless p comes from ScanParallel. Store it only after the work for those pages is
// durable.
func (p *Page) Checkpoint() *Checkpoint {
	if p.job == nil {
		return nil
	}
	p.job.tasks.planner.checkpointCount.Add(1)
	return p.job.buildCheckpoint(p.Interval)
}

// buildCheckpoint covers handled, which may be empty, and every page whose handler has returned nil.
func (j *scanJob) buildCheckpoint(handled position.Interval) *Checkpoint {
	checkpoint := j.origin
	j.mu.Lock()
	unread := j.unread.Clone()
	j.mu.Unlock()
	checkpoint.Watermarks = j.monitor.CloneSet()
	unread.Remove(handled)
	checkpoint.Unread, checkpoint.IssuedUnread = unread.Intervals(), unread.Intervals()
	return &checkpoint
}

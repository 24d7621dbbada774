package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// initialClockReadings is the number of readings of each writer's clock before the load starts.
const initialClockReadings = 20

// maxUncheckedKeyCount bounds the keys in the finished passes that one scanner holds, beyond one for each job.
const maxUncheckedKeyCount = 200_000_000

// checksPerWriter bounds the passes that one scanner has in flight for each writer, because both ends hold a copy of each.
const checksPerWriter = 4

// remainderPassIndex is the index of the pass that SpreadJobs shortens. It is checked, but not counted as a whole pass.
const remainderPassIndex = -1

// scanner runs every job whose index is congruent to the scanner's own, or one segment of one job
// if the scanners outnumber the jobs.
type scanner struct {
	Assignment
	clock    clock
	stores   map[int]Store // By job index.
	writers  []*remoteWriter
	interval position.Interval
	checks   *semaphore.Weighted

	recordCount, finishedJobCount, stoppedJobCount atomic.Int64

	mutex  sync.Mutex
	result *Result
}

// remoteWriter is a scanner's connection to the owner of one shard.
type remoteWriter struct {
	*Remote
	mutex  sync.Mutex
	offset ClockOffset
}

func (s *scanner) connect(ctx context.Context, openStore OpenStore) error {
	s.stores, s.checks = map[int]Store{}, semaphore.NewWeighted(int64(checksPerWriter*len(s.WriterAddresses)))
	segmentCount := s.CountSegments(s.ScannerCount)
	s.interval = position.Segment(uint64(s.Index%segmentCount), uint64(segmentCount))
	for jobIndex := s.Index / segmentCount; jobIndex < s.JobCount; jobIndex += s.ScannerCount {
		store, err := openStore(StoreOptions{s.ScanTimeout, jobIndex, s.ScanInterface, s.ScanCompression})
		if err != nil {
			return err
		}
		s.stores[jobIndex] = store
	}
	for _, address := range s.WriterAddresses {
		remote, err := Dial(ctx, address)
		if err != nil {
			return err
		}
		writer := &remoteWriter{Remote: remote, offset: unknownOffset}
		s.writers = append(s.writers, writer)
		for range initialClockReadings {
			if _, err := writer.measureOffset(ctx, s.clock); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *scanner) close() error {
	var err error
	for _, store := range s.stores {
		err = errors.Join(err, store.Close())
	}
	for _, writer := range s.writers {
		err = errors.Join(err, writer.Close())
	}
	return err
}

func (s *scanner) readCounters() Counters {
	counters := Counters{Records: s.recordCount.Load(), FinishedJobs: s.finishedJobCount.Load(), StoppedJobs: s.stoppedJobCount.Load()}
	for _, store := range s.stores {
		stats := store.Stats()
		counters.Add(Counters{Pages: int64(stats.Pages), PageRequests: int64(stats.PageRequests), PageWireSize: int64(stats.PageWireBytes)}, 1)
	}
	return counters
}

// run repeats the passes of each job until stop ends, and checks the interrupted passes too.
func (s *scanner) run(ctx, stop context.Context) (*Result, error) {
	s.result = &Result{}
	start := time.Now()
	group, stop := errgroup.WithContext(stop)
	for jobIndex := range s.stores {
		group.Go(func() error {
			defer s.stoppedJobCount.Add(1)
			_ = wakeup.Sleep(stop, s.Stagger*time.Duration(jobIndex)/time.Duration(s.JobCount))
			return s.runJob(ctx, stop, jobIndex, start)
		})
	}
	return s.result, group.Wait()
}

// runJob has its passes checked after stop ends, as far as memory allows, because a check delays the writer that runs it.
func (s *scanner) runJob(ctx, stop context.Context, jobIndex int, phaseStart time.Time) error {
	maxUncheckedCount := max(1, maxUncheckedKeyCount/len(s.stores)/s.KeyCount)
	var unchecked [][]*ShardPass
	passIndex := 0
	if s.SpreadJobs && !s.IsUnordered { // The drivers of unordered stores spread their jobs themselves.
		passIndex = remainderPassIndex
	}
	for stop.Err() == nil || len(unchecked) > 0 {
		if stop.Err() != nil || len(unchecked) > maxUncheckedCount {
			if err := s.submitPass(ctx, unchecked[0]); err != nil {
				return fmt.Errorf("check a pass of job %d: %w", jobIndex, err)
			}
			unchecked = slices.Delete(unchecked, 0, 1)
			continue
		}
		parts, err := s.runPass(ctx, stop, jobIndex, passIndex, phaseStart)
		if err != nil {
			return fmt.Errorf("job %d, pass %d: %w", jobIndex, passIndex, err)
		}
		unchecked = append(unchecked, parts)
		if passIndex++; s.SinglePass && passIndex > 0 {
			<-stop.Done()
		}
	}
	return nil
}

// runPass returns the part of the pass for each writer.
func (s *scanner) runPass(ctx, stop context.Context, jobIndex, passIndex int, phaseStart time.Time) ([]*ShardPass, error) {
	name := fmt.Sprintf("job %d, pass %d", jobIndex, passIndex)
	current := newPass(name, &s.Parameters, NewLayout(s.KeyCount, len(s.writers)), s.clock)
	interval := s.interval
	if passIndex == remainderPassIndex {
		interval.Start = s.findFirstPosition(jobIndex)
	}
	start := time.Now()
	err := s.stores[jobIndex].ScanParallel(stop, s.createOptions(interval), func(_ context.Context, page *kvclient.Page) error {
		s.recordCount.Add(int64(current.addPage(page)))
		return nil
	})
	end, isComplete := time.Now(), err == nil
	if !isComplete && stop.Err() == nil {
		return nil, err
	}
	parts, err := s.finishPass(ctx, current, interval, isComplete)
	if err != nil {
		return nil, err
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.result.Findings.Merge(current.findings)
	s.result.PageLatency.Merge(current.pageLatency)
	if isComplete && passIndex != remainderPassIndex {
		s.result.PassDuration.Record(end.Sub(start))
	}
	if isComplete && passIndex == 0 {
		s.result.recordJobTime(jobIndex, end.Sub(phaseStart))
		s.finishedJobCount.Add(1)
	}
	return parts, nil
}

// finishPass is pass.finish with the clock offsets. One that is measured later would widen each page's window by the clocks' drift.
func (s *scanner) finishPass(ctx context.Context, finished *pass, interval position.Interval, isComplete bool) (parts []*ShardPass, err error) {
	parts = finished.finish(interval, isComplete)
	for shard, part := range parts {
		part.ClockOffset, err = s.writers[shard].measureOffset(ctx, s.clock)
		if err != nil {
			return nil, err
		}
	}
	return parts, nil
}

func (s *scanner) submitPass(ctx context.Context, parts []*ShardPass) error {
	if err := s.checks.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.checks.Release(1)
	// Jobs that end together would otherwise queue at one writer after another.
	for _, shard := range rand.Perm(len(parts)) {
		findings, err := call[Findings](ctx, s.writers[shard].Remote, "CheckPass", parts[shard])
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.result.Findings.Merge(findings)
		s.mutex.Unlock()
	}
	return nil
}

func (s *scanner) findFirstPosition(jobIndex int) position.Position {
	segmentCount := s.CountSegments(s.ScannerCount)
	return position.Segment(uint64(s.Index%segmentCount*s.JobCount+jobIndex), uint64(segmentCount*s.JobCount)).Start
}

func (s *scanner) createOptions(interval position.Interval) kvclient.ParallelOptions {
	segmentCount := float64(s.CountSegments(s.ScannerCount))
	options := kvclient.ParallelOptions{
		ScanOptions: kvclient.ScanOptions{Interval: &interval, PageRecords: s.PageRecords, PageBytes: s.PageBytes},
		Workers:     int(math.Ceil(float64(s.WorkersPerJob) / segmentCount)),
	}
	if s.ScanDuration > 0 {
		options.MaxRate = float64(s.KeyCount) / segmentCount / s.ScanDuration.Seconds()
	}
	return options
}

func (w *remoteWriter) measureOffset(ctx context.Context, clock clock) (ClockOffset, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	start := clock.read()
	reading, err := w.ReadClock(ctx)
	if err == nil {
		w.offset = w.offset.refine(checker.Window{Start: start, End: clock.read()}, reading)
	}
	return w.offset, err
}

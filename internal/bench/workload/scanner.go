package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// initialClockReadings is the number of readings of each writer's clock before the load starts.
const initialClockReadings = 20

// scanner runs every job whose index is congruent to the scanner's own, or one segment of one job
// if the scanners outnumber the jobs.
type scanner struct {
	Assignment
	clock    clock
	stores   map[int]Store // By job index.
	writers  []*remoteWriter
	interval position.Interval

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
	s.stores = map[int]Store{}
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
			for passIndex := 0; stop.Err() == nil; passIndex++ {
				if err := s.runPass(ctx, stop, jobIndex, passIndex, start); err != nil {
					return fmt.Errorf("job %d, pass %d: %w", jobIndex, passIndex, err)
				}
			}
			return nil
		})
	}
	return s.result, group.Wait()
}

func (s *scanner) runPass(ctx, stop context.Context, jobIndex, passIndex int, phaseStart time.Time) error {
	name := fmt.Sprintf("job %d, pass %d", jobIndex, passIndex)
	current := newPass(name, &s.Parameters, NewLayout(s.KeyCount, len(s.writers)), s.clock)
	start := time.Now()
	err := s.stores[jobIndex].ScanParallel(stop, s.createOptions(), func(_ context.Context, page *kvclient.Page) error {
		current.addPage(page)
		s.recordCount.Add(int64(len(page.Records)))
		return nil
	})
	end, isComplete := time.Now(), err == nil
	if !isComplete && stop.Err() == nil {
		return err
	}
	parts := current.finish(s.interval, isComplete)
	// Jobs that end together would otherwise queue at one writer after another.
	for _, shard := range rand.Perm(len(parts)) {
		findings, err := s.writers[shard].submitPass(ctx, parts[shard], s.clock)
		if err != nil {
			return err
		}
		current.findings.Merge(findings)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.result.Findings.Merge(current.findings)
	if isComplete {
		s.result.PassDuration.Record(end.Sub(start))
	}
	if isComplete && passIndex == 0 {
		s.result.LastJobTime = max(s.result.LastJobTime, end.Sub(phaseStart))
		s.finishedJobCount.Add(1)
	}
	return nil
}

func (s *scanner) createOptions() kvclient.ParallelOptions {
	segmentCount := float64(s.CountSegments(s.ScannerCount))
	options := kvclient.ParallelOptions{
		ScanOptions: kvclient.ScanOptions{Interval: &s.interval, PageRecords: s.PageRecords, PageBytes: s.PageBytes},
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

func (w *remoteWriter) submitPass(ctx context.Context, part *ShardPass, clock clock) (findings Findings, err error) {
	if part.ClockOffset, err = w.measureOffset(ctx, clock); err != nil {
		return findings, err
	}
	return call[Findings](ctx, w.Remote, "CheckPass", part)
}

package watermark

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// InitialTimeout bounds how long an unavailable partition delays each step at the start of a scan or a job.
	InitialTimeout = 2 * time.Second
	// The delay between the queries of partitions that have not answered doubles within these bounds.
	minQueryDelay = 500 * time.Millisecond
	maxQueryDelay = time.Minute

	maxConcurrentVerifications = 64
)

// Cluster is the part of *kvclient.Client that a Monitor uses.
type Cluster interface {
	ListKnownWatermarks(position.Interval) []Watermark
	FetchWatermarks(context.Context, ...position.Interval) ([]Watermark, error)
	FetchAvailableWatermarks(context.Context, ...position.Interval) []Watermark
	ProbeRandomPartition(context.Context, []position.Interval) bool
	VerifyHead(context.Context, position.Position, Head) (Watermark, pb.HeadVerdict, error)
	FetchWitnesses(ctx context.Context, startTime time.Time) Witnesses
	ListUnwitnessed(context.Context, Start, []position.Interval) ([]position.Interval, error)
}

// Baseline is the state of a cluster at the start of a scan or a job, as far as the client knows it without a request.
type Baseline struct {
	interval  position.Interval
	startTime time.Time
	routes    []Watermark
}

// RecordBaseline returns the Baseline of interval now. cluster must be connected.
func RecordBaseline(cluster Cluster, interval position.Interval) *Baseline {
	return &Baseline{interval: interval, startTime: time.Now(), routes: cluster.ListKnownWatermarks(interval)}
}

// Monitor finds the rollbacks of one scan or job. It is safe for concurrent use.
type Monitor struct {
	// IsExact counts a head that is too old to verify as lost. It must be set before the first call.
	IsExact bool

	cluster  Cluster
	baseline *Baseline

	mutex        sync.Mutex
	seen         Set
	hasWitnesses atomic.Bool
}

// NewMonitor takes over seen, which is empty or from an earlier run. It expects every other position of baseline to answer.
func NewMonitor(cluster Cluster, seen Set, baseline *Baseline) *Monitor {
	seen.adoptCounters()
	seen.begin(baseline.routes, baseline.startTime)
	return &Monitor{cluster: cluster, baseline: baseline, seen: seen}
}

// Update calls change with the set, which change must not keep.
func (m *Monitor) Update(change func(*Set)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change(&m.seen)
}

// CloneSet returns the state for a checkpoint. It includes every check that is still due.
func (m *Monitor) CloneSet() (clone Set) {
	m.Update(func(seen *Set) { clone = seen.Clone() })
	return clone
}

// ListRollbacks returns the parts of interval in which a rollback has been found.
func (m *Monitor) ListRollbacks(interval position.Interval) (rollbacks []Rollback) {
	m.Update(func(seen *Set) { rollbacks = seen.ListRollbacks(interval) })
	return rollbacks
}

// Observe records watermarks. If it returns nil, ListRollbacks has every loss that their partitions had by then.
// It sends requests only after a change of leader, a split, a reboot or a loss.
func (m *Monitor) Observe(ctx context.Context, watermarks ...Watermark) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentVerifications)
	var due []func() error
	lateAnswers := map[Start][]position.Interval{}
	m.Update(func(seen *Set) {
		for _, w := range watermarks {
			for _, head := range seen.ListHeadsToVerify(w) {
				due = append(due, func() error { return m.verifyHead(ctx, head, position.Max(head.Interval.Start, w.HeadPosition)) })
			}
			seen.Add(w)
			for _, late := range seen.listLateAnswers(w.Interval) {
				lateAnswers[late.Start] = append(lateAnswers[late.Start], late.Interval)
			}
		}
	})
	for _, verify := range due {
		requests.Go(verify)
	}
	for start, intervals := range lateAnswers {
		requests.Go(func() error { return m.findWitness(ctx, start, intervals) })
	}
	return requests.Wait()
}

// verifyHead asks the owner of p, and the left side of a split only if head may have followed that split.
func (m *Monitor) verifyHead(ctx context.Context, head SeenHead, p position.Position) error {
	current, verdict, err := m.cluster.VerifyHead(ctx, p, head.Head)
	judge, judged := current, head.Interval
	if head.BranchID == 0 {
		judged = judged.Intersect(current.Interval)
	} else if err == nil && verdict != pb.HeadVerdict_HEAD_VERDICT_CONTAINED && head.Interval.Start.Less(current.HeadPosition) {
		judge, verdict, err = m.cluster.VerifyHead(ctx, head.Interval.Start, head.Head)
	}
	if err != nil {
		return err
	}
	isLost := verdict == pb.HeadVerdict_HEAD_VERDICT_LOST || (verdict == pb.HeadVerdict_HEAD_VERDICT_UNKNOWN && m.IsExact)
	m.Update(func(seen *Set) {
		// The recovery epoch reports a recovery, which a writer repairs without failing.
		if isLost && judge.RecoveryEpoch == head.RecoveryEpoch {
			seen.MarkRestored(judged)
		}
		seen.replaceHead(head, current)
	})
	return nil
}

func (m *Monitor) findWitness(ctx context.Context, start Start, intervals []position.Interval) error {
	unwitnessed, err := m.cluster.ListUnwitnessed(ctx, start, intervals)
	if err == nil {
		m.Update(func(seen *Set) {
			for _, interval := range unwitnessed {
				seen.resolveLateAnswer(interval, false)
			}
			for _, interval := range intervals {
				seen.resolveLateAnswer(interval, true)
			}
		})
	}
	return err
}

// ObserveAll is Observe for the present state of intervals, which it returns. It needs each of their partitions.
func (m *Monitor) ObserveAll(ctx context.Context, intervals ...position.Interval) ([]Watermark, error) {
	watermarks, err := m.cluster.FetchWatermarks(ctx, intervals...)
	return watermarks, cmp.Or(err, m.Observe(ctx, watermarks...))
}

// ObserveAvailable is Observe for the partitions of intervals that answer in time. It records witnesses for the others,
// and returns the parts of intervals whose checks it has not completed.
func (m *Monitor) ObserveAvailable(ctx context.Context, intervals ...position.Interval) (unchecked []position.Interval) {
	watermarks := m.cluster.FetchAvailableWatermarks(ctx, intervals...)
	observeCtx, cancel := context.WithTimeout(ctx, InitialTimeout)
	defer cancel()
	rest := position.NewSet(intervals...)
	if m.Observe(observeCtx, watermarks...) == nil { // Otherwise the next reply of each partition repeats it.
		for _, w := range watermarks {
			rest.Remove(w.Interval)
		}
	}
	m.RecordWitnesses(ctx)
	return rest.Intervals()
}

// RecordWitnesses lets another process check the unanswered partitions, unless an earlier call has done so or no node answers.
func (m *Monitor) RecordWitnesses(ctx context.Context) {
	if m.hasWitnesses.Load() || len(m.ListUnanswered()) == 0 {
		return
	}
	if witnesses := m.cluster.FetchWitnesses(ctx, m.baseline.startTime); witnesses != (Witnesses{}) {
		m.Update(func(seen *Set) { seen.setWitnesses(m.baseline.startTime, witnesses) })
		m.hasWitnesses.Store(true)
	}
}

// ListUnanswered returns the parts of the baseline's interval for which no head covers the time since the start.
func (m *Monitor) ListUnanswered() (unanswered []position.Interval) {
	m.Update(func(seen *Set) { unanswered = seen.listUnanswered(m.baseline.interval) })
	return unanswered
}

// ObserveUnanswered repeats ObserveAvailable until every partition has answered or ctx ends, so that a later reboot of the
// cluster is no rollback. It skips a round if shouldSkip, which may be nil, reports true. Neither call may run twice at a time.
func (m *Monitor) ObserveUnanswered(ctx context.Context, shouldSkip func() bool) {
	for delay := minQueryDelay; len(m.ListUnanswered()) > 0 && wakeup.Sleep(ctx, delay) == nil; delay = min(2*delay, maxQueryDelay) {
		if unanswered := m.ListUnanswered(); (shouldSkip == nil || !shouldSkip()) && m.cluster.ProbeRandomPartition(ctx, unanswered) {
			m.ObserveAvailable(ctx, unanswered...)
		}
	}
}

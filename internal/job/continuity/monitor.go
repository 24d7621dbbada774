// Package continuity tells a job whether a cluster has lost writes while the job ran: through a
// recovery of a partition, or through a restore of its disks.
package continuity

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// startTimeout bounds how long an unavailable partition delays the start of a job.
const startTimeout = 2 * time.Second

// Cluster is the part of *kvclient.Client that a Monitor uses.
type Cluster interface {
	SetWatermarkObserver(kvclient.WatermarkObserver)
	FetchWatermarks(context.Context, ...position.Interval) ([]watermark.Watermark, error)
	ListKnownWatermarks(position.Interval) []watermark.Watermark
}

// RollbackError reports intervals that may have lost writes during a job.
type RollbackError struct {
	Rollbacks []watermark.Rollback
	advice    string
}

func (e *RollbackError) Error() string {
	var text strings.Builder
	text.WriteString("the cluster may have lost writes during this job:\n")
	for _, rollback := range e.Rollbacks {
		cause := "its versions went back, as after a restore of every disk"
		if rollback.IsRecovery {
			cause = "it was recovered after a loss of replicas"
		}
		fmt.Fprintf(&text, "interval %s: %s\n", archive.FormatInterval(rollback.Interval), cause)
	}
	return text.String() + e.advice
}

// Options configures Start.
type Options struct {
	// Interval holds every position of the job.
	Interval position.Interval
	// Saved is the result of Summarize in an earlier run, or nil in the first run.
	Saved *watermark.Set
	// CanRedo is set by a job that repeats its writes to the intervals of TakeRecovered. In any
	// other job, a request to a recovered partition fails.
	CanRedo bool
	// Advice ends the message of a RollbackError.
	Advice string
}

// Monitor checks every page and write reply of one client, and fails the request with a
// *RollbackError if it shows a rollback. It is safe for concurrent use.
type Monitor struct {
	cluster Cluster
	options Options
	// Initial holds the watermarks of the partitions that answered Start.
	Initial []watermark.Watermark

	mutex      sync.Mutex
	watermarks watermark.Set
	// used holds the partitions that this run has read or written.
	used position.Set
}

// Start monitors cluster, which must be connected, until Stop. If versions have gone back since
// options.Saved, every request fails.
func Start(ctx context.Context, cluster Cluster, options Options) *Monitor {
	m := &Monitor{cluster: cluster, options: options}
	if options.Saved != nil {
		m.watermarks = options.Saved.Clone()
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	m.Initial, _ = cluster.FetchWatermarks(ctx, options.Interval) // The job itself waits for the other partitions.
	unanswered := position.NewSet(options.Interval)
	for _, w := range m.Initial {
		m.watermarks.Add(w)
		unanswered.Remove(w.Interval)
	}
	if options.Saved == nil {
		for _, interval := range unanswered.Intervals() {
			for _, w := range cluster.ListKnownWatermarks(interval) {
				m.watermarks.Add(w)
			}
		}
	}
	cluster.SetWatermarkObserver(m.observe)
	return m
}

// GetSavedWatermarks returns Options.Saved for a resumed job. A checkpoint without watermarks is
// older than every recovery epoch.
func GetSavedWatermarks(stored *watermark.Set) *watermark.Set {
	if stored == nil {
		stored = &watermark.Set{}
		stored.Add(watermark.Watermark{Interval: position.All()})
	}
	return stored
}

// Stop ends the checks of replies.
func (m *Monitor) Stop() { m.cluster.SetWatermarkObserver(nil) }

func (m *Monitor) observe(w watermark.Watermark) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isFirst := m.used.IsEmpty()
	isRollback := m.watermarks.Add(w)
	if isRollback || isFirst {
		rollbacks := m.watermarks.ListRollbacks()
		if slices.ContainsFunc(rollbacks, isRestore) || (isRollback && !m.options.CanRedo) {
			return &RollbackError{Rollbacks: rollbacks, advice: m.options.Advice}
		}
	}
	m.used.Add(w.Interval)
	return nil
}

func isRestore(rollback watermark.Rollback) bool { return !rollback.IsRecovery }

// MarkUsed makes Check cover interval, which the job has read with gets.
func (m *Monitor) MarkUsed(interval position.Interval) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.used.Add(interval)
}

// Check finds the rollbacks that followed the job's last request to a partition.
func (m *Monitor) Check(ctx context.Context) error {
	m.mutex.Lock()
	used := m.used.Intervals()
	m.mutex.Unlock()
	watermarks, err := m.cluster.FetchWatermarks(ctx, used...)
	for _, w := range watermarks {
		err = cmp.Or(m.observe(w), err) // The last error lists every rollback.
	}
	return err
}

// TakeRecovered is Check for a job that can redo. It returns the recovered intervals, whose present
// state becomes the one to compare with.
func (m *Monitor) TakeRecovered(ctx context.Context) ([]position.Interval, error) {
	if err := m.Check(ctx); err != nil {
		return nil, err
	}
	intervals := m.forgetRollbacks()
	if len(intervals) == 0 {
		return nil, nil
	}
	return intervals, m.Check(ctx)
}

func (m *Monitor) forgetRollbacks() (intervals []position.Interval) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, rollback := range m.watermarks.ListRollbacks() {
		m.watermarks.Remove(rollback.Interval)
		if interval := rollback.Interval.Intersect(m.options.Interval); !interval.IsEmpty() {
			m.used.Add(interval)
			intervals = append(intervals, interval)
		}
	}
	return intervals
}

// Summarize returns the state for a checkpoint. A restore has failed this run, and is left out if
// the next one can repair it.
func (m *Monitor) Summarize() *watermark.Set {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.options.CanRedo && slices.ContainsFunc(m.watermarks.ListRollbacks(), isRestore) {
		return &watermark.Set{}
	}
	return new(m.watermarks.Summarize())
}

package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/bench/workload"
)

const (
	pollInterval     = 250 * time.Millisecond
	progressInterval = 5 * time.Second
	// A cluster has settled when its servers use less than idleCoresPerNode for settleInterval.
	settleInterval   = 2 * time.Second
	idleCoresPerNode = 0.1
)

// Target is a running store. The peer comparison describes other databases with it.
type Target struct {
	// WorkerCommand starts a local worker that prints its address on the first line of its output.
	WorkerCommand []string
	Placement     Placement
	// Directory is where the latency probe writes.
	Directory string
	// ReadUsage returns the totals of each server process that answers, by a name that a restart changes.
	ReadUsage func(context.Context) map[string]Usage
	// UsageInterval is the time between calls of ReadUsage.
	UsageInterval time.Duration
	// FinishLoad, if not nil, runs once the keys are loaded.
	FinishLoad func(context.Context) error
	// Disturb, if not nil, runs during the measured phase. When stop ends, it restores every server.
	Disturb func(ctx, stop context.Context) (Disturbances, error)
}

// Disturbances counts what happened to the cluster during the measured phase.
type Disturbances struct {
	Moves         int            `json:"moves"`
	Splits        int            `json:"splits"`
	FailedChanges int            `json:"failed_changes"`
	Faults        map[string]int `json:"faults"`
}

// snapshot holds the totals of the servers and workers at one time, or their growth between two.
type snapshot struct {
	time              time.Time
	servers           Usage
	writers, scanners workload.Counters
}

// measurement is the outcome of one phase.
type measurement struct {
	snapshot
	workload.Result
	duration     time.Duration
	disturbances Disturbances
}

// run is the state of one call of RunWorkload.
type run struct {
	Config
	target  Target
	workers *workerSet
	meter   *usageMeter
}

// RunWorkload loads target, runs the phases and returns the report. config.NodeCount is the number
// of servers. A failed gate is not an error.
func RunWorkload(ctx context.Context, config Config, target Target) (*Report, error) {
	config.resolve()
	workers, err := startWorkers(ctx, &config, target)
	if err != nil {
		return nil, err
	}
	defer workers.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run{Config: config, target: target, workers: workers, meter: newUsageMeter(target.ReadUsage)}
	go r.meter.sampleRepeatedly(ctx, target.UsageInterval)

	report := &Report{Profile: config.Profile, Parameters: config, IsPinned: target.Placement.IsPinned()}
	if report.LoadSeconds, err = r.loadKeys(ctx); err != nil {
		return nil, fmt.Errorf("load keys: %w", err)
	}
	r.waitUntilSettled(ctx)
	if report.Probe, err = measureProbe(ctx, workers.writers[0], target.Directory); err != nil {
		return nil, fmt.Errorf("latency probe: %w", err)
	}
	return report, r.runPhases(ctx, report)
}

func (r *run) runPhases(ctx context.Context, report *Report) (err error) {
	writeOnly := &measurement{}
	if r.WriteOnlyDuration > 0 {
		r.Logger.Info("writing without scans", "duration", r.WriteOnlyDuration)
		if writeOnly, err = r.measurePhase(ctx, r.workers.writers, r.WriteOnlyDuration, 0, func() {}); err != nil {
			return err
		}
	}
	r.Logger.Info("running the nightly pass", "jobs", r.JobCount, "duration", r.Duration)
	nightly, err := r.measureDisturbedPhase(ctx)
	if err != nil {
		return err
	}
	var audit workload.Result
	if r.CheckLinearizability {
		r.Logger.Info("reading every key and checking linearizability")
		if audit, err = mergeResults(ctx, r.workers.writers, (*workload.Remote).AuditKeys); err != nil {
			return err
		}
	}
	report.fill(writeOnly, nightly, &audit)
	return nil
}

func (r *run) loadKeys(ctx context.Context) (seconds float64, err error) {
	r.Logger.Info("loading", "keys", r.KeyCount)
	start := time.Now()
	loading, stopProgress := context.WithCancel(ctx)
	defer stopProgress()
	go func() {
		for wakeup.Sleep(loading, progressInterval) == nil {
			if counters, err := sumCounters(loading, r.workers.writers); err == nil {
				r.Logger.Info("loading", "loaded", counters.LoadedKeys, "keys", r.KeyCount)
			}
		}
	}()
	err = forEachWorker(ctx, r.workers.writers, (*workload.Remote).LoadKeys)
	seconds = time.Since(start).Seconds()
	if err == nil && r.target.FinishLoad != nil {
		err = r.target.FinishLoad(ctx)
	}
	return seconds, err
}

func (r *run) waitUntilSettled(ctx context.Context) {
	deadline := time.Now().Add(r.SettleTimeout)
	previous := r.meter.sample(ctx)
	for time.Now().Before(deadline) && wakeup.Sleep(ctx, settleInterval) == nil {
		current := r.meter.sample(ctx)
		if current.CPUSeconds-previous.CPUSeconds < idleCoresPerNode*float64(r.NodeCount)*settleInterval.Seconds() {
			return
		}
		previous = current
	}
}

func (r *run) measureDisturbedPhase(ctx context.Context) (*measurement, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	stopContext, stop := context.WithCancel(ctx)
	var disturbances Disturbances
	done := make(chan struct{})
	go func() {
		defer close(done)
		if r.target.Disturb == nil {
			return
		}
		var err error
		if disturbances, err = r.target.Disturb(ctx, stopContext); err != nil {
			fail(err)
		}
	}()
	result, err := r.measurePhase(ctx, r.workers.listAll(), r.Duration, r.JobCount, stop)
	stop()
	<-done
	if err != nil || ctx.Err() != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	result.disturbances = disturbances
	return result, nil
}

// measurePhase runs workers for at least duration, and until jobCount jobs have completed a pass.
// The counters cover only the time in which all of them ran, at the end of which it calls onEnd.
func (r *run) measurePhase(ctx context.Context, workers []*workload.Remote, duration time.Duration, jobCount int, onEnd func()) (*measurement, error) {
	r.meter.resetPeak()
	start, err := r.takeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	if err := forEachWorker(ctx, workers, (*workload.Remote).StartPhase); err != nil {
		return nil, err
	}
	if err := r.waitForPhase(ctx, start, duration, jobCount); err != nil {
		return nil, err
	}
	end, err := r.takeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	onEnd()
	end.servers.add(start.servers, -1)
	end.writers.Add(start.writers, -1)
	end.scanners.Add(start.scanners, -1)
	result, err := mergeResults(ctx, workers, (*workload.Remote).StopPhase)
	return &measurement{snapshot: end, Result: result, duration: end.time.Sub(start.time)}, err
}

func (r *run) waitForPhase(ctx context.Context, start snapshot, duration time.Duration, jobCount int) error {
	lastLog := start.time
	for wakeup.Sleep(ctx, pollInterval) == nil {
		counters, err := sumCounters(ctx, r.workers.listAll())
		elapsed := time.Since(start.time)
		if err != nil || elapsed >= duration && (r.PartialPasses || counters.FinishedJobs >= int64(jobCount)) {
			return err
		}
		if time.Since(lastLog) >= progressInterval {
			lastLog = time.Now()
			r.Logger.Info("running", "elapsed", elapsed.Round(time.Second), "records", counters.Records,
				"writes", counters.Writes-start.writers.Writes, "finished_jobs", counters.FinishedJobs)
		}
	}
	return context.Cause(ctx)
}

func (r *run) takeSnapshot(ctx context.Context) (current snapshot, err error) {
	current.servers, current.time = r.meter.sample(ctx), time.Now()
	if current.scanners, err = sumCounters(ctx, r.workers.scanners); err != nil {
		return current, err
	}
	current.writers, err = sumCounters(ctx, r.workers.writers)
	return current, err
}

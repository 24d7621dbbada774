package job

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/jobregistry"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// firstReportDelay keeps a short command free of reports.
	firstReportDelay = 100 * time.Millisecond
	reportTimeout    = 2 * time.Second
	// lastReportTimeout bounds how long job control can delay the exit.
	lastReportTimeout = 500 * time.Millisecond
)

// ErrCancelled reports that an operator has cancelled the job.
var ErrCancelled = interruption.NewError(context.Canceled, "cancelled by `telwick job cancel`")

// Process holds the options that all jobs share. The zero value does the whole job, silently and at any rate.
type Process struct {
	// Segment is the part of the job that this process does.
	Segment segment.Segment
	// Limiter has this process's share of the job's rate.
	Limiter  *ratelimit.Limiter
	Progress io.Writer
}

// Description presents one process of a job to job control.
type Description struct {
	// Name may be empty.
	Kind, Name string
	// Operands tells apart the segmented jobs that have no name.
	Operands []string
	Segment  segment.Segment
	// MaxRate is in records per second, for all segments together. Zero means no limit.
	MaxRate float64
}

// deriveJobID gives the segments of a job the same ID without any communication.
func (d *Description) deriveJobID(processID uint64) string {
	identity := d.Operands
	if d.Segment.IsWhole() {
		identity = []string{fmt.Sprint(processID)}
	} else if d.Name != "" {
		identity = nil
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %d %q", d.Kind, d.Name, d.Segment.Count, identity))
	return fmt.Sprintf("%x", digest[:6])
}

// RunControlled runs work, and meanwhile reports it to cluster, which may be nil, and applies the
// commands in the replies. No failure of a report affects work.
func RunControlled(ctx context.Context, cluster *kvclient.Client, description Description, progressOutput io.Writer,
	work func(context.Context, Process) error) error {
	r := &reporter{
		cluster: cluster, description: description, processID: rand.Uint64(), sampleTime: time.Now(),
		tracker: &progress.Tracker{Writer: progressOutput}, limiter: ratelimit.New(0),
	}
	r.setMaxRate(description.MaxRate)
	workCtx, cancel := context.WithCancelCause(ctx)
	var reports sync.WaitGroup
	if cluster != nil {
		reports.Go(func() { r.sendReports(workCtx, cancel) })
	}
	err := work(workCtx, Process{Segment: description.Segment, Limiter: r.limiter, Progress: r.tracker})
	cancel(nil)
	reports.Wait()
	r.sendLastReport(context.WithoutCancel(ctx), err == nil)
	if err != nil && errors.Is(context.Cause(workCtx), ErrCancelled) && !errors.Is(err, ErrCancelled) {
		return fmt.Errorf("%w: %w", ErrCancelled, err)
	}
	return err
}

type reporter struct {
	cluster     *kvclient.Client
	description Description
	processID   uint64
	tracker     *progress.Tracker
	limiter     *ratelimit.Limiter

	hasReported bool
	rateVersion int64
	// sampleTime and sampleRecordCount are those of the last report with new records, so that a page that has
	// waited for several reports does not count as the work of one.
	sampleTime        time.Time
	sampleRecordCount int64
}

func (r *reporter) setMaxRate(maxRate float64) {
	r.description.MaxRate = maxRate
	r.limiter.SetRate(maxRate / float64(r.description.Segment.GetProcessCount()))
}

func (r *reporter) sendReports(ctx context.Context, cancelWork context.CancelCauseFunc) {
	for delay := firstReportDelay; wakeup.Sleep(ctx, delay) == nil; {
		if !r.cluster.IsConnected() {
			continue
		}
		r.hasReported, delay = true, jobregistry.ReportInterval
		reportCtx, cancel := context.WithTimeout(ctx, reportTimeout)
		command, _ := r.cluster.ReportJob(reportCtx, r.buildReport()) // The next report repeats everything.
		cancel()
		if command.GetCancel() {
			cancelWork(ErrCancelled)
		}
		r.rateVersion = max(r.rateVersion, command.GetRateVersion())
		if command != nil && command.MaxRate != nil && *command.MaxRate != r.description.MaxRate {
			r.setMaxRate(*command.MaxRate)
			PrintNotice(r.tracker.Writer, "`telwick job set-rate` has set --max-rate to %v", *command.MaxRate)
		}
	}
}

func (r *reporter) sendLastReport(ctx context.Context, isFinished bool) {
	if !r.hasReported {
		return
	}
	report := r.buildReport()
	report.State = pb.JobState_JOB_STATE_STOPPED
	if isFinished {
		report.State, report.Progress = pb.JobState_JOB_STATE_FINISHED, 1
	}
	ctx, cancel := context.WithTimeout(ctx, lastReportTimeout)
	defer cancel()
	_, _ = r.cluster.ReportJob(ctx, report) // Without it, the previous report expires.
}

func (r *reporter) buildReport() *pb.JobReport {
	fraction, recordCount := r.tracker.GetTotals()
	d := &r.description
	report := &pb.JobReport{
		JobId: d.deriveJobID(r.processID), Name: d.Name, Kind: d.Kind, ProcessId: r.processID, MaxRate: d.MaxRate, RateVersion: r.rateVersion,
		SegmentIndex: uint32(d.Segment.Index), SegmentCount: uint32(d.Segment.GetProcessCount()), Progress: fraction,
		// The first report would otherwise show the limiter's burst as a rate.
		RecordsPerSecond: float64(recordCount-r.sampleRecordCount) / max(time.Since(r.sampleTime), jobregistry.ReportInterval).Seconds(),
	}
	if recordCount != r.sampleRecordCount {
		r.sampleTime, r.sampleRecordCount = time.Now(), recordCount
	}
	lag, isFollowing := r.tracker.GetLag()
	if isFollowing {
		report.LagSeconds, report.IsStalled = new(lag.Seconds()), r.tracker.IsStalled()
	}
	return report
}

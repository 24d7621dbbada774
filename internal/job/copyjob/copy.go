// Package copyjob makes one cluster hold the records of another, under a lock on that destination.
package copyjob

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// Each worker reads one page of the source at a time, and keeps several in flight to the destination.
// The most pages carry 1.6 GB/s of records at a round trip of 80 ms; the fewest fill a local link.
const (
	pagesPerCopyWorker = 4
	minCopyWorkers     = 6
	maxCopyWorkers     = 32
	// setupTimePerWorker is a share of the first request to a cluster, which takes two or more round trips.
	setupTimePerWorker = 4 * time.Millisecond
)

// CopyOptions configures Copy.
type CopyOptions struct {
	CheckpointPath string
	// JobID may be empty unless the job has segments.
	JobID string
	// JobName, which may be empty, names the lock in the destination.
	JobName string
	// Delete also removes the keys that the source lacks.
	Delete bool
	// Overwrite admits a destination to which anything but a finished copy from the source has written.
	Overwrite bool
	// Follow applies every later change too, deletions included, until the source is read-only.
	Follow bool
	// LockOnly ends the process once it holds the lock. It admits a read-only destination.
	LockOnly bool
	// MaxDeletes, unless it is nil, replaces the default limit on the deletions of a pass.
	MaxDeletes *int64
	// Workers is 0 to follow the round trips to both clusters, which needs clients that are not yet connected.
	Workers          int
	MaxCheckpointAge time.Duration
	job.Process
}

// Copy locks destination, and writes the records of source that it lacks or has with another value, or
// resumes doing so.
func Copy(ctx context.Context, source, destination *kvclient.Client, options CopyOptions) (writejob.WriteCounts, error) {
	c, err := newCopier(ctx, source, destination, options, false)
	if err != nil {
		return writejob.WriteCounts{}, err
	}
	checkpoint, err := readCopyCheckpoint(c.scan, c.destinationID, options)
	if err != nil {
		return writejob.WriteCounts{}, err
	}
	c.identifyJob(checkpoint.Identity, checkpoint.Generation)
	state := checkpoint.Copy
	c.progress = newCopyProgress(checkpoint)
	r := &copyRun{copier: c, checkpoint: checkpoint, lock: c.newDestinationLock(state.Lock, options), saveLock: chanlock.New()}
	r.sourceMonitor = r.startMonitor(ctx, source, state.SourceWatermarks, continuity.Options{Baseline: c.sourceBaseline, Advice: sourceRollbackAdvice})
	defer r.sourceMonitor.Stop()
	r.destinationMonitor = r.startMonitor(ctx, destination, checkpoint.Watermarks, continuity.Options{IsExact: true, Advice: writejob.DestinationRollbackAdvice})
	defer r.destinationMonitor.Stop()
	if options.Follow {
		r.follower = newFollower(c)
	}
	err = r.run(ctx)
	return r.getCounts(), err
}

// PlanCopy compares source with destination, and changes nothing. It reports on options.Progress
// if a copy with a new checkpoint would be refused.
func PlanCopy(ctx context.Context, source, destination *kvclient.Client, options CopyOptions) (writejob.WriteCounts, error) {
	c, err := newCopier(ctx, source, destination, options, true)
	if err != nil {
		return writejob.WriteCounts{}, err
	}
	c.progress = &copyProgress{remaining: position.NewSet(c.scan.Checkpoint.Unread...)}
	differences, err := c.newHoldCopier().findDifferences(ctx)
	if err != nil {
		return writejob.WriteCounts{}, err
	}
	released := hold.Sort(slices.Concat(differences.released, differences.renewed, differences.partial))
	c.reconciler.Forecast = &writejob.HoldForecast{
		Cluster: destination, Interval: options.Segment.Interval(), Released: released, DeletesExtraKeys: options.Delete, Notices: options.Progress,
	}
	clusters := []job.ConnectedCluster{{Client: source, Baseline: c.sourceBaseline}, {Client: destination, Baseline: c.destinationBaseline}}
	if err := job.RunMonitored(ctx, clusters, options.Segment, func() error { return c.copyRemaining(ctx) }); err != nil {
		return writejob.WriteCounts{}, err
	}
	c.reconciler.Forecast.Report()
	counts := c.reconciler.GetCounts()
	plan := writejob.WriteCounts{Written: counts.Created + counts.Changed, Skipped: counts.Unchanged}
	c.identifyJob(writejob.ChooseIdentity(options.JobID, ""), 0)
	err = c.record.Inspect(ctx)
	if err == nil {
		_, err = c.newDestinationLock(&lockState{}, options).inspect(ctx)
	}
	if pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
		job.PrintNotice(options.Progress, "the pass would be refused: %v", err)
	} else if err != nil {
		return plan, err
	}
	if !options.Delete {
		return plan, nil
	}
	plan.Deleted = counts.Extra
	guard, err := c.newDeletionGuard(ctx)
	if err != nil {
		return plan, err
	}
	return plan, guard.ReportRefusal(ctx, counts)
}

func newCopier(ctx context.Context, source, destination *kvclient.Client, options CopyOptions, isDryRun bool) (*copier, error) {
	sourceWorkers, err := estimateCopyWorkers(ctx, source)
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	sourceBaseline := continuity.RecordBaseline(source, options.Segment.Interval())
	destinationWorkers, err := estimateCopyWorkers(ctx, destination)
	if err != nil {
		return nil, fmt.Errorf("destination: %w", err)
	}
	if err := job.CheckDistinctClusters(ctx, source, destination); err != nil {
		return nil, err
	}
	c := &copier{
		source: source, destination: destination, reconciler: &writejob.Reconciler{Writer: writejob.NewBatchWriter(destination, nil), DeletionLimiter: options.Limiter, IsDryRun: isDryRun},
		sourceBaseline: sourceBaseline, destinationBaseline: continuity.RecordBaseline(destination, options.Segment.Interval()),
		options: options, runCount: pagesPerCopyWorker * cmp.Or(options.Workers, destinationWorkers),
		followWorkerCount: cmp.Or(options.Workers, max(minFollowWorkers, followWorkersPerCopyWorker*destinationWorkers)),
		scan: kvclient.ParallelOptions{
			// Each page fits in one run.
			ScanOptions: kvclient.ScanOptions{Interval: new(options.Segment.Interval()), PageBytes: job.PageSize, PageRecords: block.TargetRunRecords},
			// The age limit is for a resume, not for the later scans of one run.
			Workers: cmp.Or(options.Workers, sourceWorkers), Limiter: options.Limiter, MaxCheckpointAge: math.MaxInt64,
		},
	}
	if options.Limiter.GetRate() > 0 {
		c.scan.Workers = max(c.scan.Workers, c.runCount/pagesPerCopyWorker)
		c.runCount = c.scan.Workers // One page for each worker is the burst of one second.
	}
	c.destinationID, err = destination.GetClusterID(ctx)
	if err != nil {
		return nil, err
	}
	c.renewsHolds = destination.GetFeatureLevel() >= feature.Level3
	c.scan.Checkpoint, err = source.NewCheckpoint(ctx, c.scan.ScanOptions)
	if err != nil {
		return nil, err
	}
	c.record, err = writejob.NewRecord(ctx, destination, writejob.RecordOptions{
		JobID: options.JobID, Segment: options.Segment, MaxCheckpointAge: options.MaxCheckpointAge, IsDryRun: isDryRun, Notices: options.Progress,
	})
	if err != nil {
		return nil, fmt.Errorf("destination: %w", err)
	}
	return c, nil
}

// identifyJob selects the record of the copy. A process that resumes the checkpoint of a finish repeats
// it, because exit code 0 also promises that the destination is unlocked, and a cut-over that it is current.
func (c *copier) identifyJob(identity writejob.Identity, checkpointGeneration uint64) {
	parameters := c.scan.Checkpoint.ClusterID + describeCopy(c.destinationID, c.options)
	c.record.Identify(identity, parameters, &pb.JobTakeover{CheckpointGeneration: checkpointGeneration, RepeatsFinish: true})
}

func (c *copier) newDeletionGuard(ctx context.Context) (*writejob.DeletionGuard, error) {
	isSourceEmpty, err := job.IsIntervalEmpty(ctx, c.source, position.All())
	return &writejob.DeletionGuard{
		Source: job.Source{Cluster: c.source}, IsSourceEmpty: isSourceEmpty, Record: c.record, Scope: position.NewSet(position.All()),
		MaxDeletes: c.options.MaxDeletes, WorkerCount: cmp.Or(c.options.Workers, kvclient.DefaultWorkers), Process: c.options.Process,
		Advice: directionAdvice,
	}, err
}

// estimateCopyWorkers connects to cluster. Only a distant one needs many pages, and their memory.
func estimateCopyWorkers(ctx context.Context, cluster *kvclient.Client) (int, error) {
	startTime := time.Now()
	_, err := cluster.GetClusterID(ctx)
	return min(max(int(time.Since(startTime)/setupTimePerWorker), minCopyWorkers), maxCopyWorkers), err
}

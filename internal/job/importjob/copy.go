package importjob

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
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
	// JobName, which may be empty, names the lock in the destination.
	JobName string
	// Delete also removes the keys that the source lacks.
	Delete bool
	// Overwrite admits a destination to which anything but a finished copy from the source has written.
	Overwrite bool
	// Follow applies every later change too, deletions included, until the source is read-only.
	Follow bool
	// MaxDeletes, unless it is nil, replaces the default limit on the deletions of a pass.
	MaxDeletes *int64
	// Workers is 0 to follow the round trips to both clusters, which needs clients that are not yet connected.
	Workers          int
	MaxCheckpointAge time.Duration
	job.Process
}

// Copy locks destination, and writes the records of source that it lacks or has with another value, or
// resumes doing so. Nothing else may use that client meanwhile.
func Copy(ctx context.Context, source, destination *kvclient.Client, options CopyOptions) (WriteCounts, error) {
	c, err := newCopier(ctx, source, destination, options)
	if err != nil {
		return WriteCounts{}, err
	}
	if err := checkSourceLocks(ctx, source, c.destinationID, options); err != nil {
		return WriteCounts{}, err
	}
	checkpoint, err := claimCopyCheckpoint(c.scan, c.destinationID, options)
	if err != nil {
		return WriteCounts{}, err
	}
	defer checkpoint.releaseClaim()
	state := checkpoint.Copy
	c.progress = newCopyProgress(checkpoint)
	r := &copyRun{copier: c, checkpoint: checkpoint, lock: newDestinationLock(source, destination, checkpoint.Scan.ClusterID, state.Lock, options)}
	r.sourceMonitor = r.startMonitor(ctx, source, state.SourceWatermarks, continuity.Options{Baseline: c.sourceBaseline, Advice: sourceRollbackAdvice})
	defer r.sourceMonitor.Stop()
	checkpoint.destination = r.startMonitor(ctx, destination, checkpoint.Watermarks, continuity.Options{IsExact: true, Advice: destinationRollbackAdvice})
	defer checkpoint.destination.Stop()
	if options.Follow {
		r.follower = newFollower(c)
	}
	defer destination.SetLockGeneration(0)
	err = r.run(ctx)
	return r.getCounts(), err
}

// PlanCopy compares source with destination, and changes nothing. It reports on options.Progress
// if a copy with a new checkpoint would be refused.
func PlanCopy(ctx context.Context, source, destination *kvclient.Client, options CopyOptions) (WriteCounts, error) {
	c, err := newCopier(ctx, source, destination, options)
	if err != nil {
		return WriteCounts{}, err
	}
	c.reconciler.isDryRun, c.progress = true, &copyProgress{remaining: position.NewSet(c.scan.Checkpoint.Unread...)}
	clusters := []job.ConnectedCluster{{Client: source, Baseline: c.sourceBaseline}, {Client: destination, Baseline: c.destinationBaseline}}
	if err := job.RunMonitored(ctx, clusters, options.Segment, func() error { return c.copyRemaining(ctx) }); err != nil {
		return WriteCounts{}, err
	}
	counts := c.reconciler.getCounts()
	plan := WriteCounts{Written: counts.Created + counts.Changed, Skipped: counts.Unchanged}
	err = checkSourceLocks(ctx, source, c.destinationID, options)
	if err == nil {
		_, err = newDestinationLock(source, destination, c.scan.Checkpoint.ClusterID, &lockState{}, options).inspect(ctx)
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
	guard, err := newCopyDeletionGuard(ctx, source, destination, options)
	if err != nil {
		return plan, err
	}
	return plan, guard.reportRefusal(ctx, counts)
}

func newCopier(ctx context.Context, source, destination *kvclient.Client, options CopyOptions) (*copier, error) {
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
		source: source, destination: destination, reconciler: &reconciler{writer: newBatchWriter(destination, nil), deletionLimiter: options.Limiter},
		sourceBaseline: sourceBaseline, destinationBaseline: continuity.RecordBaseline(destination, options.Segment.Interval()),
		options: options, runCount: pagesPerCopyWorker * cmp.Or(options.Workers, destinationWorkers),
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
	c.scan.Checkpoint, err = source.NewCheckpoint(ctx, c.scan.ScanOptions)
	return c, err
}

// estimateCopyWorkers connects to cluster. Only a distant one needs many pages, and their memory.
func estimateCopyWorkers(ctx context.Context, cluster *kvclient.Client) (int, error) {
	startTime := time.Now()
	_, err := cluster.GetClusterID(ctx)
	return min(max(int(time.Since(startTime)/setupTimePerWorker), minCopyWorkers), maxCopyWorkers), err
}

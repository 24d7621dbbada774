package job

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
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
	// Delete also removes the keys that the source lacks.
	Delete bool
	// Follow applies every later change too, deletions included, until the source is read-only.
	Follow bool
	// MaxDeletes, unless it is nil, replaces the default limit on the deletions of a pass.
	MaxDeletes *int64
	// Workers is 0 to follow the round trips to both clusters, which needs clients that are not yet connected.
	Workers          int
	MaxCheckpointAge time.Duration
	Process
}

// copyState is the part of a checkpoint that only a copy has.
type copyState struct {
	// IsFinished is set once every interval is copied and checked.
	IsFinished       bool           `json:"finished"`
	SourceWatermarks *watermark.Set `json:"source_watermarks"`
	SourceVersions   startVersions  `json:"source_versions"`
	Deletions        *deletionState `json:"deletions,omitempty"`
	Follow           *followState   `json:"follow,omitempty"`
}

const sourceRollbackAdvice = "The source may lack records that the destination has. Restore them, and then start a new pass with a new --checkpoint."

// Copy writes the records of source that destination lacks or has with another value, or resumes
// doing so. The counts leave out the intervals that it had to repeat.
func Copy(ctx context.Context, source, destination *kvclient.Client, options CopyOptions) (WriteCounts, error) {
	c, err := newCopier(ctx, source, destination, options)
	if err != nil {
		return WriteCounts{}, err
	}
	checkpoint, err := c.openCheckpoint(ctx, options)
	if err != nil {
		return WriteCounts{}, err
	}
	state, sourceOptions := checkpoint.Copy, continuity.Options{Interval: options.Segment.Interval(), Advice: sourceRollbackAdvice}
	if checkpoint.isResumed {
		sourceOptions.Saved = continuity.GetSavedWatermarks(state.SourceWatermarks)
	}
	sourceMonitor := continuity.Start(ctx, source, sourceOptions)
	defer sourceMonitor.Stop()
	checkpoint.monitorDestination(ctx, destination)
	defer checkpoint.destination.Stop()
	if !checkpoint.isResumed {
		state.SourceVersions = newStartVersions(sourceMonitor.Initial)
	}
	if options.Follow && state.Follow == nil {
		state.Follow, err = newFollowState(ctx, destination, sourceMonitor.Initial, options)
		if err != nil {
			return WriteCounts{}, err
		}
	}
	if options.Follow {
		c.follower = &follower{source: source, writer: newBatchWriter(destination, nil), options: options, since: state.Follow.Since, hasEarlierPass: checkpoint.isResumed}
	}
	if options.Delete {
		c.reconciler.deletions, err = planDeletions(ctx, source, destination, state.Deletions, options)
		if err != nil {
			return WriteCounts{}, err
		}
	}
	return c.runPass(ctx, checkpoint, sourceMonitor)
}

// PlanCopy compares source with destination, and changes nothing. It reports on options.Progress
// if a pass would refuse to delete that many keys.
func PlanCopy(ctx context.Context, source, destination *kvclient.Client, options CopyOptions) (WriteCounts, error) {
	c, err := newCopier(ctx, source, destination, options)
	if err != nil {
		return WriteCounts{}, err
	}
	c.reconciler.isDryRun = true
	err = runMonitored(ctx, []*kvclient.Client{source, destination}, options.Segment, func() error { return c.copyIntervals(ctx, c.scan.Checkpoint.Unread) })
	counts := c.reconciler.getCounts()
	plan := WriteCounts{Written: counts.Created + counts.Changed, Skipped: counts.Unchanged}
	if err == nil && options.Delete {
		plan.Deleted = counts.Extra
		keys := keyCounts{destination: counts.Changed + counts.Unchanged + counts.Extra, extra: counts.Extra}
		keys.isSourceEmpty, err = isClusterEmpty(ctx, source)
		if err == nil {
			_, err = newDeletionBudget(ctx, source, destination, keys, options)
		}
		if pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
			printNotice(options.Progress, "the pass would be refused: %v", err)
			err = nil
		}
	}
	return plan, err
}

func newCopier(ctx context.Context, source, destination *kvclient.Client, options CopyOptions) (*copier, error) {
	sourceWorkers, err := estimateCopyWorkers(ctx, source)
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	destinationWorkers, err := estimateCopyWorkers(ctx, destination)
	if err != nil {
		return nil, fmt.Errorf("destination: %w", err)
	}
	if err := checkDistinctClusters(ctx, source, destination); err != nil {
		return nil, err
	}
	c := &copier{
		source: source, destination: destination, reconciler: &reconciler{writer: newBatchWriter(destination, nil)}, progress: options.Progress,
		segment: options.Segment, runCount: pagesPerCopyWorker * cmp.Or(options.Workers, destinationWorkers),
		scan: kvclient.ParallelOptions{
			// Each page fits in one run.
			ScanOptions: kvclient.ScanOptions{Interval: new(options.Segment.Interval()), PageBytes: pageSize, PageRecords: block.TargetRunRecords},
			// The age limit is for a resume, not for the later scans of one run.
			Workers: cmp.Or(options.Workers, sourceWorkers), Limiter: options.Limiter, MaxCheckpointAge: math.MaxInt64,
		},
	}
	if options.Limiter.GetRate() > 0 {
		c.scan.Workers = max(c.scan.Workers, c.runCount/pagesPerCopyWorker)
		c.runCount = c.scan.Workers // One page for each worker is the burst of one second.
	}
	c.scan.Checkpoint, err = source.NewCheckpoint(ctx, c.scan.ScanOptions)
	return c, err
}

func (c *copier) runPass(ctx context.Context, checkpoint *checkpointFile, source *continuity.Monitor) (counts WriteCounts, err error) {
	state, copied := checkpoint.Copy, checkpoint.getCompleted()
	c.remaining.add(checkpoint.Scan.Unread)
	save := func() error {
		checkpoint.Scan.Unread, state.SourceWatermarks = c.remaining.listIntervals(), source.Summarize()
		if budget := c.reconciler.deletions; budget != nil {
			state.Deletions = &deletionState{Limit: budget.limit, PassLimit: budget.passLimit, Count: budget.earlierCount + c.reconciler.writer.deleted.Load()}
		}
		if c.follower != nil {
			c.follower.updateCheckpoint(checkpoint)
		}
		return checkpoint.save()
	}
	if err := save(); err != nil {
		return counts, newInputError("cannot write the checkpoint %s: %v", checkpoint.path, err)
	}
	copyErr, saveErr := runWithCheckpoints(ctx, func(ctx context.Context) error {
		if err := c.copyIntervals(ctx, c.remaining.listIntervals()); err != nil {
			return err
		}
		counts = c.reconciler.writer.getCounts()
		counts.Skipped = c.reconciler.unchanged.Load()
		if err := c.repairEarlierRuns(ctx, copied, state.SourceVersions); err != nil {
			return err
		}
		if err := repairRecoveries(ctx, checkpoint.destination, c.progress, c.copyIntervals); err != nil || c.follower == nil {
			return err
		}
		err := c.follower.run(ctx, checkpoint.destination, c.progress)
		followed := c.follower.writer.getCounts()
		counts.Written, counts.Deleted = counts.Written+followed.Written, counts.Deleted+followed.Deleted
		return err
	}, save)
	if saveErr == nil {
		state.IsFinished = copyErr == nil
		saveErr = save()
	}
	return counts, cmp.Or(saveErr, copyErr)
}

// repairEarlierRuns copies again what the destination has lost of copied.
func (c *copier) repairEarlierRuns(ctx context.Context, copied *position.Set, versions startVersions) error {
	lost, err := c.findLostIntervals(ctx, copied, versions)
	if err != nil || len(lost) == 0 {
		return err
	}
	printNotice(c.progress, "the destination lacks records that an earlier run copied; repeating %.3g%% of the order", 100*position.NewSet(lost...).Fraction())
	return c.copyIntervals(ctx, lost)
}

// estimateCopyWorkers connects to cluster. Only a distant one needs many pages, and their memory.
func estimateCopyWorkers(ctx context.Context, cluster *kvclient.Client) (int, error) {
	startTime := time.Now()
	_, err := cluster.GetClusterID(ctx)
	return min(max(int(time.Since(startTime)/setupTimePerWorker), minCopyWorkers), maxCopyWorkers), err
}

func (c *copier) openCheckpoint(ctx context.Context, options CopyOptions) (*checkpointFile, error) {
	destinationID, err := c.destination.GetClusterID(ctx)
	if err != nil {
		return nil, err
	}
	checkpoint := &checkpointFile{Job: fmt.Sprintf("copy(to=%s, delete=%t)", destinationID, options.Delete), Scan: new(*c.scan.Checkpoint), path: options.CheckpointPath}
	if options.Follow {
		checkpoint.Job += " with --follow"
	}
	if err := checkpoint.resume(c.scan.ScanOptions, options.MaxCheckpointAge); err != nil {
		return nil, err
	}
	checkpoint.Copy = cmp.Or(checkpoint.Copy, &copyState{IsFinished: checkpoint.Scan.IsDone()})
	if checkpoint.Copy.IsFinished {
		return nil, newInputError("the copy of checkpoint %s has finished: name a new --checkpoint for another pass", options.CheckpointPath)
	}
	return checkpoint, nil
}

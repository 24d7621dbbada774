package job

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// By default a pass may delete minDeletionLimit keys, or one in keysPerDeletion if that is more.
const (
	minDeletionLimit = 1000
	keysPerDeletion  = 10
)

// keyCounts compares the keys of the two clusters of a copy.
type keyCounts struct {
	isSourceEmpty bool
	// extra counts the keys of the destination that the source lacks.
	destination, extra int64
}

// chooseDeletionLimit returns how many keys a pass may delete, or refuses an implausible pass.
// maxDeletes is nil unless the user chose the limit.
func chooseDeletionLimit(counts keyCounts, maxDeletes *int64) (int64, error) {
	const advice = "check that --endpoints is the source and --to the destination, or allow it with --max-deletes"
	limit := max(minDeletionLimit, counts.destination/keysPerDeletion)
	switch {
	case maxDeletes != nil:
		limit = *maxDeletes
	case counts.isSourceEmpty:
		return 0, newInputError("the source is empty, so --delete would empty the destination: %s", advice)
	}
	if counts.extra > limit {
		return 0, newInputError("--delete would remove %d of the destination's %d keys, and the limit is %d: %s", counts.extra, counts.destination, limit, advice)
	}
	return limit, nil
}

// deletionState is the part of a checkpoint that limits the deletions of all runs of a pass.
type deletionState struct {
	Limit int64 `json:"limit"`
	// PassLimit is the limit of all segments together.
	PassLimit int64 `json:"pass_limit"`
	Count     int64 `json:"count"`
}

// planDeletions counts the keys of both clusters, unless an earlier run has saved its result.
func planDeletions(ctx context.Context, source, destination *kvclient.Client, saved *deletionState, options CopyOptions) (*deletionBudget, error) {
	isSourceEmpty, err := isClusterEmpty(ctx, source)
	counts := keyCounts{isSourceEmpty: isSourceEmpty}
	if err == nil {
		_, err = chooseDeletionLimit(counts, options.MaxDeletes)
	}
	if err != nil {
		return nil, err
	}
	if saved != nil {
		budget := &deletionBudget{passLimit: *cmp.Or(options.MaxDeletes, &saved.PassLimit), earlierCount: saved.Count}
		budget.limit = saved.Limit + (budget.passLimit-saved.PassLimit)/int64(options.Segment.GetProcessCount())
		if options.Segment.IsWhole() {
			budget.limit = *cmp.Or(options.MaxDeletes, &saved.Limit)
		}
		return budget, nil
	}
	counts.destination, counts.extra, err = countExtraKeys(ctx, source, destination, options)
	if err != nil {
		return nil, err
	}
	return newDeletionBudget(ctx, source, destination, counts, options)
}

func isClusterEmpty(ctx context.Context, cluster *kvclient.Client) (bool, error) {
	return isIntervalEmpty(ctx, cluster, position.All())
}

func isIntervalEmpty(ctx context.Context, cluster *kvclient.Client, interval position.Interval) (bool, error) {
	firstKey := &clusterCursor{cluster: cluster, unread: interval, options: kvclient.ScanOptions{KeysOnly: true, PageRecords: 1}}
	defer firstKey.Close()
	row, err := firstKey.Next(ctx)
	return row == nil, err
}

// newDeletionBudget gives a segment with the counts own an equal share of the limit. A segment that
// needs more, as for one large tag, counts the whole order and decides as a single process would.
func newDeletionBudget(ctx context.Context, source, destination *kvclient.Client, own keyCounts, options CopyOptions) (*deletionBudget, error) {
	processCount := int64(options.Segment.GetProcessCount())
	whole := keyCounts{isSourceEmpty: own.isSourceEmpty, destination: own.destination * processCount, extra: own.extra * processCount}
	passLimit, err := chooseDeletionLimit(whole, options.MaxDeletes)
	if err != nil && processCount > 1 {
		printNotice(options.Progress, "segment %s would delete %d keys, more than its share of the limit: counting all segments", options.Segment, own.extra)
		options.Segment = segment.Segment{}
		whole.destination, whole.extra, err = countExtraKeys(ctx, source, destination, options)
		if err == nil {
			passLimit, err = chooseDeletionLimit(whole, options.MaxDeletes)
		}
	}
	return &deletionBudget{limit: own.extra + (passLimit-whole.extra)/processCount, passLimit: passLimit}, err
}

func countExtraKeys(ctx context.Context, source, destination *kvclient.Client, options CopyOptions) (destinationCount, extraCount int64, err error) {
	meter := startMeter(options.Progress, "count deletions", options.Segment, options.Segment.Interval())
	defer meter.Stop()
	var total, extra atomic.Int64
	scan, workerCount := kvclient.ScanOptions{KeysOnly: true, PageBytes: pageSize}, cmp.Or(options.Workers, kvclient.DefaultWorkers)
	err = processConcurrently(ctx, workerCount, options.Segment.Split(workerCount), func(ctx context.Context, interval position.Interval) error {
		tracker := intervalTracker{meter: meter, remaining: interval}
		defer tracker.finish()
		existing := &clusterCursor{cluster: destination, unread: interval, options: scan}
		if err := existing.fillRecords(ctx); err != nil || len(existing.records) == 0 {
			return err
		}
		return mergeCursors(ctx, &clusterCursor{cluster: source, unread: interval, options: scan}, existing, func(sourceRow, existingRow *page.Row) error {
			tracker.advance(cmp.Or(sourceRow, existingRow))
			if existingRow != nil {
				total.Add(1)
			}
			if sourceRow == nil {
				extra.Add(1)
			}
			return nil
		})
	})
	return total.Load(), extra.Load(), err
}

// deletionBudget enforces the limit during a pass, whose source can lose keys after they were
// counted. It is safe for concurrent use.
type deletionBudget struct {
	limit, passLimit, earlierCount int64
	reservedCount                  atomic.Int64
}

func (b *deletionBudget) reserve(keyCount int) error {
	if b.earlierCount+b.reservedCount.Add(int64(keyCount)) > b.limit {
		return newInputError("the pass would exceed its limit of %d deletions: check the source, or resume with a higher --max-deletes", b.limit)
	}
	return nil
}

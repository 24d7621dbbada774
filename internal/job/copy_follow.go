package job

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	// followInterval is the least time between the starts of two rounds, each of which asks every partition.
	followInterval    = 500 * time.Millisecond
	lagReportInterval = time.Second
	// recoveryCheckInterval is how often every partition of the destination is asked for a recovery.
	recoveryCheckInterval = 10 * time.Second
	maxFollowWorkers      = 64
)

// followState is the part of a checkpoint that only `copy --follow` has.
type followState struct {
	// Since is what the destination has of the source, in the intervals that the first pass has copied.
	Since watermark.Marks `json:"since"`
}

// follower applies the changes of the source to the destination, in rounds.
type follower struct {
	source  *kvclient.Client
	writer  *batchWriter
	options CopyOptions

	mutex sync.Mutex
	since watermark.Marks
	// roundTime is the start of the last whole round. The destination has every write that was acknowledged before it.
	roundTime time.Time
	// firstPass holds the marks of the pages that are copied while hasEarlierPass is false.
	firstPass      watermark.Collector
	hasEarlierPass bool
}

// newFollowState starts from the watermarks that the source had before the first pass.
func newFollowState(ctx context.Context, destination *kvclient.Client, initial []watermark.Watermark, options CopyOptions) (*followState, error) {
	if !options.Delete {
		isEmpty, err := isIntervalEmpty(ctx, destination, options.Segment.Interval())
		if err != nil {
			return nil, err
		}
		if !isEmpty {
			return nil, newInputError("--follow removes the keys that the source lacks, so a destination that has records needs --delete")
		}
	}
	var marks watermark.Collector
	for _, w := range initial {
		marks.Add(w.Interval, w)
	}
	return &followState{Since: marks.ListMarks()}, nil
}

// addPassPage records a page of the current pass. f may be nil.
func (f *follower) addPassPage(page *kvclient.Page) {
	if f == nil || f.hasEarlierPass {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.firstPass.Add(page.Interval, page.Watermark)
}

// finishPass makes the heads of f.since follow every write that the destination has. Only the first
// pass knows them all: an earlier run may have copied writes after its last checkpoint. f may be nil.
func (f *follower) finishPass() {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.since = f.since.ExtendHeads().Replace(f.firstPass.ListMarks())
	f.firstPass, f.hasEarlierPass = watermark.Collector{}, true
}

func (f *follower) getProgress() (since watermark.Marks, roundTime time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.since, f.roundTime
}

func (f *follower) setProgress(since watermark.Marks, roundTime time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.since, f.roundTime = since, cmp.Or(roundTime, f.roundTime)
}

// updateCheckpoint also makes the checkpoint as young as the last round.
func (f *follower) updateCheckpoint(checkpoint *checkpointFile) {
	since, roundTime := f.getProgress()
	checkpoint.Copy.Follow.Since, checkpoint.Scan.StartTime = since, cmp.Or(roundTime, checkpoint.Scan.StartTime).UTC()
}

// run returns nil once the source is read-only and the destination has all of it.
func (f *follower) run(ctx context.Context, destination *continuity.Monitor, notices io.Writer) error {
	var reportTime time.Time
	for checkTime := time.Now(); ; {
		startTime := time.Now()
		isReadOnly, err := f.runRound(ctx)
		if err == nil && (isReadOnly || time.Since(checkTime) >= recoveryCheckInterval) {
			err, checkTime = repairRecoveries(ctx, destination, notices, f.repeatIntervals), time.Now()
		}
		if err != nil {
			return err
		}
		if isReadOnly {
			printNotice(notices, "the source is read-only, and the destination has all of its writes")
			return nil
		}
		if counts := f.writer.getCounts(); time.Since(reportTime) >= lagReportInterval {
			printNotice(notices, "follow: lag %.2f s, %d records copied, %d deleted", time.Since(startTime).Seconds(), counts.Written, counts.Deleted)
			reportTime = time.Now()
		}
		if err := wakeup.Sleep(ctx, followInterval-time.Since(startTime)); err != nil {
			return err
		}
	}
}

func (f *follower) repeatIntervals(ctx context.Context, intervals []position.Interval) error {
	since, _ := f.getProgress()
	for _, interval := range intervals {
		since = since.Replace(watermark.Marks{{Interval: interval}})
	}
	f.setProgress(since, time.Time{})
	_, err := f.runRound(ctx)
	return err
}

// runRound reports whether every partition was read-only before it was read.
func (f *follower) runRound(ctx context.Context) (isReadOnly bool, err error) {
	var isWritable atomic.Bool
	since, _ := f.getProgress()
	startTime, scan := time.Now(), kvclient.ParallelOptions{
		ScanOptions: kvclient.ScanOptions{Interval: new(f.options.Segment.Interval()), PageBytes: pageSize},
		Workers:     cmp.Or(f.options.Workers, maxFollowWorkers), Limiter: f.options.Limiter,
	}
	since, err = f.source.ScanChanges(ctx, scan, since, func(ctx context.Context, page *kvclient.Page) error {
		if !page.Watermark.IsReadOnly {
			isWritable.Store(true)
		}
		if err := f.applyPage(ctx, page); err != nil {
			return fmt.Errorf("destination: %w", err)
		}
		return nil
	})
	if err != nil {
		startTime = time.Time{}
	}
	f.setProgress(since, startTime)
	return !isWritable.Load(), err
}

func (f *follower) applyPage(ctx context.Context, page *kvclient.Page) error {
	deletedKeys, unchangedKeys, listsAllKeys := page.Deletions.SplitKeys()
	var mutations []kvclient.Mutation
	for _, record := range page.Records {
		mutations = append(mutations, kvclient.Mutation{Key: record.Key, Value: record.Value})
	}
	for _, key := range deletedKeys {
		mutations = append(mutations, kvclient.Mutation{Key: key, Delete: true})
	}
	for chunk := range slices.Chunk(mutations, kvclient.MaxBatchMutations) {
		if err := f.writer.write(ctx, chunk); err != nil {
			return err
		}
	}
	if !listsAllKeys {
		return nil
	}
	isLive := make(map[string]bool, len(unchangedKeys)+len(page.Records))
	for _, key := range unchangedKeys {
		isLive[string(key)] = true
	}
	for _, record := range page.Records {
		isLive[string(record.Key)] = true
	}
	return f.deleteOtherKeys(ctx, page.Interval, isLive)
}

func (f *follower) deleteOtherKeys(ctx context.Context, interval position.Interval, isLive map[string]bool) error {
	existing := &clusterCursor{cluster: f.writer.cluster, unread: interval, options: kvclient.ScanOptions{KeysOnly: true}}
	defer existing.Close()
	for extra := f.writer.newBatch(pageSize / 16); ; {
		row, err := existing.Next(ctx)
		switch {
		case err != nil:
			return err
		case row == nil:
			return f.writer.write(ctx, extra.mutations)
		case isLive[string(row.Key)]:
			continue
		case !extra.canAdd(row.Key, nil):
			if err := f.writer.write(ctx, extra.mutations); err != nil {
				return err
			}
			extra.reset()
		}
		extra.add(kvclient.Mutation{Key: row.Key, Delete: true})
	}
}

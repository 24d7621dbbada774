package job

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	// A part that is ahead of the output waits once it holds maxPendingChunks chunks.
	diffChunkSize    = 64 << 10
	maxPendingChunks = 16
	// progressStep is the number of records between two updates of a meter.
	progressStep = 4096
)

// DiffOptions configures Diff.
type DiffOptions struct {
	Workers int
	Process
}

// Diff writes one line for each key that was added, removed or changed from before to after, in
// position order, and returns their number. It compares values, not versions.
func Diff(ctx context.Context, before, after Source, output io.Writer, options DiffOptions) (differenceCount int64, err error) {
	clusters := slices.DeleteFunc([]*kvclient.Client{before.Cluster, after.Cluster}, func(cluster *kvclient.Client) bool { return cluster == nil })
	if len(clusters) == 2 {
		if err := checkDistinctClusters(ctx, before.Cluster, after.Cluster); err != nil {
			return 0, err
		}
	}
	err = runMonitored(ctx, clusters, options.Segment, func() (err error) {
		differenceCount, err = diffParts(ctx, before, after, output, options)
		return err
	})
	return differenceCount, err
}

func diffParts(ctx context.Context, before, after Source, output io.Writer, options DiffOptions) (differenceCount int64, err error) {
	meter := startMeter(options.Progress, "diff", options.Segment, options.Segment.Interval())
	defer meter.Stop()
	workers, ctx := errgroup.WithContext(ctx)
	var parts []chan []byte
	for _, interval := range options.Segment.Split(cmp.Or(options.Workers, kvclient.DefaultWorkers)) {
		chunks := make(chan []byte, maxPendingChunks)
		parts = append(parts, chunks)
		workers.Go(func() error {
			defer close(chunks)
			return diffPart(ctx, before, after, interval, meter, options.Limiter, chunks)
		})
	}
	workers.Go(func() error {
		for _, chunks := range parts {
			for chunk := range chunks {
				differenceCount += int64(bytes.Count(chunk, []byte("\n")))
				if _, err := output.Write(chunk); err != nil {
					return err
				}
			}
		}
		return nil
	})
	err = workers.Wait()
	return differenceCount, err
}

func diffPart(ctx context.Context, before, after Source, interval position.Interval, meter *progress.Meter, limiter *ratelimit.Limiter, chunks chan<- []byte) error {
	var chunk []byte
	sendChunk := func() error {
		select {
		case chunks <- chunk:
			chunk = nil
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	tracker := intervalTracker{meter: meter, remaining: interval}
	err := mergeCursors(ctx, before.newCursor(interval), after.newCursor(interval), func(beforeRow, afterRow *page.Row) error {
		if err := tracker.advanceAtRate(ctx, cmp.Or(beforeRow, afterRow), limiter); err != nil {
			return err
		}
		switch {
		case beforeRow == nil:
			chunk = appendResultLine(chunk, afterRow.Key, "change", "added")
		case afterRow == nil:
			chunk = appendResultLine(chunk, beforeRow.Key, "change", "removed")
		case !bytes.Equal(beforeRow.Value, afterRow.Value):
			chunk = appendResultLine(chunk, afterRow.Key, "change", "changed")
		}
		if len(chunk) < diffChunkSize {
			return nil
		}
		return sendChunk()
	})
	if err != nil {
		return err
	}
	tracker.finish()
	return sendChunk()
}

// appendResultLine appends {"key": key, name: value} and a newline to dst.
func appendResultLine(dst, key []byte, name, value string) []byte {
	dst = jsonl.AppendField(append(dst, '{'), "key", key)
	return append(jsonl.AppendField(append(dst, ','), name, []byte(value)), "}\n"...)
}

// intervalTracker reports a pass over an interval to a meter.
type intervalTracker struct {
	meter       *progress.Meter
	remaining   position.Interval
	recordCount int
}

func (t *intervalTracker) advance(row *page.Row) { t.advanceInSteps(row, progressStep) }

// advanceAtRate is advance for a pass that limiter applies to.
func (t *intervalTracker) advanceAtRate(ctx context.Context, row *page.Row, limiter *ratelimit.Limiter) error {
	step := limiter.GetBatchSize(batchesPerSecond*kvclient.DefaultWorkers, progressStep)
	if t.recordCount+1 >= step {
		if err := limiter.Wait(ctx, t.recordCount+1, step); err != nil {
			return err
		}
	}
	t.advanceInSteps(row, step)
	return nil
}

func (t *intervalTracker) advanceInSteps(row *page.Row, step int) {
	t.recordCount++
	if t.recordCount >= step {
		passed := position.Interval{Start: t.remaining.Start, End: row.Position()}
		t.meter.Add(passed.Fraction(), t.recordCount)
		t.remaining.Start, t.recordCount = passed.End, 0
	}
}

func (t *intervalTracker) finish() { t.meter.Add(t.remaining.Fraction(), t.recordCount) }

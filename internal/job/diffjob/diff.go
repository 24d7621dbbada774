// Package diffjob compares two clusters or exports in constant memory.
package diffjob

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	// A part that is ahead of the output waits once it holds maxPendingChunks chunks.
	diffChunkSize    = 64 << 10
	maxPendingChunks = 16
)

// DiffOptions configures Diff.
type DiffOptions struct {
	// Prefix selects the keys to compare.
	Prefix  []byte
	Workers int
	job.Process
}

// Diff writes one line for each key that was added, removed or changed from before to after, in
// position order, and returns their number. It compares values, not versions.
func Diff(ctx context.Context, before, after job.Source, output io.Writer, options DiffOptions) (differenceCount int64, err error) {
	for _, export := range []*archive.Export{before.Export, after.Export} {
		switch {
		case export == nil || bytes.HasPrefix(options.Prefix, export.Prefix):
		case len(options.Prefix) > 0:
			return 0, job.NewInputError("cannot compare the keys with --prefix %q, because %s", options.Prefix, export.DescribePrefix())
		default:
			job.PrintNotice(options.Progress, "%s; --prefix compares only those", export.DescribePrefix())
		}
	}
	focus := position.OfPrefix(options.Prefix).Intersect(options.Segment.Interval())
	before.Export, after.Export = before.Export.Focus(focus), after.Export.Focus(focus)
	var clusters []job.ConnectedCluster
	for _, client := range slices.DeleteFunc([]*kvclient.Client{before.Cluster, after.Cluster}, func(client *kvclient.Client) bool { return client == nil }) {
		cluster, err := job.ConnectCluster(ctx, client, options.Segment)
		if err != nil {
			return 0, err
		}
		clusters = append(clusters, cluster)
	}
	if len(clusters) == 2 {
		if err := job.CheckDistinctClusters(ctx, before.Cluster, after.Cluster); err != nil {
			return 0, err
		}
	}
	err = job.RunMonitored(ctx, clusters, options.Segment, func() (err error) {
		differenceCount, err = diffParts(ctx, before, after, output, options)
		return err
	})
	return differenceCount, err
}

func diffParts(ctx context.Context, before, after job.Source, output io.Writer, options DiffOptions) (differenceCount int64, err error) {
	intervals := job.SplitScope(position.NewSet(position.OfPrefix(options.Prefix)), options.Segment, cmp.Or(options.Workers, kvclient.DefaultWorkers))
	meter := job.StartMeter(options.Progress, "diff", options.Segment, intervals...)
	defer meter.Stop()
	meter.CountTagsWith(ctx, after.NewRecordCounter(nil))
	workers, ctx := errgroup.WithContext(ctx)
	var parts []chan []byte
	var keyCount atomic.Int64
	for _, interval := range intervals {
		chunks := make(chan []byte, maxPendingChunks)
		parts = append(parts, chunks)
		workers.Go(func() error {
			defer close(chunks)
			count, err := diffPart(ctx, before, after, interval, meter, options, chunks)
			keyCount.Add(count)
			return err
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
	if err == nil && keyCount.Load() == 0 && len(options.Prefix) > 0 && options.Segment.IsWhole() {
		job.PrintNotice(options.Progress, "neither side has a key with the prefix %q", options.Prefix)
	}
	return differenceCount, err
}

func diffPart(
	ctx context.Context, before, after job.Source, interval position.Interval, meter *progress.Meter, options DiffOptions, chunks chan<- []byte,
) (keyCount int64, err error) {
	var chunk []byte
	sendChunk := func() error {
		select {
		case chunks <- chunk:
			chunk = nil
			return nil
		case <-ctx.Done():
			return interruption.GetError(ctx)
		}
	}
	tracker := job.IntervalTracker{Meter: meter, Remaining: interval}
	scan := kvclient.ScanOptions{PageBytes: job.PageSize, Prefix: options.Prefix}
	err = job.MergeCursors(ctx, before.NewCursor(interval, scan), after.NewCursor(interval, scan), func(beforeRow, afterRow *page.Row) error {
		keyCount++
		if err := tracker.AdvanceAtRate(ctx, cmp.Or(beforeRow, afterRow), options.Limiter); err != nil {
			return err
		}
		switch {
		case beforeRow == nil:
			chunk = appendChange(chunk, afterRow.Key, "added")
		case afterRow == nil:
			chunk = appendChange(chunk, beforeRow.Key, "removed")
		case !bytes.Equal(beforeRow.Value, afterRow.Value):
			chunk = appendChange(chunk, afterRow.Key, "changed")
		}
		if len(chunk) < diffChunkSize {
			return nil
		}
		return sendChunk()
	})
	if err != nil {
		return keyCount, err
	}
	tracker.Finish()
	return keyCount, sendChunk()
}

func appendChange(dst, key []byte, change string) []byte {
	dst = jsonl.AppendField(append(dst, '{'), "key", key)
	return append(jsonl.AppendField(append(dst, ','), "change", []byte(change)), "}\n"...)
}

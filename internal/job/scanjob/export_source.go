package scanjob

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// exportPageSize bounds the key and value bytes that one page of an export examines, beyond its last record.
const exportPageSize = 2 << 20

// exportSource reads an export as pages. The records of a page are valid only until the next.
type exportSource struct{ export *archive.Export }

func (s exportSource) ScanPages(ctx context.Context, options kvclient.ScanOptions) iter.Seq2[*kvclient.Page, error] {
	return func(yield func(*kvclient.Page, error) bool) {
		rows := s.export.NewCursor(*options.Interval)
		defer rows.Close()
		var records []kvclient.Record
		var content, previousKey []byte
		start, examinedSize := options.Interval.Start, 0
		for {
			row, err := rows.Next(ctx)
			switch {
			case err != nil:
				yield(nil, err)
				return
			case row == nil:
				yield(&kvclient.Page{Interval: position.Interval{Start: start, End: options.Interval.End}, Records: records}, nil)
				return
			case examinedSize >= exportPageSize || len(records) == cmp.Or(options.PageRecords, math.MaxInt):
				end := position.FindSeparator(position.OfKey(previousKey), position.OfKey(row.Key))
				if !yield(&kvclient.Page{Interval: position.Interval{Start: start, End: end}, Records: records}, nil) {
					return
				}
				start, examinedSize, records, content = end, 0, records[:0], content[:0]
			}
			previousKey = append(previousKey[:0], row.Key...)
			examinedSize += len(row.Key) + len(row.Value) + recordOverhead
			if bytes.HasPrefix(row.Key, options.Prefix) && bytes.Contains(row.Value, options.Contains) {
				offset := len(content)
				content = append(append(content, row.Key...), row.Value...)
				records = append(records, kvclient.Record{Key: content[offset:][:len(row.Key)], Value: content[offset+len(row.Key):], Version: row.Version})
			}
		}
	}
}

func (s exportSource) ScanParallel(ctx context.Context, options kvclient.ParallelOptions, handle func(context.Context, *kvclient.Page) error) error {
	workerCount := cmp.Or(options.Workers, kvclient.DefaultWorkers)
	return job.ProcessConcurrently(ctx, workerCount, s.splitAtFiles(options.Checkpoint.Unread), func(ctx context.Context, part position.Interval) error {
		selection := options.ScanOptions
		selection.Interval, selection.PageRecords = &part, options.Limiter.GetBatchSize(workerCount, math.MaxInt32)
		for page, err := range s.ScanPages(ctx, selection) {
			if err == nil {
				err = options.Limiter.Wait(ctx, len(page.Records), selection.PageRecords)
			}
			if err == nil {
				err = handle(ctx, page)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// splitAtFiles divides intervals so that one worker reads each file.
func (s exportSource) splitAtFiles(intervals []position.Interval) (parts []position.Interval) {
	for _, rest := range intervals {
		for _, file := range s.export.FindFiles(rest) {
			if file.Interval.End.Less(rest.End) {
				parts, rest.Start = append(parts, position.Interval{Start: rest.Start, End: file.Interval.End}), file.Interval.End
			}
		}
		parts = append(parts, rest)
	}
	return parts
}

package job

import (
	"bytes"
	"context"
	"fmt"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// copier applies the pages of the source to the destination. A page waits for the link as a
// compressed run, so that a long link takes many pages and little memory.
type copier struct {
	writer       *batchWriter
	shouldDelete bool
	remaining    *remainingSet
	meter        *progress.Meter
}

func (c *copier) copyPages(ctx context.Context, source *kvclient.Client, scan kvclient.ParallelOptions, runCount int) error {
	pipeline, ctx := newRunPipeline(ctx, runCount)
	return pipeline.run(func() error {
		return source.ScanParallel(ctx, scan, func(_ context.Context, sourcePage *kvclient.Page) error {
			run, err := pipeline.takeRun(ctx)
			if err == nil {
				err = fillRun(run, sourcePage)
			}
			if err != nil {
				return err
			}
			interval := sourcePage.Interval
			pipeline.startWrite(run, func() error {
				if err := c.copyRun(ctx, run, interval); err != nil {
					return fmt.Errorf("destination: %w", err)
				}
				c.remaining.remove(interval)
				c.meter.Add(interval.Fraction(), run.RecordCount())
				return nil
			})
			return nil
		})
	})
}

func fillRun(run *kvclient.Run, sourcePage *kvclient.Page) error {
	blocks := sourcePage.CleanBlocks()
	for index := 0; index < len(sourcePage.Records); index = run.RecordCount() {
		if len(blocks) == 0 || blocks[0].FirstIndex != index {
			run.Add(sourcePage.Records[index].Key, sourcePage.Records[index].Value)
			continue
		}
		header, err := page.ParseBlockHeader(blocks[0].Data)
		if err != nil {
			return err
		}
		run.AddBlock(blocks[0].Data, &header)
		blocks = blocks[1:]
	}
	return nil
}

// copyRun makes the destination agree with run in interval.
func (c *copier) copyRun(ctx context.Context, run *kvclient.Run, interval position.Interval) error {
	blocks := run.Encode()
	existing := &clusterCursor{cluster: c.writer.cluster, unread: interval, options: kvclient.ScanOptions{ValueDigests: true}}
	if err := existing.fillRecords(ctx); err != nil {
		return err
	}
	if len(existing.records) > 0 {
		var err error
		if run, err = c.compareRun(ctx, blocks, existing); err != nil {
			return err
		}
	}
	return c.writer.writeRun(ctx, run, interval)
}

// compareRun returns the records of blocks that existing lacks or has with another digest. With
// shouldDelete, it deletes the keys that only existing has.
func (c *copier) compareRun(ctx context.Context, blocks []byte, existing cursor) (*kvclient.Run, error) {
	changed, extra := new(kvclient.Run), c.writer.newBatch(0)
	digest := make([]byte, 0, page.ValueDigestSize)
	err := mergeCursors(ctx, newBlockCursor(blocks), existing, func(sourceRow, existingRow *page.Row) error {
		switch {
		case sourceRow == nil && c.shouldDelete:
			if extra.add(kvclient.Mutation{Key: existingRow.Key, Delete: true}); len(extra.mutations) == extra.maxCount || len(extra.data) >= pageSize {
				defer extra.reset()
				return c.writer.write(ctx, extra.mutations)
			}
		case sourceRow == nil:
		case existingRow != nil && bytes.Equal(page.AppendValueDigest(digest, sourceRow.Value), existingRow.Value):
			c.writer.skipped.Add(1)
		default:
			changed.Add(sourceRow.Key, sourceRow.Value)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return changed, c.writer.write(ctx, extra.mutations)
}

package job

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// copier applies the pages of the source to the destination. A page waits for the link as a
// compressed run, so that a long link takes many pages and little memory.
type copier struct {
	source, destination *kvclient.Client
	reconciler          *reconciler
	// follower is nil unless the copy goes on after its pass.
	follower *follower
	// scan.Checkpoint supplies everything but the unread intervals.
	scan      kvclient.ParallelOptions
	segment   segment.Segment
	runCount  int
	remaining remainingSet
	progress  io.Writer
}

// copyIntervals keeps intervals in c.remaining until they are copied.
func (c *copier) copyIntervals(ctx context.Context, intervals []position.Interval) error {
	c.remaining.add(intervals)
	c.scan.Checkpoint.Unread = c.remaining.listIntervals()
	meter := startMeter(c.progress, "copy", c.segment, c.scan.Checkpoint.Unread...)
	defer meter.Stop()
	pipeline, ctx := newRunPipeline(ctx, c.runCount)
	err := pipeline.run(func() error {
		return c.source.ScanParallel(ctx, c.scan, func(_ context.Context, sourcePage *kvclient.Page) error {
			run, err := pipeline.takeRun(ctx)
			if err == nil {
				err = fillRun(run, sourcePage)
			}
			if err != nil {
				return err
			}
			c.follower.addPassPage(sourcePage)
			interval := sourcePage.Interval
			pipeline.startWrite(run, func() error {
				if err := c.reconciler.writeRun(ctx, run, interval); err != nil {
					return fmt.Errorf("destination: %w", err)
				}
				c.remaining.remove(interval)
				meter.Add(interval.Fraction(), run.RecordCount())
				return nil
			})
			return nil
		})
	})
	if err == nil {
		c.follower.finishPass()
	}
	return err
}

func fillRun(run *kvclient.Run, sourcePage *kvclient.Page) error {
	// A run admits only column blocks.
	blocks := slices.DeleteFunc(slices.Clone(sourcePage.CleanBlocks()), func(b page.CleanBlock) bool { return b.Table != nil })
	for index := 0; index < len(sourcePage.Records); index = run.RecordCount() {
		if len(blocks) == 0 || blocks[0].FirstIndex != index {
			run.Add(sourcePage.Records[index].Key, sourcePage.Records[index].Value)
			continue
		}
		header, err := block.ParseHeader(blocks[0].Data)
		if err != nil {
			return err
		}
		run.AddBlock(blocks[0].Data, &header)
		blocks = blocks[1:]
	}
	return nil
}

package copyjob

import (
	"context"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
)

// copier applies the pages of the source to the destination. A page waits for the link as a
// compressed run, so that a long link takes many pages and little memory.
type copier struct {
	source, destination *kvclient.Client
	destinationID       string
	// renewsHolds is WriteLock.RenewsHolds.
	renewsHolds bool
	options     CopyOptions
	record      *writejob.Record
	reconciler  *writejob.Reconciler
	// The baselines are from the moment at which each client connected.
	sourceBaseline, destinationBaseline *continuity.Baseline
	// scan.Checkpoint supplies everything but the unread intervals.
	scan                        kvclient.ParallelOptions
	runCount, followWorkerCount int
	progress                    *copyProgress
}

// copyRemaining runs a pass over the intervals that c.progress lacks.
func (c *copier) copyRemaining(ctx context.Context) error {
	c.scan.Checkpoint.Unread = c.progress.startPass()
	meter := job.StartMeter(c.options.Progress, "copy", c.options.Segment, c.scan.Checkpoint.Unread...)
	defer meter.Stop()
	meter.CountTagsWith(ctx, job.Source{Cluster: c.source}.NewRecordCounter(nil))
	pipeline, ctx := writejob.NewRunPipeline(ctx, c.runCount)
	return pipeline.Run(func() error {
		return c.source.ScanParallel(ctx, c.scan, func(_ context.Context, sourcePage *kvclient.Page) error {
			run, err := pipeline.TakeRun(ctx)
			if err == nil {
				err = fillRun(run, sourcePage)
			}
			if err != nil {
				return err
			}
			interval, pageWatermark := sourcePage.Interval, sourcePage.Watermark
			pipeline.StartWrite(run, func() error {
				if err := c.reconciler.WriteRun(ctx, run, interval); err != nil {
					return fmt.Errorf("destination: %w", err)
				}
				if !c.reconciler.Writer.Held.MayBeIn(interval) {
					c.progress.finishPage(interval, pageWatermark)
				}
				meter.AddInterval(interval, run.RecordCount())
				return nil
			})
			return nil
		})
	})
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

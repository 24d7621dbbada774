package importjob

import (
	"context"
	"errors"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/protocol/hold"
)

// holdBatchCount bounds the holds in memory. They are sorted, so a batch must be large to reach several partitions.
const holdBatchCount = 1 << 18

// selectHoldFiles leaves r.export with the hold files that the run applies, and checks them. An import of selected keys applies none.
func (r *restorer) selectHoldFiles(ctx context.Context) error {
	selected, appliesHolds := *r.export, len(r.options.Key)+len(r.options.Prefix) == 0
	selected.HoldFiles = nil
	unknown := archive.FindMissingIn(r.export.HoldFiles, r.options.Segment.Interval())
	if appliesHolds && !r.export.IsFinished() && !r.export.IsContinuous() && !unknown.IsEmpty() {
		job.PrintNotice(r.options.Progress, "warning: %s may lack the legal holds of %.3g%% of the order: check them with `telwick hold list`", r.export.Store, 100*unknown.Fraction())
	}
	for _, file := range r.export.ListHoldFiles() {
		if !appliesHolds || !file.Interval.Overlaps(r.options.Segment.Interval()) {
			continue
		}
		switch err := r.export.CheckFile(ctx, file); {
		case err == nil:
			selected.HoldFiles = append(selected.HoldFiles, file)
		case !errors.Is(err, archive.ErrCorrupt):
			return err
		case !r.options.AllowPartial:
			return newPartialExportError(err)
		default:
			job.PrintNotice(r.options.Progress, "warning: %d legal holds are not restored: %v", file.RecordCount, err)
		}
	}
	r.export = &selected
	if len(selected.HoldFiles) == 0 {
		return nil
	}
	return r.cluster.CheckHoldsAreSupported(ctx)
}

// addHolds must follow the records, which the holds would otherwise keep from being overwritten. It can be repeated.
func (r *restorer) addHolds(ctx context.Context) error {
	var batch []hold.Hold
	flush := func() (err error) {
		if !r.options.DryRun {
			err = r.writers.direct.Cluster.AddHolds(ctx, batch)
		}
		r.holdCount, batch = r.holdCount+int64(len(batch)), batch[:0]
		return err
	}
	r.holdCount = 0
	for h, err := range r.export.ListHolds(ctx, r.options.Segment.Interval()) {
		if batch = append(batch, h); err == nil && len(batch) == holdBatchCount {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return flush()
}

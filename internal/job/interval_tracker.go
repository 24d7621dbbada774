package job

import (
	"context"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// ProgressStep is the number of records between two updates of a meter.
const ProgressStep = 4096

// IntervalTracker reports a pass over an interval to a meter.
type IntervalTracker struct {
	Meter       *progress.Meter
	Remaining   position.Interval
	recordCount int
}

// Advance counts row. Calls must be in position order.
func (t *IntervalTracker) Advance(row *page.Row) { t.advanceInSteps(row, ProgressStep) }

// AdvanceAtRate is advance for a pass that limiter applies to.
func (t *IntervalTracker) AdvanceAtRate(ctx context.Context, row *page.Row, limiter *ratelimit.Limiter) error {
	step := limiter.GetBatchSize(BatchesPerSecond*kvclient.DefaultWorkers, ProgressStep)
	if t.recordCount+1 >= step {
		if err := limiter.Wait(ctx, t.recordCount+1, step); err != nil {
			return err
		}
	}
	t.advanceInSteps(row, step)
	return nil
}

func (t *IntervalTracker) advanceInSteps(row *page.Row, step int) {
	t.recordCount++
	if t.recordCount >= step {
		passed := position.Interval{Start: t.Remaining.Start, End: row.Position()}
		t.Meter.AddInterval(passed, t.recordCount)
		t.Remaining.Start, t.recordCount = passed.End, 0
	}
}

// Finish reports the rest of the interval as done.
func (t *IntervalTracker) Finish() { t.Meter.AddInterval(t.Remaining, t.recordCount) }

package job

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/progress"
)

// After `job set-rate` has lowered the rate, each page that was read ahead waits for many reports.
func TestReportedRateSpreadsAPageOverItsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &reporter{tracker: &progress.Tracker{Writer: io.Discard}, sampleTime: time.Now()}
		meter := progress.Start(r.tracker, "export", 0)
		defer meter.Stop()
		for range 9 {
			time.Sleep(time.Second)
			require.Zero(t, r.buildReport().RecordsPerSecond)
		}
		for _, recordCount := range []int{500, 50} {
			time.Sleep(time.Second)
			meter.Add(0.01, recordCount)
			require.InDelta(t, 50, r.buildReport().RecordsPerSecond, 0.01)
		}
	})
}

package progress

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/position"
)

func TestLogLineEstimatesTimeLeftFromThisRunAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		meter := Start(&output, "export", 0.5)
		meter.Add(0.1, 10_000)
		time.Sleep(logInterval + time.Second)
		meter.Stop()
		assert.Equal(t, "2000-01-01T00:00:05Z export: 60.0%, 2,000 records/s, 20s left\n", output.String())
	})
}

func TestProgressWeighsALargeTagByItsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getPosition := func(index int) position.Position { return position.OfKey(fmt.Appendf(nil, "{tag}%04d", index)) }
		meter := Start(nil, "export", 0)
		defer meter.Stop()
		meter.CountTagsWith(t.Context(), func(_ context.Context, interval position.Interval) (int64, error) {
			assert.True(t, interval.Contains(getPosition(0)) && interval.Contains(getPosition(8999)) && interval.Fraction() < 1e-15, interval)
			return 9000, nil
		})
		tagStart := position.New(getPosition(0).Hash(), nil)
		afterTag := position.New(tagStart.Hash()+1, nil)
		meter.AddInterval(position.Interval{End: tagStart}, 500)
		meter.AddInterval(position.Interval{Start: afterTag, End: position.End()}, 500)
		for index, start := 1000, tagStart; index < 9000; index, start = index+1000, getPosition(index) {
			meter.AddInterval(position.Interval{Start: start, End: getPosition(index)}, 1000)
			time.Sleep(time.Second)
			if fraction, _ := meter.GetTotals(); index > 1000 {
				assert.InDelta(t, float64(1000+index)/10_000, fraction, 1e-6)
			}
		}
		meter.AddInterval(position.Interval{Start: getPosition(8000), End: afterTag}, 1000)
		fraction, _ := meter.GetTotals()
		assert.InDelta(t, 1, fraction, 1e-6)
	})
}

func TestLagGrowsWhileNoRoundFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		tracker := &Tracker{Writer: &output}
		meter := StartFollowing(tracker, 1, time.Now().Add(-time.Minute), 2*time.Second, func() string { return "counts" })
		time.Sleep(lagLogInterval / 2)
		meter.FinishRound(time.Now())
		fraction, _ := tracker.GetTotals()
		assert.InDelta(t, 1, fraction, 0)
		meter.Add(0.25, 10)
		time.Sleep(3 * lagLogInterval)
		meter.Stop()
		lag, _ := tracker.GetLag()
		fraction, _ = tracker.GetTotals()
		assert.Equal(t, 3*time.Second, lag)
		assert.InDelta(t, 0.25, fraction, 0)
		assert.Equal(t, "follow: lag 60.00 s, counts\nfollow: lag 0.50 s, counts\nfollow: lag 1.50 s, counts\nfollow: lag 2.50 s, counts\n", output.String())
	})
}

func TestFollowingJobIsStalledOnlyWhileItIsBehindAndReadsNothingNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := &Tracker{}
		meter := StartFollowing(tracker, 1, time.Now(), 2*stallTimeout, nil)
		defer meter.Stop()
		time.Sleep(2 * stallTimeout)
		fraction, _ := tracker.GetTotals()
		assert.InDelta(t, 1, fraction, 0)
		assert.False(t, tracker.IsStalled(), "the lag equals maxCurrentLag")
		time.Sleep(time.Second)
		assert.True(t, tracker.IsStalled())
		meter.Add(1, 10)
		assert.False(t, tracker.IsStalled(), "the round has advanced")
		time.Sleep(stallTimeout + time.Second)
		meter.Add(0.5, 10)
		assert.True(t, tracker.IsStalled(), "a restarted round repeats its work")
		meter.FinishRound(time.Now().Add(-time.Hour))
		assert.False(t, tracker.IsStalled())
	})
}

package archive

import (
	"context"
	"slices"
	"time"
)

// The functions of this file take and return one round of each segment, which is zero if the segment has none.

// selectRounds returns the state that stands for newest: the last cut that every segment has completed. It returns newest
// itself if that has pages which were read without a cut since then, because the cut would silently lack their writes.
func (c *Continuous) selectRounds(ctx context.Context, newest []round) ([]round, error) {
	if slices.ContainsFunc(newest, func(r round) bool { return r.precedesCuts() || r.UncutTime.After(r.CutTime) }) {
		return newest, nil
	}
	selected, err := c.findLastCut(ctx, newest)
	for index := 0; index < len(newest) && err == nil; index++ {
		if newest[index].UncutTime.After(selected[index].CutTime) {
			return newest, nil
		}
	}
	return selected, err
}

// findLastCut goes back from rounds until they are one cut, or one segment has completed none.
func (c *Continuous) findLastCut(ctx context.Context, rounds []round) (_ []round, err error) {
	for err == nil && !isOneCut(rounds) {
		limit := slices.MinFunc(rounds, func(a, b round) int { return a.CutTime.Compare(b.CutTime) }).CutTime
		if limit.IsZero() {
			break
		}
		if !findEndTime(rounds).After(limit) { // Two cuts have the same time.
			limit = limit.Add(-time.Nanosecond)
		}
		rounds, err = c.findRoundsAt(ctx, limit, rounds)
	}
	return rounds, err
}

// findRoundsAt returns the last rounds up to limits that end at t or before.
func (c *Continuous) findRoundsAt(ctx context.Context, t time.Time, limits []round) ([]round, error) {
	return mapLogs(ctx, c, func(ctx context.Context, log *roundLog) (round, error) {
		limit := limits[log.segment.Index]
		if !limit.EndTime.After(t) {
			return limit, nil
		}
		return log.findRoundAt(ctx, t, limit.Sequence-1)
	})
}

func isOneCut(rounds []round) bool {
	return !slices.ContainsFunc(rounds, func(r round) bool { return !r.isCut() || r.CutID != rounds[0].CutID })
}

// findUnfinishedSegment returns -1 if every round is whole.
func findUnfinishedSegment(rounds []round) int {
	return slices.IndexFunc(rounds, func(r round) bool { return !r.isWhole() })
}

func findOldestSegment(rounds []round) (oldest int) {
	for index, r := range rounds {
		if r.SyncTime.Before(rounds[oldest].SyncTime) {
			oldest = index
		}
	}
	return oldest
}

func findEndTime(rounds []round) (endTime time.Time) {
	for _, r := range rounds {
		endTime = findLater(endTime, r.EndTime)
	}
	return endTime
}

package archive

import (
	"context"
	"slices"
	"time"
)

// RecordedRange describes the states of a continuous backup.
type RecordedRange struct {
	// Export.At accepts StartTime, EndTime and every time between them. If one segment ended before
	// another began, there is no such time.
	StartTime, EndTime time.Time
	// The latest state has every write that was acknowledged before SyncTime. No round has one that was sent after LastTime.
	SyncTime, LastTime time.Time
	// IsConsistent reports that the latest state is a cut.
	IsConsistent bool
	// RecordCount is the number of records that the rounds store.
	RecordCount int64
}

// ReadRange returns ErrUnfinished, with only LastTime and RecordCount, unless the backup has a state.
func (c *Continuous) ReadRange(ctx context.Context) (recorded RecordedRange, err error) {
	logEnds, err := c.readLogEnds(ctx)
	if err != nil {
		return recorded, err
	}
	return c.computeRange(ctx, logEnds)
}

// findHostEndTime returns the latest HostEndTime of rounds, or zero if their own end is later.
func findHostEndTime(rounds []round) (hostEndTime time.Time) {
	for _, r := range rounds {
		hostEndTime = findLater(hostEndTime, r.HostEndTime)
	}
	if hostEndTime.After(findEndTime(rounds)) {
		return hostEndTime
	}
	return time.Time{}
}

func (c *Continuous) computeRange(ctx context.Context, logEnds []round) (recorded RecordedRange, err error) {
	recorded.LastTime = findEndTime(logEnds)
	for _, last := range logEnds {
		recorded.RecordCount += last.RecordCount
	}
	latest, err := c.selectRounds(ctx, logEnds)
	if err != nil {
		return recorded, err
	}
	if index := findUnfinishedSegment(latest); index >= 0 {
		return recorded, c.newUnfinishedError(index)
	}
	recorded.EndTime = slices.MinFunc(logEnds, func(a, b round) int { return a.EndTime.Compare(b.EndTime) }).EndTime
	recorded.SyncTime, recorded.IsConsistent = latest[findOldestSegment(latest)].SyncTime, isOneCut(latest)
	recorded.StartTime, err = c.findStartTime(ctx, latest)
	return recorded, err
}

// findStartTime returns the time of the first state, which is at most that of latest.
func (c *Continuous) findStartTime(ctx context.Context, latest []round) (time.Time, error) {
	for minTime := (time.Time{}); ; {
		first, err := mapLogs(ctx, c, func(ctx context.Context, log *roundLog) (round, error) {
			return log.findFirstRound(ctx, latest[log.segment.Index], func(r round) bool {
				return r.isWhole() && (r.CutID == "" || !findLater(r.CutTime, r.UncutTime).Before(minTime))
			})
		})
		startTime := findEndTime(first)
		if err != nil || isOneCut(first) || !startTime.After(minTime) || slices.ContainsFunc(first, func(r round) bool { return !r.isCut() }) {
			return startTime, err
		}
		minTime = startTime
	}
}

// findFirstRound returns the first round for which isReached is true, or else last.
func (l *roundLog) findFirstRound(ctx context.Context, last round, isReached func(round) bool) (round, error) {
	found := last
	err := searchSequences(last.Sequence, func(sequence int) (bool, error) {
		r, err := l.readRound(ctx, sequence)
		if err != nil || !isReached(r) {
			return false, err
		}
		found = r
		return true, nil
	})
	return found, err
}

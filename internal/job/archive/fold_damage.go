package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/telwick/telwick/position"
)

// SkippedRound is a damaged round that a state from OpenPartial does without. A key in Interval may lack its change.
type SkippedRound struct {
	Interval position.Interval
	Cause    error
}

// ListSkippedRounds returns those that CheckChanges or a cursor of e has met.
func (e *Export) ListSkippedRounds() []SkippedRound {
	if !e.IsContinuous() {
		return nil
	}
	e.state.folds.mutex.Lock()
	defer e.state.folds.mutex.Unlock()
	return slices.Clone(e.state.folds.skipped)
}

func (c *foldCache) addSkipped(skipped SkippedRound) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.skipped = append(c.skipped, skipped)
}

// readIntactRounds is readGroup without the rounds whose document or change file is damaged. Rounds of two copies are still refused.
func (f *fold) readIntactRounds(ctx context.Context, group int) (intact []round, err error) {
	indexed, err := f.log.readIndex(ctx, group)
	if err != nil {
		return nil, err
	}
	var previous round // It has no Run if it is damaged.
	first := group * groupSize
	for sequence := max(first-1, 0); sequence <= min(first+groupSize-1, f.lastSequence); sequence++ {
		r, interval := round{}, f.log.segment.Interval()
		if sequence >= first && indexed[sequence-first].Run != "" {
			r, err = indexed[sequence-first], nil
		} else {
			r, err = f.log.readRound(ctx, sequence)
		}
		if err == nil && previous.Run != "" {
			if err := f.log.checkFollows(r, previous); err != nil {
				return nil, err
			}
		}
		if previous = r; err == nil && sequence >= first && r.File != nil && r.File.Interval.Overlaps(f.scope) {
			interval, err = r.File.Interval, f.source.CheckFile(ctx, *r.File)
		}
		switch {
		case err != nil && !errors.Is(err, ErrCorrupt):
			return nil, err
		case sequence < first:
		case err != nil:
			f.skipRound(SkippedRound{interval, err})
		default:
			r.Marks = nil
			intact = append(intact, r)
		}
	}
	return intact, nil
}

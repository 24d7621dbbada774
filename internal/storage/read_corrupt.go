package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/position"
)

// ErrUnreadableDelta is the cause of a skipped interval whose block file may be intact: any of its records may be outdated.
var ErrUnreadableDelta = errors.New("recent writes are unreadable")

// ReadableSink receives the readable part of a damaged span.
type ReadableSink interface {
	// AddRecord receives the live records in order. It must not block, or keep row.
	AddRecord(row *block.Row)
	// Flush follows a bounded size of records, and the last one.
	Flush() error
	// SkipInterval names an interval of which records may be missing. It precedes the others in it.
	SkipInterval(interval position.Interval, cause error) error
}

// VisitReadable passes to sink every record that is readable and known to be current. It returns a
// temporary error instead of skipping an interval for it.
func (v *View) VisitReadable(ctx context.Context, sink ReadableSink) error {
	for _, s := range v.segments {
		if err := v.visitReadableSegment(ctx, s, v.openCursor, sink); err != nil {
			return err
		}
	}
	return nil
}

func (v *View) visitReadableSegment(ctx context.Context, s *segment, openCursor func(position.Interval) *cursor, sink ReadableSink) (err error) {
	for remaining := s.span.Interval.Intersect(v.span.Interval); err == nil && !remaining.IsEmpty(); {
		remaining.Start, err = v.visitPastNextCorruption(ctx, openCursor(remaining), sink)
	}
	return err
}

// visitPastNextCorruption visits a prefix of the interval of c, which is in one segment, and returns its end.
func (v *View) visitPastNextCorruption(ctx context.Context, c *cursor, sink ReadableSink) (end position.Position, err error) {
	interval := c.interval
	start, unreadable, err := visitUntilCorruption(ctx, c, sink)
	if unreadable == nil {
		return interval.End, err
	}
	skipped, cause := position.Interval{Start: start, End: unreadable.interval.End}, unreadable.cause
	if unreadable.isInDelta {
		skipped.End, cause = v.findReadableDeltas(skipped), fmt.Errorf("%w: %w", ErrUnreadableDelta, cause)
	}
	if skipped.IsEmpty() {
		return start, nil
	}
	if err := sink.SkipInterval(skipped, cause); err != nil || unreadable.isInDelta {
		return skipped.End, err
	}
	// Delta rows are current whatever the file holds.
	_, _, err = visitUntilCorruption(ctx, v.openDeltaCursor(skipped), sink)
	return skipped.End, err
}

// visitUntilCorruption consumes c. If that meets damage, it returns it, with the start of the unread part.
func visitUntilCorruption(ctx context.Context, c *cursor, sink ReadableSink) (unreadStart position.Position, unreadable *unreadableError, err error) {
	unreadStart = c.interval.Start
	addRecord := c.visitRecords(func(row *block.Row) error {
		sink.AddRecord(row)
		return nil
	})
	err = c.walk(ctx, walker{class: admission.ClassRepair, afterSlice: sink.Flush, visit: func(row *block.Row) error {
		if err := addRecord(row); err != nil {
			return err
		}
		unreadStart = row.Position().Successor()
		return nil
	}})
	unreadable, isUnreadable := errors.AsType[*unreadableError](err)
	if !isUnreadable || IsTemporary(err) {
		return unreadStart, nil, err
	}
	if err := sink.Flush(); err != nil {
		return unreadStart, nil, err
	}
	return unreadStart, unreadable, nil
}

// findReadableDeltas returns a position after the start of interval from which the deltas can be
// read, or its end. It tries few, because Pebble searches each corrupt block for a flipped bit.
func (v *View) findReadableDeltas(interval position.Interval) position.Position {
	const maxProbeCount = 6
	width := interval.End.Hash() - interval.Start.Hash()
	for shift := maxProbeCount; shift > 0 && width>>maxProbeCount > 0; shift-- {
		start := position.New(interval.Start.Hash()+width>>shift, nil)
		c := v.openDeltaCursor(position.Interval{Start: start, End: interval.End})
		_, err := c.nextWithoutYield()
		c.close()
		// The visit from start repeats a temporary error.
		if err == nil || IsTemporary(err) {
			return start
		}
	}
	return interval.End
}

package archive

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/position"
)

// maxCountWorkers bounds the cursors of CountUpdatedRecords, and so its memory and temporary files.
const maxCountWorkers = 16

// GetFinalRecordCount returns the number of records that the state has and its base lacks.
func (m *Manifest) GetFinalRecordCount() (count int64, isKnown bool) {
	switch {
	case len(m.UpdateFiles) == 0:
		return m.RecordCount, true
	case m.UpdatedRecordCount == nil:
		return 0, false
	}
	return *m.UpdatedRecordCount, true
}

// CountUpdatedRecords sets UpdatedRecordCount and DeletedKeyCount from the keys of all files, if m has updates and the writer
// can decrypt those. A node does not know whether a changed key is new. base is nil for a full export.
func (m *Manifest) CountUpdatedRecords(ctx context.Context, store blob.Store, base *Export) error {
	if len(m.UpdateFiles) == 0 {
		return nil
	}
	state := (&Export{Manifest: *m, Store: store, base: base, Protection: encryption.Protection{LacksIdentity: true}}).WithoutValues()
	var recordCount, deletedKeyCount atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(min(runtime.GOMAXPROCS(0), maxCountWorkers))
	for _, interval := range divideForCount(state) {
		workers.Go(func() error {
			changedCount, deletedCount, err := state.countChanges(ctx, interval)
			recordCount.Add(changedCount)
			deletedKeyCount.Add(deletedCount)
			return err
		})
	}
	if err := workers.Wait(); encryption.IsKeyMismatch(err) {
		return nil
	} else if err != nil {
		return err
	}
	if m.UpdatedRecordCount = new(recordCount.Load()); base != nil {
		m.DeletedKeyCount = new(deletedKeyCount.Load())
	}
	return nil
}

// divideForCount returns few intervals, because a file that spans several is read for each.
func divideForCount(state *Export) (intervals []position.Interval) {
	step := (len(state.Files) + maxCountWorkers - 1) / maxCountWorkers
	for first := 0; first < len(state.Files); first += step {
		last := min(first+step, len(state.Files)) - 1
		intervals = append(intervals, position.Interval{Start: state.Files[first].Interval.Start, End: state.Files[last].Interval.End})
	}
	return intervals
}

// countChanges returns the number of records in interval that the base of e lacks in that version, and that of the base's keys which e lacks.
func (e *Export) countChanges(ctx context.Context, interval position.Interval) (changedCount, deletedCount int64, err error) {
	current := e.newPassCursor(interval)
	defer current.Close()
	var earlier Cursor
	var earlierRow *page.Row
	var earlierErr error
	if e.base != nil {
		earlier = e.base.newPassCursor(interval)
		defer earlier.Close()
		earlierRow, earlierErr = earlier.Next(ctx)
	}
	row, err := current.Next(ctx)
	for err == nil && earlierErr == nil && (row != nil || earlierRow != nil) {
		switch {
		case earlierRow == nil || (row != nil && row.Compare(earlierRow) < 0):
			changedCount++
			row, err = current.Next(ctx)
		case row == nil || row.Compare(earlierRow) > 0:
			deletedCount++
			earlierRow, earlierErr = earlier.Next(ctx)
		default:
			if row.Version != earlierRow.Version {
				changedCount++
			}
			row, err = current.Next(ctx)
			earlierRow, earlierErr = earlier.Next(ctx)
		}
	}
	return changedCount, deletedCount, cmp.Or(err, earlierErr)
}

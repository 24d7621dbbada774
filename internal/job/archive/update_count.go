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

const (
	// maxCountWorkers bounds the cursors of CountUpdatedRecords, and so its memory and temporary files.
	maxCountWorkers = 16
	// Besides the updates, CountUpdatedRecords reads at most minCountBudget bytes plus countBudgetFactor times their size.
	minCountBudget, countBudgetFactor = 16 << 20, 4
)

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

// CountUpdatedRecords sets UpdatedRecordCount and DeletedKeyCount from the keys of all files, if m has updates, those files are
// within the budget, and the writer can decrypt them. A node does not know whether a changed key is new. base is nil for a full export.
func (m *Manifest) CountUpdatedRecords(ctx context.Context, store blob.Store, base *Export) error {
	if len(m.UpdateFiles) == 0 {
		return nil
	}
	state := (&Export{Manifest: *m, Store: store, base: base, Protection: encryption.Protection{LacksIdentity: true}}).WithoutValues()
	var files []File
	for _, link := range state.base.ListChain() {
		files = append(files, link.listOwnFiles()...)
	}
	// The state and the base each have a cursor over the base.
	if 2*sumSizes(files)+sumSizes(m.Files) > minCountBudget+countBudgetFactor*sumSizes(m.ListUpdateFiles()) {
		return nil
	}
	var recordCount, deletedKeyCount atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(min(runtime.GOMAXPROCS(0), maxCountWorkers))
	for _, interval := range divideBetweenFiles(append(files, m.listOwnFiles()...)) {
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

func sumSizes(files []File) (totalSize int64) {
	for _, file := range files {
		totalSize += file.Size
	}
	return totalSize
}

// divideBetweenFiles returns the smallest intervals that split none of files, because a file is read for each interval that it overlaps. It sorts files.
func divideBetweenFiles(files []File) (intervals []position.Interval) {
	sortFiles(files)
	for _, file := range files {
		if last := len(intervals) - 1; last >= 0 && intervals[last].Overlaps(file.Interval) {
			intervals[last].End = position.Max(intervals[last].End, file.Interval.End)
		} else {
			intervals = append(intervals, file.Interval)
		}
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

package workload

import (
	"context"
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const restoredPassName = "restored export"

// CheckRestore makes a scanner read the whole store, which holds the restore of an export, and has the writers check that it
// is a cut from exportWindow. That window is on this worker's clock. The result has the findings, and the records as AuditedKeys.
func (r *Remote) CheckRestore(ctx context.Context, exportWindow checker.Window) (Result, error) {
	return call[Result](ctx, r, "CheckRestore", exportWindow)
}

func (s *session) CheckRestore(exportWindow checker.Window, result *Result) error {
	scanner := s.scanner.Load()
	if scanner == nil || s.getPhase() != nil {
		return errors.New("the worker is not configured as a scanner, or a phase is running")
	}
	err := scanner.checkRestore(s.ctx, s.ranges.Load().store, exportWindow)
	*result = *scanner.result
	return err
}

func (s *scanner) checkRestore(ctx context.Context, store Store, exportWindow checker.Window) error {
	s.result = &Result{}
	restored := newPass(restoredPassName, &s.Parameters, NewLayout(s.KeyCount, len(s.writers)), s.clock)
	initialCount := s.recordCount.Load()
	err := store.ScanParallel(ctx, kvclient.ParallelOptions{}, func(_ context.Context, page *kvclient.Page) error {
		s.recordCount.Add(int64(restored.addPage(page)))
		return nil
	})
	if err != nil {
		return fmt.Errorf("scan the %s: %w", restoredPassName, err)
	}
	for index := range restored.pages {
		restored.pages[index].Window = exportWindow
	}
	parts, err := s.finishPass(ctx, restored, position.All(), true)
	if err != nil {
		return err
	}
	for _, part := range parts {
		part.IsRestored = true
	}
	s.result.Findings, s.result.AuditedKeys = restored.findings, s.recordCount.Load()-initialCount
	return s.submitPass(ctx, parts)
}

// adaptRestoredPass narrows the windows of pages to what a cut implies: with a put, it holds every write that was acknowledged before
// that put was sent. It also gives each record of pass the version of its put, since a restore assigns new ones.
func (s *shard) adaptRestoredPass(pass *ShardPass, pages []checker.Page) {
	var latestStart int64
	for index, offset := range pass.Offsets {
		history := s.histories[offset].Load()
		if history == nil {
			continue // The check reports a revision that was never written.
		}
		history.mutex.Lock()
		if revision := int(pass.Revisions[index]); revision < len(history.writes) {
			latestStart, pass.Versions[index] = max(latestStart, history.writes[revision].Start), history.writes[revision].Version
		}
		history.mutex.Unlock()
	}
	for index := range pages {
		window := &pages[index].Window
		window.Start = max(window.Start, min(latestStart, window.End))
	}
}

package exportjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	minStatusInterval = 100 * time.Millisecond
	// maxUpdateCount bounds the updates that one process plans.
	maxUpdateCount = 10
)

func (e *exporter) runPass(ctx context.Context) error {
	session, err := e.export.StartPass(ctx)
	if errors.Is(err, archive.ErrPartFinished) {
		return nil
	} else if err != nil {
		return err
	}
	e.result.Pass, err = (&partWriter{exporter: e, session: session, earlier: e.options.Base}).writePart(ctx)
	return err
}

// finishExport returns nil once the manifest exists, or with NoWait if a pass is unfinished.
func (e *exporter) finishExport(ctx context.Context) error {
	statusInterval := minStatusInterval + time.Duration(e.options.Segment.Count)*intervalPerSegment
	var stepErr error
	for isFirst := true; e.result.Whole == nil; isFirst = false {
		requestTime := time.Now()
		status, err := e.export.ReadStatus(ctx)
		switch {
		case err == nil && status.IsFinished: // A step can fail because the writer of the manifest has deleted its input.
			return e.checkManifestOfOther(ctx)
		case stepErr != nil || err != nil:
			return cmp.Or(stepErr, err)
		}
		unfinishedCount := countUnfinishedPasses(status)
		switch {
		case unfinishedCount > 0 && e.options.NoWait:
			e.result.UnfinishedSegmentCount = unfinishedCount
			return nil
		case unfinishedCount > 0 && isFirst:
			job.PrintNotice(e.options.Progress, "segment %s is read; waiting for %d more", e.options.Segment, unfinishedCount)
		}
		silent := e.silence.findSilent(status, e.options.Segment.Index, requestTime.Add(-e.options.SilenceTimeout))
		var hasAdvanced bool
		hasAdvanced, stepErr = e.takeStep(ctx, status)
		if lost, isLost := errors.AsType[*archive.LostFileError](stepErr); isLost {
			stepErr = e.replaceLostFile(ctx, lost)
		}
		switch {
		case hasAdvanced || stepErr != nil:
		case len(silent) > 0:
			return newSilenceError(silent, e.options)
		default:
			stepErr = wakeup.Sleep(ctx, statusInterval)
		}
	}
	return nil
}

// checkManifestOfOther fails unless the manifest that another process has written is what this one was asked for.
func (e *exporter) checkManifestOfOther(ctx context.Context) error {
	switch {
	case e.options.Segment.IsWhole():
		return archive.ErrFenced
	case e.options.AllowInconsistent:
		return nil
	}
	manifest, err := e.export.ReadManifest(ctx)
	if err == nil && !manifest.IsConsistent {
		return fmt.Errorf("another segment has finished %s without a cut, because it has --allow-inconsistent or is of an earlier release", e.store)
	}
	return err
}

func (e *exporter) replaceLostFile(ctx context.Context, lost *archive.LostFileError) error {
	if lost.SegmentIndex == e.options.Segment.Index {
		return e.runPass(ctx)
	}
	return fmt.Errorf("%w: run --segment %d/%d again first, which exports its interval again", lost, lost.SegmentIndex, e.options.Segment.Count)
}

func countUnfinishedPasses(status *archive.Status) (count int) {
	for _, segment := range status.Segments {
		if !segment.HasFinishedPass {
			count++
		}
	}
	return count
}

// listPresent returns the indexes of the segments that have a process, in order.
func (e *exporter) listPresent(status *archive.Status) (indexes []int) {
	for index, segment := range status.Segments {
		if segment.Heartbeat != "" || index == e.options.Segment.Index {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// takeStep reports whether the process had work. The first present segment plans an update or writes the manifest.
// Each one updates its own interval, and a share of those whose processes have left.
func (e *exporter) takeStep(ctx context.Context, status *archive.Status) (hasAdvanced bool, err error) {
	ownIndex, present := e.options.Segment.Index, e.listPresent(status)
	switch {
	case !status.Segments[ownIndex].HasFinishedPass:
		return true, e.runPass(ctx)
	case countUnfinishedPasses(status) > 0:
		return false, nil
	case present[0] == ownIndex && !slices.ContainsFunc(status.Segments, func(segment archive.SegmentStatus) bool { return segment.NeedsUpdate }):
		return true, e.coordinate(ctx, status.UpdateNumber)
	}
	absentCount := 0
	for index, segment := range status.Segments {
		assignee := index
		if _, isPresent := slices.BinarySearch(present, index); !isPresent {
			assignee = present[absentCount%len(present)]
			absentCount++
		}
		if assignee != ownIndex || !segment.NeedsUpdate {
			continue
		}
		if err := e.updateAtSharedRate(ctx, status, index); !archive.IsTaken(err) {
			return true, err
		}
	}
	return false, nil
}

// updateAtSharedRate divides the job's rate among the present processes, whose number can change meanwhile.
func (e *exporter) updateAtSharedRate(ctx context.Context, status *archive.Status, index int) error {
	scaleRate := func(status *archive.Status) {
		e.options.Limiter.SetScale(float64(len(status.Segments)) / float64(len(e.listPresent(status))))
	}
	scaleRate(status)
	defer e.options.Limiter.SetScale(1)
	updateErr, statusErr := job.RunWithCheckpoints(ctx, func(ctx context.Context) error { return e.updateSegment(ctx, status.UpdateNumber, index) }, func() error {
		status, err := e.export.ReadStatus(ctx)
		if err == nil {
			scaleRate(status)
		}
		return err
	})
	if err := cmp.Or(statusErr, updateErr); err != nil {
		return fmt.Errorf("update to a later cut: %w", err)
	}
	return nil
}

func (e *exporter) updateSegment(ctx context.Context, updateNumber, index int) error {
	kind, err := e.export.ReadUpdateKind(ctx, updateNumber)
	if err != nil {
		return err
	}
	writer := &partWriter{exporter: e, isUpdate: true, isRewrite: kind == archive.UpdateRewrite}
	if kind != archive.UpdateJSONLines {
		if writer.earlier, err = e.export.OpenStateBefore(ctx, updateNumber, index, e.options.Base); err != nil {
			return err
		}
	}
	writer.session, err = e.export.StartUpdate(ctx, updateNumber, index)
	if errors.Is(err, archive.ErrPartFinished) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = writer.writePart(ctx)
	return err
}

// coordinate writes the manifest, or else plans an update. Every part up to the update with updateNumber must be finished.
func (e *exporter) coordinate(ctx context.Context, updateNumber int) error {
	result, err := e.export.ReadResult(ctx, updateNumber)
	if err != nil {
		return err
	}
	manifest := result.Manifest
	for _, saved := range append(result.SupersededWatermarks, manifest.Watermarks) {
		options := continuity.Options{Interval: position.OfPrefix(e.options.Prefix), Saved: saved, Advice: exportRollbackAdvice}
		if err := continuity.CheckOnce(ctx, e.cluster, options); err != nil {
			return err
		}
	}
	isCut := manifest.IsConsistent
	switch {
	case e.options.AllowInconsistent && !result.HasGaps:
		manifest.IsConsistent = false
	case !isCut && result.IsFinal && !result.HasGaps:
		return fmt.Errorf("a process with --allow-inconsistent has begun to finish %s without a cut: add --allow-inconsistent, or choose a new --output", e.store)
	case !isCut:
		return e.planUpdate(ctx, result)
	}
	saveCtx := context.WithoutCancel(ctx)
	err = e.options.prepareManifest(ctx, e.cluster, e.store, manifest)
	if errors.Is(err, ErrEmptyExport) {
		return e.export.RefuseEmpty(saveCtx, err)
	}
	if err == nil && !isCut {
		if isFinal, err := e.export.RuleOutUpdate(saveCtx, result); !isFinal {
			return err
		}
	}
	if err == nil && !isCut {
		manifest.HoldFiles = make([]archive.File, 1)
		manifest.HoldFiles[0], _, err = holdExport{cluster: e.cluster, store: e.store, interval: position.All(), prefix: e.options.Prefix}.writeFile(ctx)
	}
	if err == nil {
		err = e.export.WriteManifest(saveCtx, manifest)
	}
	if err == nil {
		e.result.Whole = manifest
	}
	return err
}

// planUpdate makes a cut after every page of the earlier parts, so that the changes since their watermarks lead to it.
func (e *exporter) planUpdate(ctx context.Context, result *archive.Result) (err error) {
	var cut *archive.Cut
	kind := e.selectUpdateKind(result)
	switch {
	case e.options.CutID != "":
		return job.NewInputError("%s has files that are not of --cut %s: choose a new --output", e.store, e.options.CutID)
	case kind == archive.UpdateRewrite:
		cut = result.Manifest.Cut
	case e.updateCount >= maxUpdateCount:
		return newCutError(fmt.Errorf("%d in a row were lost before their update was finished, which must take less than the setting max-cut-age: %w",
			maxUpdateCount, cmp.Or(e.lastCutLoss, kvclient.ErrCutLost)))
	case !e.options.AllowInconsistent:
		cut, err = retryBelowFeatureLevel(ctx, kvclient.ErrCutsUnsupported, func() (*archive.Cut, error) { return e.createCut(ctx, kind == archive.UpdateNative) })
		if err != nil {
			return newCutError(err)
		}
	}
	e.updateCount++
	watermarks := e.fetchWatermarks(ctx, continuity.Options{Saved: result.Manifest.Watermarks})
	isPlanned, err := e.export.PlanUpdate(context.WithoutCancel(ctx), result, kind, cut, watermarks)
	if !isPlanned {
		e.deleteCut(ctx, cut)
	}
	return err
}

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
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	minStatusInterval    = 100 * time.Millisecond
	minHeartbeatInterval = time.Second
	// intervalPerSegment lengthens both, so that all processes together read the status and
	// send a heartbeat fewer than 200 times a second.
	intervalPerSegment = 5 * time.Millisecond
	// heartbeatsPerTimeout is the least number of heartbeats within ExportOptions.SilenceTimeout.
	heartbeatsPerTimeout = 4
)

// segmentProcess is one process of a segmented export. After its pass, it takes whichever step the status of the
// export assigns to it, until the manifest exists. Two processes may see different statuses and take the same
// step: a lease keeps them from sharing a catch-up, and the other steps can be repeated.
type segmentProcess struct {
	cluster   *kvclient.Client
	store     blob.Store
	export    *archive.Segmented
	heartbeat *archive.Heartbeat
	options   ExportOptions
	silence   silenceDetector
	result    ExportResult
}

func exportSegment(ctx context.Context, cluster *kvclient.Client, store blob.Store, header archive.Header, options ExportOptions) (ExportResult, error) {
	export, err := archive.JoinSegmented(ctx, store, archive.JoinOptions{
		Header:      header,
		CheckHeader: func(existing archive.Header) error { return checkExportHeader(store, existing, header, options) },
		FetchWatermarks: func() *watermark.Set {
			monitor := monitorExport(ctx, cluster, position.All(), nil)
			defer monitor.Stop()
			return monitor.Summarize()
		},
		MaxStartTimeDifference: cmp.Or(options.MaxCheckpointAge, kvclient.DefaultMaxCheckpointAge),
	})
	if err == nil {
		err = options.checkBase(ctx, header.ClusterID) // As in Export.
	}
	if err != nil {
		return ExportResult{}, err
	}
	heartbeatInterval := min(minHeartbeatInterval+time.Duration(options.Segment.Count)*intervalPerSegment, options.SilenceTimeout/heartbeatsPerTimeout)
	heartbeat, err := export.StartHeartbeat(ctx, options.Segment.Index, heartbeatInterval)
	if err != nil {
		return ExportResult{}, err
	}
	defer heartbeat.Stop()
	p := &segmentProcess{cluster: cluster, store: store, export: export, heartbeat: heartbeat, options: options}
	err = p.runPass(ctx)
	if err == nil {
		err = p.finishExport(ctx)
	}
	return p.result, err
}

func (p *segmentProcess) runPass(ctx context.Context) error {
	session, err := p.export.StartPass(ctx, p.options.Segment.Index)
	if errors.Is(err, archive.ErrPartFinished) {
		return p.heartbeat.DeleteOthers(ctx)
	} else if err != nil {
		return err
	}
	defer session.Close()
	monitor := monitorExport(ctx, p.cluster, p.options.Segment.Interval(), session.Header.Watermarks)
	defer monitor.Stop()
	if err := newMainPass(p.cluster, monitor, p.options).writeFiles(ctx, session); err != nil {
		return err
	}
	p.result.Pass, err = session.Finish(context.WithoutCancel(ctx))
	if err != nil {
		return err
	}
	return p.heartbeat.DeleteOthers(ctx)
}

// finishExport returns nil once the manifest exists, or with NoWait if a pass is unfinished.
func (p *segmentProcess) finishExport(ctx context.Context) error {
	statusInterval := minStatusInterval + time.Duration(p.options.Segment.Count)*intervalPerSegment
	var stepErr error
	for isFirst := true; ; isFirst = false {
		requestTime := time.Now()
		status, err := p.export.ReadStatus(ctx)
		switch {
		case err == nil && status.IsFinished:
			return nil // A step can fail because the writer of the manifest has deleted its input.
		case stepErr != nil || err != nil:
			return cmp.Or(stepErr, err)
		}
		unfinishedCount := countUnfinishedPasses(status)
		switch {
		case unfinishedCount > 0 && p.options.NoWait:
			p.result.UnfinishedSegmentCount = unfinishedCount
			return nil
		case unfinishedCount > 0 && isFirst:
			job.PrintNotice(p.options.Progress, "segment %s is read; waiting for %d more", p.options.Segment, unfinishedCount)
		}
		silent := p.silence.findSilent(status, p.options.Segment.Index, requestTime.Add(-p.options.SilenceTimeout))
		var hasAdvanced bool
		hasAdvanced, stepErr = p.takeStep(ctx, status)
		switch {
		case hasAdvanced || stepErr != nil:
		case len(silent) > 0:
			return newSilenceError(silent, p.options)
		default:
			stepErr = wakeup.Sleep(ctx, statusInterval)
		}
	}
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
func (p *segmentProcess) listPresent(status *archive.Status) (indexes []int) {
	for index, segment := range status.Segments {
		if segment.Heartbeat != "" || index == p.options.Segment.Index {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// takeStep reports whether the process had work. The first present segment creates the barrier and the manifest.
// Each one catches up its own interval, and a share of those whose processes have left.
func (p *segmentProcess) takeStep(ctx context.Context, status *archive.Status) (hasAdvanced bool, err error) {
	ownIndex, present := p.options.Segment.Index, p.listPresent(status)
	needsCatchUp := func(segment archive.SegmentStatus) bool { return !segment.HasFinishedCatchUp }
	switch {
	case !status.Segments[ownIndex].HasFinishedPass:
		return true, p.runPass(ctx)
	case countUnfinishedPasses(status) > 0:
		return false, nil
	case present[0] == ownIndex && (status.CatchUpID == "" || !slices.ContainsFunc(status.Segments, needsCatchUp)):
		return true, p.coordinate(ctx, status)
	case status.CatchUpID == "":
		return false, nil
	}
	absentCount := 0
	for index, segment := range status.Segments {
		assignee := index
		if _, isPresent := slices.BinarySearch(present, index); !isPresent {
			assignee = present[absentCount%len(present)]
			absentCount++
		}
		if assignee != ownIndex || !needsCatchUp(segment) {
			continue
		}
		err := p.catchUpSegment(ctx, status, index)
		if !archive.IsTaken(err) {
			return true, err
		}
	}
	return false, nil
}

// catchUpSegment divides the job's rate among the present processes, whose number can change meanwhile.
func (p *segmentProcess) catchUpSegment(ctx context.Context, status *archive.Status, index int) error {
	catchUp, err := p.export.OpenCatchUp(ctx, status.CatchUpID, index)
	if err != nil {
		return err
	}
	scaleRate := func(status *archive.Status) {
		p.options.Limiter.SetScale(float64(len(status.Segments)) / float64(len(p.listPresent(status))))
	}
	scaleRate(status)
	defer p.options.Limiter.SetScale(1)
	catchUpErr, statusErr := job.RunWithCheckpoints(ctx, func(ctx context.Context) error { return runCatchUp(ctx, p.cluster, catchUp, p.options) }, func() error {
		status, err := p.export.ReadStatus(ctx)
		if err == nil {
			scaleRate(status)
		}
		return err
	})
	return cmp.Or(statusErr, catchUpErr)
}

// coordinate creates the barrier for the present passes, or else writes the manifest.
func (p *segmentProcess) coordinate(ctx context.Context, status *archive.Status) error {
	passes, err := p.export.ReadPasses(ctx)
	if lost, isLost := errors.AsType[*archive.LostFileError](err); isLost {
		if lost.SegmentIndex == p.options.Segment.Index {
			return p.runPass(ctx)
		}
		return fmt.Errorf("%w: run --segment %d/%d again first, which exports its interval again", err, lost.SegmentIndex, p.options.Segment.Count)
	} else if err != nil {
		return err
	}
	if passes.CatchUpID != status.CatchUpID {
		if err := p.checkPassContinuity(ctx, passes.Watermarks); err != nil {
			return err
		}
		return p.export.CreateBarrier(ctx, passes)
	}
	manifest, err := p.export.BuildManifest(ctx, passes)
	if lost, isLost := errors.AsType[*archive.LostFileError](err); isLost {
		if err := p.catchUpSegment(ctx, status, lost.SegmentIndex); !archive.IsTaken(err) {
			return err
		}
		return nil
	}
	if err == nil {
		err = p.options.prepareManifest(ctx, p.cluster, p.store, manifest)
	}
	if err == nil {
		err = p.export.WriteManifest(context.WithoutCancel(ctx), manifest)
	}
	if err == nil {
		p.result.Whole = manifest
	}
	return err
}

// checkPassContinuity is checkContinuity for the prefix. It also looks for a restore in every other available
// partition, since any of them can have the restore marker.
func (p *segmentProcess) checkPassContinuity(ctx context.Context, saved *watermark.Set) error {
	interval := position.OfPrefix(p.options.Prefix)
	if interval != position.All() {
		monitor := monitorExport(ctx, p.cluster, position.All(), saved)
		monitor.Stop()
		saved = monitor.Summarize()
	}
	return checkContinuity(ctx, p.cluster, interval, saved)
}

// checkContinuity fails if any partition of interval has been rolled back since saved.
func checkContinuity(ctx context.Context, cluster *kvclient.Client, interval position.Interval, saved *watermark.Set) error {
	return continuity.CheckOnce(ctx, cluster, continuity.Options{Interval: interval, Saved: saved, Advice: exportRollbackAdvice})
}

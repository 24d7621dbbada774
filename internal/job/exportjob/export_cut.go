package exportjob

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	// cutTTL is how long a cut outlasts the export's last process. A later resume or segment needs an update.
	cutTTL = 10 * time.Minute
	// firstCutTimeout keeps one unavailable partition from delaying the pass over the others.
	firstCutTimeout = 5 * time.Second
	// levelTimeout is the wait for the feature level, which rises a few seconds after the last node is upgraded.
	levelTimeout      = 4 * time.Second
	levelPollInterval = 200 * time.Millisecond
	releaseInterval   = 30 * time.Second
	// releaseTimeout bounds a request that only frees space before the cut expires.
	releaseTimeout = 2 * time.Second

	inconsistentAdvice = "--allow-inconsistent exports without a cut, but a record that moves between keys meanwhile can then be missing"
)

// newCutError has the exit code 3, whatever the code of cause.
func newCutError(cause error) error {
	return errors.New("the export has no cut: " + cause.Error() + "\n" + inconsistentAdvice)
}

// fetchNamedCut returns the cut of --cut.
func (o *ExportOptions) fetchNamedCut(ctx context.Context, cluster *kvclient.Client) (*archive.Cut, error) {
	cut, err := cluster.GetCut(ctx, o.CutID)
	if err != nil {
		return nil, fmt.Errorf("--cut: %w", err)
	}
	if needed := position.OfPrefix(o.Prefix); cut.Interval.Intersect(needed) != needed {
		return nil, job.NewInputError("--cut %s covers only %s", cut.ID, archive.FormatInterval(cut.Interval))
	}
	return &archive.Cut{ID: cut.ID, Time: cut.Time.UTC(), IsNamed: true}, nil
}

// retryBelowFeatureLevel repeats request for levelTimeout while it fails with levelErr.
func retryBelowFeatureLevel[Result any](ctx context.Context, levelErr error, request func() (Result, error)) (Result, error) {
	result, err := request()
	for deadline := time.Now().Add(levelTimeout); errors.Is(err, levelErr) && time.Now().Before(deadline); {
		if err = wakeup.Sleep(ctx, levelPollInterval); err == nil {
			result, err = request()
		}
	}
	return result, err
}

// createCut makes the cut of a pass or an update. A native update reads only changes, so its cut needs no reserved room.
// JSON Lines can do only with a cut, so they take one without reserved room if no other fits.
func (e *exporter) createCut(ctx context.Context, isNativeUpdate bool) (*archive.Cut, error) {
	options := kvclient.CutOptions{TTL: cutTTL, Prefix: e.options.Prefix, IsShort: isNativeUpdate}
	cut, err := e.cluster.CreateCut(ctx, options)
	if errors.Is(err, kvclient.ErrNoRoomForCut) && !isNativeUpdate && e.options.Format == archive.FormatJSONLines {
		options.IsShort = true
		cut, err = e.cluster.CreateCut(ctx, options)
	}
	if err != nil {
		return nil, err
	}
	return &archive.Cut{ID: cut.ID, Time: cut.Time.UTC()}, nil
}

// createFirstCut returns nil if the passes must do without a cut.
func (e *exporter) createFirstCut(ctx context.Context) (*archive.Cut, error) {
	cut, err := retryBelowFeatureLevel(ctx, kvclient.ErrCutsUnsupported, func() (*archive.Cut, error) {
		// Each attempt has the whole timeout: one that expires would hide that the feature level is the cause.
		attemptCtx, cancel := context.WithTimeout(ctx, firstCutTimeout)
		defer cancel()
		return e.createCut(attemptCtx, false)
	})
	switch {
	case err == nil:
		return cut, nil
	case ctx.Err() != nil:
		return nil, interruption.GetError(ctx)
	case errors.Is(err, kvclient.ErrCutsUnsupported):
		return nil, newCutError(err)
	}
	job.PrintNotice(e.options.Progress, "starting without a cut (%v); the export needs a later one to finish, or --allow-inconsistent", err)
	return nil, nil
}

// deleteCut frees the space of a cut that the export has made and no longer needs. cut may be nil.
func (e *exporter) deleteCut(ctx context.Context, cut *archive.Cut) {
	if cut != nil && !cut.IsNamed {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		_ = e.cluster.DeleteCut(ctx, cut.ID) // It also expires.
	}
}

// cutLease renews a cut of the export while a part reads it, and releases the intervals that the part has stored.
// Its methods accept nil, which is the lease of no cut and of a named one.
type cutLease struct {
	// committed holds the intervals of the part's durable files.
	committed atomic.Pointer[[]position.Interval]
	stop      func()
}

func startCutLease(ctx context.Context, cluster *kvclient.Client, cut *archive.Cut) *cutLease {
	if cut == nil || cut.IsNamed {
		return nil
	}
	lease, stopRenewal := &cutLease{}, cluster.KeepCut(ctx, cut.ID, cutTTL)
	release := func(ctx context.Context) {
		if committed := lease.committed.Load(); committed != nil && len(*committed) > 0 {
			_ = cluster.ReleaseCutIntervals(ctx, cut.ID, *committed...) // The next request repeats the intervals, and the cut also expires.
		}
	}
	loopCtx, cancelLoop := context.WithCancel(ctx)
	var loop sync.WaitGroup
	loop.Go(func() {
		_, _ = cluster.RenewCut(loopCtx, cut.ID, cutTTL) // An earlier process may have left little of the TTL. A page reports a lost cut.
		for wakeup.Sleep(loopCtx, releaseInterval) == nil {
			release(loopCtx)
		}
	})
	lease.stop = func() {
		stopRenewal()
		cancelLoop()
		loop.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		_, _ = cluster.RenewCut(ctx, cut.ID, cutTTL) // The next process gets the whole TTL.
		release(ctx)
	}
	return lease
}

// recordCommit releases nothing before the part has the legal holds, which end with the cut's intervals.
func (l *cutLease) recordCommit(session *archive.Session) {
	if l != nil && session.Header.HasHoldsOf(session.CutID, session.GetSegment().Interval()) {
		l.committed.Store(new(archive.FindMissing(session.Files).Complement(position.All()).Intervals()))
	}
}

// end releases the intervals of the last commit. The cut ends once every part has released all of its intervals.
func (l *cutLease) end(session *archive.Session) {
	if l != nil {
		l.recordCommit(session)
		l.stop()
	}
}

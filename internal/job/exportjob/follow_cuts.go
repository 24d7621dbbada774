package exportjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	sharedCutTTL = time.Minute
	// maxSharedCutAge lets the segments that ask for a cut at about the same time share it.
	maxSharedCutAge  = backupInterval - time.Second
	cutRetryInterval = 100 * time.Millisecond
)

// cutFeed gives a segment of a continuous backup the shared cuts to read. A state needs a cut that every segment has read, and the
// segments do not communicate. So one that keeps up reads every cut. One that must skip some reads that with the highest ID:
// IDs are random, so slow segments agree on each cut whose ID is the highest for a round's time before and after it.
type cutFeed struct {
	cluster *kvclient.Client
	prefix  []byte
}

// cutChoice selects the next cut.
type cutChoice struct {
	clock kvclient.Clock
	// after is a time of clock that the cut must end after.
	after time.Time
	// mustSkip is true if the segment cannot read every cut.
	mustSkip bool
}

// waitForCut returns the last error after timeout. A segment cannot use a cut that is made during its round without one, and
// then no state has that cut. So it also waits for a cut that the nodes' budget of pauses admits before such a round would end.
func (f cutFeed) waitForCut(ctx context.Context, choice cutChoice, timeout, roundDuration time.Duration) (archive.Cut, error) {
	deadline := time.Now().Add(timeout)
	for uncutEndTime := deadline.Add(outageCutTimeout + roundDuration); ; {
		attemptCtx, cancel := context.WithDeadline(ctx, deadline)
		cut, err := f.fetchCut(attemptCtx, choice)
		cancel()
		if err == nil || errors.Is(err, kvclient.ErrCutsUnsupported) {
			return cut, err
		}
		retryTime := time.Now().Add(cutRetryInterval)
		if delayed, isDelayed := errors.AsType[*kvclient.CutDelayError](err); isDelayed {
			if retryTime = retryTime.Add(delayed.Delay); retryTime.Before(uncutEndTime) && time.Until(deadline) < delayed.Delay+outageCutTimeout {
				deadline = retryTime.Add(outageCutTimeout)
			}
		}
		if wakeup.Sleep(ctx, min(time.Until(retryTime), time.Until(deadline))) != nil || !retryTime.Before(deadline) {
			return cut, err
		}
	}
}

// fetchCut makes a cut only if no other segment has made one.
func (f cutFeed) fetchCut(ctx context.Context, choice cutChoice) (archive.Cut, error) {
	if cut, isFound, err := f.findCut(ctx, choice); isFound || err != nil {
		return cut, err
	}
	maxAge := min(max(choice.clock.Now().Sub(choice.after), time.Millisecond), maxSharedCutAge)
	created, err := f.cluster.CreateCut(ctx, kvclient.CutOptions{TTL: sharedCutTTL, Prefix: f.prefix, MaxSharedAge: maxAge, FailsIfDelayed: true})
	cut := archive.Cut{ID: created.ID, Time: created.Time}
	if err == nil && !choice.accepts(cut) {
		err = fmt.Errorf("the controller's clock shows %s; expected a time from %s to now, which is %s on most nodes",
			archive.FormatTime(cut.Time), archive.FormatTime(choice.after), archive.FormatTime(choice.clock.Now()))
	}
	return cut, err
}

// accepts refuses a time in the future, which every later round would inherit.
func (c cutChoice) accepts(cut archive.Cut) bool {
	return cut.GetEndTime().After(c.after) && cut.Time.Sub(c.clock.Now()) < maxClockDifference/2
}

// findCut chooses among the cuts that exist.
func (f cutFeed) findCut(ctx context.Context, choice cutChoice) (_ archive.Cut, isFound bool, err error) {
	listed, err := f.cluster.ListCuts(ctx)
	needed := position.OfPrefix(f.prefix)
	var backlog []archive.Cut
	for _, candidate := range listed {
		if cut := (archive.Cut{ID: candidate.ID, Time: candidate.Time}); candidate.IsShared && candidate.Interval.Intersect(needed) == needed && choice.accepts(cut) {
			backlog = append(backlog, cut)
		}
	}
	switch {
	case len(backlog) == 0:
		return archive.Cut{}, false, err
	case choice.mustSkip:
		return slices.MaxFunc(backlog, func(a, b archive.Cut) int { return cmp.Compare(a.ID, b.ID) }), true, nil
	}
	return backlog[0], true, nil
}

// keepCut renews cut, and the cut that a slow round will be followed by, until stop is called. A page reports a failure.
func (f cutFeed) keepCut(ctx context.Context, cut archive.Cut, clock kvclient.Clock) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		// A cut from the backlog may be the next to be superseded.
		for delay := backupInterval - clock.Now().Sub(cut.Time)/2; wakeup.Sleep(ctx, delay) == nil; delay = backupInterval {
			_, _ = f.cluster.RenewCut(ctx, cut.ID, sharedCutTTL)
			if next, isFound, _ := f.findCut(ctx, cutChoice{clock: clock, after: cut.GetEndTime(), mustSkip: true}); isFound {
				_, _ = f.cluster.RenewCut(ctx, next.ID, sharedCutTTL)
			}
		}
	})
	return func() {
		cancel()
		renewer.Wait()
	}
}

package copyjob

import (
	"context"
	"fmt"
	"iter"

	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/position"
)

// holdCopier carries the legal holds of one segment, under one generation of the lock. It removes only holds that a copy from the
// same source has carried. A hold must not freeze an outdated value, so the steps are compare, then the records, then addMissing.
type holdCopier struct {
	source      *kvclient.Client
	destination kvclient.Writer
	query       kvclient.HoldQuery
	sourceID    uint64

	// summary identifies the source's holds at the last compare.
	summary hold.Summary
	// missing has the holds of that moment that the destination lacks, in order.
	missing []hold.Hold
}

func (c *copier) newHoldCopier() *holdCopier {
	return &holdCopier{
		source: c.source, destination: c.reconciler.Writer.Cluster, query: kvclient.HoldQuery{Interval: c.options.Segment.Interval()},
		sourceID: hold.ComputeSourceID(c.scan.Checkpoint.ClusterID),
	}
}

// compareIfChanged calls compare if the source has other holds than at the last one.
func (h *holdCopier) compareIfChanged(ctx context.Context) (hasChanged bool, err error) {
	summary, err := h.source.SummarizeHolds(ctx, h.query)
	if err != nil {
		return false, fmt.Errorf("source: %w", err)
	}
	if summary == h.summary {
		return false, nil
	}
	_, err = h.compare(ctx)
	return true, err
}

// compare removes the carried holds that the source has released, and reports whether there were any. It sets missing.
func (h *holdCopier) compare(ctx context.Context) (hasReleased bool, err error) {
	released, err := h.listReleased(ctx)
	if err != nil {
		return false, err
	}
	if len(h.missing) > 0 {
		err = h.destination.Client.CheckHoldsAreSupported(ctx)
	}
	if err == nil {
		err = h.destination.RemoveHolds(ctx, released)
	}
	if err != nil {
		return false, fmt.Errorf("destination: %w", err)
	}
	return len(released) > 0, nil
}

// listReleased returns the carried holds that the source has released, in order, even if it has added them again: their keys may have
// changed in between. It sets missing, and changes no cluster.
func (h *holdCopier) listReleased(ctx context.Context) (released []hold.Hold, err error) {
	nextExisting, stop := iter.Pull2(h.destination.Client.ListHolds(ctx, h.query))
	defer stop()
	existing, destinationErr, hasExisting := nextExisting()
	// skipExisting passes the destination's holds up to limit, or all if that is nil. It reports whether one equals limit.
	skipExisting := func(limit *hold.Hold) (isFound bool) {
		for hasExisting && destinationErr == nil && (limit == nil || hold.Compare(existing, *limit) <= 0) {
			isCarried := existing.SourceID == h.sourceID
			isFound = limit != nil && hold.Compare(existing, *limit) == 0 && (!isCarried || existing.Generation == limit.Generation)
			if isCarried && !isFound {
				released = append(released, existing)
			}
			existing, destinationErr, hasExisting = nextExisting()
		}
		return isFound
	}
	h.summary, h.missing = hold.Summary{}, nil
	for current, err := range h.source.ListHolds(ctx, h.query) {
		if err != nil {
			return nil, fmt.Errorf("source: %w", err)
		}
		h.summary.Add(hold.Summarize(current))
		if current.SourceID = h.sourceID; !skipExisting(&current) {
			h.missing = append(h.missing, current)
		}
	}
	if skipExisting(nil); destinationErr != nil {
		return nil, fmt.Errorf("destination: %w", destinationErr)
	}
	return released, nil
}

// addMissing requires that the destination has the records as they were after compare.
func (h *holdCopier) addMissing(ctx context.Context) error {
	if err := h.destination.AddHolds(ctx, h.missing); err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	h.missing = nil
	return nil
}

// listMissingCells returns intervals that contain the keys which the missing holds cover.
func (h *holdCopier) listMissingCells() *position.Set {
	cells := &position.Set{}
	for _, missing := range h.missing {
		cells.Add(writejob.GetCell(missing.Key))
	}
	return cells
}

// explainRefusal returns refusal, unless a new compare releases a hold. The caller then repeats the refused writes.
func (h *holdCopier) explainRefusal(ctx context.Context, refusal *writejob.HeldError) error {
	if hasReleased, err := h.compare(ctx); err != nil || hasReleased {
		return err
	}
	return refusal
}

// runPass copies the remaining intervals, again while the source's releases explain a refusal. It leaves the refused ones remaining.
func (r *copyRun) runPass(ctx context.Context, holds *holdCopier) error {
	if _, err := holds.compare(ctx); err != nil {
		return err
	}
	// These keys may have been read before they got their holds.
	listOutdated := func() []position.Interval {
		return r.progress.selectFinished(holds.listMissingCells(), r.options.Segment.Interval())
	}
	for outdated := listOutdated(); ; {
		if err := r.copyRemaining(ctx); err != nil {
			return err
		}
		if refusal := r.reconciler.Writer.Held.Take(); refusal != nil {
			if err := holds.explainRefusal(ctx, refusal); err != nil {
				return err
			}
			outdated = listOutdated()
			continue
		}
		if len(outdated) == 0 || r.follower != nil {
			return nil
		}
		r.progress.repeatIntervals(outdated)
		outdated = nil
	}
}

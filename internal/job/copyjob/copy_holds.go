package copyjob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/position"
)

// maxFinalHoldComparisons bounds the comparisons after a pass, each of which a change of the source's holds can outdate.
const maxFinalHoldComparisons = 3

// errLevelRaised asks for a new generation of the lock, which can then suspend holds.
var errLevelRaised = errors.New("the destination has reached feature level 3")

// holdCopier carries the legal holds of one segment, under one generation of the lock. It removes only holds that a copy from the
// same source has carried. A hold must not freeze an outdated value, so the steps are compare, then the records, then addMissing.
type holdCopier struct {
	source       *kvclient.Client
	destination  kvclient.Writer
	prepareWrite func(context.Context, ...position.Interval) error
	query        kvclient.HoldQuery
	sourceID     uint64
	renewsHolds  bool
	notices      io.Writer

	// The digests precede the last comparison. Each is 0 if it is unknown.
	sourceDigest, destinationDigest uint64
	// missing has the holds of that moment that addMissing must add, in order.
	missing []hold.Hold
	// suspended identifies the holds that were last suspended, until addMissing. kept identifies those of the last notice of a denied removal.
	suspended, kept hold.Summary
}

func (c *copier) newHoldCopier() *holdCopier {
	return &holdCopier{
		source: c.source, destination: c.reconciler.Writer.Cluster, prepareWrite: c.reconciler.PrepareWrite,
		query: kvclient.HoldQuery{Interval: c.options.Segment.Interval(), IsObserved: true}, sourceID: hold.ComputeSourceID(c.scan.Checkpoint.ClusterID),
		renewsHolds: c.renewsHolds, notices: c.options.Progress,
	}
}

// compareIfChanged compares the holds if those of either cluster have changed. It lets the copy change the keys whose holds the
// source has released or renewed, and sets missing. It reports false if the last comparison still holds.
func (h *holdCopier) compareIfChanged(ctx context.Context) (hasChanged bool, err error) {
	sourceDigest, err := computeHoldDigest(ctx, h.source, h.query.Interval)
	if err != nil {
		return false, fmt.Errorf("source: %w", err)
	}
	destinationDigest, err := computeHoldDigest(ctx, h.destination.Client, h.query.Interval)
	if err != nil {
		return false, fmt.Errorf("destination: %w", err)
	}
	hasSourceChanged := sourceDigest != h.sourceDigest
	if !hasSourceChanged && destinationDigest == h.destinationDigest {
		return false, nil
	}
	differences, err := h.findDifferences(ctx)
	if err != nil {
		return false, err
	}
	h.sourceDigest, h.destinationDigest = sourceDigest, destinationDigest
	if !hasSourceChanged && !differences.hasUnenforced && len(differences.released) == 0 {
		return false, nil
	}
	_, err = h.applyDifferences(ctx, differences)
	return true, err
}

// explainRefusal returns refusal, unless a new comparison releases or suspends a hold. The caller then repeats the refused writes.
func (h *holdCopier) explainRefusal(ctx context.Context, refusal *writejob.HeldError) error {
	differences, err := h.findDifferences(ctx)
	if err != nil {
		return err
	}
	differences.renewed = append(differences.renewed, differences.partial...)
	differences.missing = hold.Sort(append(differences.missing, differences.partial...))
	h.sourceDigest = 0 // The source may return to the holds of that digest.
	if hasReleased, err := h.applyDifferences(ctx, differences); err != nil || hasReleased {
		return err
	}
	if !h.renewsHolds && h.destination.Client.HasReachedLevel(ctx, feature.Level3) {
		return errLevelRaised
	}
	return refusal
}

// applyDifferences removes the released holds, suspends the renewed ones, and reports whether either admits further writes. It sets missing.
func (h *holdCopier) applyDifferences(ctx context.Context, differences holdDifferences) (hasReleased bool, err error) {
	if h.missing = differences.missing; len(h.missing) > 0 {
		if err := h.destination.Client.CheckHoldsAreSupported(ctx); err != nil {
			return false, fmt.Errorf("destination: %w", err)
		}
	}
	hasRemoved, err := h.removeReleased(ctx, differences.released)
	if err != nil {
		return false, err
	}
	hasSuspended, err := h.suspendRenewed(ctx, differences.renewed)
	return hasRemoved || hasSuspended, err
}

// removeReleased keeps the holds if the copy lacks the admin role.
func (h *holdCopier) removeReleased(ctx context.Context, released []hold.Hold) (hasRemoved bool, err error) {
	if len(released) == 0 {
		return false, nil
	}
	switch err := h.changeHolds(ctx, h.destination.RemoveHolds, released); {
	case err == nil:
		job.PrintNotice(h.notices, "removed %d legal holds that the source has released", len(released))
		return true, nil
	case !isDenied(err):
		return false, err
	case hold.Summarize(released...) != h.kept:
		h.kept = hold.Summarize(released...)
		job.PrintNotice(h.notices, "kept %d legal holds that the source has released, such as the %v: %v", len(released), released[0], err)
	}
	return false, nil
}

// suspendRenewed leaves the holds as they are if the copy lacks the admin role. They then refuse its writes too.
func (h *holdCopier) suspendRenewed(ctx context.Context, renewed []hold.Hold) (hasSuspended bool, err error) {
	summary := hold.Summarize(renewed...)
	if len(renewed) == 0 || summary == h.suspended {
		return false, nil
	}
	for i := range renewed {
		renewed[i].Generation = 0
	}
	if err := h.changeHolds(ctx, h.destination.AddHolds, renewed); isDenied(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	h.suspended = summary
	return true, nil
}

// isDenied reports whether the destination has refused a request. If the cause is a lost lock, the copy's later checks find it.
func isDenied(err error) bool {
	return errors.Is(err, kvclient.ErrPermissionDenied) && !errors.Is(err, kvclient.ErrOutcomeUnknown)
}

// addMissing requires that the destination has the records as they were after the last comparison.
func (h *holdCopier) addMissing(ctx context.Context) error {
	if len(h.missing) == 0 {
		return nil
	}
	if err := h.changeHolds(ctx, h.destination.AddHolds, h.missing); err != nil {
		return err
	}
	h.missing, h.suspended = nil, hold.Summary{}
	return nil
}

func (h *holdCopier) changeHolds(ctx context.Context, change func(context.Context, []hold.Hold) error, holds []hold.Hold) error {
	err := h.prepareWrite(ctx, h.query.Interval)
	if err == nil {
		err = change(ctx, holds)
	}
	if err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	h.destinationDigest = 0
	return nil
}

// listMissingCells returns intervals that contain the keys which the missing holds cover, except the holds in known, which is sorted.
func (h *holdCopier) listMissingCells(known []hold.Hold) *position.Set {
	cells := &position.Set{}
	for _, missing := range h.missing {
		if index, isKnown := slices.BinarySearchFunc(known, missing, hold.Compare); !isKnown || known[index].Generation != missing.Generation {
			cells.Add(writejob.GetCell(missing.Key))
		}
	}
	return cells
}

// runPass copies the remaining intervals, again while the source's releases explain a refusal. It leaves the refused ones remaining.
// Without --follow, it then compares the holds once more, because the destination may have lost some meanwhile.
func (r *copyRun) runPass(ctx context.Context, holds *holdCopier) error {
	if err := r.runPassAfterComparison(ctx, holds); err != nil || r.follower != nil {
		return err
	}
	return r.runPassAfterComparison(ctx, holds)
}

// finishHolds adds the missing holds after a pass without --follow. A comparison follows each change, because the
// destination may lose holds during one, and deduplicates the retry of an addition.
func (r *copyRun) finishHolds(ctx context.Context, holds *holdCopier) error {
	for comparisonCount := 0; ; comparisonCount++ {
		if err := holds.addMissing(ctx); err != nil || holds.destinationDigest != 0 || comparisonCount == maxFinalHoldComparisons {
			return err
		}
		if err := r.runPassAfterComparison(ctx, holds); err != nil {
			return err
		}
	}
}

func (r *copyRun) runPassAfterComparison(ctx context.Context, holds *holdCopier) error {
	known := holds.missing
	if hasChanged, err := holds.compareIfChanged(ctx); err != nil || !hasChanged {
		return err
	}
	// These keys may have been read before they got their holds.
	listOutdated := func() []position.Interval {
		return r.progress.selectFinished(holds.listMissingCells(known), r.options.Segment.Interval())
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

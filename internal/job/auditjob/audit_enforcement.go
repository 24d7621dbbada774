package auditjob

import (
	"context"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/position"
)

// isEnforceable is false for a prefix without a whole tag.
func (h *Hold) isEnforceable() bool {
	return !h.isPrefix() || position.OfPrefix([]byte(h.GetKey())) != position.All()
}

func (h *Hold) getInterval() position.Interval {
	return hold.Hold{Key: []byte(h.GetKey()), IsPrefix: h.isPrefix()}.Interval()
}

// checkEnforcement marks the listed holds of the segment that some partition does not enforce, under any case, and prints them if they are findings.
func (a *auditor) checkEnforcement(ctx context.Context, report *AuditReport) error {
	own := a.options.Segment.Interval().Intersect(a.readable)
	var prefixes []*Hold
	var prefixIntervals []position.Interval
	for _, listed := range a.holds.prefixes {
		if listed.isEnforceable() && own.Contains(listed.getPosition()) {
			prefixes, prefixIntervals = append(prefixes, listed), append(prefixIntervals, listed.getInterval())
		}
	}
	slices.SortFunc(prefixes, func(a, b *Hold) int { return a.getPosition().Compare(b.getPosition()) })
	covered := position.NewSet(prefixIntervals...)
	query := kvclient.HoldQuery{Interval: own, Cut: a.options.CutID, IsNeeded: func(part position.Interval) bool {
		return covered.Overlaps(part) || len(a.holds.NewKeyCursor(part).remaining) > 0
	}}
	hasSeenHold := false
	// open has the listed prefixes that reach into the page.
	var open []*Hold
	for page, err := range a.cluster.ListHoldPages(ctx, query) {
		if err != nil {
			return err
		}
		for ; len(prefixes) > 0 && prefixes[0].getPosition().Less(page.Interval.End); prefixes = prefixes[1:] {
			open = append(open, prefixes[0])
		}
		open = slices.DeleteFunc(open, func(listed *Hold) bool { return !listed.getInterval().Overlaps(page.Interval) })
		enforced := hold.NewTable(slices.Concat(page.Inherited, page.Holds))
		hasSeenHold = hasSeenHold || enforced != nil
		for _, listed := range slices.Concat(open, a.holds.NewKeyCursor(page.Interval).remaining) {
			listed.isUnenforced = listed.isUnenforced || !enforced.Covers([]byte(listed.GetKey()), listed.isPrefix())
		}
	}
	for _, listed := range a.holds.InFileOrder {
		if listed.isUnenforced {
			report.NotEnforcedCount++
		}
	}
	switch {
	case a.options.RequireEnforced != nil:
		report.RequireEnforced = *a.options.RequireEnforced
	case hasSeenHold || (a.options.Baseline != nil && a.options.Baseline.CountHolds() > 0):
		report.RequireEnforced = true
	case report.NotEnforcedCount > 0:
		var err error
		if report.RequireEnforced, err = a.hasAnyHold(ctx); err != nil {
			return fmt.Errorf("%d listed holds are not enforced, which is a finding if the cluster has any hold; "+
				"--require-enforced decides that without the other partitions: %w", report.NotEnforcedCount, err)
		}
	}
	for i, listed := range a.holds.InFileOrder {
		if listed.isUnenforced && report.RequireEnforced {
			writeFinding(a.output, listed.GetKey(), findingNotEnforced, a.holds.InFileOrder[i:i+1])
		}
	}
	return a.output.Flush()
}

func (a *auditor) hasAnyHold(ctx context.Context) (bool, error) {
	for _, err := range a.cluster.ListHolds(ctx, kvclient.HoldQuery{Interval: position.All()}) {
		return err == nil, err
	}
	return false, nil
}

// selectCut refuses a listed hold that the cut does not wholly contain. A prefix without a whole tag is checked by its reads.
func (a *auditor) selectCut(ctx context.Context, report *AuditReport) error {
	cut, err := a.cluster.GetCut(ctx, a.options.CutID)
	if err != nil {
		return fmt.Errorf("--cut: %w", err)
	}
	for _, listed := range a.holds.InFileOrder {
		if interval := listed.getInterval(); listed.isEnforceable() && interval.Intersect(cut.Interval) != interval {
			return job.NewInputError("holds: line %d: %q is outside the range of cut %s", listed.GetLineNumber(), listed.GetKey(), cut.ID)
		}
	}
	a.readable, report.Cut = cut.Interval, &archive.Cut{ID: cut.ID, Time: cut.Time.UTC()}
	return nil
}

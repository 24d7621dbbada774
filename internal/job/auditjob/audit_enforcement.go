package auditjob

import (
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/position"
)

// surveyTimeout bounds the search for any hold in the partitions that the audit does not otherwise need.
const surveyTimeout = 2 * time.Second

// isEnforceable is false for a prefix without a whole tag.
func (h *Hold) isEnforceable() bool {
	return !h.isPrefix() || position.OfPrefix([]byte(h.GetKey())) != position.All()
}

func (h *Hold) getInterval() position.Interval {
	return hold.Hold{Key: []byte(h.GetKey()), IsPrefix: h.isPrefix()}.Interval()
}

// checkEnforcement marks the listed holds of the segment that some partition does not enforce, under any case, and prints them if they are findings.
func (a *auditor) checkEnforcement(ctx context.Context, report *AuditReport) error {
	own := a.options.Segment.Interval()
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
	if a.options.RequireEnforced != nil {
		report.RequireEnforced = *a.options.RequireEnforced
	} else {
		report.RequireEnforced = hasSeenHold || (a.options.Baseline != nil && a.options.Baseline.CountHolds() > 0) || (report.NotEnforcedCount > 0 && a.hasAnyHold(ctx))
	}
	for i, listed := range a.holds.InFileOrder {
		if listed.isUnenforced && report.RequireEnforced {
			writeFinding(a.output, listed.GetKey(), findingNotEnforced, a.holds.InFileOrder[i:i+1])
		}
	}
	return a.output.Flush()
}

// hasAnyHold is false if a partition does not answer before one with a hold has.
func (a *auditor) hasAnyHold(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	for _, err := range a.cluster.ListHolds(ctx, kvclient.HoldQuery{Interval: position.All()}) {
		return err == nil
	}
	return false
}

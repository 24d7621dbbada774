package job

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// checkPartCount bounds how much of the order one lost record makes a copy repeat.
const checkPartCount = 256

// versionStep gives the version counter of the positions from Start to the next step. Zero means
// that it is unknown.
type versionStep struct {
	Start       position.Position `json:"start"`
	NextVersion uint64            `json:"next_version,string"`
}

// startVersions holds the version counters of the source when a pass began, in position order.
type startVersions []versionStep

func newStartVersions(watermarks []watermark.Watermark) (steps startVersions) {
	unknown := position.NewSet(position.All())
	for _, w := range watermarks {
		steps = append(steps, versionStep{Start: w.Interval.Start, NextVersion: w.NextVersion})
		unknown.Remove(w.Interval)
	}
	for _, interval := range unknown.Intervals() {
		steps = append(steps, versionStep{Start: interval.Start})
	}
	slices.SortFunc(steps, func(a, b versionStep) int { return a.Start.Compare(b.Start) })
	return steps
}

// isWrittenDuringPass reports whether row of the source is known to be newer than the pass.
func (s startVersions) isWrittenDuringPass(row *page.Row) bool {
	index := sort.Search(len(s), func(i int) bool { return s[i].Start.CompareKey(row.Hash, row.Key) > 0 }) - 1
	return index >= 0 && s[index].NextVersion != 0 && row.Version >= s[index].NextVersion
}

// findLostIntervals returns the parts of copied in which the destination lacks a record that the
// source has had since the pass began. Only keys and digests cross the network.
func (c *copier) findLostIntervals(ctx context.Context, copied *position.Set, versions startVersions) (lost []position.Interval, err error) {
	meter := startMeter(c.progress, "check", c.segment, copied.Intervals()...)
	defer meter.Stop()
	var parts []position.Interval
	for _, interval := range copied.Intervals() {
		for _, part := range c.segment.Split(checkPartCount) {
			if part.Overlaps(interval) {
				parts = append(parts, part.Intersect(interval))
			}
		}
	}
	var mutex sync.Mutex
	errLost, scan := errors.New("lost record"), kvclient.ScanOptions{ValueDigests: true}
	err = processConcurrently(ctx, c.runCount, parts, func(ctx context.Context, part position.Interval) error {
		tracker := intervalTracker{meter: meter, remaining: part}
		defer tracker.finish()
		source, destination := &clusterCursor{cluster: c.source, unread: part, options: scan}, &clusterCursor{cluster: c.destination, unread: part, options: scan}
		err := mergeCursors(ctx, source, destination, func(row, copiedRow *page.Row) error {
			tracker.advance(cmp.Or(row, copiedRow))
			if row == nil || (copiedRow != nil && bytes.Equal(row.Value, copiedRow.Value)) || versions.isWrittenDuringPass(row) {
				return nil
			}
			return errLost
		})
		if !errors.Is(err, errLost) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		lost = append(lost, part)
		return nil
	})
	return lost, err
}

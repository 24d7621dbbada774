package continuity

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
)

const maxConcurrentVerifications = 64

// followHeads records the heads of watermarks, and verifies the earlier heads of their partitions that
// they do not continue. That takes requests only after a change of leader, a split or a restore, or a reply without a shared head.
func (m *Monitor) followHeads(ctx context.Context, watermarks ...watermark.Watermark) error {
	heads := m.addHeads(watermarks)
	if len(heads) == 0 {
		return nil
	}
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentVerifications)
	for head := range heads {
		requests.Go(func() error { return m.verifyHead(ctx, head) })
	}
	return requests.Wait()
}

func (m *Monitor) addHeads(watermarks []watermark.Watermark) (unverified map[watermark.SeenHead]struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, w := range watermarks {
		for _, head := range m.watermarks.ListHeadsToVerify(w) {
			if unverified == nil {
				unverified = map[watermark.SeenHead]struct{}{}
			}
			unverified[head] = struct{}{}
		}
		m.watermarks.AddHead(w)
	}
	return unverified
}

// verifyHead replaces head with the present heads of its interval, if they are shared. It fetches those first, so that
// the verdict also shows that they continue head.
func (m *Monitor) verifyHead(ctx context.Context, head watermark.SeenHead) error {
	successors, err := m.cluster.FetchWatermarks(ctx, head.Interval)
	if err != nil {
		return err
	}
	current, verdict, err := m.cluster.VerifyHead(ctx, head.Interval.Start, head.Head)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isLost := verdict == pb.HeadVerdict_HEAD_VERDICT_LOST || (verdict == pb.HeadVerdict_HEAD_VERDICT_UNKNOWN && m.options.IsExact)
	// The recovery epoch reports a recovery, which a writer repairs without failing.
	if isLost && current.RecoveryEpoch == head.RecoveryEpoch {
		m.watermarks.MarkRestored(head.Interval)
	}
	if isLost || !slices.ContainsFunc(successors, watermark.Watermark.HasLocalHead) {
		m.watermarks.RemoveHead(head)
	}
	for _, w := range successors {
		m.watermarks.AddHead(w)
	}
	return nil
}

package continuity

import (
	"context"
	"slices"

	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// FetchHeads is Check, except that it fails after every rollback, also one that the job can redo. It returns the
// packed heads of the partitions that the job has used, with which any process can call VerifyHeads.
func (m *Monitor) FetchHeads(ctx context.Context) ([]byte, error) {
	m.mutex.Lock()
	used := m.used.Clone()
	m.mutex.Unlock()
	watermarks, err := m.history.ObserveAll(ctx, used.Intervals()...)
	for _, interval := range used.Intervals() {
		if len(m.history.ListRollbacks(interval)) > 0 {
			return nil, &RollbackError{Rollbacks: m.history.ListRollbacks(position.All()), monitor: m}
		}
	}
	if err != nil {
		return nil, err
	}
	heads := make([]watermark.SeenHead, len(watermarks))
	for index, w := range watermarks {
		heads[index] = w.ToSeenHead()
	}
	slices.SortFunc(heads, func(a, b watermark.SeenHead) int { return a.Interval.Start.Compare(b.Interval.Start) })
	return watermark.PackHeads(nil, heads), nil
}

// VerifyHeads returns where cluster may have lost writes since FetchHeads returned packedHeads. A head that is too old to verify counts as lost.
func VerifyHeads(ctx context.Context, cluster Cluster, packedHeads []byte) ([]watermark.Rollback, error) {
	heads, err := watermark.UnpackHeads(packedHeads)
	if err != nil {
		return nil, err
	}
	var saved watermark.Set
	var covered position.Set
	for _, head := range heads {
		saved.Add(watermark.Watermark{Interval: head.Interval, RecoveryEpoch: head.RecoveryEpoch})
		covered.Add(head.Interval)
	}
	if err := saved.AddPackedHeads(packedHeads); err != nil {
		return nil, err
	}
	history := watermark.NewMonitor(cluster, saved, &Baseline{})
	history.IsExact = true
	if _, err := history.ObserveAll(ctx, covered.Intervals()...); err != nil {
		return nil, err
	}
	return history.ListRollbacks(position.All()), nil
}

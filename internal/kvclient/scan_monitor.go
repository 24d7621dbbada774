package kvclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// initialWatermarkDelay spares a short scan the requests to the partitions that it does not read.
const initialWatermarkDelay = 500 * time.Millisecond

// lateWatermarkDelay is the time after the first watermark from which that of another partition may follow a restore.
const lateWatermarkDelay = 2 * initialWatermarkDelay

// maxWatermarkRetryDelay bounds the doubling delay between the queries of partitions that have not answered.
const maxWatermarkRetryDelay = time.Minute

// recoveryBaseline tells the recoveries during a scan from those that preceded it.
type recoveryBaseline struct {
	startTime time.Time
	// getEarlierRecoveries returns the positions, by recovery epoch, that the client knew at its first call.
	// The scan must call it initialWatermarkDelay after startTime, unless a partition has answered by then.
	getEarlierRecoveries func() map[uint64]*position.Set
}

func (c *Client) newRecoveryBaseline() recoveryBaseline {
	return recoveryBaseline{startTime: time.Now(), getEarlierRecoveries: sync.OnceValue(c.recoveries.clonePositions)}
}

// markLaterRecovery makes w, the first watermark of its partition, a rollback in watermarks if its recovery may follow startTime.
func (b recoveryBaseline) markLaterRecovery(watermarks *watermark.Set, w watermark.Watermark) {
	if earlier := b.getEarlierRecoveries()[w.RecoveryEpoch]; w.MaxRecoveryTime.After(b.startTime) && (earlier == nil || !earlier.Covers(w.Interval)) {
		watermarks.Add(watermark.Watermark{Interval: w.Interval}) // Its recovery epoch differs from that of w.
	}
}

// scanMonitor compares each page of a scan in order with the earlier states of its partition.
type scanMonitor struct {
	client   *Client
	interval position.Interval
	baseline recoveryBaseline
	// firstPageRead is closed by signalFirstPage.
	firstPageRead   chan struct{}
	signalFirstPage func()

	mu         sync.Mutex
	watermarks watermark.Set
	// unanswered holds the positions of which watermarks has nothing, or only a cached route.
	unanswered         *position.Set
	firstWatermarkTime time.Time
	// lateWatermarkTime is that of the last first watermark of a partition that may follow a restore, or zero.
	lateWatermarkTime time.Time
	// markerInterval is the partition of the restore marker, and markerPageTime the send time of its last page.
	markerInterval position.Interval
	markerPageTime time.Time
}

func (c *Client) newScanMonitor(interval position.Interval) *scanMonitor {
	m := &scanMonitor{client: c, interval: interval, baseline: c.newRecoveryBaseline(), firstPageRead: make(chan struct{}), unanswered: position.NewSet(interval)}
	m.signalFirstPage = sync.OnceFunc(func() { close(m.firstPageRead) })
	return m
}

// fetchInitialWatermarks records the state of the unread partitions, initialWatermarkDelay after the first
// page. If that page is late, its partition first gets InitialWatermarkTimeout, so that a failover multiplies no requests.
func (m *scanMonitor) fetchInitialWatermarks(ctx context.Context) {
	timeout := time.After(initialWatermarkDelay + InitialWatermarkTimeout)
	select {
	case <-m.firstPageRead:
	case <-ctx.Done():
	case <-time.After(initialWatermarkDelay):
		m.baseline.getEarlierRecoveries()
		if route, bounds := m.client.table.LocateInterval(m.interval.Start); route != nil {
			m.addInitialWatermarks(ctx, m.interval.Intersect(bounds))
		}
	}
	var missing []position.Interval
	select {
	case <-m.firstPageRead:
	case <-ctx.Done():
	case <-timeout:
		missing = m.listPartsToProbe()
	}
	var hasRestoreMarker bool
	repeatWatermarkQuery(ctx, func() bool {
		if len(missing) == 0 || m.client.probeRandomPartition(ctx, missing) {
			missing = m.addInitialWatermarks(ctx, m.interval)
			hasRestoreMarker = hasRestoreMarker || m.addRestoreMarker(ctx, missing)
		}
		return len(missing) == 0
	})
}

// listPartsToProbe returns the partitions after the first that seem to have a quorum, or else the whole interval.
func (m *scanMonitor) listPartsToProbe() (parts []position.Interval) {
	for part := range m.client.divideByRoute(m.interval) {
		if part.Start != m.interval.Start && !m.client.LacksQuorum(part.Start) {
			parts = append(parts, part)
		}
	}
	if len(parts) == 0 {
		return []position.Interval{m.interval}
	}
	return parts
}

func (m *scanMonitor) addInitialWatermarks(ctx context.Context, interval position.Interval) (unanswered []position.Interval) {
	var gaps []position.Interval
	m.mu.Lock()
	for _, gap := range m.unanswered.Intervals() {
		if gap.Overlaps(interval) {
			gaps = append(gaps, gap.Intersect(interval))
		}
	}
	m.mu.Unlock()
	fetched := m.client.FetchAvailableWatermarks(ctx, gaps...)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.client.addInitialWatermarks(&m.watermarks, fetched, interval)
	for _, w := range fetched {
		m.recordAnswerLocked(w)
	}
	return m.unanswered.Intervals()
}

func (m *scanMonitor) addRestoreMarker(ctx context.Context, unanswered []position.Interval) (isWritten bool) {
	marker, isWritten := m.client.WriteRestoreMarker(ctx, m.interval, unanswered)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.watermarks.AddHead(marker)
	if isWritten {
		m.markerInterval = marker.Interval
	}
	return isWritten
}

// recordAnswerLocked judges the time before w, if that is the first watermark of its partition.
func (m *scanMonitor) recordAnswerLocked(w watermark.Watermark) {
	if !m.unanswered.Overlaps(w.Interval) {
		return
	}
	m.unanswered.Remove(w.Interval)
	if m.firstWatermarkTime.IsZero() {
		m.firstWatermarkTime = time.Now()
	}
	if time.Since(m.firstWatermarkTime) > lateWatermarkDelay || !m.markerInterval.IsEmpty() {
		m.lateWatermarkTime = time.Now()
	}
	m.baseline.markLaterRecovery(&m.watermarks, w)
}

// checkPage returns ErrRolledBack if p may lack writes that its partition had earlier in the scan.
func (m *scanMonitor) checkPage(ctx context.Context, p *Page) error {
	m.signalFirstPage()
	if p.Watermark.HasLocalHead() {
		m.addInitialWatermarks(ctx, p.Watermark.Interval.Intersect(m.interval))
	}
	heads, err := m.addPage(p.Watermark)
	if err == nil {
		err = m.verifyHeads(ctx, slices.DeleteFunc(heads, func(head watermark.SeenHead) bool { return m.isInherited(ctx, head, p.Watermark) }))
	}
	if err == nil && p.Done {
		err = m.checkLateWatermarks(ctx)
	}
	return err
}

// isInherited reports whether the partition of w has split off with the writes of head, so that the finished left side is not needed.
func (m *scanMonitor) isInherited(ctx context.Context, head watermark.SeenHead, w watermark.Watermark) bool {
	if !head.Interval.Start.Less(w.HeadPosition) {
		return false
	}
	_, verdict, _ := m.client.VerifyHead(ctx, w.HeadPosition, head.Head) // After an error the left side decides.
	return verdict == pb.HeadVerdict_HEAD_VERDICT_CONTAINED
}

// checkLateWatermarks looks for a restore in every available partition, if the first watermark of one may have followed it.
// It waits for the partition of the restore marker, which can be the only evidence, unless a later page has verified that.
func (m *scanMonitor) checkLateWatermarks(ctx context.Context) error {
	var heads, markerHeads []watermark.SeenHead
	m.mu.Lock()
	if !m.lateWatermarkTime.IsZero() {
		heads = m.watermarks.ListHeads()
	}
	if m.markerPageTime.Before(m.lateWatermarkTime) {
		markerHeads = slices.DeleteFunc(slices.Clone(heads), func(head watermark.SeenHead) bool { return !head.Interval.Overlaps(m.markerInterval) })
	}
	m.mu.Unlock()
	if err := m.verifyHeads(ctx, markerHeads); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, InitialWatermarkTimeout)
	defer cancel()
	if err := m.verifyHeads(ctx, heads); errors.Is(err, ErrRolledBack) {
		return err
	}
	return nil
}

func (m *scanMonitor) verifyHeads(ctx context.Context, heads []watermark.SeenHead) error {
	if len(heads) == 0 {
		return nil
	}
	restored, err := m.client.findRestoredIntervals(ctx, heads)
	if len(restored) > 0 {
		return wrapf(ErrRolledBack, "%v", watermark.Rollback{Interval: restored[0]})
	}
	return err
}

// addPage records w, and returns the earlier heads that the caller must verify.
func (m *scanMonitor) addPage(w watermark.Watermark) ([]watermark.SeenHead, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w.Interval = w.Interval.Intersect(m.interval)
	m.recordAnswerLocked(w)
	if m.watermarks.Add(w) {
		return nil, wrapf(ErrRolledBack, "%v", m.watermarks.ListRollbacks()[0])
	}
	if w.Interval.Overlaps(m.markerInterval) {
		m.markerPageTime = w.SendTime
	}
	heads := m.watermarks.ListHeadsToVerify(w)
	for _, head := range heads {
		// A head that reaches beyond the partition is still needed for the right side of a split.
		if w.IsHeadShared && !w.Interval.End.Less(head.Interval.End) {
			m.watermarks.RemoveHead(head)
		}
	}
	m.watermarks.AddHead(w)
	return heads, nil
}

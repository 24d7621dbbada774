package health

import (
	"math"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// A disk is an outlier if its syncs take busySyncLatency, and outlierFactor times as long as those of most peers.
	outlierFactor = 3
	// An outlier lags after laggingSampleCount slow samples of about 100 ms each. Its peers report a
	// rise of their own latency after two, so a shared slowdown makes none an outlier.
	laggingSampleCount = 4
	minNoticeInterval  = time.Second
	// peakDuration covers three probes of an idle disk.
	peakDuration = 30 * time.Second
	// lagDuration is how long a node lags afterwards. A lasting fault makes it slow meanwhile.
	lagDuration = 10 * time.Second
)

// lagDetector finds, within half a second, that the node's disk delays the writes that it leads. A leader answers
// only after its own sync, whereas a follower's is not needed.
type lagDetector struct {
	// lastLatency is that of the last sample with a sync, and recentLatency the lesser of the last two.
	lastLatency, recentLatency time.Duration
	// slowSampleCount counts the consecutive samples of at least busySyncLatency.
	slowSampleCount          int
	laggingUntil, noticeTime time.Time
}

// addSample takes minOutlierLatency from computeMinOutlierLatency.
func (d *lagDetector) addSample(now time.Time, sample Sample, minOutlierLatency time.Duration) {
	if !sample.HasSynced {
		return
	}
	d.recentLatency, d.lastLatency = min(d.lastLatency, sample.LatestSyncLatency, stalledSyncLatency), sample.LatestSyncLatency
	d.slowSampleCount++
	if d.lastLatency < busySyncLatency {
		d.slowSampleCount = 0
	}
	if d.slowSampleCount >= laggingSampleCount && d.recentLatency >= minOutlierLatency {
		d.laggingUntil = now.Add(lagDuration)
	}
}

// takeNotice reports whether peers need report at once, because a rise since previous could keep them from lagging.
func (d *lagDetector) takeNotice(now time.Time, previous, report *pb.HealthReport) (isDue bool) {
	hasDoubled := d.recentLatency >= max(2*getSyncLatency(previous), busySyncLatency/outlierFactor)
	isDue = (d.recentLatency >= busySyncLatency && report.IsBusy && !previous.IsBusy) || (hasDoubled && now.Sub(d.noticeTime) >= minNoticeInterval)
	if isDue {
		d.noticeTime = now
	}
	return isDue
}

// computeMinOutlierLatency returns the sync latency from which this node's disk is much slower than most. Without peers, none is.
// It takes each peer's peak, because the mean of a lightly loaded peer can be that of one quick sync.
func (t *Tracker) computeMinOutlierLatency() time.Duration {
	latencies := make([]time.Duration, 0, len(t.peers))
	for _, peer := range t.peers {
		latencies = append(latencies, peer.syncPeaks.getPeak())
	}
	if len(latencies) == 0 {
		return math.MaxInt64
	}
	slices.Sort(latencies)
	return max(outlierFactor*latencies[len(latencies)/2], busySyncLatency)
}

// peakWindow holds the longest latency of the last one to two peakDuration.
type peakWindow struct {
	previous, current time.Duration
	startTime         time.Time
}

func (w *peakWindow) add(now time.Time, latency time.Duration) {
	if now.Sub(w.startTime) >= peakDuration {
		w.previous, w.current, w.startTime = w.current, 0, now
	}
	w.current = max(w.current, latency)
}

func (w *peakWindow) getPeak() time.Duration { return max(w.previous, w.current) }

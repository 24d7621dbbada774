package health

import "time"

const (
	// A node is busy from busySyncLatency, its disk is slow from slowSyncLatency, and stalled from
	// stalledSyncLatency. All three compare Sample.SyncLatency. The disk of an outlier is slow from the first; see lag.go.
	busySyncLatency    = 10 * time.Millisecond
	slowSyncLatency    = 25 * time.Millisecond
	stalledSyncLatency = time.Second

	// minSlowSecondCount consecutive slow seconds make a node slow.
	minSlowSecondCount = 3
	// A node stays busy for busyDuration afterwards, and slow for slowDuration, which bounds how often
	// leaderships can move between two nodes.
	busyDuration = 5 * time.Second
	slowDuration = 30 * time.Second
)

// loadDetector decides whether a node is busy, slow or overloaded.
type loadDetector struct {
	// The counters cover one second of the clock, because a node that lacks CPU takes fewer samples.
	windowStartTime             time.Time
	sampleCount                 int
	disk, overload              slowFlag
	busyUntil, slowNetworkUntil time.Time
}

// slowFlag is set by consecutive seconds in which most samples are slow.
type slowFlag struct {
	slowSampleCount, slowSecondCount int
	setUntil                         time.Time
}

func (d *loadDetector) addSample(now time.Time, sample Sample, minOutlierLatency time.Duration, hasSlowSyncs bool) {
	// A node that lacks CPU also answers probes late.
	if sample.IsNetworkSlow && sample.LoopDelay < busySyncLatency {
		d.slowNetworkUntil = now.Add(slowDuration)
	}
	if hasSlowSyncs || sample.IsThrottled || sample.HasLateRewrites || sample.SyncLatency+sample.LoopDelay >= busySyncLatency {
		d.busyUntil = now.Add(busyDuration)
	}
	d.sampleCount++
	if sample.SyncLatency >= min(slowSyncLatency, minOutlierLatency) {
		d.disk.slowSampleCount++
	}
	if sample.HasWaitingWrites || sample.LoopDelay >= slowSyncLatency {
		d.overload.slowSampleCount++
	}
	if now.Sub(d.windowStartTime) >= time.Second {
		d.disk.finishSecond(now, d.sampleCount)
		d.overload.finishSecond(now, d.sampleCount)
		d.windowStartTime, d.sampleCount = now, 0
	}
}

// wasSlowAfter reports whether samples after startTime have made or kept the node slow.
func (d *loadDetector) wasSlowAfter(startTime time.Time) bool {
	endTime := startTime.Add(slowDuration)
	return d.disk.isSet(endTime) || d.overload.isSet(endTime) || endTime.Before(d.slowNetworkUntil)
}

func (f *slowFlag) finishSecond(now time.Time, sampleCount int) {
	if f.slowSampleCount > sampleCount/2 {
		f.slowSecondCount++
	} else {
		f.slowSecondCount = 0
	}
	if f.slowSecondCount >= minSlowSecondCount {
		f.setUntil = now.Add(slowDuration)
	}
	f.slowSampleCount = 0
}

func (f *slowFlag) isSet(now time.Time) bool { return now.Before(f.setUntil) }

package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// modelLink is one queue that bulk data and writes share, fed by senders with unlimited data.
type modelLink struct {
	controller rateController
	capacity   float64
	// diskLatency is a write's latency on an empty link, and jitter is the measured queueing delay on it.
	diskLatency, jitter time.Duration
	queuedSize          float64
	// hasStaleRoundTrips makes connections report no queue, as those do that were idle.
	hasStaleRoundTrips bool
	maxDelay           time.Duration
	// pendingLatencies delays the write latency that the controller sees, by one interval an element.
	pendingLatencies []time.Duration
}

// run returns the share of the capacity that was used, and the share of intervals that had a
// queue of more than 10 ms.
func (l *modelLink) run(duration time.Duration) (utilization, queuedShare float64) {
	const writeCount, maxQueuedSize = 25, 8 << 20
	intervalCount, seconds := int(duration/controlInterval), controlInterval.Seconds()
	for range intervalCount {
		sentSize := min(l.controller.limit*seconds, l.capacity*seconds+maxQueuedSize-l.queuedSize)
		l.queuedSize = max(l.queuedSize+sentSize-l.capacity*seconds, 0)
		delay := time.Duration(l.queuedSize / l.capacity * float64(time.Second))
		sample := intervalSample{duration: controlInterval, sentRate: sentSize / seconds, wasLimited: true, writeCount: writeCount, queueingDelay: delay + l.jitter}
		l.pendingLatencies, l.maxDelay = append(l.pendingLatencies, delay+l.diskLatency), max(l.maxDelay, delay)
		sample.meanWriteLatency, l.pendingLatencies = l.pendingLatencies[0], l.pendingLatencies[1:]
		if l.hasStaleRoundTrips {
			sample.queueingDelay = l.jitter
		}
		if delay+l.diskLatency > slowWriteLatency {
			sample.slowWriteCount = writeCount
		}
		l.controller.update(sample)
		utilization += sample.sentRate / l.capacity / float64(intervalCount)
		if delay > 10*time.Millisecond {
			queuedShare += 1 / float64(intervalCount)
		}
	}
	return utilization, queuedShare
}

func TestRateSettlesBelowLinkCapacity(t *testing.T) {
	for _, capacity := range []float64{4e6, 12e6, 125e6, 1250e6} {
		link := modelLink{controller: newRateController(), capacity: capacity, diskLatency: 3 * time.Millisecond}
		link.run(20 * time.Second)
		utilization, queuedShare := link.run(5 * time.Minute)
		require.Greater(t, utilization, 0.7, "capacity %g", capacity)
		require.Less(t, queuedShare, 0.01, "capacity %g", capacity)
	}
}

func TestRateFollowsChangesOfCapacity(t *testing.T) {
	link := modelLink{controller: newRateController(), diskLatency: 3 * time.Millisecond}
	for _, link.capacity = range []float64{500e6, 10e6, 500e6} {
		link.run(30 * time.Second)
		utilization, queuedShare := link.run(2 * time.Minute)
		require.Greater(t, utilization, 0.7, "capacity %g", link.capacity)
		require.Less(t, queuedShare, 0.01, "capacity %g", link.capacity)
	}
}

func TestSlowDiskLeavesBulkSendsTheirShare(t *testing.T) {
	// Without jitter, the controller can tell that the link is not the cause.
	for jitter, expected := range map[time.Duration]float64{0: 0.6, 4 * time.Millisecond: 0.8 * MinLinkShare} {
		link := modelLink{controller: newRateController(), capacity: 125e6, diskLatency: time.Second, jitter: jitter}
		link.run(time.Minute)
		utilization, _ := link.run(5 * time.Minute)
		require.Greater(t, utilization, expected, "jitter %v", jitter)
	}
}

func TestCapacityIsMeasuredAgainAfterMisleadingRamp(t *testing.T) {
	link := modelLink{controller: newRateController(), capacity: 10e6, diskLatency: time.Second, jitter: 4 * time.Millisecond}
	link.run(10 * time.Second)
	link.capacity = 125e6
	link.run(6 * time.Minute)
	utilization, queuedShare := link.run(30 * time.Minute)
	require.Greater(t, utilization, 0.8*MinLinkShare)
	require.Less(t, queuedShare, 0.01)
}

func TestShareReturnsWithinAMinuteOfAFault(t *testing.T) {
	link := modelLink{controller: newRateController(), diskLatency: 8 * time.Millisecond, jitter: 4 * time.Millisecond}
	for _, link.capacity = range []float64{125e6, 2e6, 125e6} {
		link.run(30 * time.Second)
	}
	link.run(30 * time.Second)
	utilization, _ := link.run(10 * time.Second)
	require.Greater(t, utilization, 0.8*MinLinkShare)
}

func TestRampBuildsAShortQueueOnASlowLink(t *testing.T) {
	link := modelLink{controller: newRateController(), capacity: 12e6, diskLatency: 3 * time.Millisecond, hasStaleRoundTrips: true}
	link.run(time.Second)
	require.Less(t, link.maxDelay, 150*time.Millisecond)
}

func TestRampEstimatesASlowLinkFromLateSignals(t *testing.T) {
	const latency = 8 * time.Millisecond
	link := modelLink{controller: newRateController(), capacity: 12e6, diskLatency: latency, jitter: 4 * time.Millisecond, hasStaleRoundTrips: true}
	link.pendingLatencies = slices.Repeat([]time.Duration{latency}, 4)
	link.run(time.Minute)
	require.InEpsilon(t, link.capacity, link.controller.capacity, 0.5)
	require.Less(t, link.maxDelay, 250*time.Millisecond)
}

func TestFullLinksOfClientsDoNotLowerTheShare(t *testing.T) {
	link := modelLink{controller: newRateController(), capacity: 125e6, diskLatency: 8 * time.Millisecond, jitter: 30 * time.Millisecond}
	utilization, _ := link.run(20 * time.Second)
	require.Greater(t, utilization, 0.9*MinLinkShare)
}

package admission

import (
	"slices"
	"time"
)

const (
	// queueThreshold is the delay, beyond the network's noise, that a probe must have to count as delayed.
	queueThreshold = 750 * time.Microsecond
	// delayedProbeCount consecutive delayed probes indicate a standing queue.
	delayedProbeCount = 5
	// The noise is the third quartile of the last noiseSampleCount delays, computed every noiseUpdateCount probes.
	noiseSampleCount = 256
	noiseUpdateCount = 16
	// Only the first cleanProbeCount probes after a queue can raise the noise. Later ones may include
	// the next queue, which would then raise its own threshold.
	cleanProbeCount = 128
	// maxNoise keeps a queue that has been full for a while from passing for noise.
	maxNoise = 10 * time.Millisecond
	// A delay that lasts for maxDrainProbeCount probes has outlasted all decreases of the limit. It is
	// not caused by bulk data, so it is tolerated for toleratedProbeCount probes.
	maxDrainProbeCount  = 100
	toleratedProbeCount = 1000
)

// queueSignal is the result of one probe.
type queueSignal uint8

const (
	queueEmpty queueSignal = iota
	queueUnknown
	queueStanding
)

// queueDetector tells a standing queue on the node's own link from noise. Consecutive probes go to
// different peers, so only that queue delays them all. A slow client or a slow disk delays none.
type queueDetector struct {
	delays       [noiseSampleCount]time.Duration
	sampleCount  int
	noise        time.Duration
	delayedCount int
	// queueSampleCount is sampleCount at the last standing queue.
	queueSampleCount int
	// toleratedDelay counts as noise until sampleCount reaches toleranceEnd.
	toleratedDelay time.Duration
	toleranceEnd   int
}

// addProbe takes the excess of a probe's round trip over the minimum of its connection. It returns
// queueStanding once for every delayedProbeCount consecutive delayed probes.
func (d *queueDetector) addProbe(delay time.Duration) queueSignal {
	if d.delayedCount < delayedProbeCount {
		d.addNoiseSample(delay)
	}
	if d.delayedCount == maxDrainProbeCount {
		d.toleratedDelay, d.toleranceEnd = delay, d.sampleCount+toleratedProbeCount
	} else if d.sampleCount >= d.toleranceEnd {
		d.toleratedDelay = 0
	}
	if d.sampleCount < noiseUpdateCount || delay <= d.noise+d.toleratedDelay+queueThreshold {
		d.delayedCount = 0
		return queueEmpty
	}
	d.delayedCount++
	if d.delayedCount%delayedProbeCount == 0 {
		d.queueSampleCount = d.sampleCount
		return queueStanding
	}
	return queueUnknown
}

func (d *queueDetector) addNoiseSample(delay time.Duration) {
	if d.sampleCount >= d.queueSampleCount+cleanProbeCount {
		delay = min(delay, d.noise)
	}
	d.delays[d.sampleCount%noiseSampleCount] = delay
	d.sampleCount++
	if d.sampleCount%noiseUpdateCount == 0 {
		sorted, count := d.delays, min(d.sampleCount, noiseSampleCount)
		slices.Sort(sorted[:count])
		d.noise = min(sorted[count*3/4], maxNoise)
	}
}

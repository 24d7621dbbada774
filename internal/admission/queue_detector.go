package admission

import (
	"slices"
	"time"
)

const (
	// queueThreshold is the delay, beyond the network's noise, that a probe must have to count as delayed.
	queueThreshold  = 750 * time.Microsecond
	quietProbeCount = 5
	// A spike is a delay that falls by spikeSize from one probe to the next, which no standing queue does.
	// The network is noisy if more than maxQuietSpikeShare of about the last noiseSampleCount probes are spikes.
	spikeSize          = 3 * time.Millisecond
	maxQuietSpikeShare = 0.04
	// The noise is the third quartile of the last noiseSampleCount delays, computed every noiseUpdateCount probes.
	noiseSampleCount = 256
	noiseUpdateCount = 16
	// The first initialProbeCount probes precede any high rate, and so measure only noise.
	initialProbeCount = 32
	// maxNoise keeps a queue that has been full for a while from passing for noise.
	maxNoise = 4 * time.Millisecond
	// A delay that lasts for maxDrainProbeCount probes has outlasted all decreases of the limit. It is
	// not caused by bulk data, so it is tolerated for toleratedProbeCount probes.
	maxDrainProbeCount  = 100
	toleratedProbeCount = 1000
)

// evidenceProfile is the evidence that a change of the limit needs.
type evidenceProfile struct {
	// minProbeCount consecutive delayed probes indicate a standing queue.
	minProbeCount int
	// A single queue lowers the target if that differs from the known capacity by less than this share.
	capacityTolerance float64
	// minUtilization is the share of the target that transfers must reach for it to grow.
	minUtilization float64
	// maxApproachRate bounds the growth rate just below the known capacity, and so sets how often a queue forms.
	maxApproachRate float64
}

var (
	quietProfile = evidenceProfile{minProbeCount: quietProbeCount, capacityTolerance: 0.02, minUtilization: 0.85, maxApproachRate: 0.025}
	// On a contended host, delays come in clusters, and senders pause too.
	noisyProfile = evidenceProfile{minProbeCount: 10, minUtilization: 0.7, maxApproachRate: maxGrowthRate}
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
	lastDelay    time.Duration
	// maxSpikeShare is spikeShare when the link last had spare capacity.
	spikeShare, maxSpikeShare float64
	// toleratedDelay counts as noise until sampleCount reaches toleranceEnd.
	toleratedDelay time.Duration
	toleranceEnd   int
}

// addProbe takes the excess of a probe's round trip over the minimum of its connection. It returns
// queueStanding once for every minProbeCount consecutive delayed probes.
//
// A probe can raise the estimates of noise only if the link hasSpareCapacity. A queue would otherwise
// raise its own threshold.
func (d *queueDetector) addProbe(delay time.Duration, hasSpareCapacity bool) queueSignal {
	isNoise := hasSpareCapacity || d.sampleCount < initialProbeCount
	minProbeCount := d.getProfile().minProbeCount
	if d.delayedCount < minProbeCount {
		d.countSpike(delay, isNoise)
		d.addNoiseSample(max(delay-d.toleratedDelay, 0), isNoise)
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
	if d.delayedCount%minProbeCount == 0 {
		d.lastDelay = 0
		return queueStanding
	}
	return queueUnknown
}

func (d *queueDetector) getProfile() evidenceProfile {
	if d.spikeShare > maxQuietSpikeShare {
		return noisyProfile
	}
	return quietProfile
}

func (d *queueDetector) countSpike(delay time.Duration, isNoise bool) {
	weight := 1 / float64(min(d.sampleCount+2*noiseUpdateCount, noiseSampleCount))
	share := d.spikeShare * (1 - weight)
	if d.lastDelay-delay > spikeSize {
		share += weight
	}
	if isNoise {
		d.maxSpikeShare = share
	}
	d.spikeShare, d.lastDelay = min(share, d.maxSpikeShare), delay
}

func (d *queueDetector) addNoiseSample(delay time.Duration, isNoise bool) {
	if !isNoise {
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

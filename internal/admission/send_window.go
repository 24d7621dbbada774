package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// queueDuration is the time for which the bytes of a full window occupy the link, and so the longest that they delay a write.
	queueDuration = 1200 * time.Microsecond
	// roundTripGain is the window's multiple of the base delay. Its excess over 1 lets the rate grow on a long path.
	roundTripGain = 1.2
	// minCheckInterval is shorter than queueDuration, so that the link does not idle between two checks.
	minCheckInterval = 700 * time.Microsecond

	minStepSize = 4 << 10
	// packetSize fits one segmentation-offload packet with its TLS framing, whereas 64 KiB takes two.
	packetSize = 62 << 10

	// Rates are in bytes per second.
	initialRate = 16 << 20
	minRate     = 256 << 10
	// A rate sample spans minRateSampleTime and two base delays. A lower one has the weight rateDecayWeight.
	minRateSampleTime = 20 * time.Millisecond
	rateDecayWeight   = 1.0 / 4

	// A full window keeps a queue. So after a sample within stableRateTolerance of the rate, the steps of the next
	// spacedDuration leave at spacedRateShare of it, and the queue empties between them.
	stableRateTolerance = 0.12
	spacedDuration      = 7 * minRateSampleTime
	spacedRateShare     = 0.92
	// maxSpacingCredit makes up for a timer that is late.
	maxSpacingCredit = 300 * time.Microsecond

	// The base delay is measured after a drain, which admits nothing until all steps are proven. Drains are minDrainInterval and
	// drainIntervalFactor base delays apart, which bounds the link's idle time.
	minDrainInterval    = 25 * time.Millisecond
	drainIntervalFactor = 16

	// A sender gets a step of minStepSize after minShareInterval and two base delays, however full the window is.
	minShareInterval = 4 * time.Millisecond
	// stepTimeout bounds the steps that are remembered while no proof arrives.
	stepTimeout = 5 * time.Second
)

// sendWindow bounds the bytes that may still be in a FIFO queue. The acknowledgement of a byte, or the
// answer to a ping, proves that all earlier bytes have left the queue. The window holds the bytes of the base delay
// and of queueDuration at the delivery rate, which cannot exceed that of the link.
type sendWindow struct {
	// steps holds the steps that are not wholly proven, oldest first. Offsets count all admitted bytes.
	steps                   []sentStep
	endOffset, provenOffset int64

	rate float64
	// baseDelay is the time until a proof without any queue of this window's own.
	baseDelay time.Duration
	// extraDelay is a further time until a proof, such as that in the queue of another window.
	extraDelay time.Duration

	checkTime, admitTime time.Time
	// spacedUntil spreads a window that is longer than queueDuration over the base delay.
	spacedUntil time.Time
	// spacedTime is the waiting time for which steps will still leave below the rate.
	spacedTime    time.Duration
	allowsSpacing bool
	// isLimiting is set if a sender has waited since checkTime. Only such periods measure the link.
	isLimiting bool
	// isAwaited is set if a sender has waited for another window since checkTime. Such periods measure only the base delay.
	isAwaited bool
	// sampleSize bytes were proven in sampleTime.
	sampleSize int64
	sampleTime time.Duration
	// unprovenTime is that of the checks since the last proof. It counts only if the next proof does.
	unprovenTime time.Duration
}

// sentStep is size bytes at offset of a window. If flow is not nil, they are at flowOffset of its connection.
type sentStep struct {
	flow               *Flow
	offset, flowOffset int64
	size               int
	time               time.Time
	// measuresBaseDelay is set until the first proof of a step that had no others ahead of it.
	measuresBaseDelay bool
}

func (s *sentStep) getEndOffset() int64 { return s.offset + int64(s.size) }

func (w *sendWindow) getUnprovenSize() int { return int(w.endOffset - w.provenOffset) }

func (w *sendWindow) getSendTime(size int) time.Duration {
	return time.Duration(float64(size) / w.rate * float64(time.Second))
}

// getSizeUnit returns the unit of steps. It is a packet where two fit in the window, because a short one costs as much CPU as a full one.
func (w *sendWindow) getSizeUnit() int {
	if w.rate*queueDuration.Seconds() < 3*packetSize/2 {
		return minStepSize
	}
	return packetSize
}

// getBurstSize returns the most bytes that may be sent at once.
func (w *sendWindow) getBurstSize() int {
	return max(int(w.rate*queueDuration.Seconds()), 2*w.getSizeUnit())
}

func (w *sendWindow) getLimit() int {
	return w.getBurstSize() + int(w.rate*(roundTripGain*w.baseDelay.Seconds()+w.extraDelay.Seconds()))
}

// getSpacingRate returns the rate at which a whole window leaves in one base delay, in bytes per second.
func (w *sendWindow) getSpacingRate() float64 {
	if w.spacedTime > 0 {
		return spacedRateShare * w.rate
	}
	return float64(w.getLimit()) / max(w.baseDelay, minCheckInterval/2).Seconds()
}

// getFreeSize returns the bytes that the proofs allow.
func (w *sendWindow) getFreeSize() int { return w.roundToUnits(w.getLimit() - w.getUnprovenSize()) }

func (w *sendWindow) roundToUnits(size int) int {
	unit := w.getSizeUnit()
	return max(size+unit/2, 0) / unit * unit
}

// getAdmissibleSize returns the bytes that may be sent now.
func (w *sendWindow) getAdmissibleSize(now time.Time) int {
	spacedSize := w.getBurstSize() - int(max(w.spacedUntil.Sub(now), 0).Seconds()*w.getSpacingRate())
	return min(w.getFreeSize(), w.roundToUnits(spacedSize))
}

func (w *sendWindow) getDrainInterval() time.Duration {
	return minDrainInterval + drainIntervalFactor*w.baseDelay
}

// isRefilling reports whether the proofs pause because of a drain, and so say nothing about the rate.
func (w *sendWindow) isRefilling() bool {
	return w.baseDelay > 0 && slices.ContainsFunc(w.steps, func(step sentStep) bool { return step.measuresBaseDelay })
}

// isStarved reports whether a waiting sender is due its minimum share.
func (w *sendWindow) isStarved(now time.Time) bool {
	return w.isLimiting && now.Sub(w.admitTime) >= minShareInterval+2*w.baseDelay
}

func (w *sendWindow) addStep(now time.Time, flow *Flow, size int, measuresBaseDelay bool) {
	step := sentStep{flow: flow, offset: w.endOffset, size: size, time: now, measuresBaseDelay: measuresBaseDelay}
	if flow != nil {
		step.flowOffset = flow.writtenSize
	}
	w.steps, w.endOffset, w.admitTime = append(w.steps, step), step.getEndOffset(), now
	spacing := time.Duration(float64(size) / w.getSpacingRate() * float64(time.Second))
	w.spacedUntil = now.Add(max(w.spacedUntil.Sub(now), -min(w.spacedTime, maxSpacingCredit)) + spacing)
}

// getCheckInterval grows with a step's time on a slow link, and with the time for which nothing was admitted.
func (w *sendWindow) getCheckInterval() time.Duration {
	const backoffDivisor = 4
	interval := max(minCheckInterval, w.getSendTime(minStepSize), w.checkTime.Sub(w.admitTime)/backoffDivisor)
	return min(interval, minShareInterval)
}

func (w *sendWindow) getNextCheckTime() time.Time {
	if checkTime := w.checkTime.Add(w.getCheckInterval()); w.spacedTime <= 0 || checkTime.After(w.spacedUntil) {
		return checkTime
	}
	return w.spacedUntil
}

// isCheckDue reports whether a sender without room should look for proofs. It allows an early check, so that one wakeup serves several windows.
func (w *sendWindow) isCheckDue(now time.Time) bool {
	return now.Sub(w.checkTime) >= w.getCheckInterval()/2
}

// findAcknowledgedOffset returns the offset up to which the acknowledgements of the flows prove the steps.
func (w *sendWindow) findAcknowledgedOffset(now time.Time) int64 {
	for _, step := range slices.Backward(w.steps) {
		if step.flow == nil {
			continue
		}
		if size := step.flow.getAcknowledgedSize(now) - step.flowOffset; size > 0 {
			return max(step.offset+min(size, int64(step.size)), w.provenOffset)
		}
	}
	return w.provenOffset
}

// findOffsetAt returns the end of the steps that were admitted until t.
func (w *sendWindow) findOffsetAt(t time.Time) int64 {
	for _, step := range slices.Backward(w.steps) {
		if !step.time.After(t) {
			return step.getEndOffset()
		}
	}
	return w.provenOffset
}

// recordCheck takes the offset that is proven now. It returns a sample of the base delay, if there is one.
func (w *sendWindow) recordCheck(now time.Time, provenOffset int64, measuresRate bool) (baseDelay time.Duration, isSampled bool) {
	if len(w.steps) > 0 && now.Sub(w.steps[0].time) > stepTimeout && provenOffset < w.steps[0].getEndOffset() {
		provenOffset, measuresRate, w.steps[0].measuresBaseDelay = w.findOffsetAt(now.Add(-stepTimeout)), false, false
	}
	provenSize, elapsed, interval := provenOffset-w.provenOffset, min(now.Sub(w.checkTime), 2*minShareInterval), w.getCheckInterval()
	for index := 0; index < len(w.steps) && w.steps[index].offset < provenOffset; index++ {
		step := &w.steps[index]
		if step.measuresBaseDelay && (w.isLimiting || w.isAwaited) && elapsed < 2*interval {
			// The proof came after the previous check. That lower bound keeps the base delay of a local network at 0.
			baseDelay, isSampled = max(w.checkTime.Sub(step.time), 0), true
		}
		step.measuresBaseDelay = false
	}
	w.steps = slices.DeleteFunc(w.steps, func(step sentStep) bool { return step.getEndOffset() <= provenOffset })
	w.provenOffset = provenOffset
	switch {
	case w.spacedTime > 0 && w.isLimiting:
		w.spacedTime = max(w.spacedTime-elapsed, 0)
	case !measuresRate:
		w.unprovenTime = 0
	case provenSize == 0:
		w.unprovenTime += elapsed
	default:
		if len(w.steps) == 0 {
			// The link may have been idle while the check was late.
			elapsed = min(elapsed, max(interval, w.getSendTime(int(provenSize))))
		}
		w.recordDelivery(provenSize, w.unprovenTime+elapsed)
		w.unprovenTime = 0
	}
	w.checkTime, w.isLimiting, w.isAwaited = now, false, false
	return baseDelay, isSampled
}

func (w *sendWindow) recordDelivery(size int64, duration time.Duration) {
	w.sampleSize, w.sampleTime = w.sampleSize+size, w.sampleTime+duration
	if w.sampleTime < minRateSampleTime+2*w.baseDelay {
		return
	}
	sample := float64(w.sampleSize) / w.sampleTime.Seconds()
	if w.allowsSpacing && w.baseDelay == 0 && math.Abs(sample-w.rate) < stableRateTolerance*w.rate {
		w.spacedTime = spacedDuration
	}
	w.rate = max(sample, w.rate+(sample-w.rate)*rateDecayWeight, minRate)
	w.sampleSize, w.sampleTime = 0, 0
}

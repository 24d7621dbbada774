package admission

import (
	"slices"
	"time"
)

// delaySampleLifetime bounds the use of samples while the window limits no sender, and so starts no drain.
const delaySampleLifetime = time.Second

// drainState is the progress of one measurement of the base delay.
type drainState uint8

const (
	drainIdle drainState = iota
	// drainWaiting admits nothing until the steps before the drain are proven.
	drainWaiting
	// drainNeedsPing admits nothing until a ping has been sent on the empty link.
	drainNeedsPing
	// drainEnded makes the next step measure the base delay.
	drainEnded
)

// linkWindow is the window of the node's outbound link. The fastest answer proves the steps of all flows, so the base
// delay follows whichever client or peer is nearest. It is the second highest of recent samples, each of which follows a drain.
type linkWindow struct {
	sendWindow
	delaySamples [5]time.Duration
	sampleCount  int

	drain drainState
	// nextDrainTime is when the next drain starts, and drainOffset is endOffset at the start of the last one.
	nextDrainTime time.Time
	drainOffset   int64
	// drainPingTime is when a drain last sent a ping, and drainPongDelay is the round trip of the last such ping that was
	// answered. That is 0 after a drain without a ping.
	drainPingTime  time.Time
	drainPongDelay time.Duration
	isDrainPongDue bool

	// pingedOffset was endOffset at lastPingTime.
	pingedOffset int64
	lastPingTime time.Time
	// answeredPingTime is when the newest answered ping was sent. hasNewPong is set if that proves more than the last check did.
	answeredPingTime time.Time
	hasNewPong       bool
	// needsPings is set while pongs prove the steps before acknowledgements do.
	needsPings bool
	// hasSlowRecipient is set if a flow has waited for its recipient since the last drain, whose queue must not pass for the base delay.
	hasSlowRecipient bool
}

func (w *linkWindow) getAdmissibleSize(now time.Time) int {
	if w.drain == drainWaiting || w.drain == drainNeedsPing {
		return 0
	}
	return w.sendWindow.getAdmissibleSize(now)
}

// awaitsProof reports whether only a proof can admit another step.
func (w *linkWindow) awaitsProof() bool { return w.drain == drainWaiting || w.getFreeSize() == 0 }

func (w *linkWindow) addStep(now time.Time, flow *Flow, size int) {
	if w.baseDelay > 0 && now.Sub(w.nextDrainTime) > delaySampleLifetime {
		w.delaySamples, w.baseDelay = [len(w.delaySamples)]time.Duration{}, 0
	}
	if !now.After(w.drainPingTime) {
		now = w.drainPingTime.Add(time.Nanosecond) // On a coarse or virtual clock, that ping would prove the step.
	}
	w.sendWindow.addStep(now, flow, size, w.drain == drainEnded)
	if w.drain == drainEnded {
		w.drain = drainIdle
	}
}

// shouldPing reports whether a ping should follow the steps so far. isLate means that a check has just found no proof.
func (w *linkWindow) shouldPing(now time.Time, isLate bool) bool {
	unpingedSize := int(w.endOffset - w.pingedOffset)
	if !isLate && !w.needsPings {
		return false
	}
	if now.Sub(w.lastPingTime) < w.drainPongDelay/2 {
		return false // Each peer takes one ping at a time, so two in a row would leave a round trip without proofs.
	}
	if slices.ContainsFunc(w.steps, func(step sentStep) bool {
		return step.flow != nil && step.flow.isWriting && now.Sub(step.time) < minCheckInterval
	}) {
		return false // The ping would overtake that step, and still prove it.
	}
	if isLate && w.awaitsProof() {
		// The last ping may have gone to a slow peer.
		return unpingedSize > 0 || now.Sub(w.lastPingTime) > queueDuration+2*w.baseDelay
	}
	return w.needsPings && unpingedSize > 0 && (w.awaitsProof() || unpingedSize >= w.getBurstSize())
}

func (w *linkWindow) recordPong(now, pingTime time.Time) {
	if w.isDrainPongDue && !pingTime.Before(w.drainPingTime) {
		w.drainPongDelay, w.isDrainPongDue = now.Sub(pingTime), false
	}
	if pingTime.After(w.answeredPingTime) {
		w.answeredPingTime, w.hasNewPong = pingTime, w.findOffsetAt(pingTime) > w.provenOffset
	}
}

// checkIfDue collects the proofs if a sender needs them, and reports whether it has found none.
func (w *linkWindow) checkIfDue(now time.Time) (isLate bool) {
	if (!w.isLimiting && !w.isAwaited && w.getAdmissibleSize(now) > 0) || (!w.hasNewPong && !w.isCheckDue(now)) {
		return false
	}
	previousOffset, wasLimiting, wasAwaited := w.provenOffset, w.isLimiting, w.isAwaited
	acknowledgedOffset, answeredOffset := w.findAcknowledgedOffset(now), w.findOffsetAt(w.answeredPingTime)
	provenOffset := max(acknowledgedOffset, answeredOffset)
	if w.hasNewPong || acknowledgedOffset > max(previousOffset, w.pingedOffset) {
		w.hasNewPong, w.needsPings = false, answeredOffset >= acknowledgedOffset+minStepSize
	}
	if provenOffset > previousOffset {
		w.lowerDelaySamples(now, now.Sub(w.steps[0].time))
	}
	measuresRate := w.isLimiting && !w.isRefilling() && !w.hasUnsentSteps(provenOffset)
	if sample, isSampled := w.recordCheck(now, provenOffset, measuresRate); isSampled {
		if w.drainPongDelay > 0 && !w.isDrainPongDue && (w.needsPings || sample >= queueDuration) {
			// A step waits at most one round trip for a ping. The rest of the sample is the time of the steps before that ping.
			// A shorter sample stays while acknowledgements drive the window, or else each window would wait for a late ping.
			sample = min(sample, max(2*w.drainPongDelay-minCheckInterval, 0))
		}
		w.addDelaySample(now, sample)
	}
	w.hasSlowRecipient = w.hasSlowRecipient || wasAwaited
	w.advanceDrain(now, (wasLimiting && w.spacedTime == 0) || wasAwaited)
	return w.provenOffset == previousOffset
}

func (w *linkWindow) advanceDrain(now time.Time, hasWaited bool) {
	const maxQueueFactor = 3
	isOverdue := len(w.steps) > 0 && !w.steps[0].measuresBaseDelay && now.Sub(w.steps[0].time) > 2*w.baseDelay+maxQueueFactor*queueDuration
	if w.drain == drainIdle && hasWaited && (isOverdue || now.After(w.nextDrainTime)) {
		w.drain, w.drainOffset = drainWaiting, w.endOffset
		w.nextDrainTime = now.Add(w.getDrainInterval())
	}
	switch {
	case w.drain != drainWaiting || w.provenOffset+minStepSize <= w.drainOffset:
	case w.needsPings || w.baseDelay > 0 || w.hasSlowRecipient:
		w.drain, w.hasSlowRecipient = drainNeedsPing, false
	default:
		w.drain, w.drainPongDelay, w.isDrainPongDue = drainEnded, 0, false
	}
}

// isSharedWithOthers reports whether the steps of flow are likely to wait behind those of others.
func (w *linkWindow) isSharedWithOthers(now time.Time, flow *Flow) bool {
	return slices.ContainsFunc(w.steps, func(step sentStep) bool { return step.flow != flow && now.Sub(step.time) < 2*queueDuration })
}

// hasUnsentSteps reports whether a step before provenOffset may still be in its socket, so that its proof says nothing about the link's rate.
func (w *linkWindow) hasUnsentSteps(provenOffset int64) bool {
	return slices.ContainsFunc(w.steps, func(step sentStep) bool {
		return step.getEndOffset() <= provenOffset && step.flow != nil &&
			step.flow.acknowledgedSize <= step.flowOffset && step.flow.connection.HasUnsentBytes()
	})
}

// lowerDelaySamples applies the age of a step at its proof, which the base delay cannot exceed.
func (w *linkWindow) lowerDelaySamples(now time.Time, age time.Duration) {
	const ageWeightDivisor = 8
	if age+minCheckInterval < w.baseDelay*2/3 {
		w.nextDrainTime = now
	}
	for index, sample := range w.delaySamples {
		w.delaySamples[index] -= max(sample-age, 0) / ageWeightDivisor
	}
	w.updateBaseDelay()
}

// addDelaySample ends a measurement. The next follows soon if the sample is unexpected.
func (w *linkWindow) addDelaySample(now time.Time, sample time.Duration) {
	w.delaySamples[w.sampleCount%len(w.delaySamples)] = sample
	w.sampleCount++
	w.updateBaseDelay()
	w.nextDrainTime = now.Add(w.getDrainInterval())
	if (sample - w.baseDelay).Abs() > queueDuration+w.baseDelay/2 {
		w.nextDrainTime = now.Add(2 * min(sample, w.baseDelay))
	}
}

func (w *linkWindow) updateBaseDelay() {
	sorted := w.delaySamples
	slices.Sort(sorted[:])
	w.baseDelay = min(sorted[len(sorted)-1], 2*sorted[len(sorted)-2])
}

// getJitter returns by how much the base delay exceeds its least recent sample, beyond the resolution of checks. The
// acknowledgements of one connection arrive in order, so each is as late as the latest before it, unlike the fastest proof.
func (w *linkWindow) getJitter() time.Duration {
	return max(w.baseDelay-slices.Min(w.delaySamples[:])-minCheckInterval, 0)
}

package admission

import "time"

const (
	// minRecipientShare of the link's rate is the least for which a flow to a node gets a window, however late its acknowledgements are.
	minRecipientShare = 1.0 / 8
	// recipientDrainTimeout exceeds the round trip between any two nodes.
	recipientDrainTimeout = 500 * time.Millisecond
)

// recipientWindow is the second window of a flow to a node. Only the flow's own acknowledgements prove its steps, so it bounds
// the queue on the recipient's inbound link. Each sender's window follows its own share, so several add up to one queueDuration.
// Its samples can include the queue of other senders, so the base delay is the least of them, or that of the node's link if higher.
type recipientWindow struct {
	sendWindow
	minDelaySample time.Duration
	hasDelaySample bool
	// From nextDrainTime, nothing is admitted until all steps are proven.
	nextDrainTime time.Time
}

func (w *recipientWindow) isEmpty() bool { return w.getUnprovenSize() < minStepSize }

func (w *recipientWindow) isSampleDue(now time.Time) bool {
	return (w.minDelaySample > 0 || !w.hasDelaySample) && now.After(w.nextDrainTime)
}

func (w *recipientWindow) addStep(now time.Time, flow *Flow, size int) {
	measuresBaseDelay := w.isSampleDue(now) && w.isEmpty() && size >= minStepSize
	w.sendWindow.addStep(now, flow, size, measuresBaseDelay)
	if measuresBaseDelay {
		w.nextDrainTime = now.Add(w.getDrainInterval())
	}
}

func (w *recipientWindow) check(now time.Time) {
	lateness, interval := now.Sub(w.getNextCheckTime()), w.getCheckInterval()
	sample, isSampled := w.recordCheck(now, w.findAcknowledgedOffset(now), w.isLimiting && !w.isRefilling())
	// One low sample would last, so the proof counts as one of the last interval, however late the check was.
	if sample += max(lateness, 0); sample < minCheckInterval/4 {
		sample = 0 // The timer was late.
	} else {
		sample = max(sample, minCheckInterval)
	}
	// At a low rate, checks are too far apart to show that the delay is 0.
	if isSampled && (sample > 0 || interval == minCheckInterval) && (sample < w.minDelaySample || !w.hasDelaySample) {
		w.minDelaySample, w.hasDelaySample = sample, true
	}
}

// checkAdmissibleSize collects the proofs, and returns the bytes that flow may send now.
func (w *recipientWindow) checkAdmissibleSize(now time.Time, flow *Flow, link *linkWindow) int {
	if w.isCheckDue(now) {
		w.check(now)
	}
	w.baseDelay = max(w.minDelaySample, link.baseDelay+link.getJitter())
	// The window must outlast two checks, because a small step may have given the least sample.
	w.rate, w.extraDelay = max(w.rate, minRecipientShare*link.rate), minCheckInterval
	if link.isSharedWithOthers(now, flow) {
		w.extraDelay = queueDuration
	}
	size := w.getAdmissibleSize(now)
	isDraining := w.isSampleDue(now) && !w.isEmpty()
	if size > 0 && !isDraining {
		return size
	}
	w.isLimiting, link.isAwaited = true, true
	if !w.isStarved(now) || (isDraining && now.Sub(w.admitTime) < recipientDrainTimeout) {
		return 0
	}
	if isDraining {
		w.nextDrainTime = now.Add(recipientDrainTimeout)
	}
	return minStepSize
}

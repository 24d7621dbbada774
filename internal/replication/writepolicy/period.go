package writepolicy

import "time"

// periodShares are the periods of a cycle as shares of the target, longest first. They are few, so that nodes with similar
// loads have the same period, and have small ratios, so that different ones share starts. None gives whole
// milliseconds, with which the kernel's tick would sample one phase of the cycle.
var periodShares = [...]float64{0.492, 0.328, 0.246}

const (
	// A period is too long if over slowWriteShare of the writes would take cycleShare of the target with it.
	cycleShare = 0.8
	// A longer period is chosen only if it would leave under returnShare slow.
	returnShare = 0.6 * slowWriteShare
	// The counts of writes decay over countDecayTime, and include priorWriteCount that were not slow.
	countDecayTime  = 4 * time.Second
	priorWriteCount = 300
	// A write that takes stallFactor times the limit has met a stall, which says nothing about the writes after it.
	stallFactor = 3

	// Writes wait for a cycle only while minOverlapShare of about the last overlapWriteCount were concurrent with another.
	minOverlapShare   = 0.2
	overlapWriteCount = 32
	// idleDuration without a write ends the cycle.
	idleDuration = 200 * time.Millisecond
	// bulkLoadDuration is how long the period stays short after a bulk write has waited.
	bulkLoadDuration = time.Second
)

// periodSelector chooses the period of a node's cycle, by the latencies that each would have given the recent writes.
type periodSelector struct {
	// period is the last result of selectPeriod, and index its element of periodShares without a bulk load.
	period time.Duration
	index  int
	// slowCounts has an element for each of periodShares.
	slowCounts               [len(periodShares)]float64
	writeCount, overlapShare float64
}

// observeOverlap takes a write that finished elapsed after the previous one.
func (s *periodSelector) observeOverlap(elapsed, latency time.Duration) {
	s.overlapShare -= s.overlapShare / overlapWriteCount
	if elapsed >= idleDuration {
		s.overlapShare = 0
	} else if latency > elapsed {
		s.overlapShare += 1.0 / overlapWriteCount
	}
}

// observeLatency takes a write that finished elapsed after the previous one, and is slow above limit.
func (s *periodSelector) observeLatency(elapsed, latency, holdTime, target, limit time.Duration) {
	decay := max(1-elapsed.Seconds()/countDecayTime.Seconds(), 0)
	s.writeCount = s.writeCount*decay + 1
	holdTime = min(holdTime, s.period)
	for i, share := range periodShares {
		s.slowCounts[i] *= decay
		otherLatency := latency
		if holdTime > 0 {
			otherLatency += scale(holdTime, share*target.Seconds()/s.period.Seconds()) - holdTime
		}
		if otherLatency > limit && latency < stallFactor*limit {
			s.slowCounts[i]++
		}
	}
}

// selectPeriod returns 0 if writes are too rare to share a cycle, or come from one caller who waits for each.
func (s *periodSelector) selectPeriod(target, idleTime time.Duration, hasBulkLoad bool) time.Duration {
	getSlowShare := func(index int) float64 { return s.slowCounts[index] / (s.writeCount + priorWriteCount) }
	switch {
	case !s.isShortest() && getSlowShare(s.index) > slowWriteShare:
		s.index++
	case s.index > 0 && (getSlowShare(s.index-1) < returnShare || idleTime >= countDecayTime):
		s.index--
	}
	switch {
	case s.overlapShare < minOverlapShare || idleTime >= idleDuration:
		s.period = 0
	case hasBulkLoad:
		s.period = scale(target, periodShares[len(periodShares)-1])
	default:
		s.period = scale(target, periodShares[s.index])
	}
	return s.period
}

func (s *periodSelector) isShortest() bool { return s.index == len(periodShares)-1 }

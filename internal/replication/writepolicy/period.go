package writepolicy

import "time"

// periodShares are the periods of a cycle as shares of the target, longest first. They are few, so that nodes with similar
// loads have the same period, and have small ratios, so that different ones share starts. None gives whole milliseconds, with which the kernel's tick would sample one phase of the cycle.
var periodShares = [...]float64{0.492, 0.328, 0.246}

const (
	// A period and commitTimeFactor times the median commit time, which stand for the tail, must fit into cycleShare of the target.
	commitTimeFactor = 2
	cycleShare       = 0.85
	// commitTimeStep is the relative change of the median by one write.
	commitTimeStep = 1.0 / 512
	minCommitTime  = 100 * time.Microsecond

	// Writes wait for a cycle only while minOverlapShare of about the last overlapWriteCount were concurrent with another.
	minOverlapShare   = 0.2
	overlapWriteCount = 32
	// idleDuration without a write ends the cycle.
	idleDuration = 200 * time.Millisecond
	// bulkLoadDuration is how long the period stays short after a bulk write has waited.
	bulkLoadDuration = time.Second
)

// periodSelector chooses the period of a node's cycle.
type periodSelector struct {
	// commitTime estimates the median time from a write's proposal to its reply.
	commitTime   time.Duration
	overlapShare float64
}

// observeWrite takes a write that finished elapsed after the previous one.
func (s *periodSelector) observeWrite(elapsed, latency, commitTime time.Duration) {
	if commitTime > s.commitTime {
		s.commitTime = max(scale(s.commitTime, 1+commitTimeStep), minCommitTime)
	} else {
		s.commitTime = scale(s.commitTime, 1-commitTimeStep)
	}
	s.overlapShare -= s.overlapShare / overlapWriteCount
	if elapsed >= idleDuration {
		s.overlapShare = 0
	} else if latency > elapsed {
		s.overlapShare += 1.0 / overlapWriteCount
	}
}

// selectPeriod returns 0 if writes are too rare to share a cycle, or come from one caller who waits for each.
func (s *periodSelector) selectPeriod(target, idleTime time.Duration, hasBulkLoad bool) time.Duration {
	if s.overlapShare < minOverlapShare || idleTime >= idleDuration {
		return 0
	}
	// No period meets a target that the network or the disk alone exceeds, and a short one would only add syncs.
	if s.commitTime >= target && !hasBulkLoad {
		return scale(target, periodShares[0])
	}
	var period time.Duration
	for _, share := range periodShares {
		period = scale(target, share)
		if !hasBulkLoad && period+commitTimeFactor*s.commitTime <= scale(target, cycleShare) {
			break
		}
	}
	return period
}

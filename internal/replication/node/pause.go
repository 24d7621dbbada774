package node

import (
	"iter"
	"time"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// maxPauseTimeout bounds the timeout that a controller asks for.
	maxPauseTimeout = 2 * time.Second
	// Pauses may take 1/pauseShareDivisor of a node's time, after a burst of maxPauseBurst. Those of shared cuts, which
	// never stop, cost sharedPauseFactor times as much and leave half of the burst to the others.
	pauseShareDivisor = 100
	sharedPauseFactor = 5
	maxPauseBurst     = 2 * time.Second
	// maxPauseCost keeps a suspension of the process within a pause from preventing cuts for hours.
	maxPauseCost = 500 * time.Millisecond
	// maxOwnCutDelay bounds the wait of a cut that is not shared, whose client has a timeout. Pauses of up to 50 ms never reach it.
	maxOwnCutDelay = 5 * time.Second
)

// writePause stops the proposals of a node's leaders while the controller makes a cut.
type writePause struct {
	// id is 0 between pauses.
	id        uint64
	isShared  bool
	startTime time.Time
	// unchargedDuration is the part of the pause that does not count against the budget.
	unchargedDuration time.Duration
	timer             *time.Timer
	replicas          []*replica
	budget            pauseBudget
}

// pauseBudget is a token bucket of paused time. The zero value is full.
type pauseBudget struct {
	// fullTime is when the bucket is full again.
	fullTime time.Time
}

func (b *pauseBudget) charge(now time.Time, cost time.Duration) {
	if b.fullTime.Before(now) {
		b.fullTime = now
	}
	b.fullTime = now.Add(min(b.fullTime.Sub(now)+cost*pauseShareDivisor, maxPauseBurst*pauseShareDivisor+maxOwnCutDelay))
}

// getDelay returns the time until the budget admits a pause.
func (b *pauseBudget) getDelay(now time.Time, isShared bool) time.Duration {
	if b.fullTime.Before(now) {
		return 0
	}
	refillDuration := maxPauseBurst * pauseShareDivisor
	if isShared {
		refillDuration /= 2
	}
	return max(b.fullTime.Sub(now)-refillDuration, 0)
}

// listDataReplicas yields the running replicas of data partitions that overlap positions.
func (l *loop) listDataReplicas(positions *position.Set) iter.Seq[*replica] {
	return func(yield func(*replica) bool) {
		for r := range l.replicas.running {
			if r.group.PartitionID() != pb.SystemPartitionID && positions.Overlaps(r.group.Span().Interval) && !yield(r) {
				return
			}
		}
	}
}

// startPause pauses the replicas that lead positions now. One that comes to lead later, as the right side
// of a split does, is not paused and logs no cut, so the controller repeats the attempt.
func (l *loop) startPause(step *pb.CutStep, positions *position.Set) {
	pause := &l.pause
	l.endPause(pause.id, false)
	pause.id, pause.isShared, pause.startTime = step.PauseId, step.IsShared, time.Now()
	pause.unchargedDuration = time.Duration(step.UnchargedPauseUs) * time.Microsecond
	for r := range l.listDataReplicas(positions) {
		if r.group.PauseProposals() {
			pause.replicas = append(pause.replicas, r)
		}
	}
	timeout := time.Duration(l.config.Hooks.GetSize(testhook.CutPauseTimeoutMs, int64(step.PauseTimeoutMs))) * time.Millisecond
	pause.timer = time.AfterFunc(min(timeout, maxPauseTimeout), func() {
		l.executor.post(func(l *loop) {
			if l.pause.id == step.PauseId {
				l.metrics.pauseTimeouts.Inc()
				l.endPause(step.PauseId, false)
			}
		})
	})
}

// endPause does nothing if the pause has already ended. It returns the intervals of the cut's entries, and the length of the pause.
func (l *loop) endPause(pauseID uint64, logsCut bool) (logged []position.Interval, duration time.Duration) {
	pause := &l.pause
	if pause.id == 0 || pause.id != pauseID {
		return nil, 0
	}
	pause.timer.Stop()
	for _, r := range pause.replicas {
		if !r.isRunning() {
			continue
		}
		if logsCut && r.group.ProposeCut(pauseID) {
			logged = append(logged, r.group.Span().Interval)
		}
		r.group.ResumeProposals()
		l.runEffects(r)
	}
	duration = time.Since(pause.startTime)
	l.metrics.pauseSeconds.Observe(duration.Seconds())
	cost := max(duration-pause.unchargedDuration, 0)
	if pause.isShared {
		cost *= sharedPauseFactor
	}
	pause.budget.charge(time.Now(), min(cost, time.Duration(l.config.Hooks.GetSize(testhook.CutPauseCostMs, maxPauseCost.Milliseconds()))*time.Millisecond))
	pause.id, pause.replicas = 0, nil
	return logged, duration
}

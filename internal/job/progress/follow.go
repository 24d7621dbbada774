package progress

import (
	"cmp"
	"fmt"
	"io"
	"time"
)

const (
	lagLogInterval = time.Second
	// stallTimeout is how long a job that is behind may read nothing new before it counts as stalled.
	stallTimeout = 15 * time.Second
)

// StartFollowing measures a job that applies changes in rounds of the size total. The job has every write
// that was acknowledged before syncTime. The lag is the time since then, so it grows whatever the job waits for.
// Up to maxCurrentLag, which must exceed the interval of the rounds, the job counts as complete. describe ends each line of output.
func StartFollowing(output io.Writer, total float64, syncTime time.Time, maxCurrentLag time.Duration, describe func() string) *Meter {
	meter := &Meter{total: cmp.Or(total, 1), syncTime: syncTime, maxCurrentLag: maxCurrentLag, advanceTime: time.Now()}
	meter.start(output, func(output io.Writer) {
		for isRunning := true; isRunning; isRunning = meter.wait(lagLogInterval) {
			lag, _ := meter.getLag()
			fmt.Fprintf(output, "follow: lag %.2f s, %s\n", lag.Seconds(), describe())
		}
	})
	return meter
}

// FinishRound records that a following job has every write that was acknowledged before startTime.
func (m *Meter) FinishRound(startTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.syncTime, m.fraction, m.advanceTime = startTime, 0, time.Now()
}

func (m *Meter) isStalled() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.syncTime.IsZero() && m.getLagLocked() > m.maxCurrentLag && time.Since(m.advanceTime) > stallTimeout
}

func (m *Meter) getLag() (lag time.Duration, isFollowing bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getLagLocked(), !m.syncTime.IsZero()
}

// getLagLocked also consults the wall clock, since the monotonic one stops while the machine sleeps.
func (m *Meter) getLagLocked() time.Duration {
	return max(time.Since(m.syncTime), time.Since(m.syncTime.Round(0)), 0)
}

func (m *Meter) getRoundProgressLocked() float64 {
	if m.getLagLocked() <= m.maxCurrentLag {
		return 1
	}
	return min(m.fraction, maxUnfinishedProgress)
}

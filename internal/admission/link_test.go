package admission

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// modelLink is a FIFO queue that bulk data and the probes of two peers share.
type modelLink struct {
	t         *testing.T
	scheduler *Scheduler
	random    *rand.Rand
	capacity  float64
	// getNoise returns a delay of a probe that no queue on the link causes.
	getNoise func(peerIndex int) time.Duration
	// pageGap is the sender's idle time after each MiB.
	pageGap   time.Duration
	isInbound bool
	// pausedShare is the share of the time for which the sender does not run, in pauses of 3 ms on average.
	pausedShare float64

	emptyTime   time.Time
	probeCount  int
	answerTimes [2]time.Time
	answers     sync.WaitGroup
}

func runWithLink(t *testing.T, capacity float64, test func(*testing.T, *modelLink)) {
	synctest.Test(t, func(t *testing.T) {
		link := &modelLink{
			t: t, scheduler: newTestScheduler(t, Config{}), random: rand.New(rand.NewPCG(1, 2)), capacity: capacity,
			getNoise: func(int) time.Duration { return 0 },
		}
		link.scheduler.SetProber(link.sendProbe)
		defer link.answers.Wait()
		test(t, link)
	})
}

func (l *modelLink) getQueueDelay() time.Duration { return max(time.Until(l.emptyTime), 0) }

func (l *modelLink) sendProbe() {
	for range l.answerTimes {
		l.probeCount++
		if peerIndex := l.probeCount % len(l.answerTimes); time.Now().After(l.answerTimes[peerIndex]) {
			delay := l.getQueueDelay() + l.getNoise(peerIndex)
			l.answerTimes[peerIndex] = time.Now().Add(delay)
			l.answers.Go(func() {
				time.Sleep(delay)
				l.scheduler.ObserveProbe(delay)
			})
			return
		}
	}
}

// run transfers data for duration, and returns the used share of the capacity and the 99th percentile
// of the queue's delay after a step.
func (l *modelLink) run(duration time.Duration) (utilization float64, delayP99 time.Duration) {
	const maxQueueDelay = 50 * time.Millisecond
	var delays []time.Duration
	sentSize := 0
	for start := time.Now(); time.Since(start) < duration; {
		size := l.scheduler.GetSendStepSize()
		if l.isInbound {
			l.scheduler.PaceReceive(size)
		} else {
			require.NoError(l.t, l.scheduler.WaitToSend(l.t.Context(), ClassPage, size))
		}
		l.emptyTime = time.Now().Add(l.getQueueDelay() + time.Duration(float64(size)/l.capacity*float64(time.Second)))
		delays, sentSize = append(delays, l.getQueueDelay()), sentSize+size
		time.Sleep(l.getQueueDelay() - maxQueueDelay)
		if l.pausedShare > 0 && l.random.Float64() < l.pausedShare*stepDuration.Seconds()/0.003 {
			time.Sleep(time.Duration(l.random.ExpFloat64() * 3e6))
		}
		if sentSize%(1<<20) < size {
			time.Sleep(l.pageGap)
		}
	}
	slices.Sort(delays)
	utilization, delayP99 = float64(sentSize)/duration.Seconds()/l.capacity, delays[len(delays)*99/100]
	l.t.Logf("capacity %g B/s for %v: utilization %.2f, delay p99 %v", l.capacity, duration, utilization, delayP99)
	return utilization, delayP99
}

func (l *modelLink) requireSteadyState(minUtilization float64, maxDelay time.Duration) {
	utilization, delayP99 := l.run(30 * time.Second)
	require.Greater(l.t, utilization, minUtilization)
	require.Less(l.t, delayP99, maxDelay)
}

func TestLimitFindsLinkCapacityWithoutALongQueue(t *testing.T) {
	for _, capacity := range []float64{12e6, 40e6, 120e6, 1200e6} {
		runWithLink(t, capacity, func(t *testing.T, link *modelLink) {
			_, delayP99 := link.run(4 * time.Second)
			require.Less(t, delayP99, 12*time.Millisecond)
			link.requireSteadyState(0.9, 4*time.Millisecond)
		})
	}
}

func TestLimitAppliesToInboundData(t *testing.T) {
	runWithLink(t, 120e6, func(_ *testing.T, link *modelLink) {
		link.isInbound = true
		link.run(4 * time.Second)
		link.requireSteadyState(0.9, 4*time.Millisecond)
	})
}

func TestLimitFollowsChangesOfCapacity(t *testing.T) {
	runWithLink(t, 0, func(_ *testing.T, link *modelLink) {
		for _, link.capacity = range []float64{500e6, 12e6, 500e6} {
			link.run(8 * time.Second)
			link.requireSteadyState(0.9, 4*time.Millisecond)
		}
	})
}

func TestLimitFallsBelowItsInitialValueOnASlowLink(t *testing.T) {
	runWithLink(t, 2.5e6, func(_ *testing.T, link *modelLink) {
		link.run(10 * time.Second)
		link.requireSteadyState(0.8, 15*time.Millisecond)
	})
}

func TestDelaysWithoutAQueueLeaveMostOfTheLink(t *testing.T) {
	for name, getNoise := range map[string]func(random *rand.Rand, peerIndex int) time.Duration{
		"uniform":     func(random *rand.Rand, _ int) time.Duration { return time.Duration(random.Float64() * 6e6) },
		"exponential": func(random *rand.Rand, _ int) time.Duration { return time.Duration(random.ExpFloat64() * 3e6) },
		"one congested peer": func(_ *rand.Rand, peerIndex int) time.Duration {
			return time.Duration(peerIndex) * 40 * time.Millisecond
		},
		"slow for 60 ms of every 700": func(*rand.Rand, int) time.Duration {
			if time.Now().UnixMilli()%700 < 60 {
				return 5 * time.Millisecond
			}
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLink(t, 120e6, func(_ *testing.T, link *modelLink) {
				link.getNoise = func(peerIndex int) time.Duration { return getNoise(link.random, peerIndex) }
				link.run(10 * time.Second)
				link.requireSteadyState(0.8, 10*time.Millisecond)
			})
		})
	}
}

func TestContendedHostStillUsesMostOfTheLink(t *testing.T) {
	runWithLink(t, 120e6, func(_ *testing.T, link *modelLink) {
		meanDelay := 1e6
		link.pausedShare = 0.4
		link.getNoise = func(int) time.Duration {
			if link.random.IntN(25) == 0 {
				meanDelay = []float64{0.5e6, 1e6, 2e6, 8e6}[link.random.IntN(4)]
			}
			return time.Duration(link.random.ExpFloat64() * meanDelay)
		}
		link.run(5 * time.Second)
		link.requireSteadyState(0.7, 15*time.Millisecond)
	})
}

func TestSuddenNoiseDoesNotCollapseTheLimit(t *testing.T) {
	runWithLink(t, 120e6, func(t *testing.T, link *modelLink) {
		link.run(5 * time.Second)
		link.getNoise = func(int) time.Duration { return time.Duration(link.random.ExpFloat64() * 4e6) }
		utilization, _ := link.run(3 * time.Second)
		require.Greater(t, utilization, 0.5)
	})
}

func TestLastingDelayThatDrainingDoesNotRemoveLeavesAShare(t *testing.T) {
	runWithLink(t, 120e6, func(_ *testing.T, link *modelLink) {
		link.run(5 * time.Second)
		link.getNoise = func(int) time.Duration { return 30 * time.Millisecond }
		link.requireSteadyState(0.5, 30*time.Millisecond)
	})
}

func TestIntermittentPagesDoNotRaiseTheLimitBeyondTheLink(t *testing.T) {
	runWithLink(t, 120e6, func(_ *testing.T, link *modelLink) {
		link.pageGap = 30 * time.Millisecond
		link.requireSteadyState(0.1, 4*time.Millisecond)
	})
}

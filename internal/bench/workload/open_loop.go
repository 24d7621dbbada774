package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxInFlight bounds the open-loop writes of one writer, and separately its reads.
	maxInFlight = 8192
	// minUnsentDelay separates a backlog from the operations that became due as the phase ended.
	minUnsentDelay = 10 * time.Millisecond
	// A schedule starts its operations one after another, so one late start delays all that follow. Each
	// schedule sleeps on a thread of its own.
	ratePerSchedule, maxScheduleCount = 1500, 16
)

// RunOpenLoop starts operate at Poisson arrival times until stop ends, and waits for every call. It
// returns how long each operation had been due that it could not start by then.
func RunOpenLoop(stop context.Context, rate float64, operate func(scheduled time.Time)) Histogram {
	// A sum of independent Poisson processes is one.
	scheduleCount := min(math.Ceil(rate/ratePerSchedule), maxScheduleCount)
	addProcessors(int(scheduleCount))
	defer addProcessors(-int(scheduleCount))
	loop := &openLoop{stop: stop, scheduleRate: rate / scheduleCount, operate: operate, slots: semaphore.NewWeighted(maxInFlight)}
	for range int(scheduleCount) {
		loop.startAfter(time.Now())
	}
	loop.group.Wait()
	return loop.unsent
}

var processorMutex sync.Mutex

// addProcessors changes GOMAXPROCS by count. A schedule holds a processor while it sleeps in a system call. With
// as many schedules as processors, none would be free to poll the network for the replies.
func addProcessors(count int) {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
}

type openLoop struct {
	stop         context.Context
	scheduleRate float64
	operate      func(scheduled time.Time)
	slots        *semaphore.Weighted
	group        sync.WaitGroup

	mutex  sync.Mutex
	unsent Histogram
}

func (l *openLoop) drawGap() time.Duration {
	return time.Duration(rand.ExpFloat64() / l.scheduleRate * float64(time.Second))
}

// startAfter continues the schedule whose last operation was due at previous. The goroutine that has slept runs the
// operation itself, and a new one waits for the next. The reverse would add the wakeup of a second thread to each latency.
func (l *openLoop) startAfter(previous time.Time) {
	l.group.Go(func() {
		scheduled := previous.Add(l.drawGap())
		if !sleepUntil(l.stop, scheduled) || l.slots.Acquire(l.stop, 1) != nil {
			l.recordUnsent(scheduled)
			return
		}
		defer l.slots.Release(1)
		l.startAfter(scheduled)
		l.operate(scheduled)
	})
}

func (l *openLoop) recordUnsent(scheduled time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for now := time.Now(); now.Sub(scheduled) > minUnsentDelay; scheduled = scheduled.Add(l.drawGap()) {
		l.unsent.Record(now.Sub(scheduled))
	}
}

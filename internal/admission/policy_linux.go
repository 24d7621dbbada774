package admission

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// policy selects, for comparison, how slices give way to foreground work: "" yields to the kernel
// and the network poller, "poll" only to the poller, "none" to nothing, "thread" runs them on a
// SCHED_IDLE thread, and "feedback" sleeps between them for a share that follows write latency.
var policy = os.Getenv("TELWICK_BACKGROUND_POLICY")

// idleThread runs functions on one thread that has the core only when no other wants it.
type idleThread struct {
	tasks chan func()
	done  chan struct{}
}

func startIdleThread() *idleThread {
	t := &idleThread{tasks: make(chan func()), done: make(chan struct{})}
	go func() {
		runtime.LockOSThread()
		if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
			panic(err)
		}
		for task := range t.tasks {
			task()
			t.done <- struct{}{}
		}
	}()
	return t
}

// dutyCycle is the share of time that slices get under the "feedback" policy.
type dutyCycle struct {
	share              float64
	slowWriteCount     int64
	lastChange, resume time.Time
}

func (d *dutyCycle) pause(busyTime time.Duration, slowWriteCount int64) {
	now := time.Now()
	if now.Sub(d.lastChange) > controlInterval {
		if slowWriteCount > d.slowWriteCount {
			d.share *= 0.9
		} else {
			d.share += 0.01
		}
		d.share, d.slowWriteCount, d.lastChange = min(max(d.share, 0.1), 0.9), slowWriteCount, now
	}
	if d.resume.Before(now.Add(-time.Millisecond)) {
		d.resume = now.Add(-time.Millisecond)
	}
	d.resume = d.resume.Add(time.Duration(float64(busyTime) / d.share))
	time.Sleep(time.Until(d.resume))
}

func (w *worker) runSteps(run func()) {
	if policy != "thread" {
		run()
		return
	}
	if w.thread == nil {
		w.thread = startIdleThread()
	}
	w.thread.tasks <- run
	<-w.thread.done
}

func (w *worker) giveWay(slowWriteCount int64) {
	switch policy {
	case "", "poll":
		w.yielder.yield()
	case "feedback":
		if w.dutyCycle.share == 0 {
			w.dutyCycle.share = 0.5
		}
		w.dutyCycle.pause(w.busyTime, slowWriteCount)
	}
}

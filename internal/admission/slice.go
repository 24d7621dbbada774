package admission

import (
	"context"
	"time"
)

const (
	// maxWaitingSlices exceeds the number of goroutines that can call Run: the memory budget
	// bounds those that serve pages, and each other class has a few.
	maxWaitingSlices = 1 << 16
	// yieldInterval is the background work after which foreground work gets the CPU. A write waits
	// for it, and for the rest of a slice, at each of about five wakeups.
	yieldInterval = 250 * time.Microsecond
	// MinCPUShare is the share of a core that background work keeps under foreground overload, as
	// long as the foreground lets it run at least every 40 ms.
	MinCPUShare = 1.0 / 8
	maxOwedTime = 5 * time.Millisecond
)

// worker is the right to run slices on one core.
type worker struct {
	// yielder is nil unless Config.YieldsToNetwork is set.
	yielder *yielder
	// busyTime is the background work since the last yield.
	busyTime time.Duration
	// owedTime is the work that makes up MinCPUShare of the last yield.
	owedTime time.Duration
}

// Run calls slice, at most about 1 ms of CPU or disk work, at background priority. If it returns an
// error, slice was not called. slice must not call Run, or wait for the network or for other
// background work.
func (s *Scheduler) Run(ctx context.Context, class Class, slice func()) error {
	return s.RunSteps(ctx, class, func() bool {
		slice()
		return false
	})
}

// RunSteps is Run for work whose steps share data in the CPU's caches: it calls step until that
// returns false, and lets foreground work, but no other background work, run between the calls.
// All steps together should take a few milliseconds at most.
func (s *Scheduler) RunSteps(ctx context.Context, class Class, step func() (hasMore bool)) error {
	if err := s.slices.acquire(ctx, uint64(class), 1); err != nil {
		return err
	}
	defer s.slices.release(1)
	w := <-s.workers
	defer func() { s.workers <- w }()
	for hasMore := true; hasMore; {
		start := time.Now()
		hasMore = step()
		elapsed := time.Since(start)
		s.busyTimes[class].Add(int64(elapsed))
		if w.busyTime += elapsed; w.busyTime >= max(w.owedTime, yieldInterval) && w.yielder != nil {
			yieldStart := time.Now()
			w.yielder.yield()
			w.busyTime, w.owedTime = 0, min(time.Since(yieldStart)/(1/MinCPUShare-1), maxOwedTime)
		}
	}
	return nil
}

// Yield waits for the turn of class, and lets foreground work run. It is for background work that
// cannot be divided into calls of Run, and that calls Yield about every yieldInterval instead.
func (s *Scheduler) Yield(ctx context.Context, class Class) error {
	if err := s.slices.acquire(ctx, uint64(class), 1); err != nil {
		return err
	}
	defer s.slices.release(1)
	w := <-s.workers
	if w.yielder != nil {
		w.yielder.yield()
	}
	s.workers <- w
	return nil
}

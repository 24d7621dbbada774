// Package admission schedules a node's background work (pages, repair, compaction and replica
// checks) so that it does not delay writes. It bounds the memory of pages, runs CPU and disk work
// in short slices, and paces bulk sends by the latency that writes observe.
package admission

import (
	"context"
	"log/slog"
	"time"

	"github.com/telwick/telwick/internal/pb"
)

// Class is a kind of background work. Classes with waiting work share the node equally.
type Class uint8

// The classes of background work.
const (
	ClassPage Class = iota
	ClassRepair
	ClassCompaction
	ClassCheck
)

// DefaultMemoryBudget applies when Config.MemoryBudget is 0.
const DefaultMemoryBudget = 32 << 20

// ErrClosed is returned by calls that wait when or after the scheduler closes. It is retryable.
var ErrClosed = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node is shutting down")

// Config configures a Scheduler. The zero value is valid.
type Config struct {
	// MemoryBudget bounds the bytes of pages that are being built or sent.
	MemoryBudget int64
	Logger       *slog.Logger
}

// Scheduler admits all background work of one node. It is safe for concurrent use.
type Scheduler struct {
	memory *fairSemaphore
	slices *fairSemaphore
	pacer  *pacer
}

// New returns a scheduler, which the caller must close.
func New(config Config) *Scheduler {
	if config.MemoryBudget <= 0 {
		config.MemoryBudget = DefaultMemoryBudget
	}
	return &Scheduler{
		memory: newFairSemaphore(config.MemoryBudget, maxWaitingPages),
		slices: newFairSemaphore(1, maxWaitingSlices),
		pacer:  newPacer(),
	}
}

// Close fails all waiting and later calls with ErrClosed.
func (s *Scheduler) Close() {
	s.memory.close()
	s.slices.close()
}

// maxWaitingSlices exceeds the number of goroutines that can call Run: the memory budget bounds
// those that build pages, and each other class has a few.
const maxWaitingSlices = 1 << 16

// Run calls slice, about 1 ms of CPU or disk work, at background priority and waits for it. If it
// returns an error, slice was not called. slice may run on another goroutine. It must not call
// Run, or wait for the network or for other background work.
func (s *Scheduler) Run(ctx context.Context, class Class, slice func()) error {
	if err := s.slices.acquire(ctx, uint64(class), 1); err != nil {
		return err
	}
	defer s.slices.release(1)
	slice()
	return nil
}

// WaitToSend waits until the node may send size bytes of bulk data.
func (s *Scheduler) WaitToSend(ctx context.Context, _ Class, size int) error {
	return s.pacer.wait(ctx, size)
}

// ObserveForeground reports the latency of one write.
func (s *Scheduler) ObserveForeground(latency time.Duration) {
	s.pacer.observe(latency)
}

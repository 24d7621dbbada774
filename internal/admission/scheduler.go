// Package admission schedules a node's background work (pages, repair, compaction and replica
// checks) so that it does not delay writes. It bounds the memory of pages, runs CPU and disk work
// in short slices between which all foreground work runs, and sends bulk data through a window
// that keeps the queue of the link short.
package admission

import (
	"cmp"
	"log/slog"
	"runtime"
	"sync/atomic"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Class is a kind of background work. Classes with waiting work share the CPU by time.
type Class uint8

// The classes of background work.
const (
	ClassPage Class = iota
	ClassRepair
	ClassCompaction
	ClassCheck
	// ClassListing is a small page for which a user waits.
	ClassListing
	classCount
)

func (c Class) String() string {
	return [classCount]string{"page", "repair", "compaction", "check", "listing"}[c]
}

// DefaultMemoryBudget applies when Config.MemoryBudget is 0.
const DefaultMemoryBudget = 32 << 20

// ListingMemoryDivisor divides a memory budget of pages into the further budget of listings.
const ListingMemoryDivisor = 4

// extraPageSlotCount pages beyond one for each worker are in progress, so that the disk and the link have work too.
const extraPageSlotCount = 3

// ErrClosed is returned by calls that wait when or after the scheduler closes. It is retryable.
var ErrClosed = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node is shutting down")

// Config configures a Scheduler. The zero value is valid.
type Config struct {
	// MemoryBudget bounds the bytes of pages that are being built or sent.
	MemoryBudget int64
	// WorkerCount is the number of slices that run at a time. It defaults to all processors but one.
	WorkerCount int
	// YieldsToNetwork makes the runtime poll its sockets between slices, through a descriptor of
	// the operating system. Set it on a real network, and not in a simulation.
	YieldsToNetwork bool
	// OwnsRuntime lets AdjustProcessors change GOMAXPROCS. The process must run nothing but this node.
	OwnsRuntime bool
	Logger      *slog.Logger
}

// Scheduler admits all background work of one node. It is safe for concurrent use.
type Scheduler struct {
	memory, pageSlots *fairSemaphore
	listingMemory     *fairSemaphore
	listingTime       *foregroundBudget
	runQueue          runQueue
	backlogSource     atomic.Pointer[func() Backlog]
	hasLateRewrites   atomic.Bool
	// hasReservedCore means that the workers leave a core to foreground work.
	hasReservedCore bool
	// yielder and timeSlicer are nil unless Config.YieldsToNetwork is set.
	yielder    *yielder
	timeSlicer *timeSlicer
	// processors is nil unless Config.OwnsRuntime is set and there are several.
	processors *processorSwitch
	link       *link
}

// New returns a scheduler, which the caller must close.
func New(config Config) *Scheduler {
	coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	workerCount := cmp.Or(config.WorkerCount, max(coreCount-1, 1))
	s := &Scheduler{
		memory:        newFairSemaphore(cmp.Or(config.MemoryBudget, DefaultMemoryBudget)),
		listingMemory: newFairSemaphore(cmp.Or(config.MemoryBudget, DefaultMemoryBudget) / ListingMemoryDivisor),
		listingTime:   newForegroundBudget(),
		pageSlots:     newFairSemaphore(int64(workerCount + extraPageSlotCount)),
		link:          newLink(config),
		// A fixed count does not depend on the machine, so that a simulation replays.
		hasReservedCore: config.WorkerCount > 0 || coreCount > 1,
	}
	s.runQueue.freeWorkerCount, s.runQueue.getBacklog = workerCount, s.GetBacklog
	if count := runtime.GOMAXPROCS(0); config.OwnsRuntime && count > 1 {
		s.processors = &processorSwitch{initialCount: count}
	}
	if config.YieldsToNetwork {
		var err error
		s.yielder, err = newYielder()
		if err == nil {
			s.timeSlicer = &timeSlicer{yield: s.yielder.yield, isExclusive: workerCount == 1, processors: s.processors}
		} else {
			cmp.Or(config.Logger, slog.Default()).Warn("background work cannot yield to the network, and may delay writes", "error", err)
		}
	}
	return s
}

// Close fails all waiting and later calls with ErrClosed.
func (s *Scheduler) Close() {
	s.memory.close()
	s.pageSlots.close()
	s.listingMemory.close()
	s.runQueue.close()
	s.link.close()
	if s.processors != nil {
		s.processors.close()
	}
	if s.yielder != nil {
		s.yielder.close()
	}
}

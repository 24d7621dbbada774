package deltastore

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// serialScheduler is a pebble.CompactionScheduler that runs one compaction at a time, and none before
// open. A pebble.Open that fails closes the file cache under a running compaction, which then panics,
// and leaks the goroutine of Pebble's own scheduler.
type serialScheduler struct {
	db pebble.DBForCompaction
	// offers counts the calls into db that are in progress.
	offers sync.WaitGroup

	mutex             sync.Mutex
	isOpen, isGranted bool
	// hasRefused is true if TrySchedule has refused since the last offer began.
	hasRefused bool
}

func (s *serialScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

// open grants compactions until ctx ends. The result ends after the last grant: Pebble panics if it
// is granted a manual compaction whose context has ended while it waited.
func (s *serialScheduler) open(ctx context.Context) context.Context {
	s.mutex.Lock()
	s.isOpen, s.isGranted = true, true
	s.mutex.Unlock()
	s.Done()
	compactionCtx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() {
		s.Unregister()
		cancel()
	})
	return compactionCtx
}

func (s *serialScheduler) Unregister() {
	s.mutex.Lock()
	s.isOpen = false
	s.mutex.Unlock()
	s.offers.Wait()
}

func (s *serialScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isOpen || s.isGranted {
		s.hasRefused = true
		return false, nil
	}
	s.isGranted = true
	return true, s
}

// Done passes the grant to a waiting compaction, or frees it.
func (s *serialScheduler) Done() {
	for isFirst := true; s.beginOffer(isFirst); isFirst = false {
		isWaiting, _ := s.db.GetWaitingCompaction()
		isAccepted := isWaiting && s.db.Schedule(s)
		s.offers.Done()
		if isAccepted {
			return
		}
	}
}

// beginOffer frees the grant and reports false, unless a compaction may be waiting for it.
func (s *serialScheduler) beginOffer(isFirst bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isGranted = s.isOpen && (isFirst || s.hasRefused)
	s.hasRefused = false
	if s.isGranted {
		s.offers.Add(1)
	}
	return s.isGranted
}

func (*serialScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*serialScheduler) Started()                                          {}
func (*serialScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*serialScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}

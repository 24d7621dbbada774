package jobrecord

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/position"
)

const (
	maxConcurrentReleases = 64
	releaseRetryDelay     = time.Second
)

// LockReleaser ends the lock of a finished copy wherever interval still has it in generation.
type LockReleaser func(ctx context.Context, interval position.Interval, generation uint64) error

// pendingRelease is the lock of a finished segment.
type pendingRelease struct {
	key          string
	segmentIndex uint32
	interval     position.Interval
	generation   uint64
}

// runReleases releases the locks of finished copies, whatever has become of their processes. A release that waits
// for an unavailable partition holds up no other.
func (s *Store) runReleases(ctx context.Context) error {
	var releases errgroup.Group
	defer releases.Wait() //nolint:errcheck // No release returns an error.
	releases.SetLimit(maxConcurrentReleases)
	var running sync.Map
	for {
		select {
		case <-s.releaseSignal:
		case <-ctx.Done():
			return ctx.Err()
		}
		var pending []pendingRelease
		if err := s.commit(ctx, func() { pending = s.listPendingReleases() }); err != nil {
			return err
		}
		for _, release := range pending {
			if _, isRunning := running.LoadOrStore(release, true); isRunning {
				continue
			}
			releases.Go(func() error {
				isReleased := s.tryRelease(ctx, release)
				running.Delete(release)
				if !isReleased {
					s.releaseSignal.Notify()
				}
				return nil
			})
		}
	}
}

// tryRelease drops its error, because `cluster status` shows both the lock and the unavailable partition.
func (s *Store) tryRelease(ctx context.Context, release pendingRelease) (isReleased bool) {
	if s.config.ReleaseLock(ctx, release.interval, release.generation) != nil {
		_ = wakeup.Sleep(ctx, releaseRetryDelay) // runReleases checks the context.
		return false
	}
	return s.commit(ctx, func() { s.markReleased(release) }) == nil
}

func (s *Store) listPendingReleases() (pending []pendingRelease) {
	for _, key := range slices.Sorted(maps.Keys(s.records)) {
		record := s.records[key]
		for _, index := range slices.Sorted(maps.Keys(record.Segments)) {
			if segment := record.Segments[index]; needsRelease(segment) {
				interval := position.Segment(uint64(index), uint64(record.Identity.SegmentCount))
				pending = append(pending, pendingRelease{key, index, interval, segment.State.LockGeneration})
			}
		}
	}
	return pending
}

func (s *Store) markReleased(release pendingRelease) {
	record := proto.CloneOf(s.records[release.key])
	if segment := record.GetSegments()[release.segmentIndex]; segment.GetState().GetLockGeneration() == release.generation {
		segment.IsLockReleased = true
		s.records[release.key], s.changedKeys[release.key] = record, true
	}
}

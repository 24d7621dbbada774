package controller

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// updateJobPass sends update for a job of two segments whose pass lasts a minute.
func updateJobPass(t *testing.T, c *Controller, update *pb.JobPassUpdate) error {
	update.SegmentCount, update.LifetimeMs = 2, time.Minute.Milliseconds()
	_, err := c.UpdateJobPass(t.Context(), update)
	return err
}

func TestReservedDeletionsLastUntilThePassEndsOrExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		c, _ := startController(t, store)
		var runIDs [2]uint64
		reserveCount := func(index uint32, count int64) error {
			return updateJobPass(t, c, &pb.JobPassUpdate{SegmentIndex: index, RunId: runIDs[index], DeletionCount: count, DeletionLimit: 100})
		}
		finishRun := func(index uint32, count int64) {
			for range 2 {
				require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{SegmentIndex: index, RunId: runIDs[index], DeletionCount: count, IsFinished: true}))
			}
			runIDs[index]++
		}
		requireAvailable := func(index uint32, count int64) {
			t.Helper()
			require.ErrorContains(t, reserveCount(index, count+1), "exceed its limit")
			require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{SegmentIndex: index, RunId: runIDs[index], DeletionCount: count, DeletionLimit: 100, IsDryRun: true}))
		}
		for _, count := range []int64{90, 90, 20} { // A repeated and a delayed request.
			require.NoError(t, reserveCount(0, count))
		}
		c, _ = startController(t, store)
		requireAvailable(1, 10)
		finishRun(0, 80)
		requireAvailable(1, 20)
		requireAvailable(0, 20)

		require.NoError(t, reserveCount(1, 15))
		require.NoError(t, reserveCount(0, 5))
		finishRun(1, 15)
		requireAvailable(1, 95)
		time.Sleep(time.Minute)
		requireAvailable(1, 100)
	})
}

func TestFirstDefaultLimitAppliesToEverySegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startController(t, newStore(t))
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{DeletionCount: 1000, DeletionLimit: 2000, IsDefaultLimit: true}))
		require.Error(t, updateJobPass(t, c, &pb.JobPassUpdate{SegmentIndex: 1, DeletionCount: 1001, DeletionLimit: 3000, IsDefaultLimit: true}))
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{SegmentIndex: 1, DeletionCount: 1000, DeletionLimit: 1900, IsDefaultLimit: true}))
	})
}

func TestJobPassesAreValidatedAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startController(t, newStore(t))
		for _, update := range []*pb.JobPassUpdate{{SegmentIndex: 2}, {DeletionCount: -1}, {SentDeletionCount: 1}, {DeletionCount: maxDeletionCount + 1}} {
			require.ErrorContains(t, updateJobPass(t, c, update), "out of range")
		}
		for jobID := range uint64(maxJobPassCount + 10) {
			require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{JobId: jobID}))
		}
		require.Len(t, c.jobPasses, maxJobPassCount)
	})
}

func TestPreviewOfAJobPassStoresNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startController(t, newStore(t))
		_, err := c.PreviewJobPass(t.Context(), &pb.JobPassUpdate{SegmentCount: 2, LifetimeMs: 1000})
		require.NoError(t, err)
		require.Empty(t, c.jobPasses)
	})
}

func TestNewRunIsChargedOnlyForTheSentDeletionsOfAKilledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startController(t, newStore(t))
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{RunId: 1, DeletionCount: 90, SentDeletionCount: 30, DeletionLimit: 100}))
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{RunId: 2, DeletionCount: 60, DeletionLimit: 100}))
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{RunId: 1, DeletionCount: 30, IsFinished: true}))
		require.Error(t, updateJobPass(t, c, &pb.JobPassUpdate{SegmentIndex: 1, DeletionCount: 11, DeletionLimit: 100}))
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{SegmentIndex: 1, DeletionCount: 10, DeletionLimit: 100}))
	})
}

// startControllerAtLevel returns a controller whose stored feature level is level.
func startControllerAtLevel(t *testing.T, level feature.Level) (*Controller, *memoryStore) {
	store := newStore(t)
	levels := &pb.FeatureLevels{Required: uint32(level), Active: uint32(level)}
	store.records[featureLevelsKey] = page.Record{Key: []byte(featureLevelsKey), Value: pb.Marshal(levels)}
	c, _ := startController(t, store)
	return c, store
}

func TestReservedDeletionsOutlastARecoveryOfTheSystemPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store := startControllerAtLevel(t, feature.Level1)
		staleReplica := &memoryStore{records: maps.Clone(store.records), recoveryEpoch: 1}
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{DeletionCount: 90, SentDeletionCount: 90, DeletionLimit: 100}))
		second := &pb.JobPassUpdate{SegmentIndex: 1, DeletionCount: 90, DeletionLimit: 100}
		require.ErrorContains(t, updateJobPass(t, c, second), "exceed its limit")

		for range 2 { // The second controller follows a failover.
			c, _ = startController(t, staleReplica)
			require.ErrorContains(t, updateJobPass(t, c, second), "is unknown")
			require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{SegmentIndex: 1, DeletionLimit: 100}))
			time.Sleep(time.Minute / 2)
		}
		require.NoError(t, updateJobPass(t, c, second))
	})
}

func TestRunKeepsOnlyItsReservationAfterARecoveryOfTheSystemPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store := startControllerAtLevel(t, feature.Level1)
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{RunId: 1, DeletionCount: 50, DeletionLimit: 100}))
		c, _ = startController(t, &memoryStore{records: maps.Clone(store.records), recoveryEpoch: 1})
		require.ErrorContains(t, updateJobPass(t, c, &pb.JobPassUpdate{RunId: 1, DeletionCount: 51, DeletionLimit: 100}), "is unknown")
		require.ErrorContains(t, updateJobPass(t, c, &pb.JobPassUpdate{RunId: 2, DeletionCount: 1, DeletionLimit: 100}), "is unknown")
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{RunId: 1, DeletionCount: 50, SentDeletionCount: 50, DeletionLimit: 100}))
	})
}

func TestLeastRecentlyUpdatedJobPassIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startController(t, newStore(t))
		reserveLimit := func(jobIndex int, segmentIndex uint32, lifetime time.Duration) error {
			time.Sleep(time.Millisecond)
			_, err := c.UpdateJobPass(t.Context(), &pb.JobPassUpdate{
				JobId: uint64(jobIndex), SegmentIndex: segmentIndex, SegmentCount: 2, DeletionCount: 1, DeletionLimit: 1, LifetimeMs: lifetime.Milliseconds(),
			})
			return err
		}
		require.NoError(t, reserveLimit(0, 0, time.Hour)) // This pass is created first and expires first.
		for jobIndex := 1; jobIndex < maxJobPassCount; jobIndex++ {
			require.NoError(t, reserveLimit(jobIndex, 0, 2*time.Hour))
		}
		require.NoError(t, reserveLimit(0, 0, time.Hour))
		require.NoError(t, reserveLimit(maxJobPassCount, 0, 2*time.Hour))
		for _, jobIndex := range []int{0, 2, maxJobPassCount} {
			require.ErrorContains(t, reserveLimit(jobIndex, 1, time.Hour), "exceed its limit")
		}
		require.NoError(t, reserveLimit(1, 1, time.Hour))
	})
}

func TestOnlyTheStartOfSegmentZeroRenewsAPassWithDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startController(t, newStore(t))
		reserveCount := func(index uint32, count int64) error {
			return updateJobPass(t, c, &pb.JobPassUpdate{SegmentIndex: index, DeletionCount: count, DeletionLimit: 100})
		}
		require.NoError(t, reserveCount(1, 10))
		time.Sleep(50 * time.Second)
		require.NoError(t, reserveCount(0, 80))
		time.Sleep(50 * time.Second)
		require.NoError(t, reserveCount(0, 90))
		require.ErrorContains(t, reserveCount(0, 91), "exceed its limit")
		time.Sleep(10 * time.Second)
		require.NoError(t, reserveCount(1, 100))
	})
}

func TestDeletionsOfSegmentZeroRenewAPassThatAnEarlierRunOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startController(t, newStore(t))
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{RunId: 1, DeletionCount: 1, SentDeletionCount: 1, DeletionLimit: 100}))
		time.Sleep(50 * time.Second)
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{RunId: 2, DeletionCount: 90, SentDeletionCount: 90, DeletionLimit: 100}))
		time.Sleep(50 * time.Second)
		second := &pb.JobPassUpdate{SegmentIndex: 1, DeletionCount: 90, DeletionLimit: 100}
		require.ErrorContains(t, updateJobPass(t, c, second), "exceed its limit")
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{RunId: 3, DeletionLimit: 100}))
		time.Sleep(10 * time.Second)
		require.NoError(t, updateJobPass(t, c, second))
	})
}

func TestFurtherJobPassEvictsTheLeastRecentlyUpdated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startController(t, newStore(t))
		for jobID := range uint64(maxJobPassCount + 10) {
			time.Sleep(time.Millisecond)
			require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{DeletionCount: 90, DeletionLimit: 100}))
			time.Sleep(time.Millisecond)
			_, err := c.UpdateJobPass(t.Context(), &pb.JobPassUpdate{JobId: jobID + 1, SegmentCount: 2, LifetimeMs: time.Hour.Milliseconds()})
			require.NoError(t, err)
			require.ErrorContains(t, updateJobPass(t, c, &pb.JobPassUpdate{SegmentIndex: 1, DeletionCount: 11, DeletionLimit: 100}), "exceed its limit")
		}
	})
}

func TestDelayedUpdateOfAFinishedRunDoesNotCountAgainstTheNextJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startController(t, newStore(t))
		for index := range uint32(2) {
			reservation := &pb.JobPassUpdate{SegmentIndex: index, RunId: 1, DeletionCount: 50, SentDeletionCount: 50, DeletionLimit: 100}
			require.NoError(t, updateJobPass(t, c, reservation))
			require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{SegmentIndex: index, RunId: 1, DeletionCount: 50, IsFinished: true}))
			require.NoError(t, updateJobPass(t, c, reservation))
		}
		require.NoError(t, updateJobPass(t, c, &pb.JobPassUpdate{RunId: 2, DeletionCount: 100, DeletionLimit: 100}))
	})
}

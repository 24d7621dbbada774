package jobrecovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
)

// runWithSuspendedHold has stopped a copy that holds the lock, and has suspended the hold of heldKey.
func runWithSuspendedHold(t *testing.T, test func(c *copyFixture, heldKey string)) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		key := c.keys[0]
		c.source.replaceValues([]string{key}, "evidence")
		c.source.addKeyHold(key)
		require.NoError(c, c.runCopy(c.newCopyOptions("", false)))
		c.source.removeHolds()
		c.source.addKeyHold(key)
		options := c.newCopyOptions("", false)
		options.Delete, options.Limiter = false, ratelimit.New(1)
		_, stop := c.startCopy(c.NewJobClient(), options)
		time.Sleep(5 * time.Second)
		stop()
		require.True(c, c.fetchOnlyHold().IsSuspended())
		test(c, key)
		require.Equal(c, "evidence", c.readValues()[key])
	})
}

func (c *recoveryCluster) fetchOnlyHold() hold.Hold {
	page, err := c.Store.CollectHolds(c.Context(), kvclient.HoldQuery{Interval: position.All()}, 2)
	require.NoError(c, err)
	require.Len(c, page.Holds, 1)
	return page.Holds[0]
}

func TestCopyFromAnotherClusterChangesNoHeldKeyAfterAnAbandonedCopy(t *testing.T) {
	runWithSuspendedHold(t, func(c *copyFixture, heldKey string) {
		_, err := copyjob.Unlock(c.Context(), c.Store)
		require.NoError(c, err)
		c.source = recoverytest.Start[recoveryCluster](c.T)
		c.source.replaceValues([]string{heldKey}, "other")
		options := c.newCopyOptions("", false)
		options.Overwrite = true
		require.ErrorAs(c, c.runCopy(options), new(*writejob.HeldError))
	})
}

// Such a successor has the same source and copy ID, and needs only the write role.
func TestSuspensionOfAHoldEndsWithTheGenerationOfItsLock(t *testing.T) {
	runWithSuspendedHold(t, func(c *copyFixture, heldKey string) {
		locks, _, err := c.Store.FetchLocks(c.Context(), position.All())
		require.NoError(c, err)
		successor := kvclient.Writer{Client: c.Store, LockGeneration: locks[0].Generation + 1}
		require.NoError(c, c.Store.ReplaceLocks(c.Context(), locks, func(lock *pb.WriteLock) *pb.WriteLock {
			next := lock.WithInterval(lock.Interval())
			next.Generation = successor.LockGeneration
			return next
		}))
		_, err = successor.Batch(c.Context(), []kvclient.Mutation{{Key: []byte(heldKey), Delete: true}})
		require.ErrorIs(c, err, kvclient.ErrHeld)
	})
}

package replicas

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
)

func TestTwoFailuresJustAfterARepairLeaveEveryPartitionServing(t *testing.T) {
	runWithFiveReplicas(t, 7, func(c cluster) {
		c.ApplySetting("dead-after", "2s")
		time.Sleep(10 * time.Second)
		c.stopNodes(6, 7)
		c.waitForVoters(5, 6, 7)
		c.WaitUntil("the system partition is repaired", func() bool {
			system := c.GetStatusAfter(0).SystemPartition
			return !system.IsUnderReplicated && system.Move == nil
		})
		require.ElementsMatch(t, []uint64{1, 2, 3, 4, 5}, c.GetStatusAfter(2*time.Second).SystemPartition.Replicas)
		c.stopNodes(4, 5)
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
		defer cancel()
		_, err := c.Store.Put(ctx, []byte("key"), nil)
		knownissue.ExpectFailure(t, err)
	})
}

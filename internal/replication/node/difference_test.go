package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/feature"
)

// A wrong record with valid checksums looks like a correct one of another history, so only the check can show it.
func TestFailedCheckRecordsWhenAReplicaMayHaveServedWrongData(t *testing.T) {
	for _, differingID := range []uint64{1, 3} { // Node 1 leads.
		runCluster(t, 3, func(t *testing.T, c *testCluster) {
			key := c.putKeys("key", 10)[0]
			time.Sleep(time.Second)
			cleanTime := time.Now().UnixMilli()
			require.False(t, c.checkPartition().HasDifference)
			require.Empty(t, c.waitForLeader(firstPartitionID).Partition.FailedChecks)
			c.loseKey(differingID, key)
			require.Empty(t, c.getValue(differingID, key))
			wrongReadTime := time.Now().UnixMilli()

			require.True(t, c.checkPartition().HasDifference)
			c.requireKeys([]string{key}, differingID)
			descriptor := c.getReport(differingID, firstPartitionID).Route.Partition
			require.NotZero(t, descriptor.RecoveryEpoch)
			require.Len(t, descriptor.FailedChecks, 1)
			require.InDelta(t, cleanTime, descriptor.FailedChecks[0].CleanTime, 10)
			require.GreaterOrEqual(t, descriptor.FailedChecks[0].Time, wrongReadTime)
		})
	}
}

func TestFailedCheckIsNotRecordedBesideRelease030(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.featureLevel.Store(uint32(feature.Level1))
		key := c.createDifference()
		require.True(t, c.checkPartition().HasDifference)
		c.requireKeys([]string{key}, 3)
		require.Zero(t, c.waitForLeader(firstPartitionID).Partition.RecoveryEpoch)
	})
}

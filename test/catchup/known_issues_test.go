package catchup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/virtualcluster"
)

// runWithRecords gives test three small disks that each hold recordsSize bytes of records.
func runWithRecords(t *testing.T, partitionCount, recordsSize int, test func(*virtualcluster.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := virtualcluster.StartOfSize(t, 3, partitionCount, func(config *server.Config) { config.FS = smallDisk{config.FS} })
		c.ApplySetting("purge-after", "40s")
		for index := range recordsSize / valueSize {
			require.NoError(c, putRandomValue(c, fmt.Sprint("key", index)))
		}
		time.Sleep(time.Minute)
		test(c)
	})
}

func checkReplicationAfter(c *virtualcluster.Cluster, delay time.Duration) error {
	if status := c.GetStatusAfter(delay); status.UnderReplicatedPartitionCount > 0 {
		return fmt.Errorf("%d partitions are under-replicated after %v: %v", status.UnderReplicatedPartitionCount, delay, virtualcluster.ListProblems(status))
	}
	return nil
}

func TestNodeThatMissedOnePutCatchesUpWithoutSpaceForASecondReplica(t *testing.T) {
	runWithRecords(t, 1, diskSize/2, func(c *virtualcluster.Cluster) {
		require.NoError(c, c.Nodes[2].Stop())
		require.NoError(c, putRandomValue(c, "missed"))
		time.Sleep(time.Minute) // The put leaves the log within purge-after.
		c.Nodes[2].Start()
		knownissue.ExpectFailure(t, checkReplicationAfter(c, 3*time.Minute))
	})
}

func TestNodeWithAHalfFullDiskIsRepairedBesideItsQuarantinedData(t *testing.T) {
	runWithRecords(t, 8, diskSize/2, func(c *virtualcluster.Cluster) {
		node := c.Nodes[2]
		require.NoError(c, node.Stop())
		virtualcluster.StateCorruptions["missing log"](c.T, node.Disk)
		node.Start()
		violation := checkReplicationAfter(c, 3*time.Minute)
		if violation != nil {
			require.NotEmpty(c, node.ListQuarantined(c.T))
		}
		knownissue.ExpectFailure(t, violation)
	})
}

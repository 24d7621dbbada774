package node

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func TestDamagedArchiveCostsOnlyASnapshot(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.restartWithLogArchives()
		leaderID, absentID := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()[0]
		c.crashNode(absentID)
		keys := c.putKeys("missed", 10)
		c.writeMebibytes(12) // This exceeds the cache of entries.
		disk := c.nodes[leaderID].disk
		names, err := disk.List("log")
		require.NoError(t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".spare") {
				file, err := disk.OpenReadWrite(disk.PathJoin("log", name), vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte("damage"), 40<<10)
				require.NoError(t, err)
				require.NoError(t, file.Close())
			}
		}

		c.startNode(absentID)
		c.requireKeys(keys, absentID, leaderID)
		require.EqualValues(t, 1, testutil.ToFloat64(c.nodes[absentID].metrics.snapshotsInstalled))
		c.waitUntil("the archive is freed", func() bool { return c.getArchivedSize(leaderID) == 0 })
	})
}

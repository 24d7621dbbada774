package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// Node 3 has lost its store, and so its history. Its log has one delete that the restored cluster has, and one that it lacks.
func TestLostDeletionInALogWithoutAStoreIsReportedAndKept(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		require.NoError(c, c.Admin.SetSetting(c.Context(), "dead-after", "30s"))
		c.PutTraceableValues()
		lostKey, rewrittenKey := virtualcluster.FormatTraceableKey(0), virtualcluster.FormatTraceableKey(1)
		require.NoError(c, c.Store.Delete(c.Context(), rewrittenKey))
		firstDisk, firstMarkers := c.CaptureImage(1)
		secondDisk, secondMarkers := c.CaptureImage(2)
		require.NoError(c, c.Store.Delete(c.Context(), lostKey))
		time.Sleep(2 * time.Second)
		c.StopNodes(1, 2, 3)
		node := c.Nodes[2]
		virtualcluster.StateCorruptions["missing store"](c.T, node.Disk)
		c.Nodes[0].Config.FS, c.Nodes[0].Config.Markers = firstDisk, firstMarkers
		c.Nodes[1].Config.FS, c.Nodes[1].Config.Markers = secondDisk, secondMarkers
		c.StartNodes(1, 2, 3)
		time.Sleep(2 * time.Minute)
		c.WaitForHealthyPartitions()
		_, err := c.Store.Put(c.Context(), rewrittenKey, nil)
		require.NoError(c, err)
		require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", "30s"))
		time.Sleep(time.Minute)

		problems, path := c.ListLostWriteProblems(), node.ListQuarantined(c.T)
		require.Len(c, problems, 1)
		require.Contains(c, problems[0].Message, "0 records and 1 deletions")
		require.Equal(c, []string{path[0] + "/quarantined-lost-deletions.keys"}, virtualcluster.FindFilesWith(c.T, node.Disk, path[0], lostKey))
	})
}

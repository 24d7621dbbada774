package recovery

import (
	"crypto/rand"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

const shortPurgeAfter = time.Minute

// requireErasure deletes the keys of PutTraceableValues, of which node has just quarantined some, and waits for purge-after.
func (c *recoveryCluster) requireErasure(node *virtualcluster.Node, values [][]byte) {
	deadline := time.Now().Add(shortPurgeAfter)
	for index := range values {
		require.NoError(c, c.Store.Delete(c.Context(), virtualcluster.FormatTraceableKey(index)))
	}
	for ; time.Until(deadline) > 0; time.Sleep(time.Second) {
		require.Empty(c, c.ListLostWriteProblems())
	}
	synctest.Wait()
	for _, value := range values {
		require.Empty(c, virtualcluster.FindFilesWith(c.T, node.Disk, "/data", value))
	}
	require.Empty(c, node.ListQuarantined(c.T))
	require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
}

func TestDeletedValueLeavesQuarantinedDataWithinPurgeAfter(t *testing.T) {
	for name, corrupt := range virtualcluster.StateCorruptions {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", shortPurgeAfter.String()))
				require.NoError(c, c.Admin.SetSetting(c.Context(), "dead-after", "10s"))
				node, values := c.Nodes[2], c.PutTraceableValues()
				time.Sleep(2 * time.Second) // Every replica then has the values.
				require.NoError(c, node.Stop())
				corrupt(c.T, node.Disk)
				node.Start()
				c.WaitForReadiness(node, http.StatusOK)
				require.Len(c, node.ListQuarantined(c.T), 1)
				c.requireErasure(node, values)
			})
		})
	}
}

// Without Pebble's files, only their keys tell the system partition's block files from the others.
func TestSystemRecordsOfAStoreWithoutMetadataAreNoLostWrites(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", shortPurgeAfter.String()))
		require.NoError(c, c.Admin.SetSetting(c.Context(), "dead-after", "10s"))
		node, values := c.Nodes[2], c.PutTraceableValues()
		time.Sleep(2 * shortPurgeAfter) // A purge writes the records to block files.
		require.NoError(c, node.Stop())
		require.NoError(c, node.Disk.RemoveAll("/data/v1/store/pebble"))
		node.Start()
		c.WaitForReadiness(node, http.StatusOK)
		c.requireErasure(node, values)
	})
}

// damageTraceableValue flips a bit of the first value in a block file of node 3.
func (c *recoveryCluster) damageTraceableValue() (node *virtualcluster.Node, values [][]byte) {
	require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", shortPurgeAfter.String()))
	node, values = c.Nodes[2], c.PutTraceableValues()
	time.Sleep(2 * shortPurgeAfter) // A purge writes the records to block files.
	synctest.Wait()
	editFilesWith(c.T, node.Disk, blockDirectory, values[0], func(suffix []byte) { suffix[0] ^= 1 })
	return node, values
}

func TestDeletedValueLeavesAPatchedReplicaWithinPurgeAfter(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		node, values := c.damageTraceableValue()
		c.detectDamageByCheck()
		c.WaitUntil("the replica is patched", func() bool { return c.SumMetric("telwick_patches_installed_total") > 0 })
		values[0] = values[0][1:] // The damaged copy has this part too.
		c.requireErasure(node, values)
	})
}

func TestDeletedValueLeavesAQuarantinedReplicaWithinPurgeAfter(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		const quarantineDirectory = "/data/v1/store/set-aside"
		node, values := c.damageTraceableValue()
		// A replica that cannot apply an entry is rebuilt, not patched.
		_, err := c.Store.Commit(c.Context(), []kvclient.Mutation{{Key: virtualcluster.FormatTraceableKey(0), Add: new(int64(1))}})
		require.Error(c, err, "the value is no counter")
		c.WaitUntil("the replica is quarantined", func() bool {
			names, _ := node.Disk.List(quarantineDirectory) // It is absent at first.
			return len(names) > 0
		})
		synctest.Wait()
		require.NotEmpty(c, virtualcluster.FindFilesWith(c.T, node.Disk, quarantineDirectory, []byte(`"quarantined":true`)))
		c.requireErasure(node, values)
		require.Empty(c, virtualcluster.ListNames(c.T, node.Disk, quarantineDirectory, ""))
	})
}

// The cluster answers as it does after a delete of the key and a purge. Only the histories tell the two apart.
func TestQuarantinedDataKeepsTheOnlyCopyOfAWriteInAHealthyCluster(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", "30s"))
		require.NoError(c, c.Admin.SetSetting(c.Context(), "dead-after", "30s"))
		erasedValues := c.PutTraceableValues()
		firstDisk, firstMarkers := c.CaptureImage(1)
		secondDisk, secondMarkers := c.CaptureImage(2)
		node, value := c.Nodes[2], []byte(rand.Text())
		_, err := c.Store.Put(c.Context(), []byte(recoverytest.LostKey), value)
		require.NoError(c, err)
		require.NoError(c, c.Store.Delete(c.Context(), virtualcluster.FormatTraceableKey(0)))
		time.Sleep(2 * time.Second)
		c.StopNodes(1, 2, 3)
		require.NoError(c, node.Disk.Remove("/data/v1/member/identity"))
		c.Nodes[0].Config.FS, c.Nodes[0].Config.Markers = firstDisk, firstMarkers
		c.Nodes[1].Config.FS, c.Nodes[1].Config.Markers = secondDisk, secondMarkers
		c.StartNodes(1, 2, 3)
		time.Sleep(2 * time.Minute)
		c.WaitForHealthyPartitions()
		require.Error(c, c.FindLostWrite())
		path := node.ListQuarantined(c.T)[0]
		require.Equal(c, []string{path + "/quarantined-lost-writes.jsonl"}, virtualcluster.FindFilesWith(c.T, node.Disk, path, value))
		require.Empty(c, virtualcluster.FindFilesWith(c.T, node.Disk, path, erasedValues[1]))
		for range 2 {
			problems := c.ListLostWriteProblems()
			require.Len(c, problems, 1)
			require.NotContains(c, problems[0].Message, unprovenWarning)
			require.Contains(c, problems[0].Message, "1 records and 1 deletions that the cluster lacks in "+path)
			c.RestartNode(3, func(*virtualcluster.Node) {})
			time.Sleep(5 * time.Second)
		}
		require.NoError(c, node.Disk.RemoveAll(path))
		time.Sleep(2 * time.Second)
		require.Empty(c, c.ListLostWriteProblems())
	})
}

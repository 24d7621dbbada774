package server_test

import (
	"crypto/rand"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/health"
)

const shortPurgeAfter = time.Minute

func (c *recoveryCluster) listLostWriteProblems() []health.Problem {
	return slices.DeleteFunc(c.fetchStatus().Problems, func(problem health.Problem) bool { return problem.Kind != health.KindLostWrites })
}

// requireErasure deletes the keys of putTraceableValues, of which node has just quarantined some, and waits for purge-after.
func (c *recoveryCluster) requireErasure(node *testNode, values [][]byte) {
	deadline := time.Now().Add(shortPurgeAfter)
	for index := range values {
		require.NoError(c, c.store.Delete(c.Context(), formatTraceableKey(index)))
	}
	for ; time.Until(deadline) > 0; time.Sleep(time.Second) {
		require.Empty(c, c.listLostWriteProblems())
	}
	synctest.Wait()
	for _, value := range values {
		require.Empty(c, findFilesWith(c.T, node.disk, "/data", value))
	}
	require.Empty(c, node.listQuarantined(c.T))
	require.Equal(c, recordCount, c.countScannedRecords())
}

func TestDeletedValueLeavesQuarantinedDataWithinPurgeAfter(t *testing.T) {
	for name, corrupt := range stateCorruptions {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, 3, func(c *recoveryCluster) {
				require.NoError(c, c.admin.SetSetting(c.Context(), "purge-after", shortPurgeAfter.String()))
				require.NoError(c, c.admin.SetSetting(c.Context(), "dead-after", "10s"))
				node, values := c.nodes[2], c.putTraceableValues()
				time.Sleep(2 * time.Second) // Every replica then has the values.
				require.NoError(c, node.stop())
				corrupt(c.T, node.disk)
				node.start()
				c.waitForReadiness(node, http.StatusOK)
				require.Len(c, node.listQuarantined(c.T), 1)
				c.requireErasure(node, values)
			})
		})
	}
}

// Without Pebble's files, only their keys tell the system partition's block files from the others.
func TestSystemRecordsOfAStoreWithoutMetadataAreNoLostWrites(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		require.NoError(c, c.admin.SetSetting(c.Context(), "purge-after", shortPurgeAfter.String()))
		require.NoError(c, c.admin.SetSetting(c.Context(), "dead-after", "10s"))
		node, values := c.nodes[2], c.putTraceableValues()
		time.Sleep(2 * shortPurgeAfter) // A purge writes the records to block files.
		require.NoError(c, node.stop())
		require.NoError(c, node.disk.RemoveAll("/data/v1/store/pebble"))
		node.start()
		c.waitForReadiness(node, http.StatusOK)
		c.requireErasure(node, values)
	})
}

func TestDeletedValueLeavesAQuarantinedReplicaWithinPurgeAfter(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		const quarantineDirectory = "/data/v1/store/set-aside"
		require.NoError(c, c.admin.SetSetting(c.Context(), "purge-after", shortPurgeAfter.String()))
		node, values := c.nodes[2], c.putTraceableValues()
		time.Sleep(2 * shortPurgeAfter) // A purge writes the records to block files.
		synctest.Wait()
		editFilesWith(c.T, node.disk, blockDirectory, values[0], func(suffix []byte) { suffix[0] ^= 1 })
		_, err := c.admin.CheckCluster(c.Context(), nil)
		require.NoError(c, err)
		c.waitUntil("the replica is quarantined", func() bool {
			names, _ := node.disk.List(quarantineDirectory) // It is absent at first.
			return len(names) > 0
		})
		c.requireErasure(node, values)
		require.Empty(c, listNames(c.T, node.disk, quarantineDirectory, ""))
	})
}

// The cluster answers as it does after a delete of the key and a purge. Only the histories tell the two apart.
func TestQuarantinedDataKeepsTheOnlyCopyOfAWriteInAHealthyCluster(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		require.NoError(c, c.admin.SetSetting(c.Context(), "purge-after", "30s"))
		require.NoError(c, c.admin.SetSetting(c.Context(), "dead-after", "30s"))
		erasedValues := c.putTraceableValues()
		firstDisk, firstMarkers := c.captureImage(1)
		secondDisk, secondMarkers := c.captureImage(2)
		node, value := c.nodes[2], []byte(rand.Text())
		_, err := c.store.Put(c.Context(), []byte(lostKey), value)
		require.NoError(c, err)
		require.NoError(c, c.store.Delete(c.Context(), formatTraceableKey(0)))
		time.Sleep(2 * time.Second)
		c.stopNodes(1, 2, 3)
		require.NoError(c, node.disk.Remove("/data/v1/member/identity"))
		c.nodes[0].config.FS, c.nodes[0].config.Markers = firstDisk, firstMarkers
		c.nodes[1].config.FS, c.nodes[1].config.Markers = secondDisk, secondMarkers
		c.startNodes(1, 2, 3)
		time.Sleep(2 * time.Minute)
		c.waitForHealthyPartitions()
		require.Error(c, c.findLostWrite())
		path := node.listQuarantined(c.T)[0]
		require.Equal(c, []string{path + "/quarantined-lost-writes.jsonl"}, findFilesWith(c.T, node.disk, path, value))
		require.Empty(c, findFilesWith(c.T, node.disk, path, erasedValues[1]))
		for range 2 {
			problems := c.listLostWriteProblems()
			require.Len(c, problems, 1)
			require.Contains(c, problems[0].Message, "1 records and 1 deletions that the cluster lacks in "+path)
			c.restartNode(3, func(*testNode) {})
			time.Sleep(5 * time.Second)
		}
		require.NoError(c, node.disk.RemoveAll(path))
		time.Sleep(2 * time.Second)
		require.Empty(c, c.listLostWriteProblems())
	})
}

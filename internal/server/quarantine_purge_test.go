package server_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
)

func TestDeletedValueLeavesQuarantinedDataWithinPurgeAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const purgeAfter = 30 * time.Second
		c := startCluster(t)
		require.NoError(t, c.admin.SetSetting(t.Context(), "purge-after", purgeAfter.String()))
		node, key, value := c.nodes[2], []byte("secret"), []byte(rand.Text())
		_, err := c.store.Put(t.Context(), key, value)
		require.NoError(t, err)
		time.Sleep(2 * time.Second) // Every replica then has the value.
		require.NoError(t, node.stop())
		require.NoError(t, node.disk.Remove("/data/v1/member/identity"))
		node.start()
		c.waitForReadiness(node, http.StatusOK)
		require.NoError(t, c.store.Delete(t.Context(), key))
		time.Sleep(2 * purgeAfter)
		var violation error
		for _, quarantinedPath := range node.listQuarantined(t) {
			if paths := findFilesWith(t, node.disk, quarantinedPath, value); len(paths) > 0 {
				violation = fmt.Errorf("the deleted value is in %v", paths)
			}
		}
		knownissue.ExpectFailure(t, violation)
	})
}

// The cluster then answers as it does after a delete of the key and a purge, so no rule could erase only deleted values.
func TestQuarantinedDataKeepsTheOnlyCopyOfAWriteInAHealthyCluster(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		require.NoError(c, c.admin.SetSetting(c.Context(), "purge-after", "30s"))
		require.NoError(c, c.admin.SetSetting(c.Context(), "dead-after", "30s"))
		time.Sleep(5 * time.Second)
		synctest.Wait() // No file changes during the copies.
		firstDisk, secondDisk := c.copyDisk(c.nodes[0]), c.copyDisk(c.nodes[1])
		node, value := c.nodes[2], []byte(rand.Text())
		_, err := c.store.Put(c.Context(), []byte(lostKey), value)
		require.NoError(c, err)
		time.Sleep(2 * time.Second)
		c.stopNodes(1, 2, 3)
		require.NoError(c, node.disk.Remove("/data/v1/member/identity"))
		c.nodes[0].config.FS, c.nodes[1].config.FS = firstDisk, secondDisk
		c.startNodes(1, 2, 3)
		c.recoverCluster()
		time.Sleep(2 * time.Minute)
		c.waitForRepair()
		require.Error(c, c.findLostWrite())
		require.NotEmpty(c, findFilesWith(c.T, node.disk, node.listQuarantined(c.T)[0], value))
	})
}

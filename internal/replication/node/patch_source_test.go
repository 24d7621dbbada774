package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

func TestPatchedReplicaIsNoIndependentVote(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		runCluster(t, 3, func(t *testing.T, c *testCluster) {
			value := c.putBlock(patchedKey)
			c.flushStores(1, 2, 3)
			result, err := c.tryGet(1, patchedKey)
			require.NoError(t, err)
			wrongValue, batch := slices.Concat([]byte{^value[0]}, value[1:]), c.nodes[1].config.Engine.NewBatch()
			batch.Put(storage.KeyspaceData, position.HashKey([]byte(patchedKey)), []byte(patchedKey), wrongValue, result.Version)
			require.NoError(t, batch.Commit())
			c.rewriteStores(1, 2, 3)
			c.crashNode(3)

			c.damageValue(2, value)
			c.nodes[2].ReportCorruption(allData, storage.ErrCorrupt)
			c.waitUntil("node 2 has the value of node 1", func() bool {
				stored, _ := c.nodes[2].getStoredValue(patchedKey)
				return slices.Equal(stored, wrongValue)
			})
			if restarts {
				c.flushStores(2)
				c.crashNode(2)
				c.startNode(2)
			}
			c.startNode(3)
			c.requireKeys(c.putKeys("later", 1), 2, 3)
			c.checkPartition()
			require.True(t, c.readQuarantinedHistory(3).IsDisputed)
		})
	}
}

package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
)

// changeValue gives the record of key another value on one node, with the same version.
func (c *testCluster) changeValue(nodeID uint64, key string) {
	c.requireKeys([]string{key}, nodeID)
	result, err := c.tryGet(nodeID, key)
	require.NoError(c.t, err)
	batch := c.nodes[nodeID].config.Engine.NewBatch()
	batch.Put(storage.KeyspaceData, position.HashKey([]byte(key)), []byte(key), []byte("wrong"), result.Version)
	require.NoError(c.t, batch.Commit())
}

// forEachCatchUp runs check after an absence that has outlasted the logs, before which key0 has changed on the node that getWrongID returns.
func forEachCatchUp(t *testing.T, getWrongID func(absentID uint64) uint64, check func(*testing.T, *testCluster, missedChanges)) {
	for name, duringAbsence := range map[string]func(*testCluster){
		"incremental": func(*testCluster) {},
		"whole": func(c *testCluster) {
			value := make([]byte, 64<<10)
			for index := range 100 {
				_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
				c.write(c.newPut(fmt.Sprint("random", index), string(value)))
			}
			for _, nodeID := range c.listRunningNodes() {
				require.NoError(c.t, c.nodes[nodeID].config.Engine.Flush())
			}
		},
		"missed split": func(c *testCluster) { c.splitFirstPartition() },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				changes := c.missChanges(func(absentID uint64) {
					for index := range 30 { // Both sides of a split differ.
						c.changeValue(getWrongID(absentID), fmt.Sprint("key", index))
					}
				}, func() { duringAbsence(c) })
				check(t, c, changes)
				if name == "whole" {
					require.Zero(t, testutil.ToFloat64(c.nodes[changes.absentID].metrics.incrementalSnapshots))
				}
			})
		})
	}
}

func getFirstLeaderID(uint64) uint64 { return 1 }

func TestCatchUpCopiesNoWrongRecordOfTheLeader(t *testing.T) {
	forEachCatchUp(t, getFirstLeaderID, func(t *testing.T, c *testCluster, changes missedChanges) {
		c.startNode(changes.absentID)
		c.requireKeys(changes.liveKeys, changes.absentID)
		time.Sleep(time.Minute)
		c.requireKeys(changes.liveKeys, 1, 2, 3)
		require.NotEmpty(t, c.waitForLeader(firstPartitionID).Partition.FailedChecks)
		for nodeID, node := range c.nodes { // A check that the first leader began can end after its rebuild.
			require.Empty(t, node.ListAlarms(), "node %d", nodeID)
		}
	})
}

func TestCatchUpKeepsABaseThatDiffersFromItsOnlySource(t *testing.T) {
	forEachCatchUp(t, getFirstLeaderID, func(t *testing.T, c *testCluster, changes missedChanges) {
		c.crashNode(c.listFollowers()[1])
		c.startNode(changes.absentID)
		c.requireKeys(changes.liveKeys[:10], changes.absentID)
		histories := c.listQuarantinedHistories(changes.absentID)
		require.Len(t, histories, int(testutil.ToFloat64(c.nodes[changes.absentID].metrics.snapshotsInstalled)))
		for _, history := range histories {
			require.True(t, history.IsDisputed)
		}
		c.requireFailedCheck()
	})
}

func TestBaseThatDiffersFromTwoSourcesIsNotDisputed(t *testing.T) {
	forEachCatchUp(t, func(absentID uint64) uint64 { return absentID }, func(t *testing.T, c *testCluster, changes missedChanges) {
		c.startNode(changes.absentID)
		c.requireKeys(changes.liveKeys, 1, 2, 3)
		require.False(t, c.readQuarantinedHistory(changes.absentID).IsDisputed)
		c.requireFailedCheck()
	})
}

func TestTwoRightReplicasOutvoteTheLeaderAfterSeparateCatchUps(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		changes := c.missChanges(func(uint64) { c.changeValue(1, "key0") }, func() {})
		otherID := c.listFollowers()[1]
		c.flushStores(otherID)
		c.crashNode(otherID)
		c.startNode(changes.absentID)
		c.requireKeys(changes.liveKeys[:10], changes.absentID)
		c.writeMebibytes(4)
		c.startNode(otherID)
		require.True(t, c.readQuarantinedHistory(changes.absentID).IsDisputed)
		require.True(t, c.readQuarantinedHistory(otherID).IsDisputed)
		time.Sleep(time.Minute)
		var violation error
		if value := c.getValue(otherID, "key0"); value != "key0" {
			violation = fmt.Errorf("key0 has the value %q", value)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

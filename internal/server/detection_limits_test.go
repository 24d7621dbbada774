package server_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/knownissue"
)

// The log is the same as if the power had failed during the sync, before the write was acknowledged.
func TestRecoveryBesideALogWhoseLastSyncAPowerLossHasDamagedIsNoticed(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.zeroLogEnd(true)
		c.startNodes(2, 3)
		require.Equal(c, []string{"present"}, listQuorums(c.recoverCluster()))
		require.Error(c, c.findLostWrite())
		c.startNodes(1)
		c.waitUntil("the returning node reports the write", func() bool { return len(c.listLostWriteProblems()) > 0 })
	})
}

// quarantineDataOfLevel1 quarantines the state of node 3, deletes one of its records, and waits for purge-after to pass.
// With raisesLevel, the cluster is at feature level 2 by then.
func quarantineDataOfLevel1(t *testing.T, raisesLevel bool) (c *recoveryCluster, deletedValue []byte) {
	c = &recoveryCluster{testCluster: startClusterOfSize(t, 3, 1, func(config *server.Config) {
		config.Hooks = &testhook.Hooks{MaxFeatureLevel: func() uint32 { return 1 }}
	})}
	require.NoError(t, c.admin.SetSetting(t.Context(), "purge-after", shortPurgeAfter.String()))
	require.NoError(t, c.admin.SetSetting(t.Context(), "dead-after", "10s"))
	values := c.putTraceableValues()
	time.Sleep(2 * time.Second) // Every replica then has the values.
	if raisesLevel {
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			c.restartNode(nodeID, func(node *testNode) { node.config.Hooks = nil })
		}
		c.waitUntil("the feature level rises", func() bool { return c.fetchStatus().FeatureLevel == 2 })
	}
	c.stopNodes(3)
	require.NoError(t, c.store.Delete(t.Context(), formatTraceableKey(0)))
	stateCorruptions["missing identity"](t, c.nodes[2].disk)
	c.startNodes(3)
	time.Sleep(2 * shortPurgeAfter)
	return c, values[0]
}

func TestDeletedValueLeavesQuarantinedDataAtFeatureLevel1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, deletedValue := quarantineDataOfLevel1(t, false)
		var violation error
		for _, path := range c.nodes[2].listQuarantined(t) {
			if paths := findFilesWith(t, c.nodes[2].disk, path, deletedValue); len(paths) > 0 {
				violation = fmt.Errorf("the deleted value is in %v", paths)
			}
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestQuarantinedDataOfFeatureLevel1ReportsNoDeletedRecordAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := quarantineDataOfLevel1(t, true)
		var violation error
		if problems := c.listLostWriteProblems(); len(problems) > 0 {
			violation = fmt.Errorf("no write was lost, and the status reports: %s", problems[0].Message)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestQuarantinedDataKeepsTheOnlyCopyOfAWriteWithoutItsCommitIndex(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		require.NoError(c, c.admin.SetSetting(c.Context(), "purge-after", "30s"))
		require.NoError(c, c.admin.SetSetting(c.Context(), "dead-after", "30s"))
		c.putBeforeCrash(false)
		node := c.nodes[c.voterIDs[0]-1]
		require.NotEmpty(c, findFilesWith(c.T, node.disk, "/data", []byte(lostKey)))
		stateCorruptions["missing identity"](c.T, node.disk)
		node.start()
		time.Sleep(3 * time.Minute)
		require.Error(c, c.findLostWrite())
		path := node.listQuarantined(c.T)[0]
		require.Equal(c, []string{path + "/quarantined-lost-writes.jsonl"}, findFilesWith(c.T, node.disk, path, []byte(lostKey)))
		problems := c.listLostWriteProblems()
		require.Len(c, problems, 1)
		require.Contains(c, problems[0].Message, "1 records and 0 deletions that the cluster lacks in "+path)
	})
}

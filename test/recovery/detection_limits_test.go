package recovery

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// The log is the same as if the power had failed during the sync, before the write was acknowledged.
func TestRecoveryBesideALogWhoseLastSyncAPowerLossHasDamagedIsNoticed(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.zeroLogEnd(true)
		c.StartNodes(2, 3)
		require.Equal(c, []string{"present"}, recoverytest.ListQuorums(c.RecoverCluster()))
		require.Error(c, c.FindLostWrite())
		c.StartNodes(1)
		c.WaitUntil("the returning node reports the write", func() bool { return len(c.ListLostWriteProblems()) > 0 })
	})
}

const unprovenWarning = "may be no lost writes"

func limitToLevel1(config *server.Config) {
	config.Hooks = &testhook.Hooks{MaxFeatureLevel: func() uint32 { return 1 }}
}

func startClusterAtLevel1(t *testing.T) *recoveryCluster {
	c := recoverytest.StartOfSize[recoveryCluster](t, 3, 1, limitToLevel1)
	require.NoError(t, c.Admin.SetSetting(t.Context(), "purge-after", shortPurgeAfter.String()))
	require.NoError(t, c.Admin.SetSetting(t.Context(), "dead-after", "10s"))
	return c
}

// upgradeFromLevel1 stops every node first, because this build does not run beside level 1.
func (c *recoveryCluster) upgradeFromLevel1() {
	c.StopNodes(1, 2, 3)
	for _, node := range c.Nodes {
		node.Config.Hooks = nil
	}
	c.StartNodes(1, 2, 3)
	c.WaitUntil("the feature level rises", func() bool { return c.FetchStatus().FeatureLevel == uint32(feature.Newest) })
}

// quarantineBesideADelete quarantines the state of node 3, deletes one of its records, and waits for purge-after to pass.
func (c *recoveryCluster) quarantineBesideADelete(corrupt func(*testing.T, vfs.FS)) {
	c.StopNodes(3)
	require.NoError(c, c.Store.Delete(c.Context(), virtualcluster.FormatTraceableKey(0)))
	corrupt(c.T, c.Nodes[2].Disk)
	c.StartNodes(3)
	c.WaitUntil("the state is quarantined", func() bool { return len(c.Nodes[2].ListQuarantined(c.T)) > 0 })
	time.Sleep(2 * shortPurgeAfter)
}

// quarantineDataOfLevel1 is quarantineBesideADelete for records of feature level 1. With raisesLevel, the cluster is at the newest level by then.
func quarantineDataOfLevel1(t *testing.T, raisesLevel bool, corruption string) *recoveryCluster {
	c := startClusterAtLevel1(t)
	c.PutTraceableValues()
	time.Sleep(2 * time.Second) // Every replica then has the values.
	if raisesLevel {
		c.upgradeFromLevel1()
	}
	c.quarantineBesideADelete(virtualcluster.StateCorruptions[corruption])
	return c
}

func TestDeletedValueLeavesQuarantinedDataAtFeatureLevel1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := quarantineDataOfLevel1(t, false, "missing identity")
		require.Empty(t, c.Nodes[2].ListQuarantined(t))
	})
}

func TestQuarantinedDataOfFeatureLevel1ReportsNoDeletedRecordAsLost(t *testing.T) {
	for _, corruption := range []string{"missing identity", "missing store"} {
		synctest.Test(t, func(t *testing.T) {
			c := quarantineDataOfLevel1(t, true, corruption)
			require.Empty(t, c.ListLostWriteProblems())
			require.Empty(t, c.Nodes[2].ListQuarantined(t))
		})
	}
}

// The disks are the same as if a restore of the other two had lost the put, and a put of a key that is now deleted had taken its version.
func TestBlockFilesOfFeatureLevel1WithoutAHistoryReportADeletedRecordAsUnproven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterAtLevel1(t)
		c.PutTraceableValues()
		time.Sleep(2 * shortPurgeAfter) // A purge writes the records to block files.
		c.quarantineBesideADelete(func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.RemoveAll("/data/v1/store/pebble")) })
		requireUnprovenRecord := func() {
			problems := c.ListLostWriteProblems()
			require.Len(t, problems, 1)
			require.Regexp(t, "1 records and 0 deletions.*"+unprovenWarning, problems[0].Message)
		}
		requireUnprovenRecord()

		c.upgradeFromLevel1()
		time.Sleep(5 * shortPurgeAfter)
		require.Empty(t, virtualcluster.ListNames(t, c.Nodes[2].Disk, c.Nodes[2].ListQuarantined(t)[0], "store"), "the data is not erased")
		c.Restart(c.Nodes[2])
		time.Sleep(time.Minute)
		requireUnprovenRecord()
	})
}

// No write is lost, and the live replicas had the branches that prove it.
func TestDeletedValueLeavesQuarantinedDataThatIsOlderThanTheHistory(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		const leaderCount = 130
		require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", shortPurgeAfter.String()))
		require.NoError(c, c.Admin.SetSetting(c.Context(), "dead-after", "10s"))
		c.PutTraceableValues()
		time.Sleep(2 * time.Second) // Every replica then has the values.
		c.quarantineBesideADelete(func(t *testing.T, fs vfs.FS) {
			for index := range uint64(leaderCount) {
				require.NoError(t, c.Admin.TransferLeader(c.NewTimeoutContext(time.Minute), c.PartitionID, 1+index%2))
				_, err := c.Store.Put(c.Context(), []byte("other"), nil)
				require.NoError(t, err)
			}
			virtualcluster.StateCorruptions["missing identity"](t, fs)
		})
		var violation error
		if problems := c.ListLostWriteProblems(); len(problems) > 0 {
			require.Contains(c, problems[0].Message, unprovenWarning)
			violation = fmt.Errorf("no write was lost, and the status reports: %s", problems[0].Message)
		}
		knownissue.ExpectFailure(c, violation)
	})
}

// Without the store, only the log has the write, and it has no versions.
func TestQuarantinedDataKeepsTheOnlyCopyOfAWriteWithoutItsCommitIndex(t *testing.T) {
	for _, corruption := range []string{"missing identity", "missing store"} {
		t.Run(corruption, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				require.NoError(c, c.Admin.SetSetting(c.Context(), "dead-after", "30s"))
				c.PutTraceableValues()
				c.PutBeforeCrash(false)
				require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", "30s"))
				require.NoError(c, c.Store.Delete(c.Context(), virtualcluster.FormatTraceableKey(0)))
				node := c.Nodes[c.VoterIDs[0]-1]
				require.NotEmpty(c, virtualcluster.FindFilesWith(c.T, node.Disk, "/data", []byte(recoverytest.LostKey)))
				virtualcluster.StateCorruptions[corruption](c.T, node.Disk)
				node.Start()
				time.Sleep(3 * time.Minute)
				require.Error(c, c.FindLostWrite())
				path := node.ListQuarantined(c.T)[0]
				require.Equal(c, []string{path + "/quarantined-lost-writes.jsonl"}, virtualcluster.FindFilesWith(c.T, node.Disk, path, []byte(recoverytest.LostKey)))
				problems := c.ListLostWriteProblems()
				require.Len(c, problems, 1)
				require.Contains(c, problems[0].Message, "1 records and 0 deletions that the cluster lacks in "+path)
			})
		})
	}
}

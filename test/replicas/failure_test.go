package replicas

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestWritesScansAndCutsOutlastAnyTwoOfFiveNodes(t *testing.T) {
	runWithFiveReplicas(t, 5, func(c cluster) {
		for first := uint64(1); first <= 5; first++ {
			for second := first + 1; second <= 5; second++ {
				earlier, err := c.Store.CreateCut(c.Context(), kvclient.CutOptions{})
				require.NoError(c, err)
				c.stopNodes(first, second)
				c.WriteRecords()
				later, err := c.Store.CreateCut(c.Context(), kvclient.CutOptions{})
				require.NoError(c, err, "without nodes %d and %d", first, second)
				c.requireAllRecords("")
				for _, cut := range []kvclient.Cut{earlier, later} {
					c.requireAllRecords(cut.ID)
					require.NoError(c, c.Store.DeleteCut(c.Context(), cut.ID))
				}
				c.startNodes(first, second)
				c.waitForVoters(5)
			}
		}
	})
}

func TestCutNeedsRoomOnThreeOfFiveVoters(t *testing.T) {
	runWithFiveReplicas(t, 5, func(c cluster) {
		c.Nodes[0].Disk.IsFull.Store(true)
		c.Nodes[1].Disk.IsFull.Store(true)
		time.Sleep(10 * time.Second)
		cut, err := c.Store.CreateCut(c.Context(), kvclient.CutOptions{})
		require.NoError(c, err)
		c.requireAllRecords(cut.ID)

		c.Nodes[2].Disk.IsFull.Store(true)
		time.Sleep(10 * time.Second)
		_, err = c.Store.CreateCut(c.Context(), kvclient.CutOptions{})
		require.ErrorIs(c, err, kvclient.ErrNoRoomForCut)
	})
}

func TestRecoveryOfFiveVoters(t *testing.T) {
	for expectedQuorum, absentIDs := range map[string][]uint64{"present": {1, 2}, "lost": {1, 2, 3}} {
		t.Run(expectedQuorum, func(t *testing.T) {
			runWithFiveReplicas(t, 5, func(c cluster) {
				time.Sleep(5 * time.Second)
				for _, node := range c.Nodes {
					node.Cancel()
				}
				c.stopNodes(1, 2, 3, 4, 5)
				for _, node := range c.Nodes[len(absentIDs):] {
					node.Config.Markers = &lineage.MemoryMarkers{} // The machine has rebooted.
					node.Start()
				}
				require.Equal(c, partitionCount, c.GetStatusAfter(10*time.Second).UnavailablePartitionCount)

				result, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: len(absentIDs) > 2})
				require.NoError(c, err)
				require.Equal(c, absentIDs, result.AbsentNodeIDs)
				require.Len(c, result.Intervals, partitionCount)
				for _, interval := range result.Intervals {
					require.Equal(c, expectedQuorum, interval.Quorum)
				}
				c.requireAllRecords("")

				c.addNodesToRecoveredCluster(c.Nodes[4], len(absentIDs))
				c.waitForVoters(5, absentIDs...)
			})
		})
	}
}

func TestTwoFailuresJustAfterNewNodesHaveGotTheirReplicasEndNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster{virtualcluster.StartOfSize(t, 3, 1)}
		time.Sleep(time.Minute)
		c.AddNode("added1", virtualcluster.NewDisk())
		c.AddNode("added2", virtualcluster.NewDisk())
		c.WaitUntil("five nodes are up", func() bool { return c.Admin.SetSetting(t.Context(), "replicas", "5") == nil })
		c.waitForVoters(5)
		c.stopNodes(1, 2)
		time.Sleep(time.Minute)
		c.WriteRecords()
	})
}

func TestVoterThatRebootsAsAnotherDiesServesAgainAfterTheRepair(t *testing.T) {
	runWithFiveReplicas(t, 5, func(c cluster) {
		require.NoError(c, c.Admin.SetSetting(c.Context(), "auto-recover-after", "10s"))
		c.stopNodes(2, 1)
		c.Nodes[1].Config.Markers = &lineage.MemoryMarkers{}
		c.Nodes[1].Start()
		status := c.GetStatusAfter(2 * time.Minute)
		require.Equal(c, []uint64{1}, status.AwaitedNodeIDs)
		require.Zero(c, status.UnavailablePartitionCount)
		c.WriteRecords()

		c.AddNode("added", virtualcluster.NewDisk())
		require.NoError(c, c.Admin.DeclareLost(c.Context(), 1))
		c.waitForVoters(5, 1)
		c.WaitForReadiness(c.Nodes[1], http.StatusOK)
		require.Empty(c, c.GetStatusAfter(0).Recoveries)
	})
}

func TestNewClientServesThroughTheLastOfThreeEndpoints(t *testing.T) {
	runWithFiveReplicas(t, 5, func(c cluster) {
		for _, host := range []string{"n0", "n1"} {
			c.BlockLinks(host, "n0", "n1", "n2", "n3", "n4", "client")
		}
		store, err := kvclient.New(kvclient.Config{Endpoints: []string{"n0:7400", "n1:7400", "n2:7400"}, Network: c.Network.StartHost("client")})
		require.NoError(c, err)
		defer store.Close()
		for index := range virtualcluster.RecordCount {
			_, err := store.Put(c.Context(), fmt.Append(nil, "key", index), []byte("value"))
			require.NoError(c, err)
		}
	})
}

// The former leader's last put may have been committed by a later leader that is absent too. The present nodes look the same either way.
func TestRecoveryFromTwoOfFiveVotersReportsThePutsOfTheLogThatItDrops(t *testing.T) {
	runWithFiveReplicas(t, 5, func(c cluster) {
		key, value := []byte("key0"), []byte("only in the log of the former leader")
		partition, err := c.Admin.LocatePartition(c.Context(), key)
		require.NoError(c, err)
		formerID := partition.Leader
		otherIDs := slices.DeleteFunc(partition.Replicas, func(nodeID uint64) bool { return nodeID == formerID })
		store := c.NewStore()
		_, err = store.Get(c.Context(), key)
		require.NoError(c, err)
		c.BlockLinks(fmt.Sprint("n", formerID-1), "n0", "n1", "n2", "n3", "n4")
		ctx, cancel := context.WithTimeout(c.Context(), 100*time.Millisecond)
		defer cancel()
		_, err = store.Put(ctx, key, value)
		require.ErrorIs(c, err, kvclient.ErrOutcomeUnknown)
		require.NoError(c, store.Close())
		time.Sleep(5 * time.Second)
		c.stopNodes(otherIDs[1:]...)
		time.Sleep(5 * time.Second)
		c.Network.Heal()

		_, err = c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: true})
		require.NoError(c, err)
		c.addNodesToRecoveredCluster(c.Nodes[formerID-1], 3)
		c.waitForVoters(5, otherIDs[1:]...)
		record, err := c.NewStore().Get(c.Context(), key)
		require.NoError(c, err)
		require.NotEqual(c, value, record.Value)
		c.WaitUntil("the status shows the put", func() bool {
			return slices.Contains(virtualcluster.ListProblems(c.GetStatusAfter(time.Second)), fmt.Sprint(formerID, " lost_writes"))
		})
	})
}

// addNodesToRecoveredCluster also replaces c.Admin, since the cluster ID may have changed.
func (c cluster) addNodesToRecoveredCluster(present *virtualcluster.Node, count int) {
	c.Admin.Close()
	c.Admin = admin.New(admin.Config{Endpoints: []string{present.Config.Listen}, Network: c.Network.StartHost("later-operator")})
	c.Nodes[0].Config.ClusterName = c.GetStatusAfter(0).ClusterName
	for index := range count {
		c.AddNode(fmt.Sprint("added", index), virtualcluster.NewDisk(), present.Config.Listen)
	}
}

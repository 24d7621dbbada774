package replicas

import (
	"fmt"
	"net/http"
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

				c.Admin.Close()
				c.Admin = admin.New(admin.Config{Endpoints: []string{"n4:7400"}, Network: c.Network.StartHost("later-operator")})
				c.Nodes[0].Config.ClusterName = c.GetStatusAfter(0).ClusterName
				for index := range absentIDs {
					c.AddNode(fmt.Sprint("added", index), virtualcluster.NewDisk(), "n4:7400")
				}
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

package replicas

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestFiveReplicasNeedFeatureLevel2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := virtualcluster.StartOfSize(t, 5, 1, func(config *server.Config) {
			config.Hooks = &testhook.Hooks{MaxFeatureLevel: func() uint32 { return 1 }}
		})
		require.ErrorContains(t, c.Admin.SetSetting(t.Context(), "replicas", "5"), "needs feature level 2")
		require.NoError(t, c.Admin.SetSetting(t.Context(), "replicas", "3"))
	})
}

func TestFiveReplicasNeedFiveNodesThatAreUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster{virtualcluster.StartOfSize(t, 5, 1)}
		for _, value := range []string{"", "1", "4", "7", "five"} {
			require.ErrorContains(t, c.Admin.SetSetting(t.Context(), "replicas", value), "expected 3 or 5")
		}
		c.WaitUntil("the feature level permits five replicas", func() bool { return c.GetStatusAfter(0).FeatureLevel >= 2 })
		c.stopNodes(5)
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, c.Admin.SetSetting(t.Context(), "replicas", "5"), "needs 5 nodes, and the cluster has 4")
		require.Equal(t, 3, c.GetStatusAfter(0).ReplicaCount)
	})
}

func TestPartitionsWithThreeVotersAreUnderReplicatedUntilTheyHaveFive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster{virtualcluster.StartOfSize(t, 5, partitionCount)}
		c.Nodes[4].Disk.IsFull.Store(true)
		time.Sleep(10 * time.Second)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "replicas", "5"))
		status := c.GetStatusAfter(time.Minute)
		require.Equal(t, 5, status.ReplicaCount)
		require.Positive(t, status.UnderReplicatedPartitionCount)
		reportedCount := 0
		for _, node := range c.Nodes {
			_, metrics := c.Send(node, http.MethodGet, "/metrics")
			_, line, _ := strings.Cut(metrics, "\ntelwick_partitions_under_replicated ")
			var count int
			_, err := fmt.Sscan(line, &count)
			require.NoError(t, err)
			reportedCount += count
		}
		require.GreaterOrEqual(t, reportedCount, status.UnderReplicatedPartitionCount)

		c.Nodes[4].Disk.IsFull.Store(false)
		c.waitForVoters(5)
	})
}

func TestDrainBelowFiveNodesNeedsThreeReplicas(t *testing.T) {
	runWithFiveReplicas(t, 6, func(c cluster) {
		require.NoError(c, c.Admin.Decommission(c.Context(), 6, nil))
		c.waitForVoters(5, 6)
		require.ErrorContains(c, c.Admin.Decommission(c.Context(), 5, nil), "a partition needs 5; add a node first, or run `telwick cluster set replicas 3`")
		require.NoError(c, c.Admin.SetSetting(c.Context(), "replicas", "3"))
		require.NoError(c, c.Admin.Decommission(c.Context(), 5, nil))
		c.waitForVoters(3, 5, 6)
		c.requireAllRecords("")
	})
}

func TestTwoOfFiveNodesAreDeclaredLostAndReplaced(t *testing.T) {
	runWithFiveReplicas(t, 5, func(c cluster) {
		c.stopNodes(1, 2)
		time.Sleep(10 * time.Second)
		require.NoError(c, c.Admin.DeclareLost(c.Context(), 1))
		require.NoError(c, c.Admin.DeclareLost(c.Context(), 2))
		require.NoError(c, c.Admin.SetSetting(c.Context(), "replicas", "5"), "an unchanged value needs no nodes")
		require.Contains(c, fmt.Sprint(c.GetStatusAfter(time.Minute).Problems), "the setting replicas is 5, and only 3 nodes remain")
		c.WriteRecords()

		c.AddNode("added1", virtualcluster.NewDisk())
		c.AddNode("added2", virtualcluster.NewDisk())
		c.waitForVoters(5, 1, 2)
		c.requireAllRecords("")
	})
}

func TestReturnToThreeReplicasDropsTheVotersThatAreDown(t *testing.T) {
	runWithFiveReplicas(t, 5, func(c cluster) {
		c.stopNodes(1, 2)
		time.Sleep(10 * time.Second)
		require.NoError(c, c.Admin.SetSetting(c.Context(), "replicas", "3"))
		c.waitForVoters(3, 1, 2)
		c.WriteRecords()
	})
}

package placement

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

func (c cluster) startMaintenance(zone string, duration time.Duration) {
	maintenance, err := c.Admin.StartMaintenance(c.Context(), zone, duration)
	require.NoError(c, err)
	status := c.GetStatusAfter(0)
	require.Equal(c, &maintenance, status.Maintenance)
	require.Zero(c, c.countLeaders(status, zone))
}

func (c cluster) waitUntilZoneCanStop(zone string) {
	nodeIDs, err := c.Admin.ListZoneNodeIDs(c.Context(), zone)
	require.NoError(c, err)
	c.WaitUntil("zone "+zone+" can be stopped", func() bool {
		risks, err := c.Admin.CheckStop(c.Context(), nodeIDs)
		return err == nil && len(risks) == 0
	})
}

func TestZonesRestartInTurnWithoutAFailedCallOrAMove(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint("replicas=", replicaCount), func(t *testing.T) { testZoneRestarts(t, replicaCount) })
	}
}

func testZoneRestarts(t *testing.T, replicaCount int) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 9, 27)
		require.NoError(t, c.Admin.ChangeReplicaCount(t.Context(), replicaCount))
		c.set("dead-after", "2s")
		before := c.GetStatusAfter(10 * time.Second)
		// An election takes longer than this timeout.
		defer c.startLoad(500 * time.Millisecond)()
		for _, zone := range zones {
			c.startMaintenance(zone, time.Hour)
			c.waitUntilZoneCanStop(zone)
			stopTogether(c.listZoneNodes(zone))
			// Without the maintenance, repair starts after 6 times dead-after.
			status := c.GetStatusAfter(20 * time.Second)
			require.Equal(t, 27, status.UnderReplicatedPartitionCount)
			require.Contains(t, fmt.Sprint(status.Problems), "the repair of 28 partitions is withheld until the maintenance ends")
			for _, node := range c.listZoneNodes(zone) {
				node.Config.Markers = &lineage.MemoryMarkers{}
				node.Start()
			}
			c.WaitUntil("the zone has caught up", func() bool { return len(c.GetStatusAfter(0).Problems) == 0 })
			require.Zero(t, c.countLeaders(c.GetStatusAfter(5*time.Second), zone))
			require.NoError(t, c.Admin.StopMaintenance(t.Context()))
		}
		after := c.GetStatusAfter(20 * time.Second)
		require.Nil(t, after.Maintenance)
		require.Equal(t, mapEpochs(before), mapEpochs(after))
		for _, node := range after.Nodes {
			require.InDelta(t, 3, node.LeaderCount, 1, "node %d", node.ID)
		}
	})
}

func TestMaintenanceOutlastsItsControllerAndThenExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 6, 12)
		c.set("dead-after", "2s")
		c.set("balancer", "off")
		before := c.GetStatusAfter(0)
		controllerID := before.SystemPartition.Leader
		zone := c.getConfig(controllerID).Zone
		c.startMaintenance(zone, 20*time.Second)
		c.startMaintenance(zone, time.Minute)
		require.NoError(t, c.Nodes[controllerID-1].Stop())

		status := c.GetStatusAfter(45 * time.Second)
		require.Equal(t, mapEpochs(before), mapEpochs(status))
		newController := c.Nodes[status.SystemPartition.Leader-1]
		_, page := c.Send(newController, http.MethodGet, "/status.json")
		require.Contains(t, page, fmt.Sprintf(`"maintenance":{"zone":%q,"end_time":"`, zone))
		_, metrics := c.Send(newController, http.MethodGet, "/metrics")
		require.Contains(t, metrics, `telwick_repairs_withheld{reason="maintenance"} 7`)

		status = c.GetStatusAfter(30 * time.Second)
		require.Nil(t, status.Maintenance)
		require.False(t, slices.ContainsFunc(listAllPartitions(status), func(p admin.Partition) bool { return slices.Contains(p.Replicas, controllerID) }))
	})
}

func TestNodeOfAnotherZoneIsRepairedDuringAMaintenance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 6, 12)
		c.set("dead-after", "2s")
		c.startMaintenance("a", time.Hour)
		require.NoError(t, c.listZoneNodes("b")[0].Stop())
		status := c.GetStatusAfter(30 * time.Second)
		require.Zero(t, status.UnderReplicatedPartitionCount)
		require.Zero(t, c.countLeaders(status, "a"))
	})
}

func TestInvalidMaintenanceChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3)
		require.NoError(t, c.Admin.StopMaintenance(t.Context()))
		c.startMaintenance("a", time.Hour)
		expected := c.GetStatusAfter(0).Maintenance
		for message, request := range map[string]struct {
			zone     string
			duration time.Duration
		}{
			`zone "a" is in maintenance until`:                      {"b", time.Hour},
			`no node has the zone "A"; the zones are ["a" "b" "c"]`: {"A", time.Hour},
			"--zone is empty":        {"", time.Hour},
			"--duration is -1h0m0s":  {"a", -time.Hour},
			"--duration is 200h0m0s": {"a", 200 * time.Hour},
		} {
			_, err := c.Admin.StartMaintenance(t.Context(), request.zone, request.duration)
			require.ErrorContains(t, err, message)
			require.True(t, pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT), message)
		}
		require.ErrorContains(t, c.Admin.SetSetting(t.Context(), "maintenance", ""), "unknown setting")
		require.Equal(t, expected, c.GetStatusAfter(time.Second).Maintenance)
	})
}

func TestMaintenanceOfAZoneWithAMajorityOfVotersIsRefused(t *testing.T) {
	for _, nodeZones := range []string{"aaa", "aab"} {
		synctest.Test(t, func(t *testing.T) {
			remaining := nodeZones
			c := cluster{virtualcluster.StartOfSize(t, 3, 3, func(config *server.Config) { config.Zone, remaining = remaining[:1], remaining[1:] })}
			_, err := c.Admin.StartMaintenance(t.Context(), "a", time.Hour)
			require.ErrorContains(t, err, `4 partitions have no quorum outside zone "a"`)
			require.True(t, pb.HasCode(err, pb.Code_CODE_FAILED_PRECONDITION))
			require.Nil(t, c.GetStatusAfter(time.Second).Maintenance)
			if nodeZones == "aab" {
				c.startMaintenance("b", time.Hour)
			}
		})
	}
}

func TestMaintenanceNeedsFeatureLevel2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, func(config *server.Config) {
			config.Hooks = &testhook.Hooks{MaxFeatureLevel: func() uint32 { return uint32(feature.Level1) }}
		})
		_, err := c.Admin.StartMaintenance(t.Context(), "a", time.Hour)
		require.ErrorContains(t, err, "needs feature level 2")
		require.Nil(t, c.GetStatusAfter(time.Second).Maintenance)
	})
}

func TestAutomaticRecoveryWaitsForTheEndOfAMaintenance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, func(config *server.Config) { config.Markers = &lineage.MemoryMarkers{} })
		c.set("auto-recover-after", "10s")
		c.startMaintenance("c", 2*time.Minute)
		time.Sleep(10 * time.Second)
		// All nodes lose power at once, so the two that return wait for the third.
		c.BlockLinks("n0", "n1", "n2")
		c.BlockLinks("n1", "n2")
		stopTogether(c.Nodes)
		c.Network.Heal()
		for _, node := range []*virtualcluster.Node{c.Nodes[0], c.Nodes[1]} {
			node.Config.Markers = &lineage.MemoryMarkers{}
			node.Start()
		}
		status := c.GetStatusAfter(90 * time.Second)
		require.Equal(t, []uint64{3}, status.AwaitedNodeIDs)
		require.Empty(t, status.Recoveries)
		c.WaitUntil("a recovery has run", func() bool { return len(c.GetStatusAfter(time.Second).Recoveries) > 0 })
	})
}

package server_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

// startClusterWithLostZone returns nodes in three zones, of which it has stopped the third after load.
func startClusterWithLostZone(t *testing.T, nodeCount, partitionCount int, diskSize int64, load func(*testCluster)) *testCluster {
	index := 0
	c := startClusterOfSize(t, nodeCount, partitionCount, func(config *server.Config) {
		config.Zone, config.FS = fmt.Sprint("zone", index%3), measuredDisk{config.FS, diskSize}
		index++
	})
	require.NoError(t, c.Admin.SetSetting(t.Context(), "dead-after", "10s"))
	load(c)
	var survivors []*virtualcluster.Node
	for _, node := range c.Nodes {
		if node.Config.Zone == "zone2" {
			require.NoError(t, node.Stop())
		} else {
			survivors = append(survivors, node)
		}
	}
	c.Nodes = survivors
	return c
}

func findWithheldRepair(status *admin.Status) string {
	if index := slices.IndexFunc(status.Problems, func(problem health.Problem) bool { return problem.Kind == health.KindRepairWithheld }); index >= 0 {
		return status.Problems[index].Message
	}
	return ""
}

func (c *testCluster) countWithheldRepairs(reason string) (count int) {
	for _, node := range c.Nodes {
		_, metrics := c.Send(node, http.MethodGet, "/metrics")
		_, rest, _ := strings.Cut(metrics, fmt.Sprintf("telwick_repairs_withheld{reason=%q} ", reason))
		var value int
		_, err := fmt.Sscan(rest, &value)
		require.NoError(c, err)
		count += value
	}
	return count
}

func TestRepairOfALostZoneNeverMakesAPutFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each node has about 12 MiB. A whole repair would make that 18, and puts stop at 17.6.
		const diskSize, dataSize = 22 << 20, 24 << 20
		c := startClusterWithLostZone(t, 6, 24, diskSize, func(c *testCluster) { c.putRandomValues(dataSize) })
		for range 6 {
			time.Sleep(10 * time.Second)
			c.WriteRecords()
		}
		status := c.GetStatusAfter(0)
		require.Contains(t, findWithheldRepair(status), "too little disk space")
		require.NotZero(t, status.UnderReplicatedPartitionCount)
		require.Equal(t, status.UnderReplicatedPartitionCount, c.countWithheldRepairs("no_room"))

		c.AddNode("spare", virtualcluster.NewDisk(), c.Nodes[0].Config.Listen)
		c.WaitUntil("every partition is repaired", func() bool {
			status := c.GetStatusAfter(time.Second)
			return status.UnderReplicatedPartitionCount == 0 && findWithheldRepair(status) == ""
		})
		require.Zero(t, c.countWithheldRepairs("no_room"))
	})
}

func TestRepairWaitsLongerForNodesThatFailTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithLostZone(t, 9, 6, 100<<30, func(*testCluster) {})
		status := c.GetStatusAfter(50 * time.Second)
		require.Equal(t, 6, status.UnderReplicatedPartitionCount)
		require.Contains(t, findWithheldRepair(status), "until they have been down for 1m0s")
		require.Equal(t, 7, c.countWithheldRepairs("mass_failure"), "the system partition is included")

		status = c.GetStatusAfter(30 * time.Second)
		require.Zero(t, status.UnderReplicatedPartitionCount)
		require.Empty(t, findWithheldRepair(status))
		require.Zero(t, c.countWithheldRepairs("mass_failure"))
	})
}

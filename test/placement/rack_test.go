package placement

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

func hasSharedRack(status *admin.Status) bool {
	for _, partition := range listAllPartitions(status) {
		isUsed := map[[2]string]bool{}
		for _, nodeID := range partition.Replicas {
			rack := [2]string{status.Nodes[nodeID-1].Zone, status.Nodes[nodeID-1].Rack}
			if isUsed[rack] {
				return true
			}
			isUsed[rack] = true
		}
	}
	return false
}

func TestVotersOfOneZoneFollowTheRacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index := 0
		c := cluster{virtualcluster.StartOfSize(t, 7, 14, func(config *server.Config) {
			config.Zone, config.Rack = "a", fmt.Sprint("rack", max(index, 2))
			index++
		})}
		waitForSeparation := func() *admin.Status {
			c.WaitUntil("no partition has two voters in one rack", func() bool {
				status := c.GetStatusAfter(time.Second)
				return !hasSharedRack(status) && status.MovingPartitionCount == 0 && status.SystemPartition.Move == nil
			})
			return c.GetStatusAfter(0)
		}
		status := waitForSeparation()
		require.Len(t, status.SystemPartition.Replicas, 5)
		require.Equal(t, "rack6", status.Nodes[6].Rack)

		c.Nodes[6].Config.Rack = "rack5"
		c.Restart(c.Nodes[6])
		c.Nodes[0].Config.Rack = "rack0"
		c.AddNode("added", virtualcluster.NewDisk())
		c.WaitUntil("the directory has both racks", func() bool {
			nodes := c.GetStatusAfter(time.Second).Nodes
			return len(nodes) == 8 && nodes[6].Rack == "rack5" && nodes[7].Rack == "rack0"
		})
		require.Contains(t, waitForSeparation().SystemPartition.Replicas, uint64(8))
	})
}

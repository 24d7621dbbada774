package timeline

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestSurvivorOfANewClusterIDRejoinsWithTheFormerClusterName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 3, 2)
		survivor := c.Nodes[0]
		c.StopNodes(2, 3)
		result, err := c.Admin.RecoverCluster(t.Context(), admin.RecoverOptions{CreatesCluster: true})
		require.NoError(t, err)
		c.ConnectClients(result.ClusterID)
		for _, node := range c.Nodes[1:] {
			node.Disk = virtualcluster.NewDisk()
			node.Config.FS, node.Config.ClusterName = node.Disk, result.ClusterID
			node.Start()
		}
		c.WaitUntil("the partitions are repaired", func() bool { return c.FetchStatus().UnderReplicatedPartitionCount == 0 })
		c.WaitForHealthyPartitions()

		require.NoError(t, survivor.Stop())
		virtualcluster.StateCorruptions["missing log"](t, survivor.Disk)
		survivor.Start()
		c.WaitForReadiness(survivor, http.StatusOK)
		require.Len(t, survivor.ListQuarantined(t), 1)
	})
}

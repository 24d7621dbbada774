package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/testcluster"
)

const soleVoterID = 3

// startClusterWithSoleVoter returns a cluster whose only node is the only voter of the system partition
// and of the one data partition, and the IDs of both.
func startClusterWithSoleVoter(t *testing.T) (c *cluster, partitionIDs []uint64) {
	c = startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 1}, 58)
	c.run("cluster check") // The survivor then has every write.
	c.kill(1, 2)
	c.recoverAsNewCluster()
	return c, []uint64{pb.SystemPartitionID, c.getStatus().Partitions[0].ID}
}

// replaceLostNodes returns once two new nodes have made every partition healthy.
func (c *cluster) replaceLostNodes() {
	c.t.Helper()
	c.startWithEmptyDisk(1)
	c.startWithEmptyDisk(2)
	c.waitUntilHealthy(5)
	c.Client = c.NewClient(c.t, client.Config{})
}

func (c *cluster) waitForFencedSoleVoters(partitionIDs []uint64) {
	c.t.Helper()
	c.waitForStatus("the sole voters wait", func(status *admin.Status) bool { return slices.Equal(status.SoleVoterPartitionIDs, partitionIDs) })
}

// requireNoFalseNotFound reads an existing key straight from a node for 2 s. A client would follow a newer route.
func (c *cluster) requireNoFalseNotFound(nodeID, partitionID uint64, key string) {
	c.t.Helper()
	pool := wire.NewPool(&wire.Dialer{})
	defer pool.Close()
	target, request := wire.Target{Address: c.getNode(nodeID).Address, NodeID: nodeID}, &pb.GetRequest{PartitionId: partitionID, Keys: [][]byte{[]byte(key)}}
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		response, err := wire.MethodGet.Call(c.t.Context(), pool, target, request)
		if err == nil {
			require.NotZero(c.t, response.Results[0].Version, "node %d does not find key %q", nodeID, key)
		}
	}
}

func TestRestoredDiskOfASoleVoterServesNothingOutdated(t *testing.T) {
	for name, areOthersUp := range map[string]bool{"the later voters are up": true, "the later voters are down": false} {
		t.Run(name, func(t *testing.T) {
			c, partitionIDs := startClusterWithSoleVoter(t)
			c.pause(soleVoterID)
			oldDirectory := c.copyDataDirectory(soleVoterID)
			c.resume(soleVoterID)
			c.replaceLostNodes()
			c.putKeys("later", 42)

			c.kill(soleVoterID)
			if !areOthersUp {
				c.kill(1, 2)
			}
			c.restartOnDirectory(soleVoterID, oldDirectory)
			c.requireNoFalseNotFound(soleVoterID, partitionIDs[1], testcluster.MakeKeys("later", 1)[0])
			address := c.getNode(soleVoterID).Address
			if !areOthersUp {
				c.requireFailure(3, "no progress", "get %s --endpoints %s --timeout 3s", c.keys[0], address)
				c.requireFailure(3, "no progress", "cluster set dead-after 1h --endpoints %s --timeout 3s", address)
				require.Equal(t, partitionIDs, runJSON[admin.Status](c, "cluster status").SoleVoterPartitionIDs)
				require.Equal(t, []uint64{1004, 1005}, c.getStatus().AwaitedNodeIDs, "this client knows the later voters")
				c.start(1, 2)
			}
			require.NoError(t, c.scanKeys(c.NewClient(t, client.Config{Endpoints: []string{address}})))
			c.waitUntilHealthy(5)
			c.run("cluster check")
			c.kill(1)
			c.requireKeys()
		})
	}
}

func TestSoleVoterServesAfterACrashAndWaitsAfterAReboot(t *testing.T) {
	c, partitionIDs := startClusterWithSoleVoter(t)
	c.kill(soleVoterID)
	c.start(soleVoterID)
	c.requireKeys()
	c.requireFailure(1, "every partition serves", "cluster recover --yes")

	c.kill(soleVoterID)
	c.startAfterReboot(soleVoterID)
	c.waitForFencedSoleVoters(partitionIDs)
	require.Contains(t, c.run("cluster status"), "cluster recover")
	recoveryCount := len(c.getStatus().Recoveries)
	require.Equal(t, "present", runJSON[admin.RecoveryResult](c, "cluster recover --yes").Intervals[0].Quorum)
	require.Len(t, c.getStatus().Recoveries, recoveryCount+len(partitionIDs))
	c.replaceLostNodes()
	c.putKeys("later", 42)
	c.requireKeys()
}

package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
)

func TestRemovedNodeKeepsNoClusterIDBesideAnUnlistedFollowerOfAnUnnamedLeader(t *testing.T) {
	requireRefusalBesideUnlistedFollower(t, func(c *recoveryCluster) uint64 { return c.PartitionID })
}

func TestRemovedNodeKeepsNoClusterIDBesideAnUnlistedFollowerOfAnUnknownRightSide(t *testing.T) {
	requireRefusalBesideUnlistedFollower(t, func(c *recoveryCluster) uint64 {
		c.SplitFirstPartition()
		return c.GetStatusAfter(5 * time.Second).Partitions[1].ID
	})
}

// requireRefusalBesideUnlistedFollower gives the follower a replica of the partition that choosePartitionID returns.
func requireRefusalBesideUnlistedFollower(t *testing.T, choosePartitionID func(*recoveryCluster) uint64) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		const removedID = 3
		c.StopNodes(removedID)
		leaderID := c.AddNode()
		require.NoError(c, c.Admin.DeclareLost(c.Context(), removedID))
		c.WaitForRepair()
		followerID := c.AddNode()
		followedID := choosePartitionID(c)
		c.MovePartition(followedID, 2, followerID)
		require.NoError(c, c.Admin.TransferLeader(c.Context(), followedID, leaderID))
		laterKey := []byte(recoverytest.FindTagIn(position.Segment(99, 100))) // It is on the right side of a split.
		_, err := c.Store.Put(c.Context(), laterKey, nil)
		require.NoError(c, err)
		require.False(c, slices.Contains(c.GetStatusAfter(5 * time.Second).Partitions[0].Replicas, removedID))
		c.StopNodes(1, 2)
		followerHost := fmt.Sprint("n", followerID-1)
		c.CutOffNodes(leaderID, followerID)
		c.BlockLinks("later-operator", followerHost)
		c.StartNodes(removedID)
		time.Sleep(5 * time.Second)

		c.Admin.Close() // It knows the added nodes.
		c.Admin = admin.New(admin.Config{Endpoints: []string{"n2:7400", followerHost + ":7400"}, Network: c.Network.StartHost("later-operator")})
		c.Network.Heal()
		c.CutOffNodes(leaderID, followerID)
		_, err = c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{})
		require.ErrorContains(c, err, "--new-cluster-id")

		// With the flag, the follower's replica continues, and not the removed one.
		c.Network.Heal()
		c.StopNodes(leaderID)
		time.Sleep(10 * time.Second)
		result, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: true, AbandonsIntervals: true})
		require.NoError(c, err)
		c.ConnectClients(result.ClusterID)
		_, err = c.Store.Get(c.Context(), laterKey)
		require.NoError(c, err)
	})
}

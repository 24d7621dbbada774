package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// runWithSilentLostNodes calls test right after the recovery of one of two data partitions from node 3. The operator's
// requests to nodes 1 and 2 get no answer. recoverWithNewClient recovers the other, and returns the virtual time of that.
func runWithSilentLostNodes(t *testing.T, test func(c *recoveryCluster, recoverWithNewClient func() (time.Duration, error))) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		_, err := c.admin.SplitPartition(c.Context(), c.partitionID)
		require.NoError(c, err)
		partitions := c.getStatusAfter(5 * time.Second).Partitions
		c.stopNodes(1, 2)
		c.forceLosses(1, 2)
		c.blockLinks("second-operator", "n0", "n1")
		host := c.network.StartHost("second-operator")
		recoverPartition := func(partitionID uint64) (time.Duration, error) {
			operator := admin.New(admin.Config{Endpoints: []string{"n2:7400"}, Network: host})
			defer operator.Close()
			startTime := time.Now()
			_, err := operator.RecoverPartition(c.Context(), partitionID)
			return time.Since(startTime), err
		}
		_, err = recoverPartition(pb.SystemPartitionID)
		require.NoError(c, err)
		time.Sleep(30 * time.Second) // The directory then lists the losses, so the plan waits for no node.
		_, err = recoverPartition(partitions[0].ID)
		require.NoError(c, err)
		test(c, func() (time.Duration, error) { return recoverPartition(partitions[1].ID) })
	})
}

func TestNextRecoveryDoesNotRepeatTheFullWaitForSilentNodes(t *testing.T) {
	runWithSilentLostNodes(t, func(c *recoveryCluster, recoverWithNewClient func() (time.Duration, error)) {
		duration, err := recoverWithNewClient()
		require.NoError(c, err)
		require.Less(c, duration, 500*time.Millisecond)
	})
}

func TestLaterRecoveryRepeatsTheFullWaitForSilentNodes(t *testing.T) {
	runWithSilentLostNodes(t, func(c *recoveryCluster, recoverWithNewClient func() (time.Duration, error)) {
		time.Sleep(5 * time.Second)
		duration, err := recoverWithNewClient()
		require.NoError(c, err)
		require.GreaterOrEqual(c, duration, 500*time.Millisecond)
	})
}

func TestNextRecoveryIsRefusedIfASilentNodeHasStarted(t *testing.T) {
	runWithSilentLostNodes(t, func(c *recoveryCluster, recoverWithNewClient func() (time.Duration, error)) {
		c.network.Heal()
		c.cutOffNodes(1)
		c.startNodes(1)
		time.Sleep(100 * time.Millisecond)
		_, err := recoverWithNewClient()
		require.ErrorContains(c, err, "node 1 was declared lost but still runs")
	})
}

package recovery

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestUndoingTwoWrongDirectoriesRestoresEveryPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 5, 15)
		nodeIDs := c.GetStatusAfter(10 * time.Second).Partitions[0].Replicas[:2]
		rightDisks := c.RestartOnDisks(nodeIDs, virtualcluster.NewDisk(), virtualcluster.NewDisk())
		status := c.GetStatusAfter(40 * time.Second)
		require.Len(t, status.Nodes, 7)
		require.NotZero(t, status.UnavailablePartitionCount)
		require.Equal(t, status.UnavailablePartitionCount, status.UnderReplicatedPartitionCount, "a partition with a quorum is not repaired")

		c.RestartOnDisks(nodeIDs, rightDisks...)
		c.RequireFullReplication()
	})
}

// The timing of the controller spares about one cluster in 60, so the test tries several.
func TestLeasesSurviveAFailureJustAfterAWrongDirectoryIsUndone(t *testing.T) {
	var leaseErr error
	for attempt := 0; attempt < 8 && leaseErr == nil; attempt++ {
		synctest.Test(t, func(t *testing.T) {
			c := recoverytest.StartOfSize[recoveryCluster](t, 3, 30)
			time.Sleep(10 * time.Second)
			rightDisks := c.RestartOnDisks([]uint64{2}, virtualcluster.NewDisk())
			time.Sleep(2 * time.Second)
			c.RestartOnDisks([]uint64{2}, rightDisks...)
			time.Sleep(time.Second)
			c.StopNodes(3)
			for _, problem := range c.GetStatusAfter(time.Minute).Problems {
				if problem.Kind == health.KindNoMajority {
					leaseErr = fmt.Errorf("two of three nodes run, but have no lease: %v", problem)
				}
			}
		})
	}
	knownissue.ExpectFailure(t, leaseErr)
}

func TestRepairFinishesAfterTwoDisksAreReplacedTogether(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 5} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := recoverytest.StartOfSize[recoveryCluster](t, nodeCount, 6)
				nodeIDs := c.GetStatusAfter(10 * time.Second).Partitions[0].Replicas[:2]
				c.RestartOnDisks(nodeIDs, virtualcluster.NewDisk(), virtualcluster.NewDisk())
				time.Sleep(20 * time.Second)
				c.RecoverCluster()
				c.RequireFullReplication()
			})
		})
	}
}

package recovery

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestRecoveryFindsTheRightSideOnANodeThatTheLeftSideHasLeft(t *testing.T) {
	recoverytest.Run(t, 4, func(c *recoveryCluster) {
		survivorID, lostIDs := c.VoterIDs[0], c.VoterIDs[1:]
		c.StopNodes(survivorID)
		_, err := c.Admin.SplitPartition(c.Context(), c.PartitionID)
		require.NoError(c, err)
		_, err = c.Admin.MovePartition(c.Context(), c.PartitionID, survivorID, c.SpareIDs[0])
		require.NoError(c, err)
		time.Sleep(5 * time.Second)
		c.StopNodes(lostIDs...)
		c.Nodes[survivorID-1].Start()
		c.RecoverCluster()
		require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
	})
}

func TestRecoveryContinuesFromALearnerWithTheNewestLog(t *testing.T) {
	for name, lostCount := range map[string]int{"beside an outdated voter": 2, "without a voter": 3} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 4, func(c *recoveryCluster) {
				outdatedID, learnerID := c.VoterIDs[2], c.SpareIDs[0]
				learner, cutOffVoters := c.Nodes[learnerID-1], sync.OnceFunc(func() { c.CutOffNodes(c.VoterIDs[:2]...) })
				require.NoError(c, learner.Stop())
				learner.Config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
					if point == testhook.AfterReplace {
						cutOffVoters()
					}
				}}
				learner.Start()
				time.Sleep(10 * time.Second)
				c.StopNodes(outdatedID)
				_, err := c.Store.Put(c.Context(), []byte("later"), []byte("value"))
				require.NoError(c, err)
				_, err = c.Admin.MovePartition(c.NewTimeoutContext(3*time.Second), c.PartitionID, outdatedID, learnerID)
				require.Error(c, err)
				c.StopNodes(c.VoterIDs[:2]...)
				if lostCount == 2 {
					c.Nodes[outdatedID-1].Start()
				}
				c.RecoverCluster()
				require.Equal(c, virtualcluster.RecordCount+1, c.CountScannedRecords())
			})
		})
	}
}

func TestRecoveryLearnsOfAMoveFromTheTombstoneThatItLeft(t *testing.T) {
	recoverytest.Run(t, 4, func(c *recoveryCluster) {
		systemIDs := c.FetchStatus().SystemPartition.Replicas
		removedID, targetID := 1+2+3+4-systemIDs[0]-systemIDs[1]-systemIDs[2], c.SpareIDs[0]
		if targetID == removedID {
			targetID = c.VoterIDs[0]
			_, err := c.Admin.MovePartition(c.Context(), c.PartitionID, targetID, removedID)
			require.NoError(c, err)
		}
		otherIDs := slices.DeleteFunc(systemIDs, func(nodeID uint64) bool { return nodeID == targetID })
		survivorID, lostID, removed := otherIDs[0], otherIDs[1], c.Nodes[removedID-1]
		time.Sleep(5 * time.Second)
		c.StopNodes(survivorID)
		_, err := c.Admin.MovePartition(c.Context(), c.PartitionID, removedID, targetID)
		require.NoError(c, err)
		time.Sleep(5 * time.Second)
		c.StopNodes(removedID, lostID, targetID)
		require.NoError(c, removed.Disk.RemoveAll("/data/v1/member/directory")) // As after a crash before its save.
		c.Admin.Close()                                                         // It knows the move.
		c.Admin = admin.New(admin.Config{Endpoints: removed.Config.Join, Network: c.Network.StartHost("later-operator")})
		c.Nodes[survivorID-1].Start()
		removed.Start()
		time.Sleep(5 * time.Second)
		c.RecoverCluster()
		require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
	})
}

// The partition that names the node as a voter is replaced by one with another ID, which does not.
func TestNodeThatLackedItsReplicaIsReadyAfterARecovery(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		addedID := c.SpareIDs[3]
		oldDisk, _ := c.CaptureImage(addedID)
		c.MovePartition(c.PartitionID, c.VoterIDs[0], addedID)
		time.Sleep(5 * time.Second)
		c.StopNodes(addedID, c.VoterIDs[1])
		c.Nodes[addedID-1].Config.FS, c.Nodes[addedID-1].Config.Markers = oldDisk, nil
		c.RestartOnDisks(c.VoterIDs[2:], c.Nodes[c.VoterIDs[2]-1].Disk)
		c.StartNodes(addedID)
		require.Equal(c, []string{"lost"}, recoverytest.ListQuorums(c.RecoverCluster()))
		c.WaitForRepair()
		c.WaitForReadiness(c.Nodes[addedID-1], http.StatusOK)
	})
}

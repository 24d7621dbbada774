package forks

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// reuseReplicaID moves one voter in each of two histories, so that both targets get one replica ID. It returns the stopped
// target of the lost history, which is the only node with the keys "before-restore".
func (c *recoveryCluster) reuseReplicaID() (outdatedID uint64) {
	systemIDs := c.FetchStatus().SystemPartition.Replicas
	index := slices.IndexFunc(c.SpareIDs, func(nodeID uint64) bool { return !slices.Contains(systemIDs, nodeID) })
	outdatedID = c.SpareIDs[index]
	c.SpareIDs = slices.Delete(c.SpareIDs, index, index+1)
	restoredIDs, oldDisks := slices.Concat(c.VoterIDs, c.SpareIDs), map[uint64]*virtualcluster.Disk{}
	c.StopNodes(restoredIDs...)
	for _, nodeID := range restoredIDs {
		oldDisks[nodeID] = c.CopyDisk(c.Nodes[nodeID-1])
	}
	c.StartNodes(restoredIDs...)
	c.WaitForHealthyPartitions()
	c.MovePartition(c.PartitionID, c.VoterIDs[2], outdatedID)
	c.PutHistoryKeys("before-restore")
	time.Sleep(time.Second)
	c.StopNodes(outdatedID)
	c.StopNodes(restoredIDs...)
	for nodeID, disk := range oldDisks {
		c.Nodes[nodeID-1].Disk, c.Nodes[nodeID-1].Config.FS = disk, disk
	}
	c.StartNodes(restoredIDs...)
	c.ConnectOperator("later-operator", c.Nodes[c.VoterIDs[0]-1].Config.Listen, c.Nodes[c.VoterIDs[1]-1].Config.Listen)
	c.ConnectClients(c.GetStatusAfter(30 * time.Second).ClusterID)
	c.MovePartition(c.PartitionID, c.VoterIDs[2], c.SpareIDs[0])
	c.PutHistoryKeys("after-restore")
	return outdatedID
}

// findUnreadyNode starts a stopped node, and reboots it a minute later.
func (c *recoveryCluster) findUnreadyNode(nodeID uint64) error {
	c.StartNodes(nodeID)
	time.Sleep(time.Minute)
	c.StopNodes(nodeID)
	c.Nodes[nodeID-1].Config.Markers = nil
	c.StartNodes(nodeID)
	time.Sleep(time.Minute)
	if status, body := c.Send(c.Nodes[nodeID-1], http.MethodGet, "/readyz"); status != http.StatusOK {
		return fmt.Errorf("/readyz of node %d answers %d: %s", nodeID, status, body)
	}
	return nil
}

func (c *recoveryCluster) requireQuarantinedLostHistory(nodeID uint64) {
	require.NoError(c, c.FindMissingHistoryKey("after-restore"))
	c.requireQuarantinedHistoryKeys(nodeID, "before-restore")
	require.Len(c, c.ListLostWriteProblems(), 1)
}

func TestReplicaIsQuarantinedIfALaterEpochHasItsIDOnAnotherNode(t *testing.T) {
	for name, raiseEpoch := range map[string]func(*recoveryCluster){
		"split": (*recoveryCluster).SplitFirstPartition,
		"move":  func(c *recoveryCluster) { c.MovePartition(c.PartitionID, c.VoterIDs[1], c.SpareIDs[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 9, func(c *recoveryCluster) {
				outdatedID := c.reuseReplicaID()
				raiseEpoch(c)
				require.NoError(c, c.findUnreadyNode(outdatedID))
				c.requireQuarantinedLostHistory(outdatedID)
			})
		})
	}
}

func TestReplicaIsQuarantinedIfAnEqualEpochHasItsIDOnAnotherNode(t *testing.T) {
	recoverytest.Run(t, 9, func(c *recoveryCluster) {
		outdatedID := c.reuseReplicaID()
		require.NoError(c, c.findUnreadyNode(outdatedID))
		require.Empty(c, c.FetchStatus().AwaitedNodeIDs)
		require.NotContains(c, c.FetchStatus().Partitions[0].Replicas, outdatedID)
		c.requireQuarantinedLostHistory(outdatedID)
	})
}

// The removal notice races with the replay of the log that holds the lost writes.
func TestRemovedReplicaQuarantinesTheLostWritesInItsLog(t *testing.T) {
	recoverytest.Run(t, 9, func(c *recoveryCluster) {
		outdatedID := c.reuseReplicaID()
		c.MovePartition(c.PartitionID, c.SpareIDs[0], c.SpareIDs[1])
		require.NoError(c, c.findUnreadyNode(outdatedID))
		c.requireQuarantinedLostHistory(outdatedID)
	})
}

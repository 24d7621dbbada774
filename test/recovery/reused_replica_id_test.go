package recovery

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/virtualcluster"
)

// reuseReplicaID moves one voter in each of two histories, so that both targets get one replica ID. It returns the stopped
// target of the lost history, which is the only node with the keys "before-restore".
func (c *recoveryCluster) reuseReplicaID() (outdatedID uint64) {
	systemIDs := c.fetchStatus().SystemPartition.Replicas
	index := slices.IndexFunc(c.spareIDs, func(nodeID uint64) bool { return !slices.Contains(systemIDs, nodeID) })
	outdatedID = c.spareIDs[index]
	c.spareIDs = slices.Delete(c.spareIDs, index, index+1)
	restoredIDs, oldDisks := slices.Concat(c.voterIDs, c.spareIDs), map[uint64]*virtualcluster.Disk{}
	c.stopNodes(restoredIDs...)
	for _, nodeID := range restoredIDs {
		oldDisks[nodeID] = c.CopyDisk(c.Nodes[nodeID-1])
	}
	c.startNodes(restoredIDs...)
	c.waitForHealthyPartitions()
	c.movePartition(c.partitionID, c.voterIDs[2], outdatedID)
	c.putHistoryKeys("before-restore")
	time.Sleep(time.Second)
	c.stopNodes(outdatedID)
	c.stopNodes(restoredIDs...)
	for nodeID, disk := range oldDisks {
		c.Nodes[nodeID-1].Disk, c.Nodes[nodeID-1].Config.FS = disk, disk
	}
	c.startNodes(restoredIDs...)
	c.connectOperator("later-operator", c.Nodes[c.voterIDs[0]-1].Config.Listen, c.Nodes[c.voterIDs[1]-1].Config.Listen)
	c.connectClients(c.GetStatusAfter(30 * time.Second).ClusterID)
	c.movePartition(c.partitionID, c.voterIDs[2], c.spareIDs[0])
	c.putHistoryKeys("after-restore")
	return outdatedID
}

// findUnreadyNode starts a stopped node, and reboots it a minute later.
func (c *recoveryCluster) findUnreadyNode(nodeID uint64) error {
	c.startNodes(nodeID)
	time.Sleep(time.Minute)
	c.stopNodes(nodeID)
	c.Nodes[nodeID-1].Config.Markers = nil
	c.startNodes(nodeID)
	time.Sleep(time.Minute)
	if status, body := c.Send(c.Nodes[nodeID-1], http.MethodGet, "/readyz"); status != http.StatusOK {
		return fmt.Errorf("/readyz of node %d answers %d: %s", nodeID, status, body)
	}
	return nil
}

func (c *recoveryCluster) requireQuarantinedLostHistory(nodeID uint64) {
	require.NoError(c, c.findMissingHistoryKey("after-restore"))
	c.requireQuarantinedHistoryKeys(nodeID, "before-restore")
	require.Len(c, c.listLostWriteProblems(), 1)
}

func TestReplicaIsQuarantinedIfALaterEpochHasItsIDOnAnotherNode(t *testing.T) {
	for name, raiseEpoch := range map[string]func(*recoveryCluster){
		"split": (*recoveryCluster).splitFirstPartition,
		"move":  func(c *recoveryCluster) { c.movePartition(c.partitionID, c.voterIDs[1], c.spareIDs[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, 9, func(c *recoveryCluster) {
				outdatedID := c.reuseReplicaID()
				raiseEpoch(c)
				require.NoError(c, c.findUnreadyNode(outdatedID))
				c.requireQuarantinedLostHistory(outdatedID)
			})
		})
	}
}

func TestReplicaIsQuarantinedIfAnEqualEpochHasItsIDOnAnotherNode(t *testing.T) {
	runRecoveryCluster(t, 9, func(c *recoveryCluster) {
		outdatedID := c.reuseReplicaID()
		require.NoError(c, c.findUnreadyNode(outdatedID))
		require.Empty(c, c.fetchStatus().AwaitedNodeIDs)
		require.NotContains(c, c.fetchStatus().Partitions[0].Replicas, outdatedID)
		c.requireQuarantinedLostHistory(outdatedID)
	})
}

// The removal notice races with the replay of the log that holds the lost writes.
func TestRemovedReplicaQuarantinesTheLostWritesInItsLog(t *testing.T) {
	runRecoveryCluster(t, 9, func(c *recoveryCluster) {
		outdatedID := c.reuseReplicaID()
		c.movePartition(c.partitionID, c.spareIDs[0], c.spareIDs[1])
		require.NoError(c, c.findUnreadyNode(outdatedID))
		c.requireQuarantinedLostHistory(outdatedID)
	})
}

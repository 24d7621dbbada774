package recoverytest

import (
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/virtualcluster"
)

// CaptureImage copies the disk and the boot marker of a process that continues to run, so no peer has a newer stamp than the copy.
func (c *Cluster) CaptureImage(nodeID uint64) (*virtualcluster.Disk, *lineage.MemoryMarkers) {
	markers := &lineage.MemoryMarkers{}
	c.RestartNode(nodeID, func(node *virtualcluster.Node) { node.Config.Markers = markers })
	time.Sleep(5 * time.Second)
	synctest.Wait() // No file changes during the copy.
	return c.CopyDisk(c.Nodes[nodeID-1]), markers.Clone()
}

// SnapshotDisks also gives each node a boot marker, so that a later restart or restore is no reboot.
func (c *Cluster) SnapshotDisks() (restoreDisks func()) {
	snapshots := map[*virtualcluster.Node]*virtualcluster.Disk{}
	c.RestartEveryNode(func(node *virtualcluster.Node) {
		snapshots[node], node.Config.Markers = c.CopyDisk(node), &lineage.MemoryMarkers{}
	})
	return func() {
		c.RestartEveryNode(func(node *virtualcluster.Node) { node.Disk, node.Config.FS = snapshots[node], snapshots[node] })
	}
}

// RestartOnDisks stops nodeIDs together, starts them on disks, and returns their previous disks.
func (c *Cluster) RestartOnDisks(nodeIDs []uint64, disks ...*virtualcluster.Disk) (previousDisks []*virtualcluster.Disk) {
	c.StopNodes(nodeIDs...)
	for i, nodeID := range nodeIDs {
		node := c.Nodes[nodeID-1]
		previousDisks = append(previousDisks, node.Disk)
		node.Disk, node.Config.FS = disks[i], disks[i]
		node.Start()
	}
	return previousDisks
}

// RestoreVotersAcross calls change, and then restarts every voter on a disk from before it.
func (c *Cluster) RestoreVotersAcross(change func()) {
	oldDisks := map[uint64]*virtualcluster.Disk{}
	for _, nodeID := range c.VoterIDs {
		oldDisks[nodeID], _ = c.CaptureImage(nodeID)
	}
	change()
	time.Sleep(5 * time.Second)
	c.StopNodes(c.VoterIDs...)
	for nodeID, disk := range oldDisks {
		c.Nodes[nodeID-1].Config.FS, c.Nodes[nodeID-1].Config.Markers = disk, nil
	}
	c.StartNodes(c.VoterIDs...)
}

// PutBeforeCrash puts LostKey on the first two voters, of which the second then resumes from an earlier memory image, beside the third.
// The first stays down, and has stored the put's commit index only with isCommitStored.
func (c *Cluster) PutBeforeCrash(isCommitStored bool) {
	c.WriteBeforeCrash(func() {
		_, err := c.Store.Put(c.Context(), []byte(LostKey), []byte("value"))
		require.NoError(c, err)
		if isCommitStored {
			c.WriteRecords()
		}
	})
}

// WriteBeforeCrash is PutBeforeCrash with write in place of the put.
func (c *Cluster) WriteBeforeCrash(write func()) {
	returningID, restoredID, absentID := c.VoterIDs[0], c.VoterIDs[1], c.VoterIDs[2]
	c.CaptureImage(absentID) // The node keeps its marker from now on.
	oldDisk, oldMarkers := c.CaptureImage(restoredID)
	c.TransferLeadership(c.PartitionID, returningID)
	c.StopNodes(absentID)
	write()
	synctest.Wait() // No file changes during the copy.
	returning, restored := c.Nodes[returningID-1], c.Nodes[restoredID-1]
	crashedDisk := c.CopyDisk(returning)
	c.StopNodes(returningID, restoredID)
	returning.Disk, returning.Config.FS, returning.Config.Markers = crashedDisk, crashedDisk, &lineage.MemoryMarkers{}
	restored.Disk, restored.Config.FS, restored.Config.Markers = oldDisk, oldDisk, oldMarkers
	c.StartNodes(restoredID, absentID)
	c.WriteRecords()
}

package jobmodel

import (
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/virtualcluster"
)

func (c *cluster) listRunningIDs() []uint64 {
	return slices.DeleteFunc(slices.Clone(c.memberIDs), func(nodeID uint64) bool { return nodeID == c.laggingID })
}

// restartMembers calls whileStopped with every node stopped. It also starts the lagging node.
func (c *cluster) restartMembers(whileStopped func()) {
	for _, nodeID := range c.listRunningIDs() {
		c.StopNodes(nodeID)
	}
	whileStopped()
	c.laggingID = 0
	c.StartNodes(c.memberIDs...)
	for _, nodeID := range c.memberIDs {
		c.WaitForReadiness(c.Nodes[nodeID-1], http.StatusOK)
	}
}

func (c *cluster) takeSnapshots() {
	c.restartMembers(func() {
		c.snapshots = map[uint64]*virtualcluster.Disk{}
		for _, nodeID := range c.memberIDs {
			c.snapshots[nodeID] = c.CopyDisk(c.Nodes[nodeID-1])
		}
	})
}

// restoreSnapshots returns the time from which no node has had the later writes.
func (c *cluster) restoreSnapshots() (lossTime time.Time) {
	c.restartMembers(func() {
		for nodeID, disk := range c.snapshots {
			c.Nodes[nodeID-1].Disk, c.Nodes[nodeID-1].Config.FS = disk, disk
		}
		c.snapshots, lossTime = nil, time.Now()
	})
	c.ConnectClients("") // Each command of an operator is a new process, which knows no later split.
	return lossTime
}

// stopTwoNodes makes some partitions unavailable for duration.
func (c *cluster) stopTwoNodes(random *randomSource, duration time.Duration) {
	runningIDs := c.listRunningIDs()
	stoppedIDs := runningIDs[random.drawNumber(len(runningIDs)-1):][:2]
	c.StopNodes(stoppedIDs...)
	time.Sleep(duration)
	c.StartNodes(stoppedIDs...)
	for _, nodeID := range stoppedIDs {
		c.WaitForReadiness(c.Nodes[nodeID-1], http.StatusOK)
	}
}

// canLoseQuorum reports whether a recovery without two nodes keeps the cluster ID.
func (c *cluster) canLoseQuorum() bool { return len(c.memberIDs) == 5 }

func (c *cluster) stopLaggingNode(random *randomSource) {
	c.laggingID = drawElement(random, drawElement(random, c.ListDataPartitions()...).Replicas...)
	c.StopNodes(c.laggingID)
}

// recoverFromLaggingNode evicts the two other replicas of one of its partitions, and returns the time at which they stopped.
func (c *cluster) recoverFromLaggingNode(random *randomSource) (lossTime time.Time) {
	partitions := slices.DeleteFunc(c.ListDataPartitions(), func(partition admin.Partition) bool { return !slices.Contains(partition.Replicas, c.laggingID) })
	if len(partitions) == 0 { // The repair has replaced its replicas.
		return time.Time{}
	}
	lostIDs := slices.DeleteFunc(slices.Clone(drawElement(random, partitions...).Replicas), func(nodeID uint64) bool { return nodeID == c.laggingID })
	require.Len(c, lostIDs, 2)
	c.StopNodes(lostIDs...)
	lossTime = time.Now()
	c.StartNodes(c.laggingID)
	c.memberIDs = slices.DeleteFunc(c.memberIDs, func(nodeID uint64) bool { return slices.Contains(lostIDs, nodeID) })
	c.laggingID, c.snapshots = 0, nil
	c.RecoverCluster()
	c.ConnectClients("")
	c.WaitForHealthyPartitions()
	return lossTime
}

// divideTag splits partitions until firstKey and lastKey, which share a tag, are in different ones.
func (c *cluster) divideTag(firstKey, lastKey string) {
	c.ApplySetting("max-atomic-tag-size", "0")
	c.WaitUntil("the tag spans two partitions", func() bool {
		first, firstErr := c.Admin.LocatePartition(c.Context(), []byte(firstKey))
		last, lastErr := c.Admin.LocatePartition(c.Context(), []byte(lastKey))
		if firstErr == nil && first.ID == last.ID {
			_, _ = c.Admin.SplitPartition(c.Context(), first.ID) // The next attempt repeats it.
		}
		return firstErr == nil && lastErr == nil && first.ID != last.ID
	})
}

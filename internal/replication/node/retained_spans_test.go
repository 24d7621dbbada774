package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// missedSplit is a split that the survivor has missed, and whose left side it has since given up or replaced.
type missedSplit struct {
	survivorID uint64
	right      *pb.Route
	rightKeys  []string
}

// missSplit cuts a follower off before it learns of the commit of its last entry. It returns once the left
// side has moved to node 4, or else has sent that follower a snapshot. The follower refuses the right side's.
func (c *testCluster) missSplit(isLeftMoved bool) missedSplit {
	survivorID, keys := c.listFollowers()[0], c.putKeys("key", 20)
	slices.SortFunc(keys, func(a, b string) int { return position.OfKey([]byte(a)).Compare(position.OfKey([]byte(b))) })
	for _, value := range []string{"outdated", keys[19]} {
		request := c.newPut(keys[19], value)
		request.IsSequential = true // Both followers get it at once.
		c.write(request)
	}
	time.Sleep(5 * time.Millisecond)
	c.isolateNode(survivorID)
	right, survivor := c.splitFirstPartition().Right, c.nodes[survivorID]
	survivor.executor.post(func(l *loop) { l.replicas.incoming[right.Partition.PartitionId] = storage.Span{} })
	if isLeftMoved {
		c.startMove(firstPartitionID, 4, survivorID)
		c.waitForMove(firstPartitionID)
	} else {
		c.fillLog("filler", 6<<20)
	}
	c.network.ResetConnections(formatHost(survivorID))
	c.network.Heal()
	c.waitUntil("the survivor gives up its span", func() bool {
		return queryLoop(survivor.executor, func(l *loop) bool {
			r := l.replicas.find(firstPartitionID)
			return r == nil || r.group.Span() != wholeSpan
		})
	})
	require.Nil(c.t, c.getReport(survivorID, right.Partition.PartitionId))
	isLeft := func(key string) bool { return !right.Partition.Interval().Contains(position.OfKey([]byte(key))) }
	return missedSplit{survivorID, right, slices.DeleteFunc(keys, isLeft)}
}

func (c *testCluster) isStored(nodeID uint64, key string) bool {
	_, version, err := c.nodes[nodeID].config.Engine.Get(storage.KeyspaceData, position.HashKey([]byte(key)), []byte(key))
	require.NoError(c.t, err)
	return version != 0
}

func TestRightSideOfAMissedSplitIsRecoveredFromItsLastCopy(t *testing.T) {
	for name, isLeftMoved := range map[string]bool{"removal": true, "snapshot": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				s := c.missSplit(isLeftMoved)
				for _, nodeID := range []uint64{1, 2, 3} {
					c.crashNode(nodeID)
					if nodeID != s.survivorID {
						c.lostNodes.Store(nodeID, true)
					}
				}
				c.startNode(s.survivorID)
				time.Sleep(10 * time.Second)
				require.True(t, c.isStored(s.survivorID, s.rightKeys[0]))
				rebuilt := c.recoverWithout(nil, s.right)
				right := rebuilt[len(rebuilt)-1]
				require.Equal(t, pb.Quorum_QUORUM_LOST, right.Quorum)
				c.requireKeys(s.rightKeys, s.survivorID)

				c.crashNode(s.survivorID)
				c.startNode(s.survivorID)
				require.Empty(t, c.nodes[s.survivorID].retained.listSpans())
				require.NotNil(t, c.getReport(s.survivorID, right.Partition.PartitionId))
				c.requireKeys(s.rightKeys, s.survivorID)
			})
		})
	}
}

func TestRetainedSpanIsNotRecoveredBesideAQuorumAndEndsWithASnapshot(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		s := c.missSplit(true)
		require.Empty(t, c.previewRecovery().Intervals)
		c.write(c.newPut(s.rightKeys[0], "newer"))
		c.crashNode(s.survivorID)
		c.startNode(s.survivorID)
		require.Equal(t, "newer", c.getValue(s.survivorID, s.rightKeys[0]))
		require.Empty(t, c.nodes[s.survivorID].retained.listSpans())
	})
}

func TestRetainedSpanIsDeletedOnceARouteLacksItsReplica(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		s := c.missSplit(true)
		rightID, survivor := s.right.Partition.PartitionId, c.nodes[s.survivorID]
		c.startMove(rightID, 4, s.survivorID)
		c.waitForMove(rightID)
		snapshotTransfers{survivor.shared}.ReleaseSpan(rightID, nil)
		time.Sleep(30 * time.Second)
		require.True(t, c.isStored(s.survivorID, s.rightKeys[0]))
		require.True(t, survivor.IsPurging())

		c.directoryRoute.Store(c.waitForLeader(rightID))
		c.waitUntil("the records are erased", func() bool { return !survivor.IsPurging() })
		require.False(t, c.isStored(s.survivorID, s.rightKeys[0]))
	})
}

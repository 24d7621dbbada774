package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

var wholeSpan = storage.Span{Keyspace: storage.KeyspaceData, Interval: position.All()}

// unappliedSplit is a split that the leader has applied, and that the holder has only acknowledged.
// The lagging node is cut off, and lacks keys.
type unappliedSplit struct {
	keys                          []string
	leaderID, holderID, laggingID uint64
}

// commitSplit returns before the holder can have learned of the commit.
func (c *testCluster) commitSplit() unappliedSplit {
	route, followerIDs := c.waitForLeader(firstPartitionID), c.listFollowers()
	c.isolateNode(followerIDs[1])
	s := unappliedSplit{c.putKeys("key", 20), route.LeaderNodeId, followerIDs[0], followerIDs[1]}
	c.fillLog("filler", 3<<20) // No log can then bring the lagging node up to date.
	request := &pb.SplitRequest{PartitionId: firstPartitionID, Epoch: route.Partition.Epoch}
	go func() { _, _ = wire.MethodSplit.Call(c.t.Context(), c.pool, c.getTarget(s.leaderID), request) }()
	for len(c.nodes[s.leaderID].ListReplicas()) == 1 {
		time.Sleep(100 * time.Microsecond)
	}
	require.Len(c.t, c.nodes[s.holderID].ListReplicas(), 1)
	return s
}

func TestReadErrorJustBeforeASplitAndLossOfTheLeaderLoseNoKey(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		s := c.commitSplit()
		c.nodes[s.holderID].markCorrupt(wholeSpan, errors.New("input/output error"))
		// The leader offers the left side at once, and the right side only after a second.
		time.Sleep(700 * time.Millisecond)
		c.crashNode(s.leaderID)
		c.network.ResetConnections(formatHost(s.laggingID))
		c.network.Heal()
		time.Sleep(25 * time.Second)
		c.requireKeys(s.keys, s.holderID, s.laggingID)
	})
}

func TestReplicaThatFailsAgainBeforeASplitIsRebuilt(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		s := c.commitSplit()
		holder := c.nodes[s.holderID]
		holder.markCorrupt(wholeSpan, errors.New("checksum mismatch"))
		c.isolateNode(s.holderID)
		time.Sleep(25 * time.Second)
		require.Len(t, holder.ListReplicas(), 1, "the reopened replica")
		holder.markCorrupt(wholeSpan, errors.New("checksum mismatch"))
		c.network.ResetConnections(formatHost(s.holderID))
		c.network.Heal()
		time.Sleep(10 * time.Second)
		require.Len(t, holder.ListReplicas(), 2)
		c.requireKeys(s.keys, s.holderID)
	})
}

func TestSnapshotAcrossASplitMakesItsRecipientApplyThatSplit(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		s := c.commitSplit()
		c.crashNode(s.holderID)
		c.isolateNode(s.holderID)
		left, err := callReplica(t.Context(), c.nodes[s.leaderID].executor, firstPartitionID, func(_ *loop, r *replica, done func(*pb.ReplicaState, error)) {
			r.apply.afterCommit(func(committed statemachine.Committed) { done(committed.State().Export(), nil) })
		})
		require.NoError(t, err)

		c.startNode(s.holderID)
		holder := c.nodes[s.holderID]
		time.Sleep(time.Second)
		require.Len(t, holder.ListReplicas(), 1)
		_, err = snapshotTransfers{holder.shared}.ReserveSpan(statemachine.Import(left), 0)
		require.ErrorContains(t, err, "has yet to apply")
		c.waitUntil("the right side exists", func() bool { return len(holder.ListReplicas()) == 2 })
	})
}

// removeHolderAndLoseLeader moves the left side from the isolated holder to node 4, while the lagging node
// refuses the right side. It then crashes the leader. The holder has the last copy of the right side.
func (c *testCluster) removeHolderAndLoseLeader(s unappliedSplit) {
	term := c.waitForLeader(firstPartitionID).Term
	c.crashNode(s.holderID)
	lagging := c.nodes[s.laggingID]
	rightID := c.nodes[s.leaderID].routes.local.Locate(c.waitForLeader(firstPartitionID).Partition.Interval().End).Partition.PartitionId
	lagging.executor.post(func(l *loop) { l.replicas.incoming[rightID] = storage.Span{} })
	c.network.ResetConnections(formatHost(s.laggingID))
	c.network.Heal()
	c.isolateNode(s.holderID)
	c.startNode(s.holderID)
	// The leader has lost both connections, and ends its term. That would roll back a move beside a down voter.
	c.waitUntil("the leader has a new term", func() bool { return c.waitForLeader(firstPartitionID).Term > term })
	c.startMove(firstPartitionID, 4, s.holderID)
	require.NotContains(c.t, c.waitForMove(firstPartitionID), s.holderID)
	time.Sleep(time.Second)
	c.crashNode(s.leaderID)
	snapshotTransfers{lagging.shared}.ReleaseSpan(rightID, nil)
	require.Nil(c.t, c.getReport(s.holderID, rightID))
	require.Nil(c.t, c.getReport(s.laggingID, rightID))
}

func TestReplicaThatIsRemovedBeforeItAppliesASplitKeepsTheRightSide(t *testing.T) {
	for name, informHolder := range map[string]func(*testCluster, *testNode){
		"notice": func(*testCluster, *testNode) {},
		"directory": func(c *testCluster, _ *testNode) {
			c.directoryRoute.Store(c.waitForLeader(firstPartitionID))
			time.Sleep(10 * time.Second)
		},
		"message for a newer replica": func(_ *testCluster, holder *testNode) {
			holder.executor.post(func(l *loop) {
				l.inbox.deliverToReplica(firstPartitionID, 5, group.Received{FromNodeID: 4, FromReplicaID: 4, Control: group.NewMissingNotice()})
			})
		},
		"directory after a read error": func(c *testCluster, holder *testNode) {
			holder.markCorrupt(wholeSpan, errors.New("input/output error"))
			c.directoryRoute.Store(c.waitForLeader(firstPartitionID))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(_ *testing.T, c *testCluster) {
				s := c.commitSplit()
				c.removeHolderAndLoseLeader(s)
				informHolder(c, c.nodes[s.holderID])
				c.network.ResetConnections(formatHost(s.holderID))
				c.network.Heal()
				c.waitForRemoval(s.holderID)
				c.requireKeys(s.keys, s.laggingID)
			})
		})
	}
}

func TestRemovedReplicaThatFailsAgainBeforeASplitIsDeleted(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		s := c.commitSplit()
		c.removeHolderAndLoseLeader(s)
		c.directoryRoute.Store(c.waitForLeader(firstPartitionID))
		holder := c.nodes[s.holderID]
		holder.markCorrupt(wholeSpan, errors.New("checksum mismatch"))
		time.Sleep(25 * time.Second)
		holder.markCorrupt(wholeSpan, errors.New("checksum mismatch"))
		c.network.ResetConnections(formatHost(s.holderID))
		c.network.Heal()
		c.waitForRemoval(s.holderID)
		require.Empty(t, holder.ListReplicas())
		names, err := holder.disk.List("store/set-aside")
		require.NoError(t, err)
		require.Len(t, names, 2, "the records and their history")
	})
}

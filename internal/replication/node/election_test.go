package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// A crashed leader had two connections to a follower. The second delivers a last message after the
// first has ended, and ends in the same round of the loop.
func TestFollowerForgetsLeaderWhoseLastMessageFollowsItsFailure(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.putKeys("key", 3)
		time.Sleep(time.Second)
		leaderID, follower := c.waitForLeader(firstPartitionID).LeaderNodeId, c.nodes[c.listFollowers()[0]].Node
		c.nodes[leaderID].host.PowerOff()
		c.stopNode(leaderID)
		startTime := time.Now()
		follower.post(func() {
			g, leader := follower.groups.running[firstPartitionID], follower.getPeer(leaderID)
			heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(g.leaderID), To: new(g.replicaID), Term: new(g.term)}
			follower.suspectPeer(leader)
			g.advance()
			follower.recordContact(leader)
			g.stepRaft(heartbeat)
			follower.suspectPeer(leader)
		})
		c.write(c.newPut("key", "value"))
		require.Less(t, time.Since(startTime), 2500*time.Millisecond)
	})
}

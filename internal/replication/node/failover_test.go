package node

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/replication/group"
)

func TestBusyLeaderIsReplacedWithinHalfASecondOfSilence(t *testing.T) {
	for keyCount := 100; keyCount < 120; keyCount += 4 {
		runCluster(t, 3, func(t *testing.T, c *testCluster) {
			keys := c.putKeys("key", keyCount)
			leaderID := c.waitForLeader(firstPartitionID).LeaderNodeId
			c.nodes[leaderID].host.PowerOff()
			startTime := time.Now()
			c.stopNode(leaderID)
			c.putKeys("after", 1)
			require.Less(t, time.Since(startTime), 500*time.Millisecond)
			c.requireKeys(keys, c.listRunningNodes()...)
		})
	}
}

func TestJitterAndPausesInTrafficCauseNoElection(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		route := c.waitForLeader(firstPartitionID)
		c.network.SetConditions(simnet.Conditions{MinDelay: 10 * time.Millisecond, MaxDelay: 120 * time.Millisecond})
		for pauseTicks := range time.Duration(100) {
			c.putKeys("key", 10)
			time.Sleep(pauseTicks % 8 * group.TickInterval)
		}
		require.Equal(t, route.Term, c.waitForLeader(firstPartitionID).Term)
		for _, node := range c.nodes {
			require.Zero(t, testutil.ToFloat64(node.metrics.unresponsivePeers))
		}
	})
}

func TestLongRoundOfABusyLeaderCausesNoElection(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.putKeys("key", 200)
		route := c.waitForLeader(firstPartitionID)
		leader := c.nodes[route.LeaderNodeId]
		leader.onPoint.Store(new(func(point testhook.Point) {
			if point == testhook.LoopRound {
				leader.onPoint.Store(nil)
				time.Sleep(time.Second)
			}
		}))
		c.putKeys("after", 2)
		require.Equal(t, route.Term, c.waitForLeader(firstPartitionID).Term)
	})
}

func TestSilentFollowerDelaysOneWriteByTheHedgeOnly(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.network.SetConditions(simnet.Conditions{MinDelay: 50 * time.Microsecond, MaxDelay: 100 * time.Microsecond})
		time.Sleep(time.Second)
		hedges := c.nodes[c.waitForLeader(firstPartitionID).LeaderNodeId].metrics.hedges
		// The first follower is the standby afterwards, so writes depend on the second.
		for _, followerID := range c.listFollowers() {
			c.putKeys("key", 50)
			c.nodes[followerID].host.SetPaused(true)
			for range 20 {
				startTime := time.Now()
				c.putKeys("after", 1)
				require.Less(t, time.Since(startTime), 4*time.Millisecond)
				time.Sleep(group.TickInterval / 2)
			}
			c.nodes[followerID].host.SetPaused(false)
			time.Sleep(time.Second)
		}
		require.Contains(t, []float64{1, 2}, testutil.ToFloat64(hedges))
	})
}

package node

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/group"
)

func TestEachReplicaTicksOnceAtItsLastScheduledTick(t *testing.T) {
	queue, random := tickQueue{cycle: &cycle{}, maxSliceLength: maxReplicasPerRound}, rand.New(rand.NewPCG(1, 1))
	replicas, expectedTicks := make([]replica, 50), map[*replica]uint64{}
	synctest.Test(t, func(t *testing.T) {
		for range 10 * group.MaxIdleTicks {
			switch r := &replicas[random.IntN(len(replicas))]; {
			case random.IntN(10) == 0:
				queue.cancel(r)
				delete(expectedTicks, r)
			case !queue.isDueByNextTick(r):
				expectedTicks[r] = queue.tick + []uint64{1, 10 - queue.tick%10, group.MaxIdleTicks}[random.IntN(3)]
				queue.schedule(r, expectedTicks[r])
			}
			queue.advance(time.Now())
			queue.runSlice(func(r *replica) {
				require.Equal(t, expectedTicks[r], queue.tick)
				delete(expectedTicks, r)
			})
			for _, tick := range expectedTicks {
				require.Greater(t, tick, queue.tick)
			}
		}
	})
}

func TestSlowTicksRunInSlicesAndEndWithinTheInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replicaCount, tickDuration = 400, 100 * time.Microsecond
		queue, startTime, totalCount := tickQueue{cycle: &cycle{}, maxSliceLength: maxReplicasPerRound}, time.Now(), 0
		for range replicaCount {
			queue.schedule(&replica{}, 1)
		}
		queue.advance(startTime)
		for hasFinished := false; !hasFinished; {
			time.Sleep(time.Until(queue.getSliceTime()))
			sliceTime := time.Now()
			hasFinished = queue.runSlice(func(*replica) {
				totalCount++
				time.Sleep(tickDuration)
			})
			require.Equal(t, maxSliceDuration, time.Since(sliceTime))
		}
		require.Equal(t, replicaCount, totalCount)
		require.Greater(t, time.Since(startTime), maxTickSpread)
		require.Less(t, time.Since(startTime), group.TickInterval)
	})
}

func TestIdleReplicasTickAndReportOnlyForHeartbeats(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys, route := c.putKeys("key", 5), c.waitForLeader(firstPartitionID)
		time.Sleep(15 * time.Second)
		for nodeID, node := range c.nodes {
			require.False(t, node.TakeChangedReports()[firstPartitionID].IsFenced)
			changeCount := 0
			for range 60 * group.TicksPerSecond {
				time.Sleep(group.TickInterval)
				changeCount += len(node.TakeChangedReports())
			}
			require.Less(t, changeCount, 30, "ticks of 600 on node %d", nodeID)
		}
		require.Equal(t, route.Term, c.waitForLeader(firstPartitionID).Term)
		c.requireKeys(keys, 1, 2, 3)
	})
}

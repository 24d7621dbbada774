package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/position"
)

// restartWithLogArchives undoes the default of the test cluster, in which an absent node needs a snapshot after 1 MiB.
func (c *testCluster) restartWithLogArchives() {
	for _, nodeID := range c.listRunningNodes() {
		c.crashNode(nodeID)
		c.nodes[nodeID].beforeStart = func(config Config) { delete(config.Hooks.Sizes, testhook.LogAbsenceSize) }
		c.startNode(nodeID)
		time.Sleep(3 * time.Second)
	}
}

// writeMebibytes overwrites 10 keys, at 0.5 MiB/s.
func (c *testCluster) writeMebibytes(count int) {
	for index := range 16 * count {
		c.write(c.newPut(fmt.Sprint("large", index%10), strings.Repeat("x", 64<<10)))
		time.Sleep(125 * time.Millisecond)
	}
}

func (c *testCluster) getArchivedSize(nodeID uint64) int64 {
	return queryLoop(c.nodes[nodeID].executor, func(l *loop) int64 { return l.config.Log.GetArchivedSize() })
}

func TestReturningNodeCatchesUpFromTheLog(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("changes leader=", changesLeader), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				c.restartWithLogArchives()
				c.writeMebibytes(2)
				leaderID, followerIDs := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
				c.crashNode(followerIDs[0])
				keys := c.putKeys("missed", 10)
				c.writeMebibytes(12)
				if changesLeader {
					c.nodes[leaderID].Drain(t.Context())
					require.Equal(t, followerIDs[1], c.waitForLeader(firstPartitionID).LeaderNodeId)
				}
				c.startNode(followerIDs[0])
				c.requireKeys(keys, followerIDs[0])
				require.Zero(t, testutil.ToFloat64(c.nodes[followerIDs[0]].metrics.snapshotsInstalled))
				c.waitUntil("the archives are freed", func() bool { return c.getArchivedSize(leaderID)+c.getArchivedSize(followerIDs[1]) == 0 })
			})
		})
	}
}

func TestLogOfAnAbsentNodeIsFreedOnceItIsUselessOrTheDiskIsFull(t *testing.T) {
	for name, end := range map[string]func(c *testCluster, leaderID, absentID uint64){
		"full disk":  func(c *testCluster, leaderID, _ uint64) { c.nodes[leaderID].isDiskFull.Store(true) },
		"lost node":  func(c *testCluster, _, absentID uint64) { c.lostNodes.Store(absentID, false) },
		"size limit": func(c *testCluster, _, _ uint64) { c.writeMebibytes(30) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				c.restartWithLogArchives()
				leaderID, absentID := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()[0]
				c.crashNode(absentID)
				c.writeMebibytes(4)
				time.Sleep(time.Minute)
				require.Greater(t, c.getArchivedSize(leaderID), int64(2<<20))
				end(c, leaderID, absentID)
				c.waitUntil("the archive is freed", func() bool { return c.getArchivedSize(leaderID) == 0 })
			})
		})
	}
}

func TestBalancerGivesAReturningNodeNoLeadershipUntilItHasCaughtUp(t *testing.T) {
	for _, missedMebibytes := range []int{0, 8} {
		runCluster(t, 3, func(t *testing.T, c *testCluster) {
			c.restartWithLogArchives()
			// The other partition gets every write.
			split := c.splitFirstPartition()
			idleID := split.Left.Partition.PartitionId
			if split.Left.Partition.Interval().Contains(position.OfKey([]byte("{tag}"))) {
				idleID = split.Right.Partition.PartitionId
			}
			leaderID, absentID := c.waitForLeader(idleID).LeaderNodeId, c.listFollowers()[0]
			time.Sleep(time.Second)
			c.crashNode(absentID)
			time.Sleep(time.Second)
			for range 64 * missedMebibytes {
				c.write(c.newPut("{tag}", strings.Repeat("x", 16<<10)))
			}
			c.network.LimitLink(formatHost(leaderID), formatHost(absentID), simnet.LinkLimits{BytesPerSecond: 1 << 20})
			c.startNode(absentID)
			startTime := time.Now()
			c.waitUntil("the leader accepts the transfer", func() bool {
				_, err := c.nodes[leaderID].service.transferLeader(t.Context(), &pb.TransferLeaderRequest{PartitionId: idleID, NodeId: absentID, IsOptional: true})
				return err == nil
			})
			require.InDelta(t, max(2, missedMebibytes), time.Since(startTime).Seconds(), 1.5)
		})
	}
}

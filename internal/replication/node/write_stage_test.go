package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/writestage"
)

// delayLogSyncs makes each sync of the node's Raft log take delay.
func (c *testCluster) delayLogSyncs(nodeID uint64, delay time.Duration) {
	c.delayFileOperations(nodeID, errorfs.OpFileSyncData, "log", func() { time.Sleep(delay) })
}

// countSlowWrites omits the stages without slow writes.
func (c *testCluster) countSlowWrites(nodeID uint64) map[string]int {
	families, err := c.nodes[nodeID].registry.Gather()
	require.NoError(c.t, err)
	counts := map[string]int{}
	for _, family := range families {
		for _, metric := range family.Metric {
			if count := int(metric.GetCounter().GetValue()); family.GetName() == writestage.SlowWritesMetric && count > 0 {
				counts[metric.Label[0].GetValue()] = count
			}
		}
	}
	return counts
}

func TestSlowWriteIsCountedInTheStageThatDelayedIt(t *testing.T) {
	const slowDelay = 20 * time.Millisecond
	for name, test := range map[string]struct {
		leaderDelay, followerDelay time.Duration
		expected                   map[string]int
	}{
		"no slow disk":    {0, 0, map[string]int{}},
		"slow followers":  {0, slowDelay, map[string]int{"follower": 1}},
		"every disk slow": {slowDelay, slowDelay, map[string]int{"sync": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				time.Sleep(time.Second)
				leaderID := c.waitForLeader(firstPartitionID).LeaderNodeId
				c.delayLogSyncs(leaderID, test.leaderDelay)
				for _, followerID := range c.listFollowers() {
					c.delayLogSyncs(followerID, test.followerDelay)
				}
				c.write(c.newPut("key", "value"))
				time.Sleep(time.Millisecond)
				assert.Equal(t, test.expected, c.countSlowWrites(leaderID))
			})
		})
	}
}

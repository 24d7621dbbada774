package node

import (
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestOnlyPermanentReadErrorsCauseARepair(t *testing.T) {
	for cause, expectedCount := range map[syscall.Errno]float64{syscall.ENOMEM: 0, syscall.EIO: 1} {
		t.Run(cause.Error(), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				c.putRun("{run}")
				leaderID := c.waitForLeader(firstPartitionID).LeaderNodeId
				node := c.nodes[leaderID]
				node.readError.Store(&cause)
				_, err := c.tryGet(leaderID, "{run}050")
				require.True(t, pb.ToError(err).IsRetryable(), "error: %v", err)
				request := c.newPut("{run}050", "")
				request.Mutations[0].Condition = pb.Condition_CONDITION_ABSENT
				require.Equal(t, []uint32{0}, c.write(request).FailedOrdinals)

				node.readError.Store(nil)
				c.requireKeys(c.putKeys("key", 3), leaderID)
				require.NotEmpty(t, c.getValue(leaderID, "{run}050"))
				c.waitUntil("the alarm ends", func() bool { return len(node.ListAlarms()) == 0 })
				require.Equal(t, expectedCount, testutil.ToFloat64(node.metrics.corruptReplicas))
				repairCount := testutil.ToFloat64(node.metrics.patches) + testutil.ToFloat64(node.metrics.snapshotsInstalled)
				require.Equal(t, expectedCount, repairCount)
			})
		})
	}
}

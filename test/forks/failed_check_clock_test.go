package forks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestFailedCheckHasTheClustersTime(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.PutHistoryKeys("dropped")
		c.dropStoredKey(3, []byte("dropped-00"))
		c.RestartNode(1, func(node *virtualcluster.Node) {
			node.Config.Hooks = &testhook.Hooks{ClockOffset: func() time.Duration { return -2 * time.Hour }}
		})
		time.Sleep(5 * time.Second)
		c.TransferLeadership(c.PartitionID, 1)
		startTime := time.Now()
		_, err := c.Admin.CheckCluster(c.Context(), nil)
		require.NoError(c, err)
		time.Sleep(10 * time.Second)
		recoveries := c.FetchStatus().Recoveries
		require.Len(c, recoveries, 1)
		require.WithinRange(c, recoveries[0].Time, startTime.Add(-time.Second), time.Now())
	})
}

package timeline

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/test/recoverytest"
)

// startSlowNodeCluster returns a cluster that waits for node 5, and in which the report of node 4 has many replicas.
func startSlowNodeCluster(t *testing.T) *powerCutCluster {
	c := &powerCutCluster{recoveryCluster: recoverytest.StartOfSize[recoveryCluster](t, 5, 300)}
	time.Sleep(5 * time.Second)
	c.rebootNodes([]uint64{1, 2, 3, 4, 5}, []uint64{1, 2, 3, 4})
	time.Sleep(5 * time.Second)
	return c
}

func TestRecoveryKeepsANodeWhoseReportIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSlowNodeCluster(t)
		for _, host := range []string{"n0", "n1", "n2"} {
			c.Network.LimitLink("n3", host, simnet.LinkLimits{BytesPerSecond: 4000})
			c.Network.LimitLink(host, "n3", simnet.LinkLimits{BytesPerSecond: 4000}) // Node 4 is then no better coordinator.
		}
		preview, err := c.newOperator("command", 1).PreviewRecovery(t.Context())
		require.NoError(t, err)
		require.Equal(t, []uint64{5}, preview.AbsentNodeIDs)
	})
}

func TestRecoveryRefusesToEvictANodeThatAnswersTheCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSlowNodeCluster(t)
		c.BlockLinks("n3", "n0", "n1", "n2")
		_, err := c.newOperator("command", 1).RecoverCluster(t.Context(), admin.RecoverOptions{})
		require.ErrorContains(t, err, "nodes [4] answer this command")
		c.StopNodes(4)
		result, err := c.newOperator("command2", 1).RecoverCluster(t.Context(), admin.RecoverOptions{})
		require.NoError(t, err)
		require.Equal(t, []uint64{4, 5}, result.AbsentNodeIDs)
	})
}

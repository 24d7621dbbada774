package timeline

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/recoverytest"
)

// rebootNodes stops the nodes together, and starts startedIDs without their boot markers.
func (c *recoveryCluster) rebootNodes(stoppedIDs, startedIDs []uint64) {
	c.StopNodes(stoppedIDs...)
	for _, nodeID := range startedIDs {
		c.Nodes[nodeID-1].Config.Markers = nil
	}
	c.StartNodes(startedIDs...)
}

func (c *recoveryCluster) getKey(nodeID uint64) (status int, value string) {
	return c.Send(c.Nodes[nodeID-1], http.MethodGet, "/v1/kv/key0")
}

func TestRestoredFormerVotersServeNothingWhileTheirSuccessorsAreDown(t *testing.T) {
	// With five nodes, one restored node is still a voter, and the restored ones are a majority.
	for _, nodeCount := range []int{5, 6} {
		recoverytest.Run(t, nodeCount, func(c *recoveryCluster) {
			c.RestoreVotersAcross(func() {
				for index, spareID := range c.SpareIDs {
					c.MovePartition(c.PartitionID, c.VoterIDs[index], spareID)
				}
				_, err := c.Store.Put(c.Context(), []byte("key0"), []byte("new"))
				require.NoError(c, err)
				time.Sleep(5 * time.Second)
				c.StopNodes(c.SpareIDs...)
			})
			time.Sleep(time.Minute)
			for _, method := range []string{http.MethodGet, http.MethodPut} {
				status, body := c.Send(c.Nodes[c.VoterIDs[0]-1], method, "/v1/kv/key0")
				require.GreaterOrEqual(c, status, http.StatusServiceUnavailable, body)
			}
			require.ElementsMatch(c, c.SpareIDs, c.FetchStatus().AwaitedNodeIDs)

			c.StartNodes(c.SpareIDs...)
			require.Empty(c, c.GetStatusAfter(time.Minute).Problems)
			_, value := c.getKey(c.VoterIDs[0])
			require.Equal(c, "new", value)
		})
	}
}

func TestRebootedVotersServeBesideOneDownNodeWithoutAController(t *testing.T) {
	recoverytest.Run(t, 5, func(c *recoveryCluster) {
		c.rebootNodes(slices.Concat(c.VoterIDs, c.SpareIDs), append(c.SpareIDs[1:], c.VoterIDs...))
		time.Sleep(10 * time.Second)
		_, value := c.getKey(c.VoterIDs[0])
		require.Equal(c, "value", value)
	})
}

func TestVotersThatRebootInTurnServeInHalfOfTheCluster(t *testing.T) {
	recoverytest.Run(t, 6, func(c *recoveryCluster) {
		c.StopNodes(c.SpareIDs...)
		for _, nodeID := range c.VoterIDs {
			c.rebootNodes([]uint64{nodeID}, []uint64{nodeID})
			time.Sleep(5 * time.Second)
		}
		_, value := c.getKey(c.VoterIDs[0])
		require.Equal(c, "value", value)
	})
}

func TestRecoveryEndsTheWaitOfRebootedVotersForTheDirectory(t *testing.T) {
	for _, nodeCount := range []int{5, 6} {
		recoverytest.Run(t, nodeCount, func(c *recoveryCluster) {
			c.rebootNodes(slices.Concat(c.VoterIDs, c.SpareIDs), c.VoterIDs)
			time.Sleep(20 * time.Second)
			_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: nodeCount == 6})
			require.NoError(c, err)
			_, value := c.getKey(c.VoterIDs[0])
			require.Equal(c, "value", value)
		})
	}
}

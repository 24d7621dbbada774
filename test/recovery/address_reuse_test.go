package recovery

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// getDownMessage returns the message of the problem "down" of a node.
func (c *recoveryCluster) getDownMessage(operator *admin.Client, nodeID uint64) string {
	status, err := operator.GetStatus(c.Context())
	require.NoError(c, err)
	index := slices.IndexFunc(status.Problems, func(p health.Problem) bool { return p.Kind == health.KindDown && p.NodeID == nodeID })
	require.NotEqual(c, -1, index, "problems: %v", status.Problems)
	return status.Problems[index].Message
}

func TestStatusNamesTheOtherNodeAtTheAddressOfADownNode(t *testing.T) {
	for name, testCase := range map[string]struct {
		getSeed  func(*recoveryCluster) string
		expected string
	}{
		"empty node":    {func(*recoveryCluster) string { return "n2:7400" }, "a node that has not joined a cluster"},
		"other cluster": {(*recoveryCluster).StartOtherCluster, "a node of another cluster"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := recoverytest.Start[recoveryCluster](t)
				operator := admin.New(admin.Config{Endpoints: []string{"n0:7400"}, Network: c.Network.StartHost("second-operator")})
				defer operator.Close()
				node := c.Nodes[2]
				require.NoError(t, node.Stop())
				require.Contains(t, c.getDownMessage(operator, 3), "it does not answer at n2:7400")
				require.Empty(t, operator.DescribeOtherNodeAtAddress(t.Context(), 3))

				node.Disk = virtualcluster.NewDisk()
				node.Config.FS, node.Config.Join = node.Disk, []string{testCase.getSeed(c)}
				node.Start()
				time.Sleep(10 * time.Second)
				require.Contains(t, c.getDownMessage(operator, 3), testCase.expected+" answers at its address n2:7400")
				require.NoError(t, operator.DeclareLost(t.Context(), 3))
				require.Equal(t, testCase.expected+" answers at its address n2:7400", operator.DescribeOtherNodeAtAddress(t.Context(), 3))
			})
		})
	}
}

func TestStatusOfAnOutdatedNodeNamesASuccessorAtAKnownAddress(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		const outdatedID = 3
		replacedID := c.AddNode()
		time.Sleep(10 * time.Second) // Node 3 saves the directory with node 4.
		c.StopNodes(outdatedID)
		c.RestartOnDisks([]uint64{replacedID}, virtualcluster.NewDisk())
		c.WaitForReadiness(c.Nodes[replacedID-1], http.StatusOK)
		c.StopNodes(1, 2)
		c.BlockLinks("n2", "n3")
		c.StartNodes(outdatedID)
		operator := admin.New(admin.Config{Endpoints: []string{"n2:7400"}, Network: c.Network.StartHost("second-operator")})
		defer operator.Close()
		require.Contains(c, c.getDownMessage(operator, replacedID), "node 5 answers at its address n3:7400")
		require.Equal(c, "node 5 answers at its address n3:7400", operator.DescribeOtherNodeAtAddress(c.Context(), replacedID))
	})
}

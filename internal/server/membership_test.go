package server_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/identity"
)

// blockLinks drops the traffic between host and each of others, in both directions.
func (c *testCluster) blockLinks(host string, others ...string) {
	for _, other := range others {
		c.network.Block(host, other)
		c.network.Block(other, host)
	}
}

// copyDisk returns a copy of the disk of a stopped node.
func (c *testCluster) copyDisk(node *testNode) *faultyDisk {
	disk := newFaultyDisk()
	_, err := vfs.Clone(node.disk, disk, "/data", "/data")
	require.NoError(c, err)
	return disk
}

func TestCutOffNodeEvictsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		operator := admin.New(admin.Config{Endpoints: []string{"n2:7400"}, Network: c.network.StartHost("cut-off-operator")})
		defer operator.Close()
		c.blockLinks("n2", "n0", "n1")
		c.blockLinks("cut-off-operator", "n0", "n1")
		for _, nodeID := range []uint64{1, 2} {
			require.ErrorContains(t, operator.DeclareLost(t.Context(), nodeID), "no majority")
		}
		_, err := operator.RecoverCluster(t.Context(), admin.RecoverOptions{})
		require.ErrorContains(t, err, "could still renew their leases")
		c.network.Heal()
		require.Equal(t, uint64(originalNodeID), c.requireRepaired(c.nodes[2]))
		for _, node := range c.nodes {
			require.Empty(t, node.listQuarantined(t))
		}
	})
}

func TestNodeThatOnlyOnePeerReachesIsNotDeclaredLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.blockLinks("n2", "n0", "operator")
		err := c.admin.DeclareLost(t.Context(), originalNodeID)
		require.ErrorContains(t, err, "node 3 answers at n2:7400")
		c.network.Heal()
	})
}

func TestCutOffOriginalExitsWhenItMeetsAPeerOfItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		original := c.nodes[2]
		require.NoError(t, original.stop())
		duplicate := &testNode{config: original.config, disk: c.copyDisk(original)}
		duplicate.config.Listen, duplicate.config.HTTPListen = "copy:7400", "copy:7500"
		duplicate.config.FS, duplicate.config.Network = duplicate.disk, c.network.StartHost("copy")
		original.start()
		c.waitForReadiness(original, http.StatusOK)
		c.blockLinks("n2", "n0", "n1", "copy")
		duplicate.start()
		c.nodes = append(c.nodes, duplicate)
		c.waitForReadiness(duplicate, http.StatusOK)

		// The two never reach each other.
		c.network.Heal()
		c.blockLinks("n2", "n1", "copy")
		select {
		case <-original.exited:
		case <-time.After(30 * time.Second):
			require.Fail(t, "the original still runs")
		}
		require.ErrorContains(t, original.runError, "at n2:7400, is a copy of the data of node 3, which runs at copy:7400")
		require.Equal(t, uint64(originalNodeID), c.requireRepaired(duplicate))
	})
}

func TestOldDiskServesAfterAProcessWhoseClockWasAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const futureIncarnation = 1 << 63
		c := startCluster(t)
		node := c.nodes[2]
		openIdentity := func() *identity.Store {
			store, err := identity.Open(identity.Config{FS: node.disk, Directory: "/data/v1/member"})
			require.NoError(t, err)
			return store
		}
		require.NoError(t, node.stop())
		oldDisk := c.copyDisk(node)
		require.NoError(t, openIdentity().ObserveIncarnation(futureIncarnation))
		node.start()
		c.waitForReadiness(node, http.StatusOK)
		c.writeRecords()

		// The peers remember that process across their own restart.
		for _, stopped := range c.nodes {
			require.NoError(t, stopped.stop())
		}
		node.disk, node.config.FS = oldDisk, oldDisk
		for _, started := range c.nodes {
			started.start()
		}
		require.Equal(t, uint64(originalNodeID), c.requireRepaired(node))
		require.Greater(t, openIdentity().GetState().Incarnation, uint64(futureIncarnation))
	})
}

func TestClientForgetsAnAddressThatTheControllerNeverRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		waitForAddress := func(expected string) {
			c.waitUntil("the client has the address "+expected, func() bool {
				status, err := c.admin.GetStatus(t.Context())
				return err == nil && status.Nodes[2].Address == expected
			})
		}
		for _, node := range c.nodes {
			require.NoError(t, node.stop())
		}
		moved := c.nodes[2]
		moved.config.Advertise = "n2:7401"
		moved.start()
		waitForAddress(moved.config.Advertise)

		require.NoError(t, moved.stop())
		moved.config.Advertise = moved.config.Listen
		for _, node := range c.nodes {
			node.start()
		}
		waitForAddress(moved.config.Listen)
	})
}

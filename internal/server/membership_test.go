package server_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestCutOffNodeEvictsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		operator := admin.New(admin.Config{Endpoints: []string{"n2:7400"}, Network: c.Network.StartHost("cut-off-operator")})
		defer operator.Close()
		c.BlockLinks("n2", "n0", "n1")
		c.BlockLinks("cut-off-operator", "n0", "n1")
		for _, nodeID := range []uint64{1, 2} {
			require.ErrorContains(t, operator.DeclareLost(t.Context(), nodeID), "no majority")
		}
		_, err := operator.RecoverCluster(t.Context(), admin.RecoverOptions{})
		require.ErrorContains(t, err, "could still renew their leases")
		c.Network.Heal()
		require.Equal(t, uint64(originalNodeID), c.requireRepaired(c.Nodes[2]))
		for _, node := range c.Nodes {
			require.Empty(t, node.ListQuarantined(t))
		}
	})
}

func TestNodeThatOnlyOnePeerReachesIsNotDeclaredLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.BlockLinks("n2", "n0", "operator")
		err := c.Admin.DeclareLost(t.Context(), originalNodeID)
		require.ErrorContains(t, err, "node 3 answers at n2:7400")
		c.Network.Heal()
	})
}

func TestCutOffOriginalExitsWhenItMeetsAPeerOfItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		original := c.Nodes[2]
		require.NoError(t, original.Stop())
		duplicate := &virtualcluster.Node{Config: original.Config, Disk: c.CopyDisk(original)}
		duplicate.Config.Listen, duplicate.Config.HTTPListen = "copy:7400", "copy:7500"
		duplicate.Config.FS, duplicate.Config.Network = duplicate.Disk, c.Network.StartHost("copy")
		original.Start()
		c.WaitForReadiness(original, http.StatusOK)
		c.BlockLinks("n2", "n0", "n1", "copy")
		duplicate.Start()
		c.Nodes = append(c.Nodes, duplicate)
		c.WaitForReadiness(duplicate, http.StatusOK)

		// The two never reach each other.
		c.Network.Heal()
		c.BlockLinks("n2", "n1", "copy")
		select {
		case <-original.Exited:
		case <-time.After(30 * time.Second):
			require.Fail(t, "the original still runs")
		}
		require.ErrorContains(t, original.RunError, "at n2:7400, is a copy of the data of node 3, which runs at copy:7400")
		require.Equal(t, uint64(originalNodeID), c.requireRepaired(duplicate))
	})
}

func TestOldDiskServesAfterAProcessWhoseClockWasAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const futureIncarnation = 1 << 63
		c := startCluster(t)
		node := c.Nodes[2]
		openIdentity := func() *identity.Store {
			store, err := identity.Open(identity.Config{FS: node.Disk, Directory: "/data/v1/member"})
			require.NoError(t, err)
			return store
		}
		require.NoError(t, node.Stop())
		oldDisk := c.CopyDisk(node)
		require.NoError(t, openIdentity().ObserveIncarnation(futureIncarnation))
		node.Start()
		c.WaitForReadiness(node, http.StatusOK)
		c.WriteRecords()

		// The peers remember that process across their own restart.
		for _, stopped := range c.Nodes {
			require.NoError(t, stopped.Stop())
		}
		node.Disk, node.Config.FS = oldDisk, oldDisk
		for _, started := range c.Nodes {
			started.Start()
		}
		require.Equal(t, uint64(originalNodeID), c.requireRepaired(node))
		require.Greater(t, openIdentity().GetState().Incarnation, uint64(futureIncarnation))
	})
}

func TestClientForgetsAnAddressThatTheControllerNeverRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		waitForAddress := func(expected string) {
			c.WaitUntil("the client has the address "+expected, func() bool {
				status, err := c.Admin.GetStatus(t.Context())
				return err == nil && status.Nodes[2].Address == expected
			})
		}
		for _, node := range c.Nodes {
			require.NoError(t, node.Stop())
		}
		moved := c.Nodes[2]
		moved.Config.Advertise = "n2:7401"
		moved.Start()
		waitForAddress(moved.Config.Advertise)

		require.NoError(t, moved.Stop())
		moved.Config.Advertise = moved.Config.Listen
		for _, node := range c.Nodes {
			node.Start()
		}
		waitForAddress(moved.Config.Listen)
	})
}

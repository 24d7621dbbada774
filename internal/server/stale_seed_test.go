package server_test

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
)

// startOtherCluster returns the address of the first node of a new cluster.
func (c *testCluster) startOtherCluster() string {
	nodes, operator := c.startUninitializedNodes("other", []*faultyDisk{newFaultyDisk(), newFaultyDisk(), newFaultyDisk()})
	require.NoError(c, operator.Init(c.Context(), 1))
	return nodes[0].config.Listen
}

func (c *testCluster) requireNotJoined(node *testNode) {
	time.Sleep(time.Minute)
	status, body := c.send(node, http.MethodGet, "/v1/kv/key0")
	require.Equal(c, http.StatusServiceUnavailable, status, body)
	require.Contains(c, body, "has not joined a cluster")
}

func (c *testCluster) requireJoined(node *testNode) {
	c.waitForReadiness(node, http.StatusOK)
	status, body := c.send(node, http.MethodGet, "/v1/kv/key0")
	require.Equal(c, http.StatusOK, status, body)
}

func TestEmptyNodeJoinsNeitherOfTwoClusters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.addNode("new", newFaultyDisk(), "n0:7400", "n1:7400", c.startOtherCluster())
		c.requireNotJoined(node)
		c.blockLinks("new", "n0", "n1")
		c.requireNotJoined(node)
		c.network.Heal()
		require.NoError(t, node.stop())
		node.config.Join = node.config.Join[:2]
		node.start()
		c.requireJoined(node)
	})
}

func TestQuarantinedNodeRejoinsOnlyItsFormerCluster(t *testing.T) {
	const identityPath = "/data/v1/member/identity"
	for name, damage := range map[string]func(vfs.FS) error{
		"missing log":      func(disk vfs.FS) error { return disk.RemoveAll("/data/v1/log") },
		"missing identity": func(disk vfs.FS) error { return disk.Remove(identityPath) },
		"empty identity": func(disk vfs.FS) error {
			file, err := disk.Create(identityPath, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			return file.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				node := c.nodes[2]
				time.Sleep(10 * time.Second)
				require.NoError(t, node.stop())
				require.NoError(t, damage(node.disk))
				node.config.Join = []string{"n0:7400", c.startOtherCluster()}
				c.blockLinks("n2", "n0")
				node.start()
				c.requireNotJoined(node)
				require.Len(t, node.listQuarantined(t), 1)
				c.network.Heal()
				c.requireJoined(node)
			})
		})
	}
}

func TestNodeWhoseStateIsDeletedWhileItRunsRejoinsOnlyItsCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.nodes[2]
		require.NoError(t, node.stop())
		node.config.Join = []string{"n0:7400", c.startOtherCluster()}
		node.start()
		c.requireJoined(node)
		c.blockLinks("n2", "n0")
		require.NoError(t, node.disk.RemoveAll("/data/v1"))
		c.requireNotJoined(node)
		c.network.Heal()
		c.requireJoined(node)
	})
}

func TestEmptyNodeWaitsForItsSilentCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.blockLinks("new", "n0", "n1")
		node := c.addNode("new", newFaultyDisk(), "n0:7400", "n1:7400", c.startOtherCluster())
		time.Sleep(time.Minute)
		var violation error
		if status, body := c.send(node, http.MethodGet, "/v1/kv/key0"); status == http.StatusNotFound {
			violation = errors.New(body)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

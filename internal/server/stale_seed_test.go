package server_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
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

func TestNodesThatFindTwoClustersFoundNoThird(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		otherAddress := c.startOtherCluster()
		var endpoints []string
		for _, host := range []string{"new0", "new1", "new2"} {
			node := c.addNode(host, newFaultyDisk(), "n0:7400", otherAddress)
			endpoints = append(endpoints, node.config.Listen)
			time.Sleep(5 * time.Second)
			_, body := c.send(node, http.MethodGet, "/readyz")
			assert.Contains(t, body, "--join names two clusters")
			assert.NotContains(t, body, "cluster init")
		}
		operator := admin.New(admin.Config{Endpoints: endpoints, Network: c.network.StartHost("new-operator")})
		defer operator.Close()
		initErr := operator.Init(t.Context(), 1)
		require.ErrorContains(t, initErr, "--join names two clusters")
		require.Equal(t, pb.Code_CODE_INVALID_ARGUMENT, pb.ToError(initErr).Code, "exit code 1 means that the cluster exists")
	})
}

func TestOnlyANodeThatKnowsNoClusterAdvisesInit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		getReadiness := func(node *testNode) string {
			time.Sleep(20 * time.Second)
			_, body := c.send(node, http.MethodGet, "/readyz")
			return body
		}
		require.Contains(t, getReadiness(c.addNode("alone", newFaultyDisk(), "alone:7400")), "cluster init")
		require.NoError(t, c.nodes[1].stop())
		c.blockLinks("n2", "n0")
		require.NoError(t, c.nodes[2].disk.RemoveAll("/data/v1"))
		assert.Contains(t, getReadiness(c.nodes[2]), "waits for an existing cluster", "a node with a former cluster")
		assert.Contains(t, getReadiness(c.addNode("new", newFaultyDisk(), "n0:7400")), "waits for an existing cluster", "a seed without a quorum")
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

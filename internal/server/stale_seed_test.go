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
	"github.com/telwick/telwick/test/virtualcluster"
)

func (c *testCluster) requireNotJoined(node *virtualcluster.Node) {
	time.Sleep(time.Minute)
	status, body := c.Send(node, http.MethodGet, "/v1/kv/key0")
	require.Equal(c, http.StatusServiceUnavailable, status, body)
	require.Contains(c, body, "has not joined a cluster")
}

func (c *testCluster) requireJoined(node *virtualcluster.Node) {
	c.WaitForReadiness(node, http.StatusOK)
	status, body := c.Send(node, http.MethodGet, "/v1/kv/key0")
	require.Equal(c, http.StatusOK, status, body)
}

func TestEmptyNodeJoinsNeitherOfTwoClusters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.AddNode("new", virtualcluster.NewDisk(), "n0:7400", "n1:7400", c.StartOtherCluster())
		c.requireNotJoined(node)
		c.BlockLinks("new", "n0", "n1")
		c.requireNotJoined(node)
		c.Network.Heal()
		require.NoError(t, node.Stop())
		node.Config.Join = node.Config.Join[:2]
		node.Start()
		c.requireJoined(node)
	})
}

func TestNodesThatFindTwoClustersFoundNoThird(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		otherAddress := c.StartOtherCluster()
		var endpoints []string
		for _, host := range []string{"new0", "new1", "new2"} {
			node := c.AddNode(host, virtualcluster.NewDisk(), "n0:7400", otherAddress)
			endpoints = append(endpoints, node.Config.Listen)
			time.Sleep(5 * time.Second)
			_, body := c.Send(node, http.MethodGet, "/readyz")
			assert.Contains(t, body, "--join names two clusters")
			assert.NotContains(t, body, "cluster init")
		}
		operator := admin.New(admin.Config{Endpoints: endpoints, Network: c.Network.StartHost("new-operator")})
		defer operator.Close()
		initErr := operator.Init(t.Context(), 1)
		require.ErrorContains(t, initErr, "--join names two clusters")
		require.Equal(t, pb.Code_CODE_INVALID_ARGUMENT, pb.ToError(initErr).Code, "exit code 1 means that the cluster exists")
	})
}

func TestOnlyANodeThatKnowsNoClusterAdvisesInit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		getReadiness := func(node *virtualcluster.Node) string {
			time.Sleep(20 * time.Second)
			_, body := c.Send(node, http.MethodGet, "/readyz")
			return body
		}
		require.Contains(t, getReadiness(c.AddNode("alone", virtualcluster.NewDisk(), "alone:7400")), "cluster init")
		require.NoError(t, c.Nodes[1].Stop())
		c.BlockLinks("n2", "n0")
		require.NoError(t, c.Nodes[2].Disk.RemoveAll("/data/v1"))
		assert.Contains(t, getReadiness(c.Nodes[2]), "waits for an existing cluster", "a node with a former cluster")
		assert.Contains(t, getReadiness(c.AddNode("new", virtualcluster.NewDisk(), "n0:7400")), "waits for an existing cluster", "a seed without a quorum")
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
				node := c.Nodes[2]
				time.Sleep(10 * time.Second)
				require.NoError(t, node.Stop())
				require.NoError(t, damage(node.Disk))
				node.Config.Join = []string{"n0:7400", c.StartOtherCluster()}
				c.BlockLinks("n2", "n0")
				node.Start()
				c.requireNotJoined(node)
				require.Len(t, node.ListQuarantined(t), 1)
				c.Network.Heal()
				c.requireJoined(node)
			})
		})
	}
}

func TestNodeWhoseStateIsDeletedWhileItRunsRejoinsOnlyItsCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.Nodes[2]
		require.NoError(t, node.Stop())
		node.Config.Join = []string{"n0:7400", c.StartOtherCluster()}
		node.Start()
		c.requireJoined(node)
		c.BlockLinks("n2", "n0")
		require.NoError(t, node.Disk.RemoveAll("/data/v1"))
		c.requireNotJoined(node)
		c.Network.Heal()
		c.requireJoined(node)
	})
}

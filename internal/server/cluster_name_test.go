package server_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

// addNamedNode is AddNode with another --cluster-name.
func (c *testCluster) addNamedNode(clusterName, host string, seeds ...string) *virtualcluster.Node {
	template := &c.Nodes[0].Config
	defer func(name string) { template.ClusterName = name }(template.ClusterName)
	template.ClusterName = clusterName
	return c.AddNode(host, virtualcluster.NewDisk(), seeds...)
}

// startNamedNodes starts an empty node for each of clusterNames, and returns their addresses and a client of them.
func (c *testCluster) startNamedNodes(clusterNames ...string) (endpoints []string, operator *admin.Client) {
	for index := range clusterNames {
		endpoints = append(endpoints, fmt.Sprintf("named%d:7400", index))
	}
	for index, name := range clusterNames {
		c.addNamedNode(name, fmt.Sprint("named", index), endpoints...)
	}
	operator = admin.New(admin.Config{Endpoints: endpoints, Network: c.Network.StartHost("named-operator")})
	c.Cleanup(operator.Close)
	return endpoints, operator
}

func TestEmptyNodeWaitsForItsSilentCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		endpoints, operator := c.startNamedNodes("other", "other", "other")
		require.NoError(t, operator.Init(t.Context(), 1))
		c.BlockLinks("new", "n0", "n1")
		node := c.AddNode("new", virtualcluster.NewDisk(), "n0:7400", "n1:7400", endpoints[0])
		c.requireNotJoined(node)
		_, body := c.Send(node, http.MethodGet, "/readyz")
		require.Contains(t, body, "whose name is not --cluster-name")

		// As if the address had changed its cluster between the node's description of it and the join.
		pool := wire.NewPool(&wire.Dialer{Network: c.Network.StartHost("joining")})
		defer pool.Close()
		description, err := wire.MethodDescribe.Call(t.Context(), pool, wire.Target{Address: "new:7400"}, &pb.Empty{})
		require.NoError(t, err)
		_, err = wire.MethodJoin.Call(t.Context(), pool, wire.Target{Address: endpoints[0]}, description.Node)
		require.ErrorContains(t, err, `named "other", and --cluster-name is "test"`)

		c.Network.Heal()
		c.requireJoined(node)
		status, err := operator.GetStatus(t.Context())
		require.NoError(t, err)
		require.Len(t, status.Nodes, 3)
		require.Equal(t, "other", status.ClusterName)
		require.NotEqual(t, status.ClusterName, status.ClusterID)
	})
}

func TestInitRefusesNodesWithDifferentClusterNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		_, operator := c.startNamedNodes("first", "first", "second")
		err := operator.Init(t.Context(), 1)
		require.ErrorContains(t, err, `"first" at named0:7400 and "second" at named2:7400`)
		require.Equal(t, pb.Code_CODE_INVALID_ARGUMENT, pb.ToError(err).Code)
	})
}

func TestOnlyANodeThatHasNeverBeenAMemberNeedsAClusterName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.Nodes[2]
		for _, name := range []string{"misspelled", ""} {
			require.NoError(t, node.Stop())
			node.Config.ClusterName = name
			node.Start()
			c.requireJoined(node)
		}
		require.NoError(t, node.Stop())
		require.NoError(t, node.Disk.RemoveAll("/data/v1/log"))
		node.Start()
		c.WaitUntil("the state is quarantined", func() bool { return len(node.ListQuarantined(t)) == 1 })
		c.requireJoined(node)
		c.requireJoined(c.AddNode("new", virtualcluster.NewDisk(), node.Config.Listen))

		empty := c.addNamedNode("", "empty")
		time.Sleep(time.Second)
		err := empty.Stop()
		require.ErrorIs(t, err, server.ErrInvalidConfig)
		require.ErrorContains(t, err, "--cluster-name")
	})
}

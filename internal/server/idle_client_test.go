package server_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestIdleClientOutlivesTheReplacementOfEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		originals := c.Nodes
		for i := range 3 {
			host := fmt.Sprint("new", i)
			added := &virtualcluster.Node{Disk: virtualcluster.NewDisk(), Config: originals[0].Config}
			added.Config.Listen, added.Config.HTTPListen = host+":7400", host+":7500"
			added.Config.FS, added.Config.Network = added.Disk, c.Network.StartHost(host)
			added.Start()
			c.Nodes = append(c.Nodes, added)
			c.WaitForReadiness(added, http.StatusOK)
		}
		time.Sleep(30 * time.Second)

		operator := admin.New(admin.Config{Endpoints: []string{"new0:7400"}, Network: c.Network.StartHost("admin")})
		defer operator.Close()
		for i := range originals {
			require.NoError(t, operator.Decommission(t.Context(), uint64(i+1), func(int) {}))
		}
		for _, node := range originals {
			require.NoError(t, node.Stop())
		}
		c.WriteRecords()
	})
}

func TestClientWithARetiredEndpointFollowsNodesThatExchangeAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		endpoint := c.AddNode("endpoint", virtualcluster.NewDisk())
		c.WaitForReadiness(endpoint, http.StatusOK)
		store, err := kvclient.New(kvclient.Config{Endpoints: []string{endpoint.Config.Listen}, Network: c.Network.StartHost("client")})
		require.NoError(t, err)
		defer store.Close()
		require.NoError(t, c.Admin.Decommission(t.Context(), 4, func(int) {}))
		_, err = store.Get(t.Context(), []byte("key0"))
		require.NoError(t, err)
		require.NoError(t, endpoint.Stop())

		nodes, disks := c.Nodes[:3], []*virtualcluster.Disk{c.Nodes[1].Disk, c.Nodes[2].Disk, c.Nodes[0].Disk}
		for _, node := range nodes {
			require.NoError(t, node.Stop())
		}
		for index, node := range nodes {
			node.Disk, node.Config.FS = disks[index], disks[index]
			node.Start()
		}
		time.Sleep(time.Minute)
		// A new disk removes the node that the client could otherwise reach through the others.
		for _, node := range nodes {
			require.NoError(t, node.Stop())
			node.Disk = virtualcluster.NewDisk()
			node.Config.FS = node.Disk
			node.Start()
			c.WaitForReadiness(node, http.StatusOK)
			require.Empty(t, c.GetStatusAfter(10*time.Minute).Problems)
		}
		_, err = store.Get(t.Context(), []byte("key0"))
		require.NoError(t, err)
	})
}

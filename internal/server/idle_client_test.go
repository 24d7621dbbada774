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
)

func TestIdleClientOutlivesTheReplacementOfEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		originals := c.nodes
		for i := range 3 {
			host := fmt.Sprint("new", i)
			added := &testNode{disk: newFaultyDisk(), config: originals[0].config}
			added.config.Listen, added.config.HTTPListen = host+":7400", host+":7500"
			added.config.FS, added.config.Network = added.disk, c.network.StartHost(host)
			added.start()
			c.nodes = append(c.nodes, added)
			c.waitForReadiness(added, http.StatusOK)
		}
		time.Sleep(30 * time.Second)

		operator := admin.New(admin.Config{Endpoints: []string{"new0:7400"}, Network: c.network.StartHost("admin")})
		defer operator.Close()
		for i := range originals {
			require.NoError(t, operator.Decommission(t.Context(), uint64(i+1), func(int) {}))
		}
		for _, node := range originals {
			require.NoError(t, node.stop())
		}
		c.writeRecords()
	})
}

func TestClientWithARetiredEndpointFollowsNodesThatExchangeAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		endpoint := c.addNode("endpoint", newFaultyDisk())
		c.waitForReadiness(endpoint, http.StatusOK)
		store, err := kvclient.New(kvclient.Config{Endpoints: []string{endpoint.config.Listen}, Network: c.network.StartHost("client")})
		require.NoError(t, err)
		defer store.Close()
		require.NoError(t, c.admin.Decommission(t.Context(), 4, func(int) {}))
		_, err = store.Get(t.Context(), []byte("key0"))
		require.NoError(t, err)
		require.NoError(t, endpoint.stop())

		nodes, disks := c.nodes[:3], []*faultyDisk{c.nodes[1].disk, c.nodes[2].disk, c.nodes[0].disk}
		for _, node := range nodes {
			require.NoError(t, node.stop())
		}
		for index, node := range nodes {
			node.disk, node.config.FS = disks[index], disks[index]
			node.start()
		}
		time.Sleep(time.Minute)
		// A new disk removes the node that the client could otherwise reach through the others.
		for _, node := range nodes {
			require.NoError(t, node.stop())
			node.disk = newFaultyDisk()
			node.config.FS = node.disk
			node.start()
			c.waitForReadiness(node, http.StatusOK)
			require.Empty(t, c.getStatusAfter(10*time.Minute).Problems)
		}
		_, err = store.Get(t.Context(), []byte("key0"))
		require.NoError(t, err)
	})
}

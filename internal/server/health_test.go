package server_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeWaitsForSpaceOnADiskWithoutAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.nodes[2]
		node.disk.hasNoSpace.Store(true)
		c.writeRecords()
		time.Sleep(2 * time.Minute)
		require.NoError(t, node.stop())
		node.start()
		time.Sleep(2 * time.Minute)
		status, body := c.send(node, http.MethodGet, "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, body, "disk is nearly full")

		node.disk.hasNoSpace.Store(false)
		require.EqualValues(t, originalNodeID, c.requireRepaired(node))
	})
}

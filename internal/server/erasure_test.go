package server_test

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/virtualcluster"
)

func (c *testCluster) countStoredValues(node *virtualcluster.Node, values [][]byte) (count int) {
	synctest.Wait()
	for _, value := range values {
		count += min(len(virtualcluster.FindFilesWith(c.T, node.Disk, "/data/v1", value)), 1)
	}
	return count
}

func TestFollowerThatWasCutOffErasesWithinPurgeAfter(t *testing.T) {
	const purgeAfter = 105 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		// The node's windows get another phase than those of its peers, whose logs then outlast its outage.
		node := c.Nodes[2]
		require.NoError(t, c.Admin.SetSetting(t.Context(), "purge-after", purgeAfter.String()))
		// The windows of the stores and the logs then take all of purgeAfter.
		require.NoError(t, c.Admin.SetSetting(t.Context(), "max-cut-age", "1s"))
		require.NoError(t, node.Stop())
		time.Sleep(25 * time.Second)
		node.Start()
		time.Sleep(83 * time.Second)

		for _, peer := range []string{"n0", "n1", "operator"} {
			c.Network.Block("n2", peer)
			c.Network.Block(peer, "n2")
		}
		values := c.PutTraceableValues()
		for i := range values {
			require.NoError(t, c.Store.Delete(t.Context(), virtualcluster.FormatTraceableKey(i)))
		}
		time.Sleep(purgeAfter / 2)
		c.Network.Heal()
		deadline := time.Now().Add(purgeAfter / 2)
		c.WaitUntil("the node has the values from its leaders' logs", func() bool { return c.countStoredValues(node, values[:1]) > 0 })
		time.Sleep(time.Until(deadline))
		require.Zero(t, c.countStoredValues(node, values))
	})
}

func TestDecommissionOfADeadNodeNamesTheCommandThatEndsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 4, 4)
		time.Sleep(5 * time.Second)
		require.NoError(t, c.Nodes[3].Stop())
		require.ErrorContains(t, c.Admin.Decommission(t.Context(), 4, nil), "`telwick node declare-lost 4`")
		require.NoError(t, c.Admin.DeclareLost(t.Context(), 4))
		require.NoError(t, c.Admin.Decommission(t.Context(), 4, nil))
	})
}

func TestDecommissionOfADownNodeWaitsForItsErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 4, 4)
		node, values := c.Nodes[3], c.PutTraceableValues()
		time.Sleep(time.Second)
		require.NoError(t, node.Stop())
		require.Positive(t, c.countStoredValues(node, values))
		require.ErrorContains(t, c.Admin.Decommission(t.Context(), 4, nil), "is down and has not erased its values")
		// The next controller knows of the pending erasure too.
		for _, other := range c.Nodes[:3] {
			require.NoError(t, other.Stop())
		}
		for _, stopped := range c.Nodes {
			stopped.Start()
		}
		require.NoError(t, c.Admin.Decommission(t.Context(), 4, nil))
		require.Zero(t, c.countStoredValues(node, values))
		require.NoError(t, node.Stop())
		time.Sleep(time.Minute)
		require.NoError(t, c.Admin.Decommission(t.Context(), 4, nil))
	})
}

func TestRestartDoesNotCancelTheErasureOfADecommission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 4, 4)
		node, values := c.Nodes[3], c.PutTraceableValues()
		result := make(chan error, 1)
		go func() { result <- c.Admin.Decommission(t.Context(), 4, nil) }()
		c.WaitUntil("the node has no replica", func() bool {
			_, metrics := c.Send(node, http.MethodGet, "/metrics")
			return strings.Contains(metrics, "\ntelwick_replicas 0\n")
		})
		require.NoError(t, node.Stop())
		require.Positive(t, c.countStoredValues(node, values))
		node.Start()
		require.NoError(t, <-result)
		require.Zero(t, c.countStoredValues(node, values))
	})
}

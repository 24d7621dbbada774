package server_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// putTraceableValues writes incompressible values under the keys of formatTraceableKey.
func (c *testCluster) putTraceableValues() (values [][]byte) {
	for i := range 40 {
		value := make([]byte, 1000)
		_, _ = rand.Read(value)
		_, err := c.store.Put(c.Context(), formatTraceableKey(i), value)
		require.NoError(c, err)
		values = append(values, value[400:432])
	}
	return values
}

func formatTraceableKey(index int) []byte { return fmt.Append(nil, "traceable", index) }

func (c *testCluster) countStoredValues(node *testNode, values [][]byte) (count int) {
	synctest.Wait()
	for _, value := range values {
		count += min(len(findFilesWith(c.T, node.disk, "/data/v1", value)), 1)
	}
	return count
}

func TestFollowerThatWasCutOffErasesWithinPurgeAfter(t *testing.T) {
	const purgeAfter = 105 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		// The node's windows get another phase than those of its peers, whose logs then outlast its outage.
		node := c.nodes[2]
		require.NoError(t, c.admin.SetSetting(t.Context(), "purge-after", purgeAfter.String()))
		// The windows of the stores and the logs then take all of purgeAfter.
		require.NoError(t, c.admin.SetSetting(t.Context(), "max-cut-age", "1s"))
		require.NoError(t, node.stop())
		time.Sleep(25 * time.Second)
		node.start()
		time.Sleep(83 * time.Second)

		for _, peer := range []string{"n0", "n1", "operator"} {
			c.network.Block("n2", peer)
			c.network.Block(peer, "n2")
		}
		values := c.putTraceableValues()
		for i := range values {
			require.NoError(t, c.store.Delete(t.Context(), formatTraceableKey(i)))
		}
		time.Sleep(purgeAfter / 2)
		c.network.Heal()
		deadline := time.Now().Add(purgeAfter / 2)
		c.waitUntil("the node has the values from its leaders' logs", func() bool { return c.countStoredValues(node, values[:1]) > 0 })
		time.Sleep(time.Until(deadline))
		require.Zero(t, c.countStoredValues(node, values))
	})
}

func TestDecommissionOfADeadNodeNamesTheCommandThatEndsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 4, 4)
		time.Sleep(5 * time.Second)
		require.NoError(t, c.nodes[3].stop())
		require.ErrorContains(t, c.admin.Decommission(t.Context(), 4, nil), "`telwick node declare-lost 4`")
		require.NoError(t, c.admin.DeclareLost(t.Context(), 4))
		require.NoError(t, c.admin.Decommission(t.Context(), 4, nil))
	})
}

func TestDecommissionOfADownNodeWaitsForItsErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 4, 4)
		node, values := c.nodes[3], c.putTraceableValues()
		time.Sleep(time.Second)
		require.NoError(t, node.stop())
		require.Positive(t, c.countStoredValues(node, values))
		require.ErrorContains(t, c.admin.Decommission(t.Context(), 4, nil), "is down and has not erased its values")
		// The next controller knows of the pending erasure too.
		for _, other := range c.nodes[:3] {
			require.NoError(t, other.stop())
		}
		for _, stopped := range c.nodes {
			stopped.start()
		}
		require.NoError(t, c.admin.Decommission(t.Context(), 4, nil))
		require.Zero(t, c.countStoredValues(node, values))
		require.NoError(t, node.stop())
		time.Sleep(time.Minute)
		require.NoError(t, c.admin.Decommission(t.Context(), 4, nil))
	})
}

func TestRestartDoesNotCancelTheErasureOfADecommission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 4, 4)
		node, values := c.nodes[3], c.putTraceableValues()
		result := make(chan error, 1)
		go func() { result <- c.admin.Decommission(t.Context(), 4, nil) }()
		c.waitUntil("the node has no replica", func() bool {
			_, metrics := c.send(node, http.MethodGet, "/metrics")
			return strings.Contains(metrics, "\ntelwick_replicas 0\n")
		})
		require.NoError(t, node.stop())
		require.Positive(t, c.countStoredValues(node, values))
		node.start()
		require.NoError(t, <-result)
		require.Zero(t, c.countStoredValues(node, values))
	})
}

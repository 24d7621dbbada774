package server_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestNoCallFailsWhileOneLinkIsCut(t *testing.T) {
	const maxFailoverTime = 4 * time.Second
	for _, link := range [][2]string{{"operator", "n0"}, {"operator", "n1"}, {"operator", "n2"}, {"n0", "n1"}, {"n0", "n2"}, {"n1", "n2"}} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t)
			var maxLatency time.Duration
			requireSuccess := func(call func() error) {
				startTime := time.Now()
				require.NoError(t, call(), "link %v", link)
				maxLatency = max(maxLatency, time.Since(startTime))
			}
			c.Network.Block(link[0], link[1])
			c.Network.Block(link[1], link[0])
			for i := range 40 {
				key := fmt.Append(nil, "cut", i)
				// A second application of the write would fail its condition.
				requireSuccess(func() error { return getError(c.Store.Put(t.Context(), key, nil, kvclient.IfAbsent())) })
				requireSuccess(func() error { return getError(c.Store.Get(t.Context(), key)) })
				requireSuccess(func() error {
					return getError(c.Store.ReadPage(t.Context(), position.OfKey(key), kvclient.ScanOptions{}))
				})
				if link[0] != "operator" {
					for _, node := range c.Nodes {
						requireSuccess(func() error { return c.sendAndCheck(node, http.MethodPut, "/v1/kv/"+string(key)) })
						requireSuccess(func() error { return c.sendAndCheck(node, http.MethodGet, "/v1/kv/"+string(key)) })
						requireSuccess(func() error {
							return c.sendAndCheck(node, http.MethodGet, "/v1/scan?token="+position.OfKey(key).Token())
						})
					}
				}
				time.Sleep(500 * time.Millisecond)
			}
			t.Logf("link %v: longest call %v", link, maxLatency)
			require.Less(t, maxLatency, maxFailoverTime, "link %v", link)
			c.Network.Heal()
		})
	}
}

func getError[Result any](_ Result, err error) error { return err }

func (c *testCluster) sendAndCheck(node *virtualcluster.Node, method, path string) error {
	if status, body := c.Send(node, method, path); status != http.StatusOK {
		return fmt.Errorf("%s %s on %s: status %d: %s", method, path, node.Config.HTTPListen, status, body)
	}
	return nil
}

func TestFirstStopCheckAsksThroughAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		time.Sleep(5 * time.Second)
		c.BlockLinks("operator", "n2")
		defer c.Network.Heal()
		risks, err := c.Admin.CheckStop(t.Context(), []uint64{2})
		require.NoError(t, err)
		require.Empty(t, risks)
	})
}

package server_test

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/virtualcluster"
)

func TestDeletedValueLeavesEveryDiskWithinPurgeAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const purgeAfter = 30 * time.Second
		c := startCluster(t)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "purge-after", purgeAfter.String()))
		for round := range 6 {
			value := []byte(rand.Text())
			_, err := c.Store.Put(t.Context(), []byte("secret"), value)
			require.NoError(t, err)
			time.Sleep(time.Duration(round) * purgeAfter / 7)
			require.NoError(t, c.Store.Delete(t.Context(), []byte("secret")))
			deadline := time.Now().Add(purgeAfter)
			synctest.Wait()
			require.NotEmpty(t, virtualcluster.FindFilesWith(t, c.Nodes[0].Disk, "/data", value))
			for range round {
				require.NoError(t, c.Nodes[0].Stop())
				c.Nodes[0].Start()
				time.Sleep(purgeAfter / 7)
			}
			time.Sleep(time.Until(deadline))
			synctest.Wait()
			for _, node := range c.Nodes {
				require.Empty(t, virtualcluster.FindFilesWith(t, node.Disk, "/data", value), "round %d", round)
			}
		}
	})
}

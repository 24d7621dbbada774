package server_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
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

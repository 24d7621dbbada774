package timeline

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
)

// Node 5 has no records of the interval, and is cut off as it enters the timeline, so no gossip gives it the recovered route.
func TestNodeWithoutRecordsOfAnIntervalListsItsRecoveryAtOnce(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		node := c.Nodes[4]
		var isCutOff atomic.Bool
		require.NoError(c, node.Stop())
		node.Config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
			if point == testhook.RecoveryAfterApply {
				c.CutOffNodes(5)
				isCutOff.Store(true)
			}
		}}
		node.Start()
		time.Sleep(10 * time.Second)
		c.StopNodes(1, 2)
		time.Sleep(10 * time.Second)
		// Whether the command finishes without node 5 does not matter.
		_, _ = c.Admin.RecoverCluster(c.NewTimeoutContext(time.Minute), admin.RecoverOptions{})
		require.True(c, isCutOff.Load())

		request, err := http.NewRequest(http.MethodGet, "http://"+node.Config.HTTPListen+"/v1/scan?token="+position.End().Token(), nil)
		require.NoError(c, err)
		request.Header.Set("Telwick-History", "none")
		response, err := c.HTTPClient.Do(request)
		require.NoError(c, err)
		defer response.Body.Close()
		require.Equal(c, http.StatusOK, response.StatusCode)
		var page struct{ Recoveries []position.Interval }
		require.NoError(c, json.NewDecoder(response.Body).Decode(&page))
		require.Equal(c, []position.Interval{position.All()}, page.Recoveries)
	})
}

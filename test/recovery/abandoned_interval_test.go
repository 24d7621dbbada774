package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
)

// The cluster must be restarted, frozen and checked until its records are in another one.
func TestAbandonedIntervalBlocksNoAdministration(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		c.SplitFirstPartition()
		right := c.FetchStatus().Partitions[1]
		for index, voterID := range c.VoterIDs {
			c.MovePartition(right.ID, voterID, c.SpareIDs[index])
		}
		c.StopNodes(c.VoterIDs...)
		time.Sleep(10 * time.Second)
		_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{AbandonsIntervals: true})
		require.NoError(c, err)
		require.Len(c, c.GetStatusAfter(time.Minute).AbandonedPartitionIDs, 1)

		risks, err := c.Admin.CheckStop(c.Context(), c.SpareIDs[:1])
		require.NoError(c, err)
		assert.Empty(c, risks)

		report, err := c.Admin.CheckCluster(c.Context(), nil)
		require.NoError(c, err)
		assert.Empty(c, report.Incomplete)

		var key []byte
		for index := 0; key == nil || position.OfKey(key).Less(right.Start); index++ {
			key = fmt.Append(nil, "key", index)
		}
		require.NoError(c, c.Admin.SetSetting(c.Context(), "read-only", "on"))
		_, err = c.Store.Put(c.Context(), key, nil)
		require.ErrorContains(c, err, "read-only")
		require.NoError(c, c.Admin.SetSetting(c.Context(), "read-only", "off"))
		_, err = c.Store.Put(c.Context(), key, nil)
		require.NoError(c, err)
	})
}

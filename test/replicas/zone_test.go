package replicas

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestPartitionSurvivesAZoneFailureWhileItGrowsToFiveVoters(t *testing.T) {
	// snapshotDelay keeps the partition at four voters for many polls of WaitUntil.
	const snapshotDelay = 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		zones, nodeIndex := [][]uint64{{1, 2}, {3, 4}, {5, 6}}, 0
		c := cluster{virtualcluster.StartOfSize(t, 6, 1, func(config *server.Config) {
			config.Zone, config.Markers = fmt.Sprint("zone", nodeIndex/2), &lineage.MemoryMarkers{}
			config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
				if point == testhook.SnapshotAfterView {
					time.Sleep(snapshotDelay)
				}
			}}
			nodeIndex++
		})}
		c.WaitUntil("the system partition has five voters", func() bool { return len(c.GetStatusAfter(0).SystemPartition.Replicas) == 5 })
		require.NoError(t, c.Admin.SetSetting(t.Context(), "replicas", "5"))
		var voterIDs []uint64
		c.WaitUntil("the partition has over three voters", func() bool {
			voterIDs = c.ListDataPartitions()[0].Replicas
			return len(voterIDs) > 3
		})
		zoneIndex := slices.IndexFunc(zones, func(nodeIDs []uint64) bool {
			return slices.Contains(voterIDs, nodeIDs[0]) && slices.Contains(voterIDs, nodeIDs[1])
		})
		require.NotEqual(t, -1, zoneIndex, "expected a zone with two of the voters %v", voterIDs)
		putDuringZoneFailure := func() error {
			c.stopNodes(zones[zoneIndex]...)
			defer c.startNodes(zones[zoneIndex]...)
			time.Sleep(time.Minute)
			_, err := c.Store.Put(t.Context(), []byte("key0"), []byte("value"))
			return err
		}

		err := putDuringZoneFailure()
		if err != nil {
			require.ErrorIs(t, err, kvclient.ErrUnavailable)
		}
		knownissue.ExpectFailure(t, err)

		c.waitForVoters(5)
		c.requireAllRecords("")
		require.NoError(t, putDuringZoneFailure(), "five voters must survive the same failure")
	})
}

package replicas

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

// checkZoneFailureDuringChange sets replicas to replicaCount, from its other value. As soon as isDue holds for the
// partition's voters, it stops a zone with the most of them.
func checkZoneFailureDuringChange(t *testing.T, replicaCount int, isDue func(voterIDs []uint64, isMoving bool) bool) {
	// snapshotDelay makes each copy last for many polls.
	const snapshotDelay, pollInterval = 5 * time.Second, 5 * time.Millisecond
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
		require.NoError(t, c.Admin.ChangeReplicaCount(t.Context(), 8-replicaCount))
		c.waitForVoters(8 - replicaCount)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "replicas", strconv.Itoa(replicaCount)))
		var voterIDs []uint64
		for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(pollInterval) {
			partition := c.GetStatusAfter(0).Partitions[0]
			if voterIDs = partition.Replicas; isDue(voterIDs, partition.Move != nil) {
				break
			}
			require.True(t, time.Now().Before(deadline), "the partition still has the voters %v", voterIDs)
		}
		countVoters := func(nodeIDs []uint64) int {
			return len(slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint64) bool { return !slices.Contains(voterIDs, nodeID) }))
		}
		zone := slices.MaxFunc(zones, func(a, b []uint64) int { return countVoters(a) - countVoters(b) })
		putDuringZoneFailure := func() {
			c.stopNodes(zone...)
			time.Sleep(time.Minute)
			_, err := c.Store.Put(t.Context(), []byte("key0"), []byte("value"))
			require.NoError(t, err, "nodes %v have failed beside the voters %v", zone, voterIDs)
			c.startNodes(zone...)
		}

		putDuringZoneFailure()
		c.waitForVoters(replicaCount)
		c.requireAllRecords("")
		putDuringZoneFailure()
	})
}

func TestPartitionSurvivesAZoneFailureWhileItGrowsToFiveVoters(t *testing.T) {
	checkZoneFailureDuringChange(t, 5, func(voterIDs []uint64, _ bool) bool { return len(voterIDs) > 3 })
}

func TestPartitionSurvivesAZoneFailureWhileItCopiesItsNewVoters(t *testing.T) {
	checkZoneFailureDuringChange(t, 5, func(_ []uint64, isMoving bool) bool { return isMoving })
}

func TestPartitionSurvivesAZoneFailureWhileItShrinksToThreeVoters(t *testing.T) {
	checkZoneFailureDuringChange(t, 3, func(voterIDs []uint64, _ bool) bool { return len(voterIDs) < 5 })
}

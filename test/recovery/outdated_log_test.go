package recovery

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestOutdatedLogDoesNotSplit(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		_, err := c.Store.Put(c.Context(), []byte("key0"), make([]byte, 4096))
		require.NoError(c, err)
		c.restoreVotersAcrossSplit()
		expected := c.FetchStatus().Partitions
		require.NoError(c, c.Admin.SetSetting(c.Context(), "split-size", "1KiB"))
		time.Sleep(time.Minute)
		require.Equal(c, expected, c.FetchStatus().Partitions)
		c.waitForOutdatedLog()
	})
}

func TestBothSidesOfALostSplitAreRecoveredIfOneHasALearner(t *testing.T) {
	for sideIndex, sideName := range []string{"left", "right"} {
		t.Run(sideName, func(t *testing.T) {
			recoverytest.Run(t, 7, func(c *recoveryCluster) {
				lostID, restoredID, absentID, learnerID := c.VoterIDs[0], c.VoterIDs[1], c.VoterIDs[2], c.SpareIDs[0]
				c.cutOffAfterSnapshot(learnerID, lostID)
				oldDisk, _ := c.CaptureImage(restoredID)
				c.StopNodes(absentID)
				c.SplitFirstPartition()
				side := c.FetchStatus().Partitions[sideIndex]
				var key []byte
				for index := 0; key == nil || !(position.Interval{Start: side.Start, End: side.End}).Contains(position.OfKey(key)); index++ {
					key = fmt.Append(nil, "key", index)
				}
				_, err := c.Store.Put(c.Context(), key, []byte("newer"))
				require.NoError(c, err)
				_, err = c.Admin.MovePartition(c.NewTimeoutContext(3*time.Second), side.ID, absentID, learnerID)
				require.Error(c, err)
				time.Sleep(5 * time.Second)
				c.StopNodes(lostID, restoredID)
				c.Nodes[restoredID-1].Config.FS, c.Nodes[restoredID-1].Config.Markers = oldDisk, nil
				c.StartNodes(restoredID, absentID)
				require.Len(c, c.RecoverCluster().Intervals, 2)
				require.Empty(c, c.WaitForRepair().OutdatedLogPartitionIDs)
				record, err := c.Store.Get(c.Context(), key)
				require.NoError(c, err)
				require.Equal(c, "newer", string(record.Value))
			})
		})
	}
}

// cutOffAfterSnapshot cuts voterID off once learnerID has installed a snapshot.
func (c *recoveryCluster) cutOffAfterSnapshot(learnerID, voterID uint64) {
	cutOffVoter := sync.OnceFunc(func() { c.CutOffNodes(voterID) })
	c.RestartNode(learnerID, func(node *virtualcluster.Node) {
		node.Config.Hooks = &testhook.Hooks{OnPoint: func(point testhook.Point) {
			if point == testhook.AfterReplace {
				cutOffVoter()
			}
		}}
	})
}

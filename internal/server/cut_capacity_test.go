package server_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server"
)

// fullReplicaCount is the number of data replicas on each node of startFullCluster.
const fullReplicaCount = 6

// startFullCluster returns three nodes that have the pin limit of a node at its replica limit.
func startFullCluster(t *testing.T) *testCluster {
	return startCutCluster(t, 3, fullReplicaCount, func(config *server.Config) {
		config.Hooks = &testhook.Hooks{Sizes: map[testhook.Size]int64{testhook.PinCount: fullReplicaCount}}
	})
}

func (c *testCluster) listCutIDs() (ids []string) {
	cuts, err := c.Store.ListCuts(c.Context())
	require.NoError(c, err)
	for _, cut := range cuts {
		ids = append(ids, cut.ID)
	}
	return ids
}

func TestExportAndFollowerGetTheirCutsOnFullNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFullCluster(t)
		movers, b := c.startSlowMovers(), c.exportBase()
		for index := range 2 {
			b.startFollower(segment.Segment{Index: index, Count: 2}, 0)
		}
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		time.Sleep(40 * time.Second)

		export, values, err := runExport(t.Context(), c.Store, t.TempDir(), newExportOptions(archive.FormatNative, 0))
		require.NoError(t, err)
		require.True(t, export.IsConsistent)
		require.Empty(t, export.UpdateFiles, "the export had a cut from its start")
		movers.requireConsistent(t, values)

		ownCuts := []kvclient.Cut{c.createCut(kvclient.CutOptions{}), c.createCut(kvclient.CutOptions{})}
		_, err = c.Store.CreateCut(t.Context(), kvclient.CutOptions{})
		require.ErrorIs(t, err, kvclient.ErrNoRoomForCut)
		time.Sleep(40 * time.Second)
		b.requireCuts(movers, startTime, time.Now().Add(-10*time.Second), 6*time.Second)
		for _, cut := range ownCuts {
			movers.requireConsistent(t, c.readCut(cut.ID))
		}
		assert.LessOrEqual(t, c.readMetric(c.Nodes[0], "telwick_cut_pins"), 6.0*fullReplicaCount)
	})
}

func TestLeastRecentlyRenewedSharedCutYieldsOnFullNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFullCluster(t)
		expected := c.readCut("")
		var ids []string
		for range 10 {
			ids = append(ids, c.createCut(kvclient.CutOptions{TTL: time.Minute, MaxSharedAge: time.Millisecond}).ID)
			for _, id := range []string{ids[len(ids)-1], ids[0]} {
				time.Sleep(time.Second)
				_, err := c.Store.RenewCut(t.Context(), id, time.Minute)
				require.NoError(t, err)
			}
		}
		remainingIDs := slices.Concat(ids[:1], ids[7:])
		require.Equal(t, remainingIDs, c.listCutIDs())
		for _, id := range remainingIDs {
			require.Equal(t, expected, c.readCut(id))
		}
	})
}

func TestLostCutNeedsNoRoomAndLeavesTheList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const diskSize, dataSize = 50 << 20, 13 << 20
		c := startCutCluster(t, 3, 2, func(config *server.Config) { config.FS = measuredDisk{config.FS, diskSize} })
		c.putRandomValues(dataSize)
		time.Sleep(2 * time.Minute)
		lost := c.createCut(kvclient.CutOptions{})
		_, err := c.Store.CreateCut(t.Context(), kvclient.CutOptions{})
		require.ErrorIs(t, err, kvclient.ErrNoRoomForCut)
		c.replaceRecords()
		for _, node := range c.Nodes[:2] {
			c.Restart(node)
			time.Sleep(30 * time.Second)
			require.Equal(t, []string{lost.ID}, c.listCutIDs())
		}
		c.Restart(c.Nodes[2])
		later, err := c.Store.CreateCut(t.Context(), kvclient.CutOptions{})
		assert.NoError(t, err)
		time.Sleep(15 * time.Second)
		require.Equal(t, []string{later.ID}, c.listCutIDs())

		for _, node := range c.Nodes {
			c.Restart(node)
		}
		time.Sleep(15 * time.Second)
		require.Empty(t, c.listCutIDs())
		require.Empty(t, c.GetStatusAfter(0).Cuts)
	})
}

func TestCutWhosePinsAreOnUnreachableNodesStaysListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 8, 1)
		systemIDs, partition := c.GetStatusAfter(0).SystemPartition.Replicas, c.ListDataPartitions()[0]
		freeIDs := slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6, 7, 8}, func(id uint64) bool {
			return slices.Contains(systemIDs, id) || slices.Contains(partition.Replicas, id)
		})
		for _, id := range partition.Replicas {
			if slices.Contains(systemIDs, id) {
				_, err := c.Admin.MovePartition(t.Context(), partition.ID, id, freeIDs[0])
				require.NoError(t, err)
				freeIDs = freeIDs[1:]
			}
		}
		expected, cut := c.readCut(""), c.createCut(kvclient.CutOptions{})
		for _, id := range c.ListDataPartitions()[0].Replicas {
			c.isolateHost(int(id - 1))
		}
		time.Sleep(40 * time.Second)
		require.Equal(t, []string{cut.ID}, c.listCutIDs())
		c.Network.Heal()
		require.Equal(t, expected, c.readCut(cut.ID))
	})
}

func TestFollowerStoresChangesWhileThePauseBudgetDelaysCuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A pause of 100 ms admits one shared cut in 50 s.
		const cutInterval, intervalCount, maxLag = 50 * time.Second, 6, 20 * time.Second
		var delays stepDelays
		c := startCutCluster(t, 3, 3, delays.configure)
		movers, b := c.startPacedMovers(2, 2*time.Second), c.exportBase()
		delays.set(allNodes, testhook.BeforeCutStep, 100*time.Millisecond)
		for index := range 3 {
			b.startFollower(segment.Segment{Index: index, Count: 3}, 0)
			time.Sleep(1700 * time.Millisecond)
		}
		time.Sleep(cutInterval)
		cutIDs := map[string]bool{}
		for endTime := time.Now().Add(intervalCount * cutInterval); time.Now().Before(endTime); time.Sleep(2 * time.Second) {
			state := b.openState(time.Time{})
			require.WithinDuration(t, time.Now(), state.PreferNewest().GetSyncTime(), maxLag)
			if state.IsConsistent && !cutIDs[state.Cut.ID] {
				movers.requireConsistent(t, b.readState(state))
				cutIDs[state.Cut.ID] = true
			}
		}
		assert.InDelta(t, intervalCount+0.5, len(cutIDs), 0.5, "all segments read every cut")
	})
}

package zonerepair

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

const zoneCount = 3

// startClusterInZones assigns the zones in rotation.
func startClusterInZones(t *testing.T, nodeCount, partitionCount int, deadAfter string) *virtualcluster.Cluster {
	nodeIndex := 0
	c := virtualcluster.StartOfSize(t, nodeCount, partitionCount, func(config *server.Config) {
		config.Zone, config.Logger = fmt.Sprint("zone", nodeIndex%zoneCount), slog.New(slog.DiscardHandler)
		nodeIndex++
	})
	require.NoError(t, c.Admin.SetSetting(t.Context(), "dead-after", deadAfter))
	return c
}

func TestRepairWaitsForTheFirstNodeOfAZoneToGoDownAlthoughDeadAfterIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterInZones(t, 9, 18, "4s")
		status, err := c.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		firstIndex := int(status.SystemPartition.Leader) % zoneCount // This zone lacks the controller.
		require.NoError(t, c.Nodes[firstIndex].Stop())
		time.Sleep(time.Second)
		require.NoError(t, errors.Join(c.Nodes[firstIndex+zoneCount].Stop(), c.Nodes[firstIndex+2*zoneCount].Stop()))
		time.Sleep(15 * time.Second)
		status, err = c.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		for _, partition := range status.Partitions {
			require.EqualValues(t, 1, partition.Epoch, "a move of partition %d has started", partition.ID)
		}
	})
}

// The nodes answer one status request at different times, so a leadership can pass between two answers.
func TestEveryPartitionServesAndIsListedAsAvailableDuringTheRepairOfAZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 12
		c := startClusterInZones(t, nodeCount, 120, "5s")
		c.Network.SetConditions(simnet.Conditions{MinDelay: 100 * time.Microsecond, MaxDelay: time.Millisecond, StallProbability: 0.3, MaxStall: 50 * time.Millisecond})
		for index := 0; index < nodeCount; index += zoneCount {
			require.NoError(t, c.Nodes[index].Stop())
		}
		time.Sleep(2 * time.Second)

		var puts sync.WaitGroup
		defer puts.Wait()
		for index, deadline, isRepaired := 0, time.Now().Add(2*time.Minute), false; !isRepaired; index++ {
			require.True(t, time.Now().Before(deadline), "the repair has not ended")
			puts.Go(func() {
				startTime := time.Now()
				_, err := c.Store.Put(t.Context(), fmt.Append(nil, index), nil)
				assert.NoError(t, err)
				assert.Less(t, time.Since(startTime), time.Second)
			})
			status, err := c.Admin.GetStatus(t.Context())
			require.NoError(t, err)
			for _, partition := range status.Partitions {
				assert.False(t, slices.Contains(status.UnavailablePartitionIDs, partition.ID), "%+v %+v", partition, partition.Move)
			}
			isRepaired = status.UnderReplicatedPartitionCount+status.MovingPartitionCount == 0
		}
	})
}

package server_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/health"
)

// Such a controller gets no reports, and so marks every node as down. The node that it asks first
// for a connection does not answer, which delays its own diagnosis beyond that.
func TestControllerBehindABlockedPortIsReplacedBesideADeadNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 5
		c := startClusterOfSize(t, nodeCount, 10)
		require.NoError(t, c.admin.SetSetting(t.Context(), "dead-after", "1m"))
		controllerID := c.getStatusAfter(0).SystemPartition.Leader
		deadIndex := controllerID % nodeCount
		c.network.BlockPort(c.nodes[controllerID-1].config.Listen)
		c.network.Block(fmt.Sprint("n", controllerID-1), fmt.Sprint("n", deadIndex))
		require.NoError(t, c.nodes[deadIndex].stop())

		status := c.getStatusAfter(20 * time.Second)
		require.Contains(t, listProblems(status), fmt.Sprint(controllerID, " ", health.KindInboundBlocked))
		require.Zero(t, status.UnavailablePartitionCount)
		require.Zero(t, c.getStatusAfter(2 * time.Minute).Nodes[deadIndex].ReplicaCount)
	})
}

func TestWritesResumeWithinFiveSecondsOfABlockedPort(t *testing.T) {
	// The delays cover the interval between two probes. The bound leaves 0.5 s for a real network and disk.
	for delay := time.Duration(0); delay < 2*time.Second; delay += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			c := startClusterOfSize(t, 3, 1)
			c.writeRecords()
			time.Sleep(5*time.Second + delay)
			key := []byte("key")
			partition, err := c.admin.LocatePartition(t.Context(), key)
			require.NoError(t, err)
			c.network.BlockPort(c.nodes[partition.Leader-1].config.Listen)
			defer c.network.Heal()
			startTime := time.Now()
			_, err = c.store.Put(t.Context(), key, nil)
			require.NoError(t, err)
			assert.Less(t, time.Since(startTime), 4500*time.Millisecond)
		})
	}
}

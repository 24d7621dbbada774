package kvclient_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// A leader whose port is blocked can win another term before it hands over.
func TestNewTermOfASilentLeaderDoesNotLengthenItsHedgeDelay(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c, partition := m.newClient(t), m.routes.Export().Routes[0].Partition
		require.NoError(t, c.Delete(t.Context(), testKey))
		time.Sleep(3 * time.Second) // The client forgets the latency of that call.
		m.hosts[1].SetPaused(true)
		defer m.hosts[1].SetPaused(false)
		scheduleLeader := func(delay time.Duration, nodeID, term uint64) {
			time.AfterFunc(delay, func() { m.routes.MergeRoutes([]*pb.Route{{Partition: partition, LeaderNodeId: nodeID, Term: term}}) })
		}
		scheduleLeader(1100*time.Millisecond, 1, 2)
		scheduleLeader(wire.MaxSilence+100*time.Millisecond, 2, 3)
		startTime := time.Now()
		require.NoError(t, c.Delete(t.Context(), testKey))
		require.Less(t, time.Since(startTime), wire.MaxSilence+700*time.Millisecond)
	})
}

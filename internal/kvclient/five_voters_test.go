package kvclient_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// runWithFiveVoters gives test a client that knows of one partition on nodes 1 to 5, which it tries in that order.
func runWithFiveVoters(t *testing.T, test func(*testing.T, *mockCluster, *kvclient.Client)) {
	runWithMockCluster(t, 5, 1, func(t *testing.T, m *mockCluster) {
		m.movePartition(position.Start(), 1, 2, 3, 4, 5)
		m.publishRoutes()
		c := m.newClient(t)
		_, err := c.GetClusterID(t.Context())
		require.NoError(t, err)
		test(t, m, c)
	})
}

func TestAnotherClusterAtTheAddressesOfTwoOfFiveVoters(t *testing.T) {
	runWithFiveVoters(t, func(t *testing.T, m *mockCluster, c *kvclient.Client) {
		for _, nodeID := range []uint64{1, 2} {
			m.hosts[nodeID].Kill()
			m.servers[nodeID].Close()
			m.startNode("another", nodeID)
		}
		time.Sleep(time.Second)
		m.electLeader(position.Start(), 3)
		require.NoError(t, c.Delete(t.Context(), testKey))
	})
}

func TestProbeOutlastsTwoDeadVotersOfFive(t *testing.T) {
	runWithFiveVoters(t, func(t *testing.T, m *mockCluster, c *kvclient.Client) {
		m.hosts[1].Kill()
		m.hosts[2].Kill()
		m.electLeader(position.Start(), 3)
		require.True(t, c.ProbeRandomPartition(t.Context(), []position.Interval{position.All()}))
	})
}

func TestGetIsHedgedToEachOfFiveVoters(t *testing.T) {
	runWithMockCluster(t, 5, 1, func(t *testing.T, m *mockCluster) {
		m.movePartition(position.Start(), 1, 2, 3, 4, 5)
		m.publishRoutes()
		m.intercept = func(ctx context.Context, nodeID uint64, request proto.Message) error {
			if _, isGet := request.(*pb.GetRequest); isGet && nodeID < 5 {
				return sleep(ctx, time.Hour)
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := m.newClient(t).Get(ctx, testKey)
		require.ErrorIs(t, err, kvclient.ErrNotFound)
	})
}

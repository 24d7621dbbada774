package server_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// writeIssuedAt sends one put of "key" to Nodes[1].
func (c *clockCluster) writeIssuedAt(partitionID uint64, issuedAt int64) error {
	pool := wire.NewPool(&wire.Dialer{Network: c.Network.StartHost(fmt.Sprint("writer", issuedAt))})
	defer pool.Close()
	request := &pb.WriteRequest{PartitionId: partitionID, ClientId: 1, Sequence: uint64(issuedAt), IssuedAt: issuedAt, Mutations: []*pb.Mutation{{Key: []byte("key")}}}
	_, err := wire.MethodWrite.Call(c.Context(), pool, wire.Target{Address: c.Nodes[1].Config.Listen}, request)
	return err
}

func TestFastLeaderLeavesNoEvictionFloorInTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClockCluster(t)
		partitionID, nodeID := c.ListDataPartitions()[0].ID, c.runControllerWithOffset(time.Hour)
		require.NoError(t, c.Admin.TransferLeader(t.Context(), partitionID, nodeID))
		// The gateway of the fast node starts with that clock, and adopts the time of a refusal.
		if err := c.writeIssuedAt(partitionID, time.Now().Add(time.Hour).UnixMilli()); err != nil {
			require.True(t, pb.HasCode(err, pb.Code_CODE_REQUEST_EXPIRED), err)
			require.NoError(t, c.writeIssuedAt(partitionID, pb.ToError(err).PartitionTime))
		}
		time.Sleep(time.Minute)
		for range 10 { // A partition keeps its last 256 requests.
			c.WriteRecords()
		}

		c.setAllOffsets(0)
		time.Sleep(10 * time.Second)
		require.NoError(t, c.Admin.TransferLeader(t.Context(), partitionID, nodeID))
		require.NoError(t, c.writeIssuedAt(partitionID, time.Now().UnixMilli()))
	})
}

// A refused first attempt that gets no answer makes the outcome unknown, so a client must not alternate between two times.
func TestClientKeepsTheTimeOfEachPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClockCluster(t)
		_, err := c.Admin.SplitPartition(t.Context(), c.ListDataPartitions()[0].ID)
		require.NoError(t, err)
		c.setAllOffsets(time.Hour)
		time.Sleep(10 * time.Second)
		partition, err := c.Admin.LocatePartition(t.Context(), []byte("key"))
		require.NoError(t, err)
		require.NoError(t, c.Admin.TransferLeader(t.Context(), partition.ID, c.runControllerWithOffset(time.Hour)))
		require.NoError(t, c.writeIssuedAt(partition.ID, time.Now().Add(time.Hour).UnixMilli()))
		for range 300 { // A partition keeps its last 256 requests, and those of 30 s.
			_, err := c.Store.Put(t.Context(), []byte("key"), nil)
			require.NoError(t, err)
			time.Sleep(200 * time.Millisecond)
		}
		c.setAllOffsets(0)
		time.Sleep(10 * time.Second)

		const metric = `telwick_request_errors_total{code="request_expired"}`
		initialCount := c.SumMetric(metric)
		c.WriteRecords()
		learnedCount := c.SumMetric(metric)
		require.Greater(t, learnedCount, initialCount)
		c.WriteRecords()
		require.Equal(t, learnedCount, c.SumMetric(metric))
	})
}

package node

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// sendPutsAtRate starts count puts on nodeID, one for each interval, and calls observe concurrently with their results.
func (c *testCluster) sendPutsAtRate(nodeID uint64, count, valueSize int, interval time.Duration, observe func(index int, latency time.Duration, err error)) {
	value := make([]byte, valueSize)
	_, _ = rand.Read(value)
	var puts sync.WaitGroup
	for index := range count {
		puts.Go(func() {
			request, startTime := c.newPut(fmt.Sprint("paced", index%1024), string(value)), time.Now()
			request.PartitionId = firstPartitionID
			_, err := wire.MethodWrite.Call(c.t.Context(), c.pool, c.getTarget(nodeID), request)
			observe(index, time.Since(startTime), err)
		})
		time.Sleep(interval)
	}
	puts.Wait()
}

func TestSmallWritesOvertakeThrottledLargeWrites(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leaderID := c.waitForLeader(firstPartitionID).LeaderNodeId
		for _, node := range c.nodes {
			node.writeRateLimit.Store(2 << 20)
		}
		load := c.startLoad(3, limits.MaxValueSize, 10*time.Millisecond)
		defer load.stop()
		time.Sleep(time.Second)
		latencies := make([]time.Duration, 100)
		c.sendPutsAtRate(leaderID, len(latencies), 100, 20*time.Millisecond, func(index int, latency time.Duration, err error) {
			assert.NoError(t, err)
			latencies[index] = latency
		})
		slices.Sort(latencies)
		require.Less(t, latencies[90], 100*time.Millisecond, "virtual time, against 500 ms for each large write")
		require.Less(t, load.recordPut(), time.Second, "the longest gap between large writes")
	})
}

func TestSmallWritesLeaveLargeWritesAShareOfTheRate(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leaderID := c.waitForLeader(firstPartitionID).LeaderNodeId
		for _, node := range c.nodes {
			node.writeRateLimit.Store(1 << 20)
		}
		load := c.startLoad(16, 16<<10, 0)
		defer load.stop()
		c.sendPutsAtRate(leaderID, 4, 256<<10, time.Second, func(_ int, latency time.Duration, err error) {
			assert.NoError(t, err)
			assert.Less(t, latency, time.Second)
		})
	})
}

func TestGetTakesSlotsForTheLargeValuesThatItCanPin(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.nodes[c.waitForLeader(firstPartitionID).LeaderNodeId]
		getKey := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := (&Reader{service: leader.service}).readKeys(ctx, &pb.GetRequest{})
			return err
		}
		otherSlotCount := leader.config.MaxConcurrentGets - 1
		require.True(t, leader.service.getSlots.TryAcquire(otherSlotCount))
		require.NoError(t, getKey())
		c.waitUntil("a table has large values", func() bool {
			if leader.config.Engine.EstimateReadShare() > 0 {
				return true
			}
			c.write(c.newPut("key", string(make([]byte, limits.MaxValueSize))))
			require.NoError(t, leader.config.Engine.Flush())
			return false
		})
		require.ErrorContains(t, getKey(), "waited for other gets")
		leader.service.getSlots.Release(otherSlotCount)
		require.NoError(t, getKey())
	})
}

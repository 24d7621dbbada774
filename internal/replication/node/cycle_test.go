package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

const (
	testPeriod      = 4920 * time.Microsecond
	testSyncTime    = 300 * time.Microsecond
	testLinkDelay   = 100 * time.Microsecond
	testHedgeMargin = 1500 * time.Microsecond
	// testCommitTime covers a sync, the client's round trip and the follower's.
	testCommitTime = testSyncTime + 4*testLinkDelay
	// maxCycleLatency also covers a wait for a peer's append, or else for a sync that is running.
	maxCycleLatency = testPeriod + testPeriod/skewDivisor + testCommitTime + testSyncTime
)

// cycleCluster has fast links and disks, and each of its three nodes leads two partitions.
type cycleCluster struct {
	*testCluster
	clockOffsets [4]atomic.Int64
	// ledKeys holds, by node, a key of each partition that it leads.
	ledKeys [4][]string
	value   string
}

func runCycleCluster(t *testing.T, test func(t *testing.T, c *cycleCluster)) {
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		c := &cycleCluster{testCluster: cluster}
		c.network.SetConditions(simnet.Conditions{MinDelay: testLinkDelay / 2, MaxDelay: testLinkDelay})
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			c.stopNode(nodeID)
			c.nodes[nodeID].beforeStart = func(config Config) {
				config.Hooks.ClockOffset = func() time.Duration { return time.Duration(c.clockOffsets[nodeID].Load()) }
			}
			c.startNode(nodeID)
			time.Sleep(2 * time.Second)
		}
		routes := []*pb.Route{c.waitForLeader(firstPartitionID)}
		for len(routes) < 6 {
			route := c.waitForLeader(routes[0].Partition.PartitionId)
			response, err := wire.MethodSplit.Call(t.Context(), c.pool, c.getTarget(route.LeaderNodeId),
				&pb.SplitRequest{PartitionId: route.Partition.PartitionId, Epoch: route.Partition.Epoch})
			require.NoError(t, err)
			routes = append(routes[1:], response.Left, response.Right)
		}
		for i, route := range routes {
			c.assignLeader(route.Partition, uint64(i%3+1))
		}
		for nodeID := range c.nodes {
			c.delayLogSyncs(nodeID, testSyncTime)
		}
		time.Sleep(time.Second)
		test(t, c)
	})
}

func (c *cycleCluster) assignLeader(partition *pb.Descriptor, nodeID uint64) {
	c.waitUntil("the leadership has moved", func() bool {
		leaderID := c.waitForLeader(partition.PartitionId).LeaderNodeId
		if leaderID != nodeID {
			request := &pb.TransferLeaderRequest{PartitionId: partition.PartitionId, NodeId: nodeID}
			_, _ = wire.MethodTransferLeader.Call(c.t.Context(), c.pool, c.getTarget(leaderID), request)
		}
		return leaderID == nodeID
	})
	for i := 0; ; i++ {
		if key := fmt.Sprint("key", i); partition.Interval().Contains(position.OfKey([]byte(key))) {
			c.ledKeys[nodeID] = append(c.ledKeys[nodeID], key)
			return
		}
	}
}

func (c *cycleCluster) timePut(nodeID uint64, key string, isSequential bool) time.Duration {
	request, startTime := c.newPut(key, c.value), time.Now()
	request.PartitionId = c.nodes[nodeID].routes.local.Locate(position.OfKey([]byte(key))).Partition.PartitionId
	request.IsSequential = isSequential
	_, err := wire.MethodWrite.Call(c.t.Context(), c.pool, c.getTarget(nodeID), request)
	assert.NoError(c.t, err)
	return time.Since(startTime)
}

// sendIndependentPuts sends each of the nodes 2,000 puts a second at Poisson times, and returns their sorted latencies.
func (c *cycleCluster) sendIndependentPuts(duration time.Duration, nodeIDs ...uint64) (latencies []time.Duration) {
	var mu sync.Mutex
	var puts sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 1))
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		nodeID := nodeIDs[random.IntN(len(nodeIDs))]
		key := c.ledKeys[nodeID][random.IntN(len(c.ledKeys[nodeID]))]
		puts.Go(func() {
			latency := c.timePut(nodeID, key, false)
			mu.Lock()
			defer mu.Unlock()
			latencies = append(latencies, latency)
		})
		time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / 2000 / float64(len(nodeIDs))))
	}
	puts.Wait()
	slices.Sort(latencies)
	return latencies
}

func (c *cycleCluster) countSyncs() (count uint64) {
	for _, node := range c.nodes {
		count += readHistogram(node.metrics.syncSeconds).GetSampleCount()
	}
	return count
}

func TestClockSkewCostsAtMostOneSyncACycleAndNoLatency(t *testing.T) {
	for name, test := range map[string]struct {
		skew             time.Duration
		maxSyncsPerCycle float64
	}{
		"equal clocks":         {0, 1.1},
		"within the tolerance": {200 * time.Microsecond, 1.1},
		"a third of a cycle":   {testPeriod / 3, 2.1},
	} {
		t.Run(name, func(t *testing.T) {
			runCycleCluster(t, func(t *testing.T, c *cycleCluster) {
				c.clockOffsets[2].Store(int64(test.skew))
				c.clockOffsets[3].Store(int64(2 * test.skew))
				c.sendIndependentPuts(300*time.Millisecond, 1, 2, 3)
				const cycleCount = 100
				startCount := c.countSyncs()
				latencies := c.sendIndependentPuts(cycleCount*testPeriod, 1, 2, 3)
				assert.LessOrEqual(t, float64(c.countSyncs()-startCount)/cycleCount/3, test.maxSyncsPerCycle)
				assert.LessOrEqual(t, slices.Max(latencies), maxCycleLatency)
			})
		})
	}
}

func TestStepOfTheWallClockDelaysNoCycle(t *testing.T) {
	runCycleCluster(t, func(t *testing.T, c *cycleCluster) {
		c.sendIndependentPuts(300*time.Millisecond, 1, 2, 3)
		time.AfterFunc(50*time.Millisecond, func() { c.clockOffsets[1].Store(int64(-time.Second)) })
		assert.LessOrEqual(t, slices.Max(c.sendIndependentPuts(200*time.Millisecond, 1, 2, 3)), maxCycleLatency)
	})
}

func TestSequentialWritesAndGetsDoNotWaitForTheCycle(t *testing.T) {
	runCycleCluster(t, func(t *testing.T, c *cycleCluster) {
		c.sendIndependentPuts(300*time.Millisecond, 1, 2, 3)
		var load sync.WaitGroup
		load.Go(func() {
			latencies := c.sendIndependentPuts(300*time.Millisecond, 1, 2, 3)
			assert.Greater(t, latencies[len(latencies)/2], testPeriod/2, "the median of the other writes")
		})
		for key := range slices.Values(slices.Repeat(c.ledKeys[1], 50)) {
			assert.LessOrEqual(t, c.timePut(1, key, true), testPeriod/3)
			startTime := time.Now()
			c.getValue(1, key)
			assert.LessOrEqual(t, time.Since(startTime), testPeriod/3)
		}
		load.Wait()
	})
}

func TestOneCallerWithoutTheSequentialMarkDoesNotWaitForACycle(t *testing.T) {
	runCycleCluster(t, func(t *testing.T, c *cycleCluster) {
		for range 1000 {
			require.LessOrEqual(t, c.timePut(1, c.ledKeys[1][0], false), testPeriod/3)
		}
	})
}

func TestFailedActiveFollowerDelaysFewCyclesByOneHedge(t *testing.T) {
	for name, fail := range map[string]func(c *cycleCluster){
		"silent":    func(c *cycleCluster) { c.nodes[2].host.SetPaused(true) },
		"slow disk": func(c *cycleCluster) { c.delayLogSyncs(2, 10*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			runCycleCluster(t, func(t *testing.T, c *cycleCluster) {
				c.sendIndependentPuts(300*time.Millisecond, 1)
				require.Zero(t, testutil.ToFloat64(c.nodes[1].metrics.hedges))
				fail(c)
				latencies := c.sendIndependentPuts(time.Second, 1)
				assert.LessOrEqual(t, slices.Max(latencies), testPeriod+testHedgeMargin+2*testSyncTime+testCommitTime+testSyncTime)
				assert.LessOrEqual(t, latencies[len(latencies)*97/100], testPeriod+testCommitTime)
				// The demotions of one second take 20, 40, 80, 160, 320 and 640 ms.
				assert.InDelta(t, 7, testutil.ToFloat64(c.nodes[1].metrics.hedges), 5, "hedges of two partitions")
				c.nodes[2].host.SetPaused(false)
			})
		})
	}
}

func TestDisksThatAreAllSlowCauseNoHedge(t *testing.T) {
	runCycleCluster(t, func(t *testing.T, c *cycleCluster) {
		for nodeID := range c.nodes {
			c.delayLogSyncs(nodeID, 2*time.Millisecond)
		}
		latencies := c.sendIndependentPuts(time.Second, 1, 2, 3)
		assert.Less(t, slices.Max(latencies), c.GetWriteLatencyTarget())
		for _, node := range c.nodes {
			assert.Zero(t, testutil.ToFloat64(node.metrics.hedges))
		}
	})
}

func TestFullBatchesCommitInTheSecondHalfOfACycle(t *testing.T) {
	runCycleCluster(t, func(t *testing.T, c *cycleCluster) {
		c.value = strings.Repeat("v", 1000)
		c.sendIndependentPuts(300*time.Millisecond, 1, 2, 3)
		var load sync.WaitGroup
		load.Go(func() { c.sendIndependentPuts(300*time.Millisecond, 1, 2, 3) })
		countFullBatches := func(phase time.Duration) int {
			time.Sleep((phase - time.Duration(time.Now().UnixNano())%testPeriod + testPeriod) % testPeriod)
			return len(queryReplicas(c.nodes[1].executor, func(_ *loop, r *replica) (*replica, bool) {
				return r, !r.apply.isOnWorker && r.apply.applier.GetPendingSize() >= maxPendingBatchSize
			}))
		}
		deferredCount := 0
		for range 50 {
			deferredCount += countFullBatches(testPeriod * 4 / 10)
			assert.Zero(t, countFullBatches(testPeriod*95/100))
		}
		assert.Greater(t, deferredCount, 5)
		load.Wait()
	})
}

package server_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/server"
)

var (
	cutNodeCount      = flag.Int("cut-nodes", 18, "nodes in the tests of cuts through relays; at least 18")
	cutPartitionCount = flag.Int("cut-partitions", 36, "partitions in the tests of cuts through relays")
)

// relayedCluster is large enough for the controller to use relays.
type relayedCluster struct {
	*testCluster
	// getDelay, unless nil, returns the delay of a node before each step of a cut.
	getDelay atomic.Pointer[func(nodeID uint64) time.Duration]
	// ordinaryNodeIDs lead data partitions, and have no replica of the system partition.
	ordinaryNodeIDs []uint64
}

func runRelayedCluster(t *testing.T, test func(c *relayedCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c, nodeIDs := &relayedCluster{}, map[string]*atomic.Uint64{}
		c.testCluster = startCutCluster(t, *cutNodeCount, *cutPartitionCount, func(config *server.Config) {
			nodeID := &atomic.Uint64{}
			nodeIDs[config.Listen], config.Hooks = nodeID, &testhook.Hooks{OnPoint: func(point testhook.Point) {
				if getDelay := c.getDelay.Load(); getDelay != nil && point == testhook.BeforeCutStep {
					time.Sleep((*getDelay)(nodeID.Load()))
				}
			}}
		})
		status := c.GetStatusAfter(time.Second)
		for _, node := range status.Nodes {
			nodeIDs[node.Address].Store(node.ID)
		}
		for _, partition := range status.Partitions {
			if !slices.Contains(status.SystemPartition.Replicas, partition.Leader) && !slices.Contains(c.ordinaryNodeIDs, partition.Leader) {
				c.ordinaryNodeIDs = append(c.ordinaryNodeIDs, partition.Leader)
			}
		}
		slices.Sort(c.ordinaryNodeIDs)
		c.Network.SetConditions(simnet.Conditions{MinDelay: 200 * time.Microsecond, MaxDelay: 500 * time.Microsecond})
		test(c)
	})
}

func (c *relayedCluster) setDelays(delays map[uint64]time.Duration) {
	c.getDelay.Store(new(func(nodeID uint64) time.Duration { return delays[nodeID] }))
}

// startTransfers moves the leadership of each partition about once in each interval, to any replica but avoidedNodeID.
func (c *testCluster) startTransfers(interval time.Duration, avoidedNodeID uint64) (stop func()) {
	pool := wire.NewPool(&wire.Dialer{Network: c.Network.StartHost("balancer")})
	ctx, cancel := context.WithCancel(c.Context())
	var transfers sync.WaitGroup
	for _, partition := range c.ListDataPartitions() {
		replicas := slices.DeleteFunc(partition.Replicas, func(nodeID uint64) bool { return nodeID == avoidedNodeID })
		transfers.Go(func() {
			for step := 0; wakeup.Sleep(ctx, interval/2+rand.N(interval)) == nil; step++ {
				from, to := replicas[step%len(replicas)], replicas[(step+1)%len(replicas)]
				request := &pb.TransferLeaderRequest{PartitionId: partition.ID, NodeId: to}
				_, _ = wire.MethodTransferLeader.Call(ctx, pool, wire.Target{Address: c.Nodes[from-1].Config.Listen}, request) // Another node may lead.
			}
		})
	}
	return func() {
		cancel()
		transfers.Wait()
		pool.Close()
	}
}

// measureCuts starts a cut in each interval, and returns the time that each has taken.
func (c *relayedCluster) measureCuts(count int, interval time.Duration, options kvclient.CutOptions) (durations []time.Duration) {
	options.TTL = time.Second
	for range count {
		startTime := time.Now()
		for _, err := c.Store.CreateCut(c.Context(), options); err != nil; _, err = c.Store.CreateCut(c.Context(), options) {
			require.Less(c, time.Since(startTime), 3*time.Minute, "%v", err)
		}
		durations = append(durations, time.Since(startTime).Round(time.Millisecond))
		time.Sleep(interval - time.Since(startTime))
	}
	c.Logf("durations of the cuts: %v", durations)
	return durations
}

func (c *relayedCluster) readMeanPause(nodeID uint64) time.Duration {
	node := c.Nodes[nodeID-1]
	count := c.readMetric(node, "telwick_cut_pause_duration_seconds_count")
	require.Positive(c, count)
	mean := time.Duration(c.readMetric(node, "telwick_cut_pause_duration_seconds_sum") / count * float64(time.Second))
	c.Logf("pauses of node %d: %v, with a mean of %v", nodeID, count, mean)
	return mean
}

// On an oversubscribed machine, any node may wait for a CPU at any step.
func TestLongPausesDelayACutOnlyBriefly(t *testing.T) {
	runRelayedCluster(t, func(c *relayedCluster) {
		c.getDelay.Store(new(func(uint64) time.Duration { return rand.N(300 * time.Millisecond) }))
		durations := c.measureCuts(11, 5*time.Second, kvclient.CutOptions{})
		require.Greater(c, c.readMeanPause(c.ordinaryNodeIDs[0]), 50*time.Millisecond)
		require.Less(c, slices.Max(durations), 10*time.Second)
	})
}

func TestSlowNodesNeitherExhaustTheBudgetNorDelayEachOther(t *testing.T) {
	runRelayedCluster(t, func(c *relayedCluster) {
		slowest, slow, fast := c.ordinaryNodeIDs[0], c.ordinaryNodeIDs[1], c.ordinaryNodeIDs[2]
		c.setDelays(map[uint64]time.Duration{slowest: 300 * time.Millisecond, slow: 20 * time.Millisecond})
		durations := c.measureCuts(5, 5*time.Second, kvclient.CutOptions{MaxSharedAge: time.Millisecond})
		slowPause := c.readMeanPause(slow)
		fastPause := c.readMeanPause(fast)
		require.Less(c, slices.Max(durations), 2*time.Second)
		require.Less(c, slowPause, 40*time.Millisecond)
		require.Less(c, fastPause, 5*time.Millisecond)
	})
}

func TestCutsNeedOnePauseEachDuringTransfersBesideASlowNode(t *testing.T) {
	runRelayedCluster(t, func(c *relayedCluster) {
		const cutCount = 5
		slow := c.ordinaryNodeIDs[0]
		c.setDelays(map[uint64]time.Duration{slow: 400 * time.Millisecond})
		defer c.startTransfers(time.Duration(*cutPartitionCount)*time.Second/300, 0)()
		durations := c.measureCuts(cutCount, 3*time.Second, kvclient.CutOptions{})
		pauseCount := c.sumMetric("telwick_cut_pause_duration_seconds_count")
		c.Logf("pauses for each node: %.1f", pauseCount/float64(len(c.Nodes)))
		require.Less(c, slices.Max(durations), 3*time.Second)
		require.LessOrEqual(c, pauseCount, float64(cutCount*len(c.Nodes)))
	})
}

// The node sends its heartbeats, so the controller does not list it as down.
func TestUnresponsiveNodeDelaysOnlyOneCut(t *testing.T) {
	runRelayedCluster(t, func(c *relayedCluster) {
		unresponsive := c.ordinaryNodeIDs[0]
		for _, partition := range c.ListDataPartitions() {
			if partition.Leader == unresponsive {
				require.NoError(c, c.Admin.TransferLeader(c.Context(), partition.ID, partition.Replicas[(slices.Index(partition.Replicas, unresponsive)+1)%3]))
			}
		}
		c.setDelays(map[uint64]time.Duration{unresponsive: 10 * time.Second})
		defer c.startTransfers(time.Duration(*cutPartitionCount)*time.Second/300, unresponsive)()
		durations := c.measureCuts(5, 3*time.Second, kvclient.CutOptions{})
		require.Less(c, durations[0], 2*time.Second)
		require.Less(c, slices.Max(durations[1:]), 500*time.Millisecond)
	})
}

func TestCutsResumeSoonAfterANodeIsLost(t *testing.T) {
	runRelayedCluster(t, func(c *relayedCluster) {
		lost := c.ordinaryNodeIDs[0]
		defer c.startTransfers(time.Duration(*cutPartitionCount)*time.Second/300, lost)()
		c.createCut(kvclient.CutOptions{})
		c.isolateHost(int(lost - 1))
		defer c.Network.Heal()
		durations := c.measureCuts(5, 2*time.Second, kvclient.CutOptions{})
		// The second cut waits for as long as the first has delayed the transfers.
		require.Less(c, slices.Max(durations[:2]), 4*time.Second)
		require.Less(c, slices.Max(durations[2:]), 500*time.Millisecond)
	})
}

// A replica that applies the cut's entry before it has the lease keeps no pin.
func TestCutWaitsForASlowFollowerIfTheOtherIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delays stepDelays
		c := startCutCluster(t, 3, 1, delays.configure)
		leader := c.ListDataPartitions()[0].Leader
		require.NoError(t, c.Nodes[leader%3].Stop())
		delays.set(int64(leader+1)%3, testhook.BeforeCutStep, 300*time.Millisecond)
		time.Sleep(10 * time.Second)
		for range 3 {
			require.Equal(t, c.readCut(""), c.readCut(c.createCut(kvclient.CutOptions{}).ID))
		}
	})
}

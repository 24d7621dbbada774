package node

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/group"
)

// writeLoad is a closed loop of incompressible puts.
type writeLoad struct {
	stop func()

	mu           sync.Mutex
	lastPutTime  time.Time
	maxGap       time.Duration
	refusalCount atomic.Int64
	putCount     atomic.Int64
}

// startLoad starts writerCount writers, each of which waits for interval after a put.
func (c *testCluster) startLoad(writerCount, valueSize int, interval time.Duration) *writeLoad {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	load := &writeLoad{lastPutTime: time.Now(), stop: func() { cancel(); writers.Wait() }}
	value := make([]byte, valueSize)
	_, _ = rand.Read(value)
	for range writerCount {
		writers.Go(func() {
			for nodeID := uint64(1); ctx.Err() == nil; time.Sleep(interval) {
				request := c.newPut("", string(value))
				request.Mutations[0].Key = fmt.Append(nil, "load", request.Sequence%1024)
				request.PartitionId = firstPartitionID
				if _, err := wire.MethodWrite.Call(ctx, c.pool, c.getTarget(nodeID), request); err == nil {
					load.putCount.Add(1)
					load.recordPut()
				} else if pb.HasCode(err, pb.Code_CODE_OVERLOADED) {
					load.refusalCount.Add(1)
				} else {
					nodeID = nodeID%3 + 1
				}
			}
		})
	}
	return load
}

// recordPut returns the longest time without an acknowledgement.
func (l *writeLoad) recordPut() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.maxGap, l.lastPutTime = max(l.maxGap, time.Since(l.lastPutTime)), time.Now()
	return l.maxGap
}

// delayFileOperations calls delay before each operation of kind on a path that contains pathPart.
func (c *testCluster) delayFileOperations(nodeID uint64, kind errorfs.OpKind, pathPart string, delay func()) {
	c.nodes[nodeID].beforeFileOperation.Store(new(func(operation errorfs.Op) {
		if operation.Kind == kind && strings.Contains(operation.Path, pathPart) {
			delay()
		}
	}))
}

// stallFlushes blocks the flushes of nodeID until resume is called.
func (c *testCluster) stallFlushes(nodeID uint64) (resume func()) {
	resumed := make(chan struct{})
	c.delayFileOperations(nodeID, errorfs.OpCreate, ".sst", func() { <-resumed })
	return sync.OnceFunc(func() { close(resumed) })
}

func (c *testCluster) slowSyncs(nodeID uint64) {
	c.delayFileOperations(nodeID, errorfs.OpFileSyncData, "log", func() { time.Sleep(50 * time.Millisecond) })
}

// Flushes are slow only above minWriteRate, so the depth of the backlog does not depend on the order of goroutines.
// Below 256 KiB/s, the eight writes need over 2 s, and a refusal is correct.
func TestBackloggedClusterSlowsWritesAndKeepsItsLeader(t *testing.T) {
	const minWriteRate = 450 << 10
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		route := c.waitForLeader(firstPartitionID)
		for nodeID, node := range c.nodes {
			c.delayFileOperations(nodeID, errorfs.OpFileWrite, ".sst", func() {
				if node.config.Engine.GetWriteRateLimit() > minWriteRate {
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		load := c.startLoad(8, 64<<10, 0)
		defer load.stop()
		c.waitUntil("the leader is overloaded", func() bool { return c.nodes[route.LeaderNodeId].GetHealth().GetIsOverloaded() })
		time.Sleep(10 * time.Second)
		require.Less(t, load.recordPut(), time.Second)
		require.Zero(t, load.refusalCount.Load())
		require.Equal(t, route.Term, c.getReport(route.LeaderNodeId, firstPartitionID).Route.Term)
	})
}

// No flush ends before putCount puts, so the backlog depends only on their size. The store's own limit is then about 400 KiB/s.
func TestBacklogOfFourMemtablesDelaysWritesAndRefusesNone(t *testing.T) {
	const putCount = 252
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		route := c.waitForLeader(firstPartitionID)
		resumeFlushes := []func(){c.stallFlushes(1), c.stallFlushes(2), c.stallFlushes(3)}
		resume := func() {
			for _, resumeFlush := range resumeFlushes {
				resumeFlush()
			}
		}
		defer resume()
		load, startTime := c.startLoad(8, 64<<10, 0), time.Now()
		defer load.stop()
		c.waitUntil("the backlog is full or a put is refused", func() bool { return load.putCount.Load() >= putCount || load.refusalCount.Load() > 0 })
		require.Greater(t, time.Since(startTime), time.Second, "expected the limit to delay the puts")
		resume()
		c.waitUntil("the waiting puts end", func() bool { return load.putCount.Load() >= putCount+16 })
		require.Less(t, load.recordPut(), time.Second)
		require.Zero(t, load.refusalCount.Load())
		require.Equal(t, route.Term, c.getReport(route.LeaderNodeId, firstPartitionID).Route.Term)
	})
}

// Each write waits about 1.5 s behind the seven others.
func TestThrottledWritesThatWaitUnderTwoSecondsAreNotRefused(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			node.writeRateLimit.Store(360 << 10)
		}
		load := c.startLoad(8, 64<<10, 0)
		defer load.stop()
		time.Sleep(12 * time.Second)
		require.Less(t, load.recordPut(), time.Second)
		require.Zero(t, load.refusalCount.Load())
	})
}

func TestFollowerWithStalledStoreLagsByABoundAndDelaysNoWrite(t *testing.T) {
	const valueSize = 256 << 10
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		followerID := c.listFollowers()[0]
		resume := c.stallFlushes(followerID)
		defer resume()
		load := c.startLoad(1, valueSize, 10*time.Millisecond)
		defer load.stop()
		time.Sleep(4 * time.Second)
		load.stop()
		require.Less(t, load.recordPut(), 50*time.Millisecond)

		// The follower's loop still answers, and its log has stopped growing.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		report, err := c.nodes[followerID].service.getReplica(ctx, &pb.PartitionRequest{PartitionId: firstPartitionID})
		require.NoError(t, err)
		require.Greater(t, (report.LastIndex-report.AppliedIndex+1)*valueSize, uint64(maxApplyLagSize))
		require.LessOrEqual(t, (report.LastIndex-report.AppliedIndex-2)*valueSize, uint64(maxApplyLagSize+group.MaxInflightSize))

		keys := c.putKeys("key", 3)
		resume()
		c.requireKeys(keys, followerID)
	})
}

func TestWritesWaitForAMajorityOfStoresAndResume(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		route, followerIDs := c.waitForLeader(firstPartitionID), c.listFollowers()
		resumeFirst, resumeSecond := c.stallFlushes(followerIDs[0]), c.stallFlushes(followerIDs[1])
		defer resumeFirst()
		defer resumeSecond()
		load := c.startLoad(1, 256<<10, 0)
		defer load.stop()
		time.Sleep(8 * time.Second)
		load.stop()
		require.Greater(t, load.recordPut(), time.Second)

		resumeFirst()
		startTime := time.Now()
		c.putKeys("key", 1)
		require.Less(t, time.Since(startTime), time.Second)
		require.Equal(t, route.Term, c.waitForLeader(firstPartitionID).Term)
	})
}

func TestAdmittedProposalThatRaftRefusesLeavesTheLoopIdle(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leaderID := c.waitForLeader(firstPartitionID).LeaderNodeId
		leader := c.nodes[leaderID]
		c.isolateNode(leaderID)
		// This entry takes all of Raft's allowance for uncommitted entries.
		queueWrite := func(g *group.Group, valueSize int64) {
			g.QueueWrite(&group.Write{Request: c.newPut("key", string(make([]byte, valueSize))), Reply: func(*pb.WriteResponse, error) {}})
		}
		leader.executor.post(func(l *loop) {
			l.updateGroups(func(g *group.Group) { queueWrite(g, leader.config.WriteMemory) })
		})
		synctest.Wait()
		require.True(t, queryLoop(leader.executor, func(l *loop) bool {
			g := l.replicas.find(firstPartitionID).group
			queueWrite(g, 1)
			g.Effects().NeedsAdvance = false
			return g.HasInflightWrites() && g.AdmitProposal() == 0 && g.Effects().IsEmpty()
		}))
	})
}

func TestSlowLeaderHandsOverAndIsNotGivenTheLeadershipBack(t *testing.T) {
	for name, test := range map[string]struct {
		slowDown  func(c *testCluster, nodeID uint64) (resume func())
		valueSize int
	}{
		"slow log":      {func(c *testCluster, nodeID uint64) func() { c.slowSyncs(nodeID); return func() {} }, 100},
		"stalled store": {(*testCluster).stallFlushes, 256 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				slowID := c.waitForLeader(firstPartitionID).LeaderNodeId
				resume := test.slowDown(c, slowID)
				defer resume()
				load, startTime := c.startLoad(1, test.valueSize, 10*time.Millisecond), time.Now()
				defer load.stop()
				c.waitUntil("the slow node does not lead", func() bool { return !c.getReport(slowID, firstPartitionID).IsLeader })
				require.Less(t, time.Since(startTime), 8*time.Second)
				load.stop()
				resume()
				c.requireKeys(c.putKeys("key", 1), slowID)

				leader := c.nodes[c.waitForLeader(firstPartitionID).LeaderNodeId]
				request := &pb.TransferLeaderRequest{PartitionId: firstPartitionID, NodeId: slowID}
				_, err := leader.service.transferLeader(t.Context(), request)
				require.ErrorContains(t, err, "is slow")
				time.Sleep(time.Minute)
				_, err = leader.service.transferLeader(t.Context(), request)
				require.NoError(t, err)
			})
		})
	}
}

func TestEquallySlowNodesKeepTheirLeader(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		route := c.waitForLeader(firstPartitionID)
		for nodeID := range c.nodes {
			c.slowSyncs(nodeID)
		}
		load := c.startLoad(1, 100, 0)
		defer load.stop()
		time.Sleep(time.Minute)
		load.stop()
		require.Equal(t, route.Term, c.waitForLeader(firstPartitionID).Term)
	})
}

// The snapshot takes longer than the log's retention, and the entries after it take seconds more.
func TestRestartedReplicaNeedsOneSnapshotAndIsReadyOnceCaughtUp(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leaderID, followerID := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()[0]
		load := c.startLoad(1, 2<<10, 0)
		defer load.stop()
		c.crashNode(followerID)
		time.Sleep(15 * time.Second)
		c.startNode(followerID)
		follower := c.nodes[followerID]
		// A flush writes two tables or more, and so takes at least 6 s.
		c.delayFileOperations(followerID, errorfs.OpCreate, ".sst", func() { time.Sleep(3 * time.Second) })
		c.waitUntil("the node is ready", follower.IsReady)
		require.Equal(t, 1.0, testutil.ToFloat64(follower.metrics.snapshotsInstalled))
		require.InDelta(t, c.getReport(leaderID, firstPartitionID).LastIndex, c.getReport(followerID, firstPartitionID).LastIndex, 2*group.MaxCaughtUpLag)
	})
}

func TestLogIsReclaimedDuringSlowSizeEstimate(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node, resumed := c.nodes[1], make(chan struct{})
		defer close(resumed)
		var isEstimating atomic.Bool
		node.onPoint.Store(new(func(point testhook.Point) {
			if point == testhook.BeforeSizeEstimate {
				isEstimating.Store(true)
				<-resumed
			}
		}))
		load := c.startLoad(1, 64<<10, 50*time.Millisecond)
		time.Sleep(15 * time.Second)
		load.stop()
		require.True(t, isEstimating.Load())
		require.Less(t, queryLoop(node.executor, func(l *loop) int64 { return l.config.Log.GetSize() + l.config.Log.GetArchivedSize() }), int64(6<<20))
	})
}

func TestOnlyALimitThatDelaysWritesMeansOverload(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		follower := c.nodes[c.listFollowers()[0]]
		load := c.startLoad(4, 1000, 20*time.Millisecond)
		defer load.stop()
		follower.writeRateLimit.Store(100 << 20)
		time.Sleep(10 * time.Second)
		require.False(t, follower.GetHealth().IsOverloaded)
		require.Zero(t, testutil.ToFloat64(follower.metrics.throttledSeconds))

		follower.writeRateLimit.Store(1 << 10)
		time.Sleep(10 * time.Second)
		require.True(t, follower.GetHealth().IsOverloaded)
		require.Greater(t, testutil.ToFloat64(follower.metrics.throttledSeconds), 8.0)
	})
}

package node

import (
	"context"
	"fmt"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// fileWatcher delays every file operation of a node, and requires that its loop answers meanwhile.
// That fails both if the loop performs the operation and if it waits for the goroutine that does.
type fileWatcher struct {
	cluster      *testCluster
	logReadCount atomic.Int64
	// storeReadCount and storeWriteCount cover the files of the store.
	storeReadCount, storeWriteCount atomic.Int64
	hasFailed                       atomic.Bool
}

func (c *testCluster) watchFiles() *fileWatcher {
	w := &fileWatcher{cluster: c}
	for nodeID := range c.nodes {
		w.watchNode(nodeID)
	}
	return w
}

func (w *fileWatcher) watchNode(nodeID uint64) {
	const operationTime = 2 * time.Millisecond
	node := w.cluster.nodes[nodeID]
	node.beforeFileOperation.Store(new(func(operation errorfs.Op) {
		if w.hasFailed.Load() || node.executor.ctx.Err() != nil {
			return
		}
		w.countOperation(operation)
		time.Sleep(operationTime)
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_, _ = callLoop(ctx, node.executor, func(_ *loop, done func(struct{}, error)) { done(struct{}{}, nil) })
		if ctx.Err() != nil && !w.hasFailed.Swap(true) {
			w.cluster.t.Errorf("the loop of node %d waits for an operation on %s:\n%s", nodeID, operation.Path, debug.Stack())
		}
	}))
}

func (w *fileWatcher) countOperation(operation errorfs.Op) {
	switch isLog := strings.HasPrefix(operation.Path, "log"); {
	case operation.Kind == errorfs.OpFileReadAt && isLog:
		w.logReadCount.Add(1)
	case operation.Kind == errorfs.OpFileReadAt:
		w.storeReadCount.Add(1)
	case operation.Kind == errorfs.OpCreate && !isLog:
		w.storeWriteCount.Add(1)
	}
}

func (c *testCluster) putRun(tag string) {
	request, _ := c.newRun(tag)
	c.waitUntil("the run is stored", func() bool {
		_, err := wire.MethodWrite.Call(c.t.Context(), c.pool, c.getTarget(c.waitForLeader(firstPartitionID).LeaderNodeId), request)
		return err == nil
	})
}

func TestLoopDoesNotWaitForRunsOrConditions(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		w := c.watchFiles()
		for i := range 4 {
			c.putRun(fmt.Sprintf("{run%d}", i))
			c.requireKeys(c.putKeys(fmt.Sprint("key", i), 2), 1, 2, 3)
		}
		require.Positive(t, w.storeWriteCount.Load())

		readCount := w.storeReadCount.Load()
		for i := range 4 {
			request := c.newPut(fmt.Sprintf("{run%d}050", i), "")
			request.Mutations[0].Condition = pb.Condition_CONDITION_ABSENT
			require.Equal(t, []uint32{0}, c.write(request).FailedOrdinals)
		}
		require.Greater(t, w.storeReadCount.Load(), readCount)
	})
}

func TestLoopDoesNotWaitForEntriesThatAreNotCached(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys := c.putKeys("before", 10)
		c.crashNode(c.listFollowers()[0])
		keys = append(keys, c.putKeys("after", 30)...)
		// A restart empties the cache, so both the replay and the lagging follower need the files.
		for _, nodeID := range c.listRunningNodes() {
			c.crashNode(nodeID)
		}
		w := &fileWatcher{cluster: c}
		for nodeID := range c.nodes {
			c.startNode(nodeID)
			w.watchNode(nodeID)
		}
		c.requireKeys(keys, 1, 2, 3)
		require.GreaterOrEqual(t, w.logReadCount.Load(), int64(4), "three replays and one catch-up")
	})
}

func TestLoopDoesNotWaitForSplitsSnapshotsOrChecks(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.putRun("{run}")
		keys, w := c.putKeys("key", 20), c.watchFiles()
		load := c.startLoad(2, 16<<10, 10*time.Millisecond)
		defer load.stop()
		c.startMove(firstPartitionID, 4, 1)
		c.waitForRemoval(1)
		require.False(t, c.checkPartition().HasDifference)
		rightID := c.splitFirstPartition().Right.Partition.PartitionId
		c.startMove(rightID, 1, 2)
		c.waitForMove(rightID)
		c.requireKeys(keys, 3, 4)
		require.Equal(t, 1.0, testutil.ToFloat64(c.nodes[1].metrics.snapshotsInstalled))
		require.Positive(t, w.storeReadCount.Load())
	})
}

func TestLoopDoesNotWaitForTheEntriesThatPinTheLog(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.putKeys("before", 20)
		right := c.splitFirstPartition().Right.Partition
		c.requireKeys(c.putKeys("after", 20), 3)
		// The right replica on node 3 applies nothing more, and is never replaced.
		node, resumed := c.nodes[3], make(chan struct{})
		defer close(resumed)
		node.onPoint.Store(new(func(point testhook.Point) {
			if point == testhook.BeforeReplace {
				<-resumed
			}
		}))
		_, err := node.service.Quarantine(t.Context(), &pb.QuarantineRequest{PartitionId: right.PartitionId, ReplicaId: right.FindMemberOnNode(3).ReplicaId})
		require.NoError(t, err)

		w := &fileWatcher{cluster: c}
		w.watchNode(3)
		load := c.startLoad(1, 256<<10, 15*time.Millisecond)
		defer load.stop()
		startAddress := queryLoop(node.executor, func(l *loop) int64 { return l.config.Log.GetStartAddress() })
		c.waitUntil("the log is reclaimed", func() bool {
			return queryLoop(node.executor, func(l *loop) int64 { return l.config.Log.GetStartAddress() }) > startAddress
		})
		require.Positive(t, w.logReadCount.Load())
	})
}

func TestLeaderWhoseReadHangsTransfersItsLeadership(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.putRun("{run}")
		leaderID, resumed := c.waitForLeader(firstPartitionID).LeaderNodeId, make(chan struct{})
		defer close(resumed)
		c.delayFileOperations(leaderID, errorfs.OpFileReadAt, "store", func() { <-resumed })
		request, startTime := c.newPut("{run}050", ""), time.Now()
		request.Mutations[0].Condition = pb.Condition_CONDITION_ABSENT
		require.Equal(t, []uint32{0}, c.write(request).FailedOrdinals)
		require.Less(t, time.Since(startTime), 3*time.Second)
		require.False(t, c.getReport(leaderID, firstPartitionID).IsLeader)
	})
}

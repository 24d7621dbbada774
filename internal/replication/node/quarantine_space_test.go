package node

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
)

// fullStoreFS reports its usage only while it is full.
type fullStoreFS struct{ sizedFS }

func (fs fullStoreFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if fs.isFull.Load() {
		return fs.sizedFS.GetDiskUsage(path)
	}
	return fs.FS.GetDiskUsage(path)
}

// exhaustedFS reports no free space while isExhausted.
type exhaustedFS struct {
	vfs.FS
	isExhausted *atomic.Bool
}

func (fs exhaustedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	if fs.isExhausted.Load() {
		usage.AvailBytes = 0
	}
	return usage, err
}

// quarantineOnFullStore leaves the node less than half of its reserve.
func (c *testCluster) quarantineOnFullStore(nodeID uint64) {
	node := c.nodes[nodeID]
	node.isStoreFull.Store(true)
	replicaID := c.waitForLeader(firstPartitionID).Partition.FindMemberOnNode(nodeID).ReplicaId
	_, err := node.service.Quarantine(c.t.Context(), &pb.QuarantineRequest{PartitionId: firstPartitionID, ReplicaId: replicaID})
	require.NoError(c.t, err)
}

func TestReplicaOnAFullDiskIsRebuiltIfTheSnapshotHasAllItsRecords(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		keys, fullID := c.putKeys("key", 20), c.listFollowers()[0]
		c.requireKeys(keys, fullID)
		c.loseKey(fullID, keys[0])
		c.quarantineOnFullStore(fullID)
		c.requireKeys(keys, fullID)
	})
}

func TestDamagedReplicaOnAFullDiskGetsFewSnapshotsUntilItIsRebuilt(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys, fullID := c.putKeys("key", 20), c.listFollowers()[0]
		c.requireKeys(keys, fullID)
		node, attemptCount := c.nodes[fullID], new(atomic.Int64)
		node.onPoint.Store(new(func(point testhook.Point) {
			if point == testhook.BeforeReplace {
				attemptCount.Add(1)
			}
		}))
		batch, onlyKey := node.config.Engine.NewBatch(), []byte("only on this node")
		batch.Put(storage.KeyspaceData, position.HashKey(onlyKey), onlyKey, nil, 1)
		require.NoError(t, batch.Commit())
		c.quarantineOnFullStore(fullID)
		time.Sleep(time.Minute)
		require.Positive(t, attemptCount.Load())
		require.LessOrEqual(t, attemptCount.Load(), int64(7))
		var violation error
		if testutil.ToFloat64(node.metrics.snapshotsInstalled) == 0 {
			violation = errors.New("the replica is not rebuilt while its differing record does not fit beside half of the reserve")
		}
		knownissue.ExpectFailure(t, violation)

		node.isStoreFull.Store(false)
		c.requireKeys(keys, fullID)
	})
}

func TestDamagedReplicaIsRebuiltWithoutSpaceForItsSnapshot(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys, fullID := c.putKeys("key", 20), c.listFollowers()[0]
		c.requireKeys(keys, fullID)
		c.loseKey(fullID, keys[0])
		node := c.nodes[fullID]
		node.hasNoFreeBytes.Store(true)
		time.Sleep(5 * time.Second) // The disk monitor then has the new figure.
		c.quarantineOnFullStore(fullID)
		time.Sleep(time.Minute)
		var violation error
		if testutil.ToFloat64(node.metrics.snapshotsInstalled) == 0 {
			violation = errors.New("the replica is not rebuilt while the snapshot does not fit beside it")
		}
		knownissue.ExpectFailure(t, violation)

		node.hasNoFreeBytes.Store(false)
		c.requireKeys(keys, fullID)
	})
}

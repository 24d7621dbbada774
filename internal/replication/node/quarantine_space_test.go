package node

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/test/knownissue"
)

// fullStoreFS is a disk of 100 GiB with a reserve of 1 GiB. It reports its usage unless freeBytes is 0.
type fullStoreFS struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (fs fullStoreFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if freeBytes := fs.freeBytes.Load(); freeBytes > 0 {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: freeBytes}, nil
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

func (c *testCluster) quarantineOnFullStore(nodeID, freeBytes uint64) {
	node := c.nodes[nodeID]
	node.storeFreeBytes.Store(freeBytes)
	replicaID := c.waitForLeader(firstPartitionID).Partition.FindMemberOnNode(nodeID).ReplicaId
	_, err := node.service.Quarantine(c.t.Context(), &pb.QuarantineRequest{PartitionId: firstPartitionID, ReplicaId: replicaID})
	require.NoError(c.t, err)
}

// listQuarantinedKeys returns the keys in the node's quarantined JSON Lines files.
func (c *testCluster) listQuarantinedKeys(nodeID uint64) (keys []string) {
	const directory = "store/" + storage.QuarantineDirectory
	disk := c.copyDisk(nodeID)
	names, err := disk.List(directory)
	require.NoError(c.t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, ".jsonl") {
			continue
		}
		file, err := disk.Open(disk.PathJoin(directory, name))
		require.NoError(c.t, err)
		reader := jsonl.NewReader(file)
		for record, err := reader.Read(); !errors.Is(err, io.EOF); record, err = reader.Read() {
			require.NoError(c.t, err)
			keys = append(keys, string(record.Key))
		}
		require.NoError(c.t, file.Close())
	}
	return keys
}

// The quarantine must include the records that the snapshot also has, since the new replica can be moved or overwritten.
func TestReplicaBelowTheDiskReserveIsRebuiltAndQuarantinedWhole(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		keys, fullID := c.putKeys("key", 20), c.listFollowers()[0]
		c.requireKeys(keys, fullID)
		c.loseKey(fullID, keys[0])
		c.quarantineOnFullStore(fullID, 700<<20)
		c.requireKeys(keys, fullID)
		require.ElementsMatch(t, keys[1:], c.listQuarantinedKeys(fullID))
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
		c.quarantineOnFullStore(fullID, 400<<20)
		time.Sleep(time.Minute)
		require.Positive(t, attemptCount.Load())
		require.LessOrEqual(t, attemptCount.Load(), int64(7))
		var violation error
		if testutil.ToFloat64(node.metrics.snapshotsInstalled) == 0 {
			violation = errors.New("the replica is not rebuilt while the free space is below half of the reserve")
		}
		knownissue.ExpectFailure(t, violation)

		node.storeFreeBytes.Store(0)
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
		c.quarantineOnFullStore(fullID, 700<<20)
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

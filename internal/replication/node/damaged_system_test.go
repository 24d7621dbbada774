package node

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// damageValue flips a bit of value in the node's only block file.
func (c *testCluster) damageValue(nodeID uint64, value []byte) {
	disk := c.nodes[nodeID].disk
	names, err := disk.List("store/blocks")
	require.NoError(c.t, err)
	file, err := disk.OpenReadWrite("store/blocks/"+slices.Max(names), vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	content, err := io.ReadAll(file)
	require.NoError(c.t, err)
	offset := bytes.Index(content, value[1000:][:32])
	require.Positive(c.t, offset)
	_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
	require.NoError(c.t, errors.Join(err, file.Close()))
}

// markCorrupt takes the replicas that overlap span out of service, as damage that no patch repairs does.
func (n *testNode) markCorrupt(span storage.Span, cause error) {
	n.executor.post(func(l *loop) {
		for _, r := range slices.Clone(l.replicas.ordered) {
			if spansOverlap(r.group.Span(), span) {
				l.lifecycle.markCorrupt(r, cause)
			}
		}
	})
}

// rebuildFromDamagedReplicas quarantines node 3's replica of the system partition, after damaging a different
// block on each of damagedIDs. It returns an error if that replica is not rebuilt within 5 minutes.
func (c *testCluster) rebuildFromDamagedReplicas(damagedIDs ...uint64) error {
	descriptor := pb.NewDescriptor(pb.SystemPartitionID, position.All(), []uint64{1, 2, 3})
	var records []*pb.Mutation
	for index := range 8 {
		records = append(records, &pb.Mutation{Key: fmt.Append(nil, "key", index), Value: make([]byte, 256<<10)}) // Each fills a block.
		_, _ = rand.Read(records[index].Value)
	}
	slices.SortFunc(records, func(a, b *pb.Mutation) int { return position.OfKey(a.Key).Compare(position.OfKey(b.Key)) })
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		engine := c.nodes[nodeID].config.Engine
		require.NoError(c.t, Bootstrap(engine, nodeID, []*pb.Descriptor{descriptor}, records))
		require.NoError(c.t, engine.Rewrite(storage.Span{Keyspace: storage.KeyspaceSystem, Interval: position.All()}))
		require.NoError(c.t, engine.Flush())
		c.crashNode(nodeID)
		c.startNode(nodeID)
	}
	c.waitForLeader(pb.SystemPartitionID)
	for _, nodeID := range damagedIDs {
		record := records[3*nodeID-1]
		c.damageValue(nodeID, record.Value)
		_, _, err := c.nodes[nodeID].config.Engine.Get(storage.KeyspaceSystem, position.HashKey(record.Key), record.Key)
		require.ErrorIs(c.t, err, storage.ErrCorrupt)
	}
	request := &pb.QuarantineRequest{PartitionId: pb.SystemPartitionID, ReplicaId: descriptor.FindMemberOnNode(3).ReplicaId}
	_, err := c.nodes[3].service.Quarantine(c.t.Context(), request)
	require.NoError(c.t, err)
	time.Sleep(5 * time.Minute)
	if testutil.ToFloat64(c.nodes[3].metrics.snapshotsInstalled) == 0 {
		return errors.New("the replica is not rebuilt, although each block is intact on a sender")
	}
	return nil
}

func TestSystemReplicaIsRebuiltBesideOneDamagedReplica(t *testing.T) {
	for damagedID := uint64(1); damagedID <= 2; damagedID++ {
		runCluster(t, 3, func(t *testing.T, c *testCluster) { require.NoError(t, c.rebuildFromDamagedReplicas(damagedID)) })
	}
}

func TestSystemReplicaIsRebuiltFromReplicasWithDifferentDamagedValues(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) { require.NoError(t, c.rebuildFromDamagedReplicas(1, 2)) })
}

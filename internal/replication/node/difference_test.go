package node

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/feature"
)

// A wrong record with valid checksums looks like a correct one of another history, so only the check can show it.
func TestFailedCheckRecordsWhenAReplicaMayHaveServedWrongData(t *testing.T) {
	for _, differingID := range []uint64{1, 3} { // Node 1 leads.
		runCluster(t, 3, func(t *testing.T, c *testCluster) {
			key := c.putKeys("key", 10)[0]
			time.Sleep(time.Second)
			cleanTime := time.Now().UnixMilli()
			require.False(t, c.checkPartition().HasDifference)
			require.Empty(t, c.waitForLeader(firstPartitionID).Partition.FailedChecks)
			c.loseKey(differingID, key)
			require.Empty(t, c.getValue(differingID, key))
			wrongReadTime := time.Now().UnixMilli()

			require.True(t, c.checkPartition().HasDifference)
			c.requireKeys([]string{key}, differingID)
			descriptor := c.getReport(differingID, firstPartitionID).Route.Partition
			require.NotZero(t, descriptor.RecoveryEpoch)
			require.Len(t, descriptor.FailedChecks, 1)
			require.InDelta(t, cleanTime, descriptor.FailedChecks[0].CleanTime, 10)
			require.GreaterOrEqual(t, descriptor.FailedChecks[0].Time, wrongReadTime)
		})
	}
}

func TestFailedCheckIsNotRecordedBesideRelease030(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.featureLevel.Store(uint32(feature.Level1))
		key := c.createDifference()
		require.True(t, c.checkPartition().HasDifference)
		c.requireKeys([]string{key}, 3)
		require.Zero(t, c.waitForLeader(firstPartitionID).Partition.RecoveryEpoch)
	})
}

// flipLastEntry changes key in the last entry of a node's log, which keeps a valid checksum, as after a memory error.
func (c *testCluster) flipLastEntry(nodeID uint64, key string) {
	require.NoError(c.t, queryLoop(c.nodes[nodeID].executor, func(l *loop) error {
		log := l.replicas.findRunning(firstPartitionID).log
		lastIndex, _ := log.LastIndex()
		entries, err := log.Entries(lastIndex, lastIndex+1, math.MaxUint64)
		if err == nil {
			flipped := proto.CloneOf(entries[0])
			flipped.Data = bytes.Replace(flipped.Data, []byte(key), bytes.ToUpper([]byte(key)), 1)
			log.Append(nil, []*raftpb.Entry{flipped})
		}
		return err
	}))
}

func TestReplicaWithAWrongEntryIsRebuiltAtTheNextWrite(t *testing.T) {
	for _, differingID := range []uint64{1, 3} { // Node 1 leads.
		runCluster(t, 3, func(t *testing.T, c *testCluster) {
			key := c.putKeys("key", 1)[0]
			time.Sleep(time.Second)
			c.flipLastEntry(differingID, key)
			c.loseKey(differingID, key)
			c.putKeys("next", 1)
			time.Sleep(10 * time.Second)
			c.requireKeys([]string{key, "next0"}, 1, 2, 3)
			require.Len(t, c.waitForLeader(firstPartitionID).Partition.FailedChecks, 1)
		})
	}
}

package node

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const patchedKey = "patched"

// putBlock gives key a random value that fills a block, and returns it.
func (c *testCluster) putBlock(key string) []byte {
	value := make([]byte, 256<<10)
	_, _ = rand.Read(value)
	c.write(c.newPut(key, string(value)))
	return value
}

// flushStores waits until the nodes have applied every write, and makes that durable.
func (c *testCluster) flushStores(nodeIDs ...uint64) {
	time.Sleep(3 * time.Second)
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, c.nodes[nodeID].config.Engine.Flush())
	}
}

// rewriteStores is flushStores that also moves every record to a block file.
func (c *testCluster) rewriteStores(nodeIDs ...uint64) {
	c.flushStores(nodeIDs...)
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, c.nodes[nodeID].config.Engine.Rewrite(allData))
	}
	c.flushStores(nodeIDs...)
}

// rebootWithEntry starts a stopped node behind its fence, with one more committed entry in the term of its last one.
func (c *testCluster) rebootWithEntry(nodeID uint64, request *pb.WriteRequest) {
	c.markers[nodeID] = &lineage.Marker{}
	c.nodes[nodeID].beforeStart = func(config Config) {
		log := config.Log.OpenGroup(raftlog.GroupID{PartitionID: firstPartitionID, ReplicaID: nodeID})
		lastIndex, _ := log.LastIndex()
		term, _ := log.Term(lastIndex)
		entry := &raftpb.Entry{Index: new(lastIndex + 1), Term: &term, Data: pb.Marshal(&pb.Command{Time: request.IssuedAt, Writes: []*pb.WriteRequest{request}})}
		log.Append(&raftpb.HardState{Term: &term, Vote: new(log.HardState().GetVote()), Commit: entry.Index}, []*raftpb.Entry{entry})
	}
	c.startNode(nodeID)
}

func (n *testNode) getStoredValue(key string) ([]byte, error) {
	value, _, err := n.config.Engine.Get(storage.KeyspaceData, position.HashKey([]byte(key)), []byte(key))
	return value, err
}

// A leader that resumes from a memory image can commit another entry at the same index and term. No append reveals that to fenced replicas.
func TestReplicaTakesAPatchOnlyFromAPeerWithTheSameWrites(t *testing.T) {
	for _, isForked := range []bool{false, true} {
		runCluster(t, 3, func(t *testing.T, c *testCluster) {
			value := c.putBlock(patchedKey)
			c.rewriteStores(1, 2, 3)
			for _, nodeID := range c.listRunningNodes() {
				c.crashNode(nodeID)
			}
			request := c.newPut("other", "value")
			c.rebootWithEntry(1, request)
			if isForked {
				request = c.newPut(patchedKey, "forked")
			}
			c.rebootWithEntry(2, request)
			time.Sleep(3 * time.Second)
			c.damageValue(1, value)
			c.nodes[1].ReportCorruption(allData, storage.ErrCorrupt)
			time.Sleep(time.Minute)

			actual, err := c.nodes[1].getStoredValue(patchedKey)
			if isForked {
				require.ErrorIs(t, err, storage.ErrCorrupt, "node 1 has the value %q", actual)
				require.Zero(t, testutil.ToFloat64(c.nodes[1].metrics.patches))
			} else {
				require.NoError(t, err)
				require.Equal(t, value, actual)
			}
		})
	}
}

// The file of a replica that is ahead can hold a write that no delta shows.
func TestReplicaTakesNoPatchFromAPeerThatLacksAWriteOfTheFile(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.putBlock(patchedKey)
		c.rewriteStores(1, 2, 3)
		c.crashNode(3)
		value := c.putBlock(patchedKey)
		c.rewriteStores(1, 2)
		c.putKeys("later", 3)
		c.flushStores(1, 2)
		c.crashNode(2)
		c.crashNode(1)
		c.markers[1], c.markers[3] = &lineage.Marker{}, &lineage.Marker{} // Fenced replicas exchange no entries.
		c.damageValue(1, value)
		c.startNode(1)
		c.startNode(3)
		c.nodes[1].ReportCorruption(allData, storage.ErrCorrupt)
		time.Sleep(time.Minute)
		_, err := c.nodes[1].getStoredValue(patchedKey)
		require.ErrorIs(t, err, storage.ErrCorrupt)

		c.startNode(2)
		require.Equal(t, string(value), c.getValue(1, patchedKey))
	})
}

// Each replica replays its log up to the add that reads its damage. Those that are ahead have overwritten the record that it needs.
func TestReplicasThatStopAtDifferentEntriesRepairEachOther(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		nodeIDs, keys, values := []uint64{1, 2, 3}, []string{"key1", "key2", "key3", "intact"}, map[string][]byte{}
		for _, key := range keys {
			values[key] = c.putBlock(key)
		}
		c.rewriteStores(nodeIDs...)
		for index, key := range keys[:3] {
			add := c.newPut(key, "")
			add.Mutations[0].Add = new(int64(1))
			c.write(add)
			c.write(c.newPut(key, key))
			c.flushStores(nodeIDs[index+1:]...)
		}
		c.putKeys("last", 1) // Its sync stores the commit index.
		for index, nodeID := range nodeIDs {
			c.crashNode(nodeID)
			c.damageValue(nodeID, values[keys[index]])
		}
		for _, nodeID := range nodeIDs {
			c.startNode(nodeID)
		}
		time.Sleep(10 * time.Second)
		for _, nodeID := range nodeIDs {
			require.Nil(t, c.getReport(nodeID, firstPartitionID), "expected that the replica of node %d has stopped", nodeID)
		}

		c.requireKeys(keys[:3], nodeIDs...)
		for _, nodeID := range nodeIDs {
			require.Equal(t, string(values["intact"]), c.getValue(nodeID, "intact"))
			c.waitUntil("the alarms end", func() bool { return len(c.nodes[nodeID].ListAlarms()) == 0 })
		}
	})
}

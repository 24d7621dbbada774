package control

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/testcluster"
)

func (c *cluster) pause(nodeIDs ...uint64) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, c.getNode(nodeID).Pause())
	}
	// A signal takes effect some time after it is sent.
	httpClient := http.Client{Timeout: 100 * time.Millisecond}
	for _, nodeID := range nodeIDs {
		testcluster.WaitUntil(c.t, "the node is suspended", func() bool {
			response, err := httpClient.Get(c.getNode(nodeID).GetURL("/healthz"))
			return err != nil || response.Body.Close() != nil
		})
	}
}

func (c *cluster) resume(nodeIDs ...uint64) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, c.getNode(nodeID).Resume())
	}
}

// copyDataDirectory returns a copy of the data directory of a node that is not running.
func (c *cluster) copyDataDirectory(nodeID uint64) string {
	c.t.Helper()
	path := c.getNode(nodeID).DataDirectory + "-copy"
	require.NoError(c.t, os.CopyFS(path, os.DirFS(c.getNode(nodeID).DataDirectory)))
	return path
}

func (c *cluster) listQuarantinedDirectories(nodeID uint64) []string {
	c.t.Helper()
	paths, err := filepath.Glob(filepath.Join(c.getNode(nodeID).DataDirectory, "set-aside-*"))
	require.NoError(c.t, err)
	return paths
}

func listRecoveryKinds(status *admin.Status) (kinds []loss.RecoveryKind) {
	for _, recovery := range status.Recoveries {
		kinds = append(kinds, recovery.Kind)
	}
	return kinds
}

// loseOnlyCurrentReplica leaves node 1 stopped with the only copy of some acknowledged writes. Node 2
// runs on a disk from before them, and node 3 has missed them. It returns the older keys.
func loseOnlyCurrentReplica(c *cluster) (olderKeys []string) {
	c.run("cluster check") // Every replica then has the older keys.
	olderKeys = c.keys
	c.kill(2)
	oldDirectory := c.copyDataDirectory(2)
	c.start(2)
	testcluster.WaitUntilReady(c.t, c.getNode(2))
	c.kill(3)
	c.putKeys("later", 100)
	c.kill(1, 2)
	c.getNode(2).DataDirectory = oldDirectory
	c.start(2, 3)
	c.waitForStatus("every partition waits for node 1", func(status *admin.Status) bool {
		return slices.Equal(status.AwaitedNodeIDs, []uint64{1}) && status.UnavailablePartitionCount == status.PartitionCount &&
			!status.SystemPartition.IsAvailable && slices.Equal(listStates(status), []string{"down", "up", "up"})
	})
	return olderKeys
}

func TestLossOfTheOnlyCurrentReplicaIsRefused(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 500)
	loseOnlyCurrentReplica(c)
	assert.Contains(t, c.run("cluster status"), "It can lose acknowledged writes")
	c.requireFailure(3, "cluster recover", "node declare-lost 1 --timeout 2s")

	c.start(1)
	status := c.waitUntilHealthy(3)
	assert.Equal(t, []string{"up", "up", "up"}, listStates(status))
	assert.Empty(t, status.Recoveries)
	c.requireKeys()
}

func TestRecoveryReleasesAWaitingSystemPartitionAndIsRemembered(t *testing.T) {
	startTime := time.Now()
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 500)
	c.keys = loseOnlyCurrentReplica(c)
	assert.Equal(t, []uint64{1}, runJSON[admin.RecoveryResult](c, "cluster recover --yes").AbsentNodeIDs)
	c.kill(2, 3)
	c.start(2, 3)
	c.putKeys("recovered", 100)
	c.requireKeys()

	c.start(1)
	status := c.waitUntilHealthy(4)
	assert.Equal(t, []string{"removed", "up", "up", "up"}, listStates(status))
	require.ElementsMatch(t, []loss.RecoveryKind{loss.KindPartition, loss.KindSystemPartition}, listRecoveryKinds(status))
	assert.Equal(t, "lost", status.Recoveries[0].Quorum)
	assert.WithinRange(t, status.Recoveries[0].Time, startTime, time.Now())
	assert.Len(t, c.listQuarantinedDirectories(1), 1)
	c.requireKeys()
}

func TestMinorityEvictsNoNode(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 500)
	minority := c.getNode(3).Address
	c.pause(1, 2)
	c.requireFailure(3, "no majority", "node declare-lost 1 --endpoints %s --timeout 2s", minority)
	c.requireFailure(2, "--new-cluster-id", "cluster recover --yes --endpoints %s", minority)
	c.resume(1, 2)

	status := c.waitUntilHealthy(3)
	assert.Equal(t, []string{"up", "up", "up"}, listStates(status))
	assert.Empty(t, status.Recoveries)
	// Nodes 2 and 3 form a quorum again.
	c.kill(1)
	c.putKeys("later", 100)
	c.requireKeys()
}

func TestPausedNodeThatWasDeclaredLostRejoinsAsANewNode(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 500)
	nodeID := c.getStatus().SystemPartition.Leader
	c.pause(nodeID)
	c.run("node declare-lost %d", nodeID)
	c.putKeys("later", 100)
	c.resume(nodeID)
	status := c.waitUntilHealthy(4)
	assert.Equal(t, admin.StateRemoved, status.Nodes[nodeID-1].State)
	assert.Empty(t, status.Recoveries)
	c.requireKeys()
}

// countServedRequests sends reads and writes of a partition straight to nodeIDs, as a client with an
// outdated route does, while run runs. It returns how many succeeded.
func (c *cluster) countServedRequests(partitionID uint64, nodeIDs []uint64, run func()) int64 {
	pool := wire.NewPool(&wire.Dialer{})
	defer pool.Close()
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	var servedCount, sequence atomic.Int64
	var senders sync.WaitGroup
	repeat := func(send func() error) {
		for ctx.Err() == nil {
			if send() == nil {
				servedCount.Add(1)
			}
			time.Sleep(time.Millisecond)
		}
	}
	for _, nodeID := range nodeIDs {
		target, key := wire.Target{Address: c.getNode(nodeID).Address, NodeID: nodeID}, []byte("outdated")
		senders.Go(func() {
			repeat(func() error {
				_, err := wire.MethodGet.Call(ctx, pool, target, &pb.GetRequest{PartitionId: partitionID, Keys: [][]byte{key}})
				return err
			})
		})
		senders.Go(func() {
			repeat(func() error {
				_, err := wire.MethodWrite.Call(ctx, pool, target, &pb.WriteRequest{
					PartitionId: partitionID, ClientId: 1, Sequence: uint64(sequence.Add(1)), IssuedAt: time.Now().UnixMilli(), Mutations: []*pb.Mutation{{Key: key}},
				})
				return err
			})
		})
	}
	run()
	cancel()
	senders.Wait()
	return servedCount.Load()
}

func TestSuspendedQuorumServesNothingAfterARecovery(t *testing.T) {
	const nodeCount = 5
	c := startCluster(t, localcluster.Config{NodeCount: nodeCount, PartitionCount: 1}, 100)
	c.run("cluster check") // The survivor then has every write.
	partition := c.getStatus().Partitions[0]
	followerIDs := slices.DeleteFunc(slices.Clone(partition.Replicas), func(nodeID uint64) bool { return nodeID == partition.Leader })
	suspendedIDs := []uint64{partition.Leader, followerIDs[0]}
	c.pause(suspendedIDs...)
	c.run("cluster recover --yes")
	c.Client = c.NewClient(t, client.Config{})
	c.putKeys("later", 100)

	// The other nodes answer late, so that the two would meet each other first.
	var otherIDs []uint64
	for len(otherIDs) < nodeCount-len(suspendedIDs) {
		otherIDs = append(otherIDs, findOtherNodeID(slices.Concat(suspendedIDs, otherIDs)...))
	}
	assert.Zero(t, c.countServedRequests(partition.ID, suspendedIDs, func() {
		c.pause(otherIDs...)
		c.resume(suspendedIDs...)
		time.Sleep(400 * time.Millisecond)
		c.resume(otherIDs...)
		c.waitUntilHealthy(nodeCount + len(suspendedIDs))
	}))
	c.requireKeys()
	c.run("cluster check")
}

func TestDestroyedSystemPartitionIsRebuiltFromTheNodes(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 8, PartitionCount: 1}, 500)
	systemIDs := c.getStatus().SystemPartition.Replicas
	for partition := c.getStatus().Partitions[0]; ; partition = c.getStatus().Partitions[0] {
		index := slices.IndexFunc(partition.Replicas, func(nodeID uint64) bool { return slices.Contains(systemIDs, nodeID) })
		if index < 0 {
			break
		}
		c.run("partition move %d --from %d --to %d", partition.ID, partition.Replicas[index], findOtherNodeID(slices.Concat(systemIDs, partition.Replicas)...))
	}
	c.run("cluster set dead-after 1h")
	pool := wire.NewPool(&wire.Dialer{})
	defer pool.Close()
	testcluster.WaitUntil(t, "the directory of another node has the setting", func() bool {
		target := wire.Target{Address: c.getNode(findOtherNodeID(systemIDs...)).Address}
		update, err := wire.MethodDirectory.Call(t.Context(), pool, target, &pb.DirectoryRequest{})
		return err == nil && strings.Contains(update.Settings["dead-after"], "1h")
	})
	c.kill(systemIDs...)
	assert.Equal(t, "none", c.recoverAsNewCluster().SystemQuorum)

	assert.Contains(t, listRecoveryKinds(c.waitUntilHealthy(8)), loss.KindSystemPartition)
	assert.Contains(t, c.run("cluster get dead-after"), "1h")
	c.run("cluster set dead-after 2h")
	c.putKeys("later", 100)
	c.requireKeys()
}

package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/test/testcluster"
)

// countRevocableValues opens the store of a stopped node.
func countRevocableValues(t *testing.T, node *localcluster.Node) (count int) {
	engine, err := storage.Open(storage.Options{Directory: filepath.Join(node.DataDirectory, "v1", "store")})
	require.NoError(t, err)
	defer engine.Close()
	for _, key := range []storage.RevocableKey{storage.RetainedSpansKey, storage.VacatedSpansKey} {
		value, err := engine.ReadRevocable(key)
		require.NoError(t, err)
		count += min(len(value), 1)
	}
	return count
}

// The release can change a retained span, so the lists that describe it must not outlive a rollback.
func TestRollbackAfterAMissedSplitDropsTheListsOfSpans(t *testing.T) {
	released, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: released.binary, NodeCount: 4, PartitionCount: 1, ExtraArguments: []string{"--memory", "256MiB"}})
	released.requireSuccess(t, cluster, "cluster", "set", "balancer", "off")
	keys := testcluster.MakeKeys("key", 100)
	cluster.PutKeys(t, keys, func(int) []byte { return []byte("value") })
	nodes, partition := cluster.MapNodes(t), cluster.LocatePartition(t, "key")
	upgraded, peers := nodes[partition.Replicas[0]], []*localcluster.Node{nodes[partition.Replicas[1]], nodes[partition.Replicas[2]]}
	killNodes(t, upgraded)
	released.requireSuccess(t, cluster, "partition", "split", fmt.Sprint(partition.ID))
	cluster.MoveReplica(t, partition, partition.Replicas[0])
	cluster.DeleteKeys(t, keys[50:])
	killNodes(t, peers...)

	upgraded.Binary = current.binary
	require.NoError(t, upgraded.Start(t.Context()))
	testcluster.WaitUntil(t, "the node gives up the left side", func() bool {
		log, err := os.ReadFile(upgraded.LogPath)
		return err == nil && bytes.Contains(log, []byte("replica removed"))
	})
	killNodes(t, upgraded)
	require.Equal(t, 2, countRevocableValues(t, upgraded))

	for _, peer := range peers {
		require.NoError(t, peer.Start(t.Context()))
	}
	startNode(t, upgraded, released)
	testcluster.WaitUntil(t, "all replicas are equal", func() bool {
		_, err := runCommand(released.newCommand(t, cluster, "cluster", "check"))
		return err == nil
	})
	killNodes(t, upgraded)
	require.Zero(t, countRevocableValues(t, upgraded))
	startNode(t, upgraded, current)
	current.requireSuccess(t, cluster, "cluster", "check")
}

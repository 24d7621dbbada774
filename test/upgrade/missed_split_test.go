package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

// hasRevocableValue opens the store of a stopped node.
func hasRevocableValue(t *testing.T, node *localcluster.Node, key storage.RevocableKey) bool {
	engine, err := storage.Open(storage.Options{Directory: filepath.Join(node.DataDirectory, "v1", "store")})
	require.NoError(t, err)
	defer engine.Close()
	value, err := engine.ReadRevocable(key)
	require.NoError(t, err)
	return len(value) > 0
}

// The list of level 0 is deleted only when a span in it is replaced, so its deletion shows that it was read.
func TestRetainedSpanOfLevel0EndsAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	third, current := getRelease(t, release.Third), getCurrentBuild(t)
	cluster := startClusterHeldAtLevel0(t, third, 4, 1)
	cluster.Client = cluster.NewClient(t, client.Config{})
	keys := testcluster.MakeKeys("key", 100)
	cluster.PutKeys(t, keys, func(int) []byte { return []byte("value") })
	nodes, partition := cluster.MapNodes(t), cluster.LocatePartition(t, "key")
	upgraded, peers := nodes[partition.Replicas[0]], []*localcluster.Node{nodes[partition.Replicas[1]], nodes[partition.Replicas[2]]}
	killNodes(t, upgraded)
	third.requireSuccess(t, cluster, "partition", "split", fmt.Sprint(partition.ID))
	cluster.MoveReplica(t, partition, partition.Replicas[0])
	cluster.DeleteKeys(t, keys[50:])
	killNodes(t, peers...)

	require.NoError(t, upgraded.Start(t.Context()))
	testcluster.WaitUntil(t, "the node gives up the left side", func() bool {
		log, err := os.ReadFile(upgraded.LogPath)
		return err == nil && bytes.Contains(log, []byte("replica removed"))
	})
	killNodes(t, upgraded)
	require.True(t, hasRevocableValue(t, upgraded, storage.RetainedSpansKey))
	require.True(t, hasRevocableValue(t, upgraded, storage.VacatedSpansKey))

	upgradeAtOnce(t, cluster, current)
	testcluster.WaitUntil(t, "all replicas are equal", func() bool {
		_, err := runCommand(current.newCommand(t, cluster, "cluster", "check"))
		return err == nil
	})
	require.Equal(t, 50, bytes.Count(current.requireSuccess(t, cluster, "scan").stdout, []byte("\n")))
	killNodes(t, upgraded)
	require.False(t, hasRevocableValue(t, upgraded, storage.RetainedSpansKey))
	startNode(t, upgraded, current)
	current.requireSuccess(t, cluster, "cluster", "check")
}

package upgrade

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/test/testcluster"
)

func hasSymbolBlocks(t *testing.T, node *localcluster.Node) bool {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "v*/store/blocks/*.blocks"))
	require.NoError(t, err)
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path) // A rewrite may have removed it.
		return block.GetTableID(content) != 0
	})
}

func TestSymbolBlocksReachClientsAndNodesOfTheRelease(t *testing.T) {
	t.Parallel()
	const recordCount = 6000
	released, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: released.binary, NodeCount: 4, PartitionCount: 1})
	partition, err := cluster.Admin.LocatePartition(t.Context(), []byte("key"))
	require.NoError(t, err)
	var upgraded []*localcluster.Node
	var releaseNodeID int
	for index, node := range cluster.Nodes() {
		if !slices.Contains(partition.Replicas, uint64(index+1)) {
			releaseNodeID = index + 1
			continue
		}
		require.NoError(t, node.Terminate())
		startNode(t, node, current)
		upgraded = append(upgraded, node)
	}
	expected := map[string]string{}
	putPhotos := func(stride, revision uint64) {
		var mutations []client.Mutation
		for index := uint64(0); index < recordCount; index += stride {
			key, value := photo.AppendKey(nil, index), photo.AppendValue(nil, index, revision)
			mutations, expected[string(key)] = append(mutations, client.Mutation{Key: key, Value: value}), string(value)
		}
		for batch := range slices.Chunk(mutations, 500) {
			_, err := cluster.Client.Batch(t.Context(), batch)
			require.NoError(t, err)
		}
	}
	requireRecords := func(b build) {
		records, err := testcluster.ParseRecords(b.requireSuccess(t, cluster, "scan").stdout)
		require.NoError(t, err)
		require.Len(t, records, len(expected))
		for _, record := range records {
			require.Equal(t, expected[string(record.Key)], string(record.Value))
		}
	}
	putPhotos(1, 1)
	for _, node := range upgraded {
		testcluster.WaitUntil(t, "the node has symbol blocks", func() bool {
			requireRecords(current)
			return hasSymbolBlocks(t, node)
		})
	}
	putPhotos(500, 2)
	requireRecords(released)
	keys, err := testcluster.ParseRecords(released.requireSuccess(t, cluster, "scan", "--keys-only").stdout)
	require.NoError(t, err)
	require.Equal(t, testcluster.SortKeys(slices.Collect(maps.Keys(expected))), testcluster.ListKeys(keys))
	current.requireSuccess(t, cluster, "partition", "move", fmt.Sprint(partition.ID), "--from",
		fmt.Sprint(partition.Replicas[0]), "--to", fmt.Sprint(releaseNodeID))
	current.requireSuccess(t, cluster, "cluster", "check")

	for _, exporter := range []build{released, current} {
		location := filepath.Join(t.TempDir(), "export")
		exporter.requireSuccess(t, cluster, "export", "--output", location)
		released.requireSuccess(t, cluster, "import", location, "--overwrite", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))
		current.requireSuccess(t, cluster, "cluster", "check")
		requireRecords(exporter)
	}
}

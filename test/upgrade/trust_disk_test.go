package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/testcluster"
)

func TestTrustedDisksOfTheFirstReleaseServeBesideADownNode(t *testing.T) {
	t.Parallel()
	_, current := getBuilds(t)
	release := getRelease(t, firstReleaseCommit)
	cluster := startCluster(t, release)
	release.requireSuccess(t, cluster, "put", "key", "value")
	nodes := cluster.Nodes()
	killNodes(t, nodes...)
	for _, node := range nodes[:2] {
		node.ExtraArguments = []string{"--trust-disk"}
		startAfterReboot(t, node, current)
	}
	_, err := runCommand(current.newCommand(t, cluster, "get", "key", "--timeout", "10s"))
	knownissue.ExpectFailure(t, err)
	require.ErrorContains(t, err, "no progress")

	startNode(t, nodes[2], current)
	require.Contains(t, string(current.requireSuccess(t, cluster, "get", "key").stdout), "value")
}

func TestWritesAfterAFalselyTrustedDiskSurviveARollback(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: release.binary, NodeCount: 3, PartitionCount: 1})
	release.requireSuccess(t, cluster, "cluster", "set", "balancer", "off")
	nodes, partition := cluster.MapNodes(t), cluster.LocatePartition(t, "key")
	returning, restored, absent := nodes[partition.Replicas[0]], nodes[partition.Replicas[1]], nodes[partition.Replicas[2]]
	release.requireSuccess(t, cluster, "put", "key", "initial")
	testcluster.WaitUntil(t, "all replicas are equal", func() bool {
		_, err := runCommand(release.newCommand(t, cluster, "cluster", "check"))
		return err == nil
	})
	killNodes(t, absent, restored)
	oldDirectory := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(restored.DataDirectory)))
	startNode(t, restored, release)
	for index := range 20 { // The lost history gets a term that the elections after the restore do not reach.
		release.requireSuccess(t, cluster, "partition", "transfer-leader", fmt.Sprint(partition.ID), "--to", fmt.Sprint(partition.Replicas[index%2]))
	}
	release.requireSuccess(t, cluster, "put", "key", "before-restore")
	killNodes(t, returning, restored)

	require.NoError(t, os.RemoveAll(restored.DataDirectory))
	require.NoError(t, os.Rename(oldDirectory, restored.DataDirectory))
	restored.ExtraArguments = []string{"--trust-disk"}
	startAfterReboot(t, restored, current)
	waitUntilTrustIsStored(t, restored)
	killNodes(t, restored)
	restored.Binary, restored.ExtraArguments = release.binary, nil
	require.NoError(t, restored.Start(t.Context()))
	startNode(t, absent, current)
	current.requireSuccess(t, cluster, "put", "key", "after-restore")

	killNodes(t, restored, absent)
	require.NoError(t, absent.Start(t.Context()))
	require.NoError(t, returning.Start(t.Context()))
	var violation error
	if value := current.requireSuccess(t, cluster, "get", "key").stdout; !bytes.Contains(value, []byte("after-restore")) {
		violation = fmt.Errorf("a get returns %q, expected the last acknowledged value", value)
	}
	knownissue.ExpectFailure(t, violation)
}

// waitUntilTrustIsStored waits until node, which has started with --trust-disk, logs that its replicas are open.
func waitUntilTrustIsStored(t *testing.T, node *localcluster.Node) {
	testcluster.WaitUntil(t, "the node serves after its trusted start", func() bool {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		_, trustedLog, _ := bytes.Cut(log, []byte("trust_disk=true"))
		return bytes.Contains(trustedLog, []byte("msg=serving"))
	})
}

func TestLostSplitIsRecoveredBesideANodeOfTheRelease(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: release.binary, NodeCount: 3, PartitionCount: 1})
	release.requireSuccess(t, cluster, "cluster", "set", "balancer", "off")
	nodes, partition := cluster.MapNodes(t), cluster.LocatePartition(t, "key")
	returning, restored, absent := nodes[partition.Replicas[0]], nodes[partition.Replicas[1]], nodes[partition.Replicas[2]]
	keys := testcluster.MakeKeys("key", 100)
	putKeys := func(value string) { cluster.PutKeys(t, keys, func(int) []byte { return []byte(value) }) }
	putKeys("initial")
	testcluster.WaitUntil(t, "all replicas are equal", func() bool {
		_, err := runCommand(release.newCommand(t, cluster, "cluster", "check"))
		return err == nil
	})
	killNodes(t, absent, restored)
	oldDirectory := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(restored.DataDirectory)))
	startNode(t, restored, release)
	release.requireSuccess(t, cluster, "partition", "split", fmt.Sprint(partition.ID))
	putKeys("before-restore") // The right side's quorum needs the returning node, so that node has stored the split.
	killNodes(t, returning, restored)

	require.NoError(t, os.RemoveAll(restored.DataDirectory))
	require.NoError(t, os.Rename(oldDirectory, restored.DataDirectory))
	restored.ExtraArguments = []string{"--trust-disk"}
	startAfterReboot(t, restored, current)
	startNode(t, absent, current)
	current.requireSuccess(t, cluster, "put", "key", "after-restore")

	require.NoError(t, returning.Start(t.Context()))
	testcluster.WaitUntil(t, "the status lists the right side of the lost split as unavailable", func() bool {
		return slices.ContainsFunc(getStatus(t, cluster, current).UnavailablePartitionIDs, func(id uint64) bool { return id != partition.ID })
	})
	_, err := runCommand(current.newCommand(t, cluster, "partition", "recover", fmt.Sprint(partition.ID), "--yes"))
	knownissue.ExpectFailure(t, err)
	// The message depends on whether the returning node reports its left side before an append contradicts it.
	require.Regexp(t, "needs no recovery|has not been declared lost", err.Error())
}

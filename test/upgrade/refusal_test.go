package upgrade

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

const levelRefusal = "supports feature level 2, and the cluster requires level 3; upgrade that node"

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	return hashes
}

// requireDataRefused starts b on the data of a stopped node. It must exit, and change no file.
func requireDataRefused(t *testing.T, node *localcluster.Node, b build) {
	t.Helper()
	expected := hashFiles(t, node.DataDirectory)
	node.Binary = b.binary
	require.ErrorContains(t, node.Start(t.Context()), "has format version 3")
	<-node.Exited()
	require.Equal(t, expected, hashFiles(t, node.DataDirectory))
}

func waitForLogText(t *testing.T, node *localcluster.Node, text string) {
	t.Helper()
	testcluster.WaitUntil(t, "the node logs "+text, func() bool {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		return strings.Contains(string(log), text)
	})
}

// requireJoinRefused starts b on an empty directory at the address of a stopped member, which it must not replace.
func requireJoinRefused(t *testing.T, cluster *testcluster.Cluster, b, member build, refusal string) {
	t.Helper()
	node := cluster.Nodes()[2]
	require.NoError(t, node.Terminate())
	dataDirectory := node.DataDirectory
	node.Binary, node.DataDirectory = b.binary, t.TempDir()
	require.NoError(t, node.Start(t.Context()))
	waitForLogText(t, node, refusal)
	require.NoError(t, node.Terminate())
	status := getStatus(t, cluster, member)
	require.Len(t, status.Nodes, len(cluster.Nodes()))
	require.Equal(t, "active", status.Nodes[2].Membership)
	node.DataDirectory = dataDirectory
	startNode(t, node, member)
}

func TestNewClusterStartsAtTheNewestLevelAndRefusesTheRelease(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	cluster := startCluster(t, current)
	require.EqualValues(t, feature.Newest, getStatus(t, cluster, current).FeatureLevel)
	requireJoinRefused(t, cluster, released, current, levelRefusal)
	require.NoError(t, cluster.Nodes()[0].Kill())
	requireDataRefused(t, cluster.Nodes()[0], released)
}

func TestClusterOfBothBuildsStartsAtLevel2(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	for _, initializer := range []build{released, current} {
		cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, SkipInit: true})
		node := cluster.Nodes()[1]
		require.NoError(t, node.Terminate())
		node.Binary = released.binary
		require.NoError(t, node.Start(t.Context()))
		initializer.requireSuccess(t, cluster, "cluster", "init", "--partitions", "1")
		current.requireSuccess(t, cluster, "put", "key", "value")
		current.requireSuccess(t, cluster, "cluster", "check")
		require.EqualValues(t, feature.Level2, getStatus(t, cluster, current).FeatureLevel)

		require.NoError(t, node.Terminate())
		startNode(t, node, current)
		waitForNewestLevel(t, cluster, current)
	}
}

// A disk from before the level rose opens with the release, so only the peers can refuse the node.
func TestReleaseOnARestoredDiskIsRefusedByItsPeers(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	cluster, backup := startCluster(t, released), t.TempDir()
	node := cluster.Nodes()[2]
	require.NoError(t, node.Terminate())
	require.NoError(t, os.CopyFS(backup, os.DirFS(node.DataDirectory)))
	startNode(t, node, released)
	upgradeAtOnce(t, cluster, current)
	waitForNewestLevel(t, cluster, current)
	current.requireSuccess(t, cluster, "put", "key", "written after the backup")

	require.NoError(t, node.Terminate())
	node.Binary, node.DataDirectory = released.binary, backup
	require.NoError(t, node.Start(t.Context()))
	waitForLogText(t, cluster.Nodes()[0], levelRefusal)
	testcluster.WaitUntil(t, "the status names the outdated node", func() bool {
		return slices.ContainsFunc(getStatus(t, cluster, current).Problems, func(problem health.Problem) bool {
			return problem.Kind == health.KindOutdated && problem.NodeID == 3
		})
	})
	require.Equal(t, "written after the backup", string(current.requireSuccess(t, cluster, "get", "key").stdout))

	require.NoError(t, node.Terminate())
	startNode(t, node, current)
	waitForNewestLevel(t, cluster, current)
	current.requireSuccess(t, cluster, "cluster", "check")
}

func TestSuspendedProcessOfTheReleaseExitsAfterAnUpgradedCopyHasTakenOver(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: released.binary, NodeCount: 4, PartitionCount: 1})
	nodes, copyDirectory := cluster.MapNodes(t), t.TempDir()
	released.requireSuccess(t, cluster, "node", "decommission", "4")
	original, duplicate := nodes[1], nodes[4]
	killNodes(t, original, duplicate, nodes[2], nodes[3])
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(original.DataDirectory)))
	nodes[2].Binary, nodes[3].Binary = current.binary, current.binary
	require.NoError(t, errors.Join(nodes[2].Start(t.Context()), nodes[3].Start(t.Context())))
	startNode(t, original, released)
	require.NoError(t, original.Pause())
	duplicate.DataDirectory = copyDirectory
	startNode(t, duplicate, current)
	for _, node := range []*localcluster.Node{nodes[2], nodes[3], duplicate} {
		waitUntilLevelIsStored(t, node)
	}

	require.NoError(t, original.Resume())
	testcluster.WaitUntil(t, "the original process exits", func() bool { return original.PID() == 0 })
	require.Contains(t, original.ReadLogTail(), "which runs at "+duplicate.Address)
}

func TestNodesAndClientsOfTheFirstReleaseAreRefused(t *testing.T) {
	t.Parallel()
	const refusal = "one end uses protocol version 1"
	_, current := getBuilds(t)
	first := getRelease(t, release.First)
	currentCluster, firstCluster := startCluster(t, current), startCluster(t, first)
	for b, cluster := range map[build]*testcluster.Cluster{first: currentCluster, current: firstCluster} {
		for _, arguments := range [][]string{{"put", "key", "value"}, {"get", "key"}, {"scan"}, {"cluster", "status"}} {
			_, err := runCommand(b.newCommand(t, cluster, append(arguments, "--timeout", "2s")...))
			require.ErrorContains(t, err, refusal)
			require.ErrorContains(t, err, "exit status 2")
		}
	}
	require.Empty(t, current.requireSuccess(t, currentCluster, "scan").stdout)
	require.Empty(t, first.requireSuccess(t, firstCluster, "scan").stdout)
	requireJoinRefused(t, currentCluster, first, current, refusal)
}

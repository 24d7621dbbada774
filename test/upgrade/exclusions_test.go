package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

// exclusionCluster has five nodes and one partition, whose voters are restarted, survivor and excluded.
// Only restarted is ever upgraded, so the feature level stays.
type exclusionCluster struct {
	*testcluster.Cluster
	restarted, survivor, excluded *localcluster.Node
	excludedID                    uint64
	// others have no replica of the partition.
	others []*localcluster.Node
}

// startExclusion returns once restarted, which runs current, has excluded the killed node.
func startExclusion(t *testing.T, released, current build) exclusionCluster {
	config := localcluster.Config{Binary: released.binary, NodeCount: 5, PartitionCount: 1, ExtraArguments: []string{"--memory", "256MiB"}}
	cluster := testcluster.Start(t, config)
	nodes, voterIDs := cluster.MapNodes(t), cluster.LocatePartition(t, "key").Replicas
	c := exclusionCluster{Cluster: cluster, restarted: nodes[voterIDs[0]], survivor: nodes[voterIDs[1]], excluded: nodes[voterIDs[2]], excludedID: voterIDs[2]}
	for nodeID, node := range nodes {
		if !slices.Contains(voterIDs, nodeID) {
			c.others = append(c.others, node)
		}
	}
	killNodes(t, c.restarted)
	startNode(t, c.restarted, current)
	killNodes(t, c.excluded)
	testcluster.WaitUntil(t, "the killed node is excluded", func() bool {
		log, err := os.ReadFile(c.restarted.LogPath)
		return err == nil && bytes.Contains(log, fmt.Appendf(nil, "nodes=[%d]", c.excludedID))
	})
	return c
}

func (c exclusionCluster) putValue(t *testing.T, value string) {
	c.PutKeys(t, []string{"key"}, func(int) []byte { return []byte(value) })
}

func killNodes(t *testing.T, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Kill())
	}
}

// startAfterReboot starts a stopped node with b and without its boot marker.
func startAfterReboot(t *testing.T, node *localcluster.Node, b build) {
	require.NoError(t, os.RemoveAll(node.GetRuntimeDirectory()))
	node.Binary = b.binary
	require.NoError(t, node.Start(t.Context()))
}

func TestEachReleaseReliesOnAnExclusionOfTheOther(t *testing.T) {
	released, current := getBuilds(t)
	c := startExclusion(t, released, current)
	for _, next := range []build{released, current, released} {
		killNodes(t, c.restarted)
		startAfterReboot(t, c.restarted, next)
		c.putValue(t, "value")
	}
}

// The exclusion ends on one of its three witnesses, so the release must not rely on the other two.
func TestRollbackOnAnOldDiskServesNothingStale(t *testing.T) {
	released, current := getBuilds(t)
	c := startExclusion(t, released, current)
	c.putValue(t, "stale")
	killNodes(t, c.restarted, c.survivor, c.others[0])
	oldDirectory := c.restarted.DataDirectory + "-copy"
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(c.restarted.DataDirectory)))
	require.NoError(t, c.restarted.Start(t.Context()))
	require.NoError(t, c.excluded.Start(t.Context()))
	c.putValue(t, "fresh")

	killNodes(t, c.restarted, c.excluded, c.others[1])
	require.NoError(t, c.survivor.Start(t.Context()))
	require.NoError(t, c.others[0].Start(t.Context()))
	c.restarted.DataDirectory = oldDirectory
	startAfterReboot(t, c.restarted, released)
	output, err := runCommand(current.newCommand(t, c.Cluster, "get", "key", "--timeout", "5s"))
	require.ErrorContains(t, err, "no progress", "the value is %q", output.stdout)

	require.NoError(t, c.excluded.Start(t.Context()))
	require.Contains(t, string(current.requireSuccess(t, c.Cluster, "get", "key").stdout), "fresh")
}

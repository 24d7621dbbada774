package storage

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/test/testcluster"
)

func listLostWriteProblems(t *testing.T, cluster *testcluster.Cluster) []health.Problem {
	status, err := cluster.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	return slices.DeleteFunc(status.Problems, func(problem health.Problem) bool { return problem.Kind != health.KindLostWrites })
}

func TestNodeThatReturnsAfterARecoveryReportsAndKeepsOnlyItsLostWrites(t *testing.T) {
	t.Parallel()
	const keptCount, lostCount, lostDeletionCount = 3000, 200, 5
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 5, PartitionCount: 1})
	require.NoError(t, cluster.Admin.SetSetting(t.Context(), "balancer", "off"))
	keptKeys, keptValues := testcluster.MakeKeys("kept", keptCount), testcluster.MakeTraceableValues(keptCount, 500)
	lostKeys, lostValues := testcluster.MakeKeys("lost", lostCount), testcluster.MakeTraceableValues(lostCount, 500)
	cluster.PutKeys(t, keptKeys, keptValues.Get)
	runCommand(t, cluster, 0, "cluster", "check") // Every replica then has those keys.
	nodes, voterIDs := cluster.MapNodes(t), cluster.LocatePartition(t, "key").Replicas
	survivor, returning := nodes[voterIDs[0]], nodes[voterIDs[1]]
	require.NoError(t, survivor.Kill())
	cluster.PutKeys(t, lostKeys, lostValues.Get)
	cluster.DeleteKeys(t, keptKeys[:lostDeletionCount])
	require.NoError(t, returning.Kill())
	require.NoError(t, nodes[voterIDs[2]].Kill())
	require.NoError(t, survivor.Start(t.Context()))
	runCommand(t, cluster, 0, "cluster", "recover", "--yes")

	require.NoError(t, returning.Start(t.Context()))
	testcluster.WaitUntil(t, "the status lists lost writes", func() bool { return len(listLostWriteProblems(t, cluster)) > 0 })
	paths, err := filepath.Glob(filepath.Join(returning.DataDirectory, "set-aside-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.Contains(t, runCommand(t, cluster, 0, "cluster", "status"), "200 records and 5 deletions that the cluster lacks in "+paths[0])

	require.NoError(t, cluster.Admin.SetSetting(t.Context(), "purge-after", "10s"))
	testcluster.WaitUntil(t, "the quarantined store and log are erased", func() bool {
		remaining, _ := filepath.Glob(filepath.Join(paths[0], "[sl]*")) // The pattern is valid.
		return len(remaining) == 0
	})
	remainder := testcluster.ReadFiles(t, paths[0])
	require.Zero(t, keptValues.CountIn(remainder))
	require.Contains(t, string(remainder), `{"key":"`+keptKeys[0]+`"`)
	require.Contains(t, runCommand(t, cluster, 2, "import", filepath.Join(paths[0], "quarantined-lost-writes.jsonl")), "--if-absent")
	renamed := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.Link(filepath.Join(paths[0], "quarantined-lost-writes.jsonl"), renamed))
	require.Contains(t, runCommand(t, cluster, 2, "import", renamed), "--if-absent")
	content, err := os.ReadFile(renamed)
	require.NoError(t, err)
	_, stderr, err := cluster.RunCommand(t.Context(), content, "import", "-")
	require.Error(t, err)
	require.Contains(t, stderr, "--if-absent")
	require.Contains(t, runCommand(t, cluster, 0, "import", renamed, "--if-absent", "--dry-run"), "200")
	salvaged := filepath.Join(t.TempDir(), "salvaged")
	require.Contains(t, runCommand(t, cluster, 0, "salvage", "--data-dir", paths[0], "--output", salvaged), "salvaged 200 records; 0 problems")
	runCommand(t, cluster, 0, "import", salvaged, "--allow-partial", "--if-absent")
	values := scanValues(t, cluster)
	require.Len(t, values, keptCount+lostCount)
	for index, key := range lostKeys {
		require.Equal(t, string(lostValues[index]), values[key])
	}

	require.Len(t, listLostWriteProblems(t, cluster), 1)
	require.NoError(t, os.RemoveAll(paths[0]))
	testcluster.WaitUntil(t, "the problem has ended", func() bool { return len(listLostWriteProblems(t, cluster)) == 0 })
}

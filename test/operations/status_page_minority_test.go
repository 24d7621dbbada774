package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestStatusPageShowsAMinorityAndAStalledBackup(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 5, PartitionCount: 5})
	putSampleKeys(t, cluster)
	nodes, base := cluster.MapNodes(t), t.TempDir()
	runCommand(t, cluster.NewCommand(t.Context(), "export", "--output", base))
	(&jobtest.TestCluster{Cluster: cluster.Cluster}).StartFollowing(t, t.TempDir(), base, "--job-name", "<b>backup</b>")
	b := openPage(t, nodes[1].GetURL("/"))
	// A lag above 2 s is normal between two rounds.
	b.waitForText("#job-rows", `^<b>backup</b> Following export .* ([3-9]|1\d)\.\d s$`)
	b.saveScreenshot("following")

	for nodeID := uint64(3); nodeID <= 5; nodeID++ {
		require.NoError(t, nodes[nodeID].Kill())
	}
	problems := b.waitForText("#problems", "no majority node 1 waits for a majority.*no majority node 2 waits for a majority")
	require.NotContains(t, problems, "isolated")
	b.waitForText("#job-rows", `^<b>backup</b> Stalled export .* \d+\.\d s$`)
	b.saveScreenshot("minority")

	require.NoError(t, nodes[2].Kill())
	b.waitForText("#problems", "isolated node 1 is isolated")
}

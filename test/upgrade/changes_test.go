package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

// An increment stores only the changed records if the watermarks of its base are still trusted.
func TestWatermarksAndAChainOfIncrementsSpanAnUpgrade(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: released.binary, NodeCount: 3, PartitionCount: 6})
	keys, base := testcluster.MakeKeys("key/", 2000), filepath.Join(t.TempDir(), "export")
	cluster.PutKeys(t, keys, func(int) []byte { return nil })
	released.requireSuccess(t, cluster, "export", "--output", base)
	exportIncrement := func(b build) {
		t.Helper()
		cluster.DeleteKeys(t, keys[:30])
		keys = keys[30:]
		cluster.PutKeys(t, keys[100:120], func(int) []byte { return []byte(base) })
		output := b.requireSuccess(t, cluster, "export", "--output", base+"+", "--base", base)
		require.Contains(t, string(output.stdout), "exported 20 records that the base lacks")
		base += "+"
		current.requireSuccess(t, cluster, "diff", base, formatLocation(cluster))
	}
	exportIncrement(released)
	for index, node := range cluster.Nodes() {
		// The release continues the chain until one node is upgraded.
		exporter := current
		if index == 0 {
			exporter = released
		}
		require.NoError(t, node.Terminate())
		startNode(t, node, current)
		exportIncrement(exporter)
		// The watermarks of this node then go to the others.
		require.NoError(t, node.Terminate())
		exportIncrement(current)
		startNode(t, node, current)
	}
	waitForNewestLevel(t, cluster, current)
	exportIncrement(current)
}

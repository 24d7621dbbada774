package upgrade

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

func TestChainOfIncrementsSpansAnUpgrade(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: release.binary, NodeCount: 3, PartitionCount: 6})
	keys, base := testcluster.MakeKeys("key/", 500), filepath.Join(t.TempDir(), "export")
	cluster.PutKeys(t, keys, func(int) []byte { return nil })
	release.requireSuccess(t, cluster, "export", "--output", base)
	exportIncrement := func() string {
		cluster.DeleteKeys(t, keys[:30])
		keys = keys[30:]
		cluster.PutKeys(t, keys[100:120], func(int) []byte { return []byte(base) })
		output := current.requireSuccess(t, cluster, "export", "--output", base+"+", "--base", base)
		base += "+"
		current.requireSuccess(t, cluster, "diff", base, "telwick://"+strings.Join(cluster.Endpoints(), ","))
		return string(output.stdout)
	}
	for _, node := range cluster.Nodes() {
		exportIncrement()
		_, err := runCommand(current.newCommand(t, cluster, "cluster", "set", "read-only", "on", "--timeout", "1s"))
		require.ErrorContains(t, err, "repeat the command")
		require.NoError(t, node.Terminate())
		node.Binary = current.binary
		require.NoError(t, node.Start(t.Context()))
		testcluster.WaitUntilReady(t, node)
		exportIncrement()
		// The watermarks of this node then go to the others.
		require.NoError(t, node.Terminate())
		exportIncrement()
		require.NoError(t, node.Start(t.Context()))
		testcluster.WaitUntilReady(t, node)
	}
	require.Equal(t, "exported 20 records that the base lacks\n", exportIncrement())
}

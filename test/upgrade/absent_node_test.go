package upgrade

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/testcluster"
)

func TestDataOfEachReleaseIsRecoveredAfterARebootBesideADownNode(t *testing.T) {
	forEachRelease(t, func(t *testing.T, released, current build) {
		cluster := startCluster(t, released)
		released.requireSuccess(t, cluster, "put", "key", "value")
		nodes := cluster.Nodes()
		killNodes(t, nodes...)
		for _, node := range nodes[:2] {
			startAfterReboot(t, node, current)
		}
		testcluster.WaitUntil(t, "the replicas wait for the down node", func() bool {
			output, _ := runCommand(current.newCommand(t, cluster, "cluster", "status")) // Its exit code shows the outage.
			return bytes.Contains(output.stdout, []byte("cluster recover"))
		})
		current.requireSuccess(t, cluster, "cluster", "recover", "--yes")
		require.Equal(t, "value", string(current.requireSuccess(t, cluster, "get", "key").stdout))
	})
}

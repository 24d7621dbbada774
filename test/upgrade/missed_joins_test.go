package upgrade

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/testcluster"
)

func TestRecoveryContinuesFromASystemSurvivorOfTheReleaseThatMissedJoins(t *testing.T) {
	t.Parallel()
	release, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: release.binary, NodeCount: 3, PartitionCount: 1})
	addNode := func() *localcluster.Node {
		node, err := cluster.AddNode(t.Context())
		require.NoError(t, err)
		return node
	}
	testcluster.WaitUntil(t, "all replicas are equal", func() bool {
		_, err := runCommand(release.newCommand(t, cluster, "cluster", "check"))
		return err == nil
	})
	const survivorID = 3
	survivor := cluster.MapNodes(t)[survivorID]
	killNodes(t, survivor)
	for range 3 {
		addNode()
	}
	var voterIDs []uint64
	testcluster.WaitUntil(t, "the system partition has five voters", func() bool {
		system := getStatus(t, cluster, current).SystemPartition
		voterIDs = system.Replicas
		return len(voterIDs) == 5 && system.Move == nil
	})
	require.Contains(t, voterIDs, uint64(survivorID))
	endpoint := addNode() // It joins last, so its first directory lists every voter.
	killNodes(t, endpoint)
	startNode(t, endpoint, current)
	runAtEndpoint := func(arguments ...string) error {
		_, err := runCommand(current.newCommand(t, cluster, append(arguments, "--endpoints", endpoint.Address)...))
		return err
	}

	nodes := cluster.MapNodes(t)
	lostIDs := slices.DeleteFunc(voterIDs, func(nodeID uint64) bool { return nodeID == survivorID })
	for _, nodeID := range lostIDs {
		killNodes(t, nodes[nodeID])
	}
	require.NoError(t, survivor.Start(t.Context()))
	for _, nodeID := range lostIDs {
		require.NoError(t, runAtEndpoint("node", "declare-lost", fmt.Sprint(nodeID), "--force"))
	}
	err := runAtEndpoint("partition", "recover", "1", "--yes")
	knownissue.ExpectFailure(t, err)
	require.Regexp(t, `node \d+ does not exist`, err.Error())
}

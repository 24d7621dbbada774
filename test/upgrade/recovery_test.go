package upgrade

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

const recoveryKeyCount = 500

func startRecoveryCluster(t *testing.T, servers build, nodeCount int) *testcluster.Cluster {
	cluster := testcluster.Start(t, localcluster.Config{Binary: servers.binary, NodeCount: nodeCount, PartitionCount: 1, ExtraArguments: []string{"--memory", "256MiB"}})
	cluster.PutKeys(t, testcluster.MakeKeys("key", recoveryKeyCount), func(int) []byte { return []byte("value") })
	servers.requireSuccess(t, cluster, "cluster", "check") // Every replica then has every write.
	return cluster
}

// failPower reboots every node of cluster but the one with absentID, which stays down.
func failPower(t *testing.T, cluster *testcluster.Cluster, absentID uint64) {
	nodes := cluster.MapNodes(t)
	running := slices.DeleteFunc(cluster.Nodes(), func(node *localcluster.Node) bool { return node.PID() == 0 })
	for _, node := range running {
		require.NoError(t, node.Kill())
	}
	for _, node := range slices.DeleteFunc(running, func(node *localcluster.Node) bool { return node == nodes[absentID] }) {
		require.NoError(t, os.RemoveAll(node.GetRuntimeDirectory()))
		require.NoError(t, node.Start(t.Context()))
	}
}

func TestWaitingScanOfTheReleasedClientFollowsARebuiltPartition(t *testing.T) {
	forEachServedRelease(t, checkWaitingScanFollowsARebuiltPartition)
}

func checkWaitingScanFollowsARebuiltPartition(t *testing.T, released, current build) {
	cluster := startRecoveryCluster(t, current, 4)
	failPower(t, cluster, cluster.LocatePartition(t, "key").Replicas[0])
	var output bytes.Buffer
	scan := released.newCommand(t, cluster, "scan", "--timeout", "2m")
	scan.Stdout = &output
	require.NoError(t, scan.Start())
	current.requireSuccess(t, cluster, "cluster", "recover", "--yes")
	require.NoError(t, scan.Wait())
	require.Equal(t, recoveryKeyCount, bytes.Count(output.Bytes(), []byte("\n")))
}

func TestReleasedClientTakesNoAbandonedIntervalForEmpty(t *testing.T) {
	t.Parallel()
	last, current := getBuilds(t)
	third := getRelease(t, release.Third)
	cluster := startRecoveryCluster(t, current, 7)
	nodes := cluster.MapNodes(t)
	for _, nodeID := range cluster.LocatePartition(t, "key").Replicas {
		require.NoError(t, nodes[nodeID].Kill())
	}
	current.requireSuccess(t, cluster, "cluster", "recover", "--yes", "--abandon-intervals")
	for _, client := range []build{third, last, current} {
		for _, arguments := range [][]string{{"get", "key"}, {"put", "key", "value"}, {"scan"}} {
			output, err := runCommand(client.newCommand(t, cluster, append(arguments, "--timeout", "1s")...))
			var exit *exec.ExitError
			require.ErrorAs(t, err, &exit, "%s: %v", client.name, arguments)
			require.Equal(t, 3, exit.ExitCode(), "%s: %v", client.name, err)
			require.Equal(t, client != third, strings.Contains(output.stderr, "has abandoned"), output.stderr)
		}
		client.requireSuccess(t, cluster, "partition", "list")
	}
}

func TestStatusOfTheThirdReleaseListsARecovery(t *testing.T) {
	t.Parallel()
	third, current := getRelease(t, release.Third), getCurrentBuild(t)
	cluster := startRecoveryCluster(t, current, 4)
	failPower(t, cluster, cluster.LocatePartition(t, "key").Replicas[0])
	current.requireSuccess(t, cluster, "cluster", "recover", "--yes")
	require.NotEmpty(t, getStatus(t, cluster, current).Recoveries)
	var violation error
	if len(getStatus(t, cluster, third).Recoveries) == 0 {
		violation = errors.New("the status of release 0.3.0 lists no recovery")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestRecoveriesOfTheReleaseStayListedAfterAnother(t *testing.T) {
	t.Parallel()
	released, current := getRelease(t, release.Third), getCurrentBuild(t)
	cluster := startRecoveryCluster(t, released, 5)
	nodes, partition := cluster.MapNodes(t), cluster.LocatePartition(t, "key")
	for _, nodeID := range partition.Replicas[1:] {
		require.NoError(t, nodes[nodeID].Kill())
	}
	for _, nodeID := range partition.Replicas[1:] {
		released.requireSuccess(t, cluster, "node", "declare-lost", fmt.Sprint(nodeID), "--force")
	}
	released.requireSuccess(t, cluster, "partition", "recover", fmt.Sprint(partition.ID), "--yes")
	status := waitForRepair(t, cluster)
	require.Len(t, status.Recoveries, 3)

	for _, node := range cluster.Nodes() {
		node.Binary = current.binary
	}
	failPower(t, cluster, partition.Replicas[0])
	current.requireSuccess(t, cluster, "cluster", "recover", "--yes")
	later, err := cluster.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, status.Recoveries, later.Recoveries[:3])
	require.True(t, slices.ContainsFunc(later.Recoveries[3:], isRecoveryWithQuorum))
	require.Equal(t, recoveryKeyCount, bytes.Count(current.requireSuccess(t, cluster, "scan").stdout, []byte("\n")))
}

func TestRecoveryByTheLastReleaseStaysListedAfterAnother(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	cluster := startRecoveryCluster(t, released, 5)
	nodes, partition := cluster.MapNodes(t), cluster.LocatePartition(t, "key")
	failPower(t, cluster, partition.Replicas[0])
	released.requireSuccess(t, cluster, "cluster", "recover", "--yes")
	status := waitForRepair(t, cluster)
	require.True(t, slices.ContainsFunc(status.Recoveries, isRecoveryWithQuorum))

	for _, node := range nodes {
		node.Binary = current.binary
	}
	failPower(t, cluster, cluster.LocatePartition(t, "key").Replicas[0])
	current.requireSuccess(t, cluster, "cluster", "recover", "--yes")
	for _, b := range []build{released, current} {
		var later admin.Status
		output, _ := runCommand(b.newCommand(t, cluster, "cluster", "status", "--json")) // Its exit code shows the repair in progress.
		require.NoError(t, json.Unmarshal(output.stdout, &later), output.stderr)
		require.Greater(t, len(later.Recoveries), len(status.Recoveries), b.name)
		require.Equal(t, status.Recoveries, later.Recoveries[:len(status.Recoveries)], b.name)
		require.True(t, slices.ContainsFunc(later.Recoveries[len(status.Recoveries):], isRecoveryWithQuorum), b.name)
	}
	require.Equal(t, recoveryKeyCount, bytes.Count(current.requireSuccess(t, cluster, "scan").stdout, []byte("\n")))
}

func isRecoveryWithQuorum(recovery loss.Recovery) bool {
	return recovery.Kind == loss.KindPartition && recovery.Quorum == "present"
}

// waitForRepair returns the status once no partition lacks a replica, and every node has saved its directory.
func waitForRepair(t *testing.T, cluster *testcluster.Cluster) (status *admin.Status) {
	testcluster.WaitUntil(t, "the partition is repaired", func() bool {
		status, _ = cluster.Admin.GetStatus(t.Context())
		return status != nil && !testcluster.HasFault(status) && status.MovingPartitionCount == 0 && status.SystemPartition.Move == nil
	})
	time.Sleep(3 * time.Second)
	return status
}

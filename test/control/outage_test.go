package control

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/testcluster"
)

var threeZones = []string{"a", "b", "c"}

// waitForExclusions returns once the log of nodeID shows that its restart need not wait for exactly excludedIDs.
func (c *cluster) waitForExclusions(nodeID uint64, excludedIDs ...uint64) {
	c.t.Helper()
	suffix := fmt.Sprint(excludedIDs)
	if len(excludedIDs) > 1 {
		suffix = fmt.Sprintf("%q", suffix)
	}
	c.waitForLog(nodeID, "nodes="+suffix)
}

func (c *cluster) waitForLog(nodeID uint64, text string) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, fmt.Sprintf("the log of node %d contains %q", nodeID, text), func() bool {
		log, err := os.ReadFile(c.getNode(nodeID).LogPath)
		return err == nil && bytes.Contains(log, []byte(text))
	})
}

// listPeers returns, in order, those of nodeIDs that share a partition with nodeID.
func listPeers(status *admin.Status, nodeID uint64, nodeIDs ...uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(nodeIDs), func(peerID uint64) bool {
		return !slices.ContainsFunc(append(slices.Clip(status.Partitions), status.SystemPartition.Partition), func(partition admin.Partition) bool {
			return slices.Contains(partition.Replicas, nodeID) && slices.Contains(partition.Replicas, peerID)
		})
	})
}

func (c *cluster) requireService() {
	c.t.Helper()
	c.putKeys(fmt.Sprint("after", len(c.keys)), 100)
	c.requireKeys()
}

func TestZoneReturnsDuringTheOutageOfAnother(t *testing.T) {
	zoneA, zoneB, zoneC := []uint64{1, 4}, []uint64{2, 5}, []uint64{3, 6}
	c := startCluster(t, localcluster.Config{NodeCount: 6, PartitionCount: 12, Zones: threeZones}, 200)
	status := c.getStatus()
	for _, nodeID := range zoneA {
		require.NoError(t, c.getNode(nodeID).Pause())
	}
	for _, nodeID := range zoneC {
		c.waitForExclusions(nodeID, listPeers(status, nodeID, zoneA...)...)
	}
	c.putKeys("paused", 100)
	c.kill(zoneB...)
	for _, nodeID := range zoneA {
		require.NoError(t, c.getNode(nodeID).Resume())
	}
	c.requireService()
}

func TestNodeReturnsAfterTwoOthersHaveFailed(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 5, PartitionCount: 1}, 200)
	voterIDs := c.getStatus().Partitions[0].Replicas
	c.kill(voterIDs[0])
	c.waitForExclusions(voterIDs[1], voterIDs[0])
	c.kill(voterIDs[2], findOtherNodeID(voterIDs...))
	c.start(voterIDs[0])
	c.requireService()
}

func TestThreeOfFiveNodesServeAfterAllHaveStoppedCleanly(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 5, PartitionCount: 1}, 200)
	voterIDs := c.getStatus().Partitions[0].Replicas
	c.requireKeys()
	c.stopCleanly(1, 2, 3, 4, 5)
	otherIDs := slices.DeleteFunc([]uint64{1, 2, 3, 4, 5}, func(nodeID uint64) bool { return slices.Contains(voterIDs, nodeID) })
	c.start(voterIDs[0], voterIDs[1], otherIDs[0])
	c.requireService()
}

func TestPowerLossJustAfterAStartBesideADeadNode(t *testing.T) {
	const deadID, restartedID = 1, 2
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 12}, 200)
	c.kill(restartedID, deadID)
	c.start(restartedID)
	c.requireService()
	time.Sleep(2 * time.Second)
	c.kill(restartedID)
	c.startAfterReboot(restartedID)
	c.requireRepairWithoutRecovery()
}

// A node waits 2.5 s before it excludes a peer that it has heard, which exceeds maxDelay.
// The start is repeated because a loaded machine can delay any single one.
func TestPeerThatWasDownBeforeAStartIsExcludedEarly(t *testing.T) {
	const deadID, restartedID, maxDelay = 2, 1, 2 * time.Second
	c := startCluster(t, localcluster.Config{NodeCount: 4, PartitionCount: 12}, 200)
	testcluster.WaitUntil(t, fmt.Sprintf("node %d excludes node %d within %v of a start", restartedID, deadID, maxDelay), func() bool {
		testcluster.WaitUntil(t, "no earlier exclusion remains", func() bool { return len(c.readLineage(restartedID).Exclusions) == 0 })
		c.kill(restartedID, deadID)
		require.NoError(t, os.Truncate(c.getNode(restartedID).LogPath, 0))
		c.start(restartedID)
		c.waitForLog(restartedID, "msg=serving")
		startTime := time.Now()
		c.waitForWitnesses(restartedID, deadID, []uint64{3, 4})
		if time.Since(startTime) < maxDelay {
			return true
		}
		c.start(deadID)
		return false
	})
	c.kill(restartedID)
	c.startAfterReboot(restartedID)
	c.requireService()
}

func TestZoneRebootsBesideADeadNode(t *testing.T) {
	const deadID = 1
	zoneC := []uint64{3, 6}
	c := startCluster(t, localcluster.Config{NodeCount: 6, PartitionCount: 12, Zones: threeZones}, 200)
	peerIDs := listPeers(c.getStatus(), deadID, zoneC...)
	require.NotEmpty(t, peerIDs)
	c.kill(deadID)
	for _, nodeID := range peerIDs {
		c.waitForExclusions(nodeID, deadID)
	}
	c.kill(zoneC...)
	c.startAfterReboot(zoneC...)
	c.requireRepairWithoutRecovery()
}

// The nodes lose power before they have saved a directory that lists the two newest voters of the system partition.
func TestRecoveryContinuesWithoutSystemMembersThatNoDirectoryLists(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 1}, 50)
	getDirectoryPath := func(nodeID uint64) string {
		return filepath.Join(c.getNode(nodeID).DataDirectory, "v1", "member", "directory")
	}
	var oldDirectory []byte
	testcluster.WaitUntil(t, "node 1 has saved its directory", func() bool {
		content, err := os.ReadFile(getDirectoryPath(1))
		oldDirectory = content
		return err == nil
	})
	c.addNodes(2)
	c.waitForStatus("the system partition has five voters", func(status *admin.Status) bool {
		return isHealthy(status) && len(status.SystemPartition.Replicas) == 5
	})
	c.kill(1, 2, 3, 4, 5)
	for _, nodeID := range []uint64{1, 2, 3} {
		require.NoError(t, os.WriteFile(getDirectoryPath(nodeID), oldDirectory, 0o600))
	}
	c.startAfterReboot(1, 2, 3)
	// Unlike c.Admin, a new command has no directory of its own.
	testcluster.WaitUntil(t, "unlisted nodes are awaited", func() bool {
		var status admin.Status
		err := json.Unmarshal([]byte(runCommand(t, c.Cluster.Cluster, "cluster status --json").stdout), &status)
		return err == nil && len(status.Nodes) == 3 && slices.Equal(status.AwaitedNodeIDs, []uint64{4, 5})
	})
	c.run("cluster recover --yes")
	c.waitForStatus("the system partition serves", func(status *admin.Status) bool { return status.SystemPartition.IsAvailable })
	c.requireService()
}

package replicas

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

// loadedCluster is real processes under writes and scans. Any failed call or inexact scan fails the test.
type loadedCluster struct {
	*testcluster.Cluster
	t         *testing.T
	records   *testcluster.MovingRecords
	scanCount atomic.Int64
	stopScans func()
}

func startLoadedCluster(t *testing.T, nodeCount int, zones ...string) *loadedCluster {
	c := &loadedCluster{t: t, Cluster: testcluster.Start(t, localcluster.Config{
		NodeCount: nodeCount, PartitionCount: 8, Zones: zones, ExtraArguments: []string{"--memory", "256MiB"}})}
	expectedKeys := testcluster.SortKeys(testcluster.MakeKeys("stable/", 2000))
	c.PutKeys(t, expectedKeys, func(int) []byte { return []byte("value") })
	c.records = testcluster.StartMovingRecords(t, c.NewInternalClient(t))
	ctx, cancel := context.WithCancel(t.Context())
	var scanner sync.WaitGroup
	scanner.Go(func() {
		for ctx.Err() == nil {
			var keys []string
			for record, err := range c.Client.Scan(context.WithoutCancel(ctx), client.ScanOptions{PageRecords: 50}) {
				if assert.NoError(t, err) && !strings.HasPrefix(string(record.Key), testcluster.MovingPrefix) {
					keys = append(keys, string(record.Key))
				}
			}
			if !assert.True(t, slices.Equal(expectedKeys, keys), "a scan returned %d stable keys, expected exactly %d", len(keys), len(expectedKeys)) {
				return
			}
			c.scanCount.Add(1)
		}
	})
	c.stopScans = func() {
		cancel()
		scanner.Wait()
	}
	t.Cleanup(c.stopScans)
	testcluster.WaitUntil(t, "the feature level is 3", func() bool { return strings.Contains(c.runCommand("cluster", "status"), "Feature level: 3") })
	return c
}

func (c *loadedCluster) runCommand(arguments ...string) string {
	output, _, err := c.RunCommand(c.t.Context(), nil, arguments...)
	require.NoError(c.t, err)
	return string(output)
}

// waitForVoters waits until each partition has voterCount working voters, and then for a whole scan and further writes.
func (c *loadedCluster) waitForVoters(voterCount int) {
	testcluster.WaitUntil(c.t, "each partition has its voters", func() bool {
		status, err := c.Admin.GetStatus(c.t.Context())
		require.NoError(c.t, err)
		return status.ReplicaCount == voterCount && !status.SystemPartition.IsUnderReplicated &&
			status.UnderReplicatedPartitionCount+status.OverReplicatedPartitionCount+status.MovingPartitionCount == 0
	})
	c.waitForProgress()
}

func (c *loadedCluster) waitForProgress() {
	scanCount := c.scanCount.Load()
	c.records.WaitForMoves(c.t)
	testcluster.WaitUntil(c.t, "a scan has finished", func() bool { return c.scanCount.Load() > scanCount+1 })
}

// finish requires every acknowledged write, and equal replicas.
func (c *loadedCluster) finish() {
	c.stopScans()
	c.records.Stop()
	var keys []string
	for record, err := range c.Client.Scan(c.t.Context(), client.ScanOptions{}) {
		require.NoError(c.t, err)
		keys = append(keys, string(record.Key))
	}
	require.NoError(c.t, testcluster.CheckMovingRecords(keys, c.records.CountMoves()))
	c.runCommand("cluster", "check")
}

func TestTwoNodesAreLostUnderLoadWithoutAFailedCallOrAnOperator(t *testing.T) {
	c := startLoadedCluster(t, 7)
	c.runCommand("cluster", "set", "replicas", "5")
	c.runCommand("cluster", "set", "dead-after", "1s")
	c.waitForVoters(5)
	status, err := c.Admin.GetStatus(t.Context())
	require.NoError(t, err)
	// The controller's node closes its connections. The other one becomes silent, like a machine without power.
	nodes, killedID := c.MapNodes(t), status.SystemPartition.Leader
	otherIDs := slices.DeleteFunc(status.SystemPartition.Replicas, func(nodeID uint64) bool { return nodeID == killedID })
	silentID := otherIDs[rand.IntN(len(otherIDs))]
	t.Logf("killing node %d, and pausing node %d", killedID, silentID)
	require.NoError(t, nodes[silentID].Pause())
	require.NoError(t, nodes[killedID].Kill())
	c.waitForProgress()
	c.waitForVoters(5)
	c.finish()
}

func TestScansStayExactFromThreeReplicasToFiveAndBack(t *testing.T) {
	c := startLoadedCluster(t, 6, "a", "b", "c")
	c.runCommand("cluster", "set", "replicas", "5")
	c.waitForVoters(5)
	require.Contains(t, c.runCommand("cluster", "status"), "Replicas of each partition: 5")
	c.runCommand("cluster", "check")
	c.runCommand("cluster", "set", "replicas", "3")
	c.waitForVoters(3)
	c.finish()
}

package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

// damageValue flips a bit of value in the block files of node, which may be running.
func damageValue(t *testing.T, node *localcluster.Node, value []byte) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "v1/store/blocks/*.blocks"))
	require.NoError(t, err)
	damagedCount := 0
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(data, value); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
			require.NoError(t, errors.Join(err, file.Close()))
			damagedCount++
		}
	}
	require.Positive(t, damagedCount)
}

// checkRepair returns an error unless the replicas are readable and equal, and the status has no fault.
func checkRepair(t *testing.T, cluster *testcluster.Cluster) error {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	report, checkErr := cluster.Admin.CheckCluster(ctx, nil)
	status, statusErr := cluster.Admin.GetStatus(t.Context())
	if err := errors.Join(checkErr, statusErr); err != nil {
		return err
	}
	require.Empty(t, report.Differences)
	if len(report.Incomplete) > 0 || testcluster.HasFault(status) {
		return fmt.Errorf("%d partitions are not compared, and the problems are %v", len(report.Incomplete), status.Problems)
	}
	return nil
}

func TestDamagedReplicasOfBothBuildsRepairEachOther(t *testing.T) {
	t.Parallel()
	for name, blockIndexes := range map[string][]int{
		"upgraded replica has the earlier damage": {1, 3},
		"upgraded replica has the later damage":   {3, 1},
		"every replica is damaged":                {3, 1, 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkRepairDuringUpgrade(t, blockIndexes)
		})
	}
}

// checkRepairDuringUpgrade upgrades the first node, and damages one block on a node for each of blockIndexes. A third node without damage loses its disk.
func checkRepairDuringUpgrade(t *testing.T, blockIndexes []int) {
	const repairTimeout = 90 * time.Second
	last, current := getBuilds(t)
	cluster := testcluster.Start(t, localcluster.Config{Binary: last.binary, NodeCount: 3, PartitionCount: 1})
	keys, values := testcluster.MakeKeys("key", 8), testcluster.MakeTraceableValues(8, 100<<10)
	var run client.Run // It becomes a block file at once, with one block for each record.
	for index, key := range keys {
		run.Add([]byte(key), values[index])
	}
	_, err := cluster.Client.PutRun(t.Context(), &run, position.All())
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the replicas are equal", func() bool { return checkRepair(t, cluster) == nil })

	nodes := cluster.Nodes()
	require.NoError(t, nodes[0].Terminate())
	startNode(t, nodes[0], current)
	testcluster.WaitUntil(t, "the upgraded node has caught up", func() bool { return checkRepair(t, cluster) == nil })
	losesDisk := len(blockIndexes) < len(nodes)
	if losesDisk {
		killNodes(t, nodes[2])
		require.NoError(t, os.RemoveAll(nodes[2].DataDirectory))
	}
	for index, blockIndex := range blockIndexes {
		damageValue(t, nodes[index], values[blockIndex])
	}
	if losesDisk {
		require.NoError(t, nodes[2].Start(t.Context()))
	}
	require.Error(t, checkRepair(t, cluster))
	// A comparison reads the damage, which stops the replicas that still have any. So it waits until all are in service.
	startTime := time.Now()
	for {
		status, err := cluster.Admin.GetStatus(t.Context())
		if err == nil && status.UnavailablePartitionCount+status.UnderReplicatedPartitionCount == 0 && checkRepair(t, cluster) == nil {
			break
		}
		require.Less(t, time.Since(startTime), repairTimeout, "the replicas are not repaired: %v, %+v", err, status)
		time.Sleep(time.Second)
	}
	t.Logf("repaired after %v", time.Since(startTime))
	for index, key := range keys {
		record, err := cluster.Client.Get(t.Context(), []byte(key))
		require.NoError(t, err)
		require.Equal(t, values[index], record.Value)
	}
}

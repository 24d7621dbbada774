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
	"github.com/telwick/telwick/test/knownissue"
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

// The release serves no patch, and this build sends no snapshot up to a damaged block.
func TestDamagedReplicasOfBothBuildsRepairEachOther(t *testing.T) {
	t.Parallel()
	// Without the upgrade, the repair takes about 85 s.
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
	killNodes(t, nodes[2])
	require.NoError(t, os.RemoveAll(nodes[2].DataDirectory))
	damageValue(t, nodes[0], values[3])
	damageValue(t, nodes[1], values[1])
	require.NoError(t, nodes[2].Start(t.Context()))
	require.Error(t, checkRepair(t, cluster))
	time.Sleep(repairTimeout)
	knownissue.ExpectFailure(t, checkRepair(t, cluster))

	upgradeAtOnce(t, cluster, current)
	testcluster.WaitUntil(t, "the upgraded nodes repair each other", func() bool { return checkRepair(t, cluster) == nil })
	for index, key := range keys {
		record, err := cluster.Client.Get(t.Context(), []byte(key))
		require.NoError(t, err)
		require.Equal(t, values[index], record.Value)
	}
}

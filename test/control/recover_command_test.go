package control

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
)

func TestRecoverCommandRefusesEachRiskThatItWasNotGiven(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 7, PartitionCount: 1}, 20)
	require.JSONEq(t, `{"absent_node_ids": [], "intervals": []}`, c.run("cluster recover --dry-run --json"))
	c.requireFailure(1, "every partition serves", "cluster recover --yes")

	partition := c.getStatus().Partitions[0]
	c.kill(partition.Replicas...)
	expected, err := json.Marshal([]map[string]any{{"start": partition.Start, "end": partition.End, "quorum": "none"}})
	require.NoError(t, err)
	preview := runJSON[struct {
		AbsentNodeIDs []uint64        `json:"absent_node_ids"`
		Intervals     json.RawMessage `json:"intervals"`
	}](c, "cluster recover --dry-run")
	require.Equal(t, partition.Replicas, preview.AbsentNodeIDs)
	require.JSONEq(t, string(expected), string(preview.Intervals))
	c.requireFailure(2, "confirm it with --yes", "cluster recover --abandon-intervals")
	c.requireFailure(1, "from "+partition.Start.Token(), "cluster recover --yes")

	fourthID := slices.DeleteFunc([]uint64{1, 2, 3, 4}, func(nodeID uint64) bool { return slices.Contains(partition.Replicas, nodeID) })[0]
	c.kill(fourthID)
	c.requireFailure(2, "--new-cluster-id", "cluster recover --yes --abandon-intervals")
	require.Empty(t, c.getStatus().Recoveries)

	output := c.run("cluster recover --yes --abandon-intervals --new-cluster-id")
	status := runJSON[admin.Status](c, "cluster status")
	require.Contains(t, output, "--cluster-name "+status.ClusterID)
	require.Equal(t, status.ClusterID, status.ClusterName)
	require.Equal(t, "none", status.Recoveries[len(status.Recoveries)-1].Quorum)
	c.requireFailure(3, "abandoned", "get any-key --timeout 2s")
}

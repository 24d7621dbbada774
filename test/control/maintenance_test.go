package control

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
)

func TestMaintenanceCommands(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 6, Zones: []string{"a", "b", "c"}}, 100)
	c.requireFailure(2, `"duration" not set`, "cluster maintenance start --zone a")
	assert.Contains(t, c.run("cluster maintenance start --zone a --duration 1h"), "zone a is in maintenance until 20")
	assert.Contains(t, c.run("cluster status"), "Maintenance: zone a until 20")
	assert.Zero(t, c.getStatus().Nodes[0].LeaderCount)
	c.requireFailure(2, "only one zone can be", "cluster maintenance start --zone b --duration 1h")

	assert.Equal(t, "node 1 can be stopped\n", c.run("node ok-to-stop --zone a"))
	c.requireFailure(1, "without nodes 1, 2", "node ok-to-stop --zone a 2")
	c.requireFailure(2, `no node has the zone "d"`, "node ok-to-stop --zone d")

	assert.Equal(t, "no zone is in maintenance\n", c.run("cluster maintenance stop"))
	require.Nil(t, c.getStatus().Maintenance)
	c.requireKeys()
}

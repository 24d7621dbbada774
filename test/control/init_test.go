package control

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/testcluster"
)

func TestOneOfSeveralConcurrentInitsSucceeds(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, SkipInit: true}, 0)
	endpoints := c.Endpoints()
	c.requireFailure(3, "telwick cluster init", "cluster status --timeout 2s")
	c.requireFailure(2, "needs at least 3", "cluster init --endpoints %s,%s", endpoints[0], endpoints[1])
	c.requireFailure(2, "names 2 distinct nodes", "cluster init --endpoints %s,%[1]s,%s", endpoints[0], endpoints[1])
	c.requireFailure(2, "must be positive", "cluster init --partitions 0")
	c.requireFailure(2, "with 4 nodes it must be from 1 to", "cluster init --partitions 90000")

	var exitCodes [4]int
	var calls sync.WaitGroup
	for i, subset := range [][]string{endpoints[:3], endpoints[1:], endpoints, endpoints} {
		calls.Go(func() {
			exitCodes[i] = runCommand(t, c.Cluster.Cluster, "cluster init --timeout 1m --endpoints %s", strings.Join(subset, ",")).exitCode
		})
	}
	calls.Wait()
	assert.ElementsMatch(t, []int{0, 1, 1, 1}, exitCodes)
	before := c.waitUntilHealthy(4)

	c.requireFailure(1, "already initialized", "cluster init")
	c.requireFailure(1, "already initialized", "cluster init --endpoints %s", endpoints[3])
	assert.Equal(t, before.ClusterID, c.getStatus().ClusterID)
}

// reserveNodes runs the first phase of `cluster init`, and returns the second.
func reserveNodes(c *cluster) (found func() error) {
	pool, ctx := wire.NewPool(&wire.Dialer{}), c.t.Context()
	c.t.Cleanup(pool.Close)
	bootstrapConfig := &pb.BootstrapConfig{ClusterId: "interrupted", PartitionCount: 5}
	for i, endpoint := range c.Endpoints() {
		target := wire.Target{Address: endpoint}
		var description *pb.NodeDescription
		testcluster.WaitUntil(c.t, "the node answers", func() bool {
			description, _ = wire.MethodDescribe.Call(ctx, pool, target, &pb.Empty{})
			return description != nil
		})
		description.Node.Id = uint64(i + 1)
		bootstrapConfig.Nodes = append(bootstrapConfig.Nodes, description.Node)
		reservation := &pb.Reservation{ClusterId: bootstrapConfig.ClusterId, CoordinatorAddress: c.Endpoints()[0],
			IsCoordinator: i == 0, StoreId: description.Node.StoreId}
		_, err := wire.MethodReserve.Call(ctx, pool, target, reservation)
		require.NoError(c.t, err)
	}
	return func() error {
		_, err := wire.MethodBootstrap.Call(ctx, pool, wire.Target{Address: c.Endpoints()[0]}, bootstrapConfig)
		return err
	}
}

func TestInitInterruptedBeforeItsCommitCanBeRepeated(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, SkipInit: true}, 0)
	found := reserveNodes(c)
	c.kill(1)
	c.start(1)
	require.Error(t, found(), "a restart of the coordinator ends its reservation")
	c.run("cluster init --partitions 2")
	require.Error(t, found())
	assert.Equal(t, 2, c.getStatus().PartitionCount)
}

func TestInitInterruptedAfterItsCommitCompletesByItself(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, SkipInit: true}, 0)
	found := reserveNodes(c)
	c.kill(3)
	require.NoError(t, found())
	c.kill(1)
	c.start(3, 1)
	status := c.waitUntilHealthy(3)
	assert.Equal(t, "interrupted", status.ClusterID)
	assert.Equal(t, []string{admin.StateUp, admin.StateUp, admin.StateUp}, listStates(status))
}

func TestInitSpreadsReplicasOverNodesAndZones(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 6, Zones: []string{"a", "b", "c"}, SkipInit: true}, 0)
	c.requireFailure(2, "admits 2048 replicas, so with 6 nodes the limit is 4096", "cluster init --partitions 4097")
	c.run("cluster init")
	status := runJSON[admin.Status](c, "cluster status")
	assert.True(t, isHealthy(&status))
	assert.Equal(t, 6*admin.DefaultPartitionsPerNode, status.PartitionCount)
	assert.Len(t, status.SystemPartition.Replicas, 5)
	for _, node := range status.Nodes {
		assert.Equal(t, 3*admin.DefaultPartitionsPerNode, node.ReplicaCount)
		assert.Equal(t, c.getNode(node.ID).HTTPAddress, node.HTTPAddress)
	}
	assert.Equal(t, 3, countZones(c.getStatus()))
	c.waitForStatus("leaders are spread evenly", func(status *admin.Status) bool {
		return computeDeviation(status, func(node admin.NodeStatus) float64 { return float64(node.LeaderCount) }) < 0.2
	})
}

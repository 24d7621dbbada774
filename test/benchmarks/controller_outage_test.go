package benchmarks

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
)

var outageNodeCount = flag.Int("outage-nodes", 30, "nodes of BenchmarkControllerOutage, in three zones, with six partitions each")

// BenchmarkControllerOutage suspends the system partition's majority, and later two zones, until their leases have ended.
// It prints the CPU of the nodes that keep running. No put with a timeout of 5 s may fail, except while one zone is alone.
func BenchmarkControllerOutage(b *testing.B) {
	const putRate, outageDuration = 10, 30 * time.Second
	cluster, clientConfig := startClusterWithTLS(b, localcluster.Config{
		NodeCount: *outageNodeCount, PartitionCount: 6 * *outageNodeCount, Zones: []string{"a", "b", "c"}, ExtraArguments: []string{"--memory", "1GiB"},
		WrapCommand: func(int) []string { return []string{"env", "GOMAXPROCS=1"} },
	})
	operator := admin.New(admin.Config{Endpoints: cluster.Endpoints(), TLS: clientConfig.TLS, Timeout: time.Minute})
	defer operator.Close()
	time.Sleep(10 * time.Second)
	status, err := operator.GetStatus(b.Context())
	require.NoError(b, err)
	var systemVoters, firstZone, otherZones []*localcluster.Node
	for _, record := range status.Nodes {
		switch node := cluster.Nodes()[slices.Index(cluster.Endpoints(), record.Address)]; {
		case slices.Contains(status.SystemPartition.Replicas, record.ID):
			systemVoters = append(systemVoters, node)
		case record.Zone == "a":
			firstZone = append(firstZone, node)
		default:
			otherZones = append(otherZones, node)
		}
	}
	clientConfig.Timeout = 5 * time.Second
	store, err := client.New(clientConfig)
	require.NoError(b, err)
	defer store.Close()
	measure := func(name string, duration time.Duration) (errs []error) {
		cores := measureCores(firstZone, func() {
			latencies, putErrs := putFromRandomClients(b, []*client.Client{store}, putRate, duration)
			fmt.Printf("%s: %d of %d puts failed, slowest %.0f ms", name, len(putErrs), latencies.Count(), latencies.GetPercentile(100))
			errs = putErrs
		})
		fmt.Printf("; %.1f%% of a core a node\n", 100*cores)
		return errs[:min(len(errs), 2)]
	}
	suspendDuring := func(nodes []*localcluster.Node, run func()) {
		for _, node := range nodes {
			require.NoError(b, node.Pause())
		}
		run()
		for _, node := range nodes {
			require.NoError(b, node.Resume())
		}
	}
	assert.Empty(b, measure("idle", 10*time.Second))
	// The partitions with two voters among the suspended nodes lose their quorum too.
	suspendDuring(systemVoters[:len(systemVoters)/2+1], func() { measure("no controller", outageDuration) })
	assert.Empty(b, measure("the controller is back", 10*time.Second))
	suspendDuring(slices.Concat(systemVoters, otherZones), func() {
		fmt.Printf("one zone alone: %.1f%% of a core a node\n", 100*measureCores(firstZone, func() { time.Sleep(outageDuration) }))
	})
	assert.Empty(b, measure("all are back", 20*time.Second))
}

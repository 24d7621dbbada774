package controlplane

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/testcluster"
)

var (
	nodeCount      = flag.Int("nodes", 50, "number of server processes")
	partitionCount = flag.Int("partitions", 1000, "number of partitions")
	coreCount      = flag.Int("cores", 1, "GOMAXPROCS of each server")
	gcPercent      = flag.Int("gc-percent", 0, "GOGC of the servers outside the system partition, which saves memory; 0 keeps the default")
	settleDuration = flag.Duration("settle", 5*time.Second, "time without a change of leader before the first measurement")
	idleDuration   = flag.Duration("idle", 20*time.Second, "duration of the measurement at idle")
	basePort       = flag.Int("base-port", 0, "first port; 0 selects free ports")
	addedCount     = flag.Int("add-nodes", 25, "number of nodes to add after the measurement at idle")
	maxMoveTime    = flag.Duration("max-move-time", 10*time.Minute, "time after which the measurement of a rebalance or a repair ends unfinished")
	zoneDowntime   = flag.Duration("zone-downtime", 15*time.Second, "time for which a zone is down before its restart; 0 skips the restarts")
	cutCount       = flag.Int("cuts", 10, "number of cuts to make after the measurement at idle")
	suspendsNode   = flag.Bool("suspend-node", false, "repeat the cuts while one node is suspended")
	losesZone      = flag.Bool("lose-zone", true, "finish by killing one zone of three, and waiting for the repair")
)

const sampleCount = 10

// zones are assigned to the nodes in rotation.
var zones = []string{"a", "b", "c"}

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

type cluster struct {
	*testcluster.Cluster
	b *testing.B
}

// BenchmarkControlPlane runs once, and prints each figure as soon as it has it.
func BenchmarkControlPlane(b *testing.B) {
	start := time.Now()
	c := &cluster{b: b, Cluster: testcluster.Start(b, localcluster.Config{
		NodeCount: *nodeCount, PartitionCount: *partitionCount, Zones: zones, BasePort: *basePort,
		ExtraArguments: []string{"--memory", "1GiB"},
		WrapCommand:    wrapCommand,
	})}
	c.report("start-and-init-s", time.Since(start).Seconds())
	require.NoError(b, c.Admin.SetSetting(b.Context(), "balancer", "on"))
	c.waitUntilSettled(func() *admin.Status {
		time.Sleep(*settleDuration)
		return c.getStatus()
	})

	c.measureIdle()
	if *cutCount > 0 {
		c.measureCuts("cut")
	}
	if *cutCount > 0 && *suspendsNode {
		c.measureCutsBesideSuspendedNode()
	}
	c.reportDurations("client-start", c.measureClientStart)
	c.reportDurations("status", func(int) { c.getStatus() })
	c.measurePropagation()
	if *zoneDowntime > 0 {
		c.measureZoneRestart("restart", false)
		c.measureZoneRestart("reboot", true)
	}
	if *addedCount > 0 {
		c.measureGrowth()
	}
	if *losesZone {
		c.measureZoneLoss()
	}
	b.ReportMetric(0, "ns/op")
}

// wrapCommand favors the first nodes, which hold the system partition and are the --join list. An
// equal share of this machine would give them a hundredth of the core that each has in production.
func wrapCommand(index int) []string {
	const favoredCount = 5
	command := []string{"env", fmt.Sprint("GOMAXPROCS=", *coreCount)}
	if index < favoredCount {
		return command
	}
	if *gcPercent > 0 {
		command = append(command, fmt.Sprint("GOGC=", *gcPercent))
	}
	return append(command, "nice", "-n", "19")
}

func (c *cluster) report(unit string, value float64) {
	fmt.Fprintf(os.Stderr, "%10.2f %s\n", value, unit)
	c.b.ReportMetric(value, unit)
}

func (c *cluster) reportDistribution(name, unit string, values []float64) {
	slices.Sort(values)
	c.report(name+"-median-"+unit, values[len(values)/2])
	c.report(name+"-max-"+unit, values[len(values)-1])
}

func (c *cluster) reportDurations(name string, run func(index int)) {
	var durations []float64
	for index := range sampleCount {
		start := time.Now()
		run(index)
		durations = append(durations, time.Since(start).Seconds()*1000)
	}
	c.reportDistribution(name, "ms", durations)
}

func (c *cluster) getStatus() *admin.Status {
	status, err := c.Admin.GetStatus(c.b.Context())
	require.NoError(c.b, err)
	return status
}

// waitUntilSettled returns when no leader or epoch has changed during one call of getLaterStatus,
// and at most 1% of the nodes have a problem. Those get their leaderships only once it has ended.
func (c *cluster) waitUntilSettled(getLaterStatus func() *admin.Status) {
	for previous := c.getStatus().Partitions; ; {
		status := getLaterStatus()
		isUnchanged := slices.EqualFunc(previous, status.Partitions, func(a, b admin.Partition) bool { return a.Leader == b.Leader && a.Epoch == b.Epoch })
		if isUnchanged && len(status.Problems) <= len(status.Nodes)/100 {
			return
		}
		previous = status.Partitions
	}
}

func (c *cluster) readStat(node *localcluster.Node) procfs.ProcStat {
	process, err := procfs.NewProc(node.PID())
	require.NoError(c.b, err)
	stat, err := process.Stat()
	require.NoError(c.b, err)
	return stat
}

// measureCPU returns the percentage of a core that each of nodes uses while run runs.
func (c *cluster) measureCPU(nodes []*localcluster.Node, run func()) []float64 {
	percentages, start := make([]float64, len(nodes)), time.Now()
	for i, node := range nodes {
		percentages[i] = c.readStat(node).CPUTime()
	}
	run()
	duration := time.Since(start)
	for i, node := range nodes {
		percentages[i] = 100 * (c.readStat(node).CPUTime() - percentages[i]) / duration.Seconds()
	}
	return percentages
}

func (c *cluster) measureIdle() {
	controllerIndex := int(c.getStatus().SystemPartition.Leader - 1)
	percentages := c.measureCPU(c.Nodes(), func() { time.Sleep(*idleDuration) })
	var sizes []float64
	for _, node := range c.Nodes() {
		sizes = append(sizes, float64(c.readStat(node).ResidentMemory())/(1<<20))
	}
	c.report("idle-controller-%core", percentages[controllerIndex])
	c.reportDistribution("idle-node", "%core", slices.Delete(percentages, controllerIndex, controllerIndex+1))
	c.reportDistribution("rss", "MiB", sizes)
	status := c.getStatus()
	assert.Equal(c.b, uint64(controllerIndex+1), status.SystemPartition.Leader, "the controller moved during the measurement")
	assert.Zero(c.b, status.UnavailablePartitionCount+status.UnderReplicatedPartitionCount)
}

// measureClientStart creates a client that knows one endpoint, and completes one read.
func (c *cluster) measureClientStart(index int) {
	created, err := client.New(client.Config{Endpoints: []string{c.Endpoints()[index%*nodeCount]}})
	require.NoError(c.b, err)
	defer created.Close()
	_, err = created.Get(c.b.Context(), fmt.Append(nil, index))
	require.ErrorIs(c.b, err, client.ErrNotFound)
}

// measurePropagation times from the request of a split until the last node has the new descriptor.
func (c *cluster) measurePropagation() {
	pool := wire.NewPool(&wire.Dialer{})
	defer pool.Close()
	ctx, cancel := context.WithTimeout(c.b.Context(), testcluster.Timeout)
	defer cancel()
	partitions := c.getStatus().Partitions
	var durations []float64
	for index := range sampleCount {
		partition := partitions[index*len(partitions)/sampleCount]
		statusCalls, errs := rpc.CallEach(c.Endpoints(), func(address string) (*pb.StatusReport, error) {
			return wire.MethodGetStatus.Call(ctx, pool, wire.Target{Address: address}, &pb.Empty{})
		})
		require.NoError(c.b, cmp.Or(errs...))
		start, done := time.Now(), make(chan error, len(statusCalls))
		for _, statusCollection := range statusCalls {
			go func() { done <- waitForSplit(ctx, pool, statusCollection, partition) }()
		}
		_, err := c.Admin.SplitPartition(ctx, partition.ID)
		require.NoError(c.b, err)
		for range statusCalls {
			require.NoError(c.b, <-done)
		}
		durations = append(durations, time.Since(start).Seconds()*1000)
	}
	c.reportDistribution("propagation", "ms", durations)
}

// waitForSplit returns when the directory of the queried node has a smaller interval for partition.
func waitForSplit(ctx context.Context, pool *wire.Pool, statusCollection *pb.StatusReport, partition admin.Partition) error {
	for version := statusCollection.DirectoryVersion; ; {
		update, err := wire.MethodWatch.Call(ctx, pool, wire.Target{Address: statusCollection.Node.Address}, &pb.DirectoryRequest{KnownVersion: version})
		if err != nil {
			return err
		}
		for _, route := range update.Routes {
			if route.Partition.PartitionId == partition.ID && route.Partition.Interval().End != partition.End {
				return nil
			}
		}
		version = max(version, update.Version)
	}
}

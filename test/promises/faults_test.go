package promises

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/testcluster"
)

// injector applies one entry of faults at a time, on the test's goroutine. It stays within the
// documented limit of one old, empty or damaged disk until the cluster has repaired it.
type injector struct {
	t        *testing.T
	cluster  *testcluster.Cluster
	workload *workload
	// maxFaultDuration bounds how long a node stays stopped or paused.
	maxFaultDuration time.Duration
	// images holds copies of each node's data directory, some of them of earlier identities.
	images map[*localcluster.Node][]string
	// corruptedNode may have damage that nothing has read yet, so no other node may lose a disk.
	corruptedNode *localcluster.Node
	// rebootedNodes holds the nodes that have rebooted during the current fault.
	rebootedNodes map[*localcluster.Node]bool
}

type fault struct {
	name string
	// inject gets the nodes in random order, and leaves all of them running.
	inject func(i *injector, nodes []*localcluster.Node)
}

var faults = []fault{
	{"kill", func(i *injector, nodes []*localcluster.Node) { i.restartNodes(nodes[0]) }},
	{"pause", (*injector).pauseNode},
	{"kill all", func(i *injector, nodes []*localcluster.Node) { i.restartNodes(nodes...) }},
	{"terminate", (*injector).terminateNode},
	{"old disk without its witness", (*injector).restoreOldDiskWithoutWitness},
	{"empty disk", (*injector).emptyDisk},
	{"corrupt disk", (*injector).corruptDisk},
	{"old disk", (*injector).restoreOldDisk},
	{"kill two", func(i *injector, nodes []*localcluster.Node) { i.restartNodes(nodes[:2]...) }},
	{"wrong directory", (*injector).useWrongDirectory},
	{"clone", (*injector).runClone},
	{"false declare-lost", (*injector).declareFalseLoss},
	{"restart all but one", (*injector).restartAllButOne},
	{"restarts beside a dead node", (*injector).restartBesideDeadNode},
}

// slowFaults occur only with -duration.
var slowFaults = []fault{
	{"reboot of all but one, and a recovery", (*injector).rebootAllButOneAndRecover},
	{"interrupted move", (*injector).interruptMove},
	{"old disk from an outage", (*injector).restoreDiskFromOutage},
	{"old disks in turn", (*injector).restoreDisksInTurn},
	{"two overlapping outages", (*injector).overlapTwoOutages},
	{"overlapping outages with an old disk", (*injector).overlapRandomOutages},
}

func (i *injector) injectFault(f fault) {
	nodes := i.cluster.Nodes()
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	i.rebootedNodes = map[*localcluster.Node]bool{}
	identityLossCount := i.countIdentityLosses()
	f.inject(i, nodes)
	i.endWaitAfterIdentityLoss(identityLossCount)
	i.waitUntilHealthy()
	i.workload.uptimeLossTime.CompareAndSwap(faultInProgress, int64(i.workload.readClock()))
}

func (i *injector) waitDuringFault() { time.Sleep(rand.N(i.maxFaultDuration)) }

func (i *injector) killNode(node *localcluster.Node) { require.NoError(i.t, node.Kill()) }
func (i *injector) startNode(node *localcluster.Node) {
	require.NoError(i.t, node.Start(i.t.Context()))
}

// stopNode sends SIGKILL or SIGTERM.
func (i *injector) stopNode(node *localcluster.Node) {
	require.NoError(i.t, pickRandom(node.Kill, node.Terminate)())
}

// rebootAtRandom may remove the boot marker of a stopped node.
func (i *injector) rebootAtRandom(node *localcluster.Node) {
	if rand.N(2) == 0 {
		i.t.Logf("%s: reboot of %s", i.workload.readClock(), node.Address)
		require.NoError(i.t, os.RemoveAll(node.GetRuntimeDirectory()))
		i.workload.addCount("reboots", 1)
		i.workload.uptimeLossTime.Store(faultInProgress)
		i.rebootedNodes[node] = true
	}
}

func (i *injector) restartNodes(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		i.killNode(node)
	}
	i.saveImage(nodes[0])
	i.waitDuringFault()
	for _, node := range nodes {
		i.rebootAtRandom(node)
		i.startNode(node)
	}
}

func (i *injector) pauseNode(nodes []*localcluster.Node) {
	const suspicionTimeout = 1500 * time.Millisecond
	require.NoError(i.t, nodes[0].Pause())
	time.Sleep(suspicionTimeout)
	i.waitDuringFault()
	require.NoError(i.t, nodes[0].Resume())
}

func (i *injector) terminateNode(nodes []*localcluster.Node) {
	require.NoError(i.t, nodes[0].Terminate())
	i.saveImage(nodes[0])
	i.startNode(nodes[0])
}

// waitUntilHealthy follows docs/operations.md: every node is ready, and no partition is under-replicated.
func (i *injector) waitUntilHealthy() {
	var status *admin.Status
	defer func() {
		if i.t.Failed() {
			i.t.Logf("last status: %+v", status)
		}
	}()
	testcluster.WaitUntil(i.t, "the cluster is healthy", func() bool {
		for _, node := range i.cluster.Nodes() {
			testcluster.WaitUntilReady(i.t, node)
		}
		var err error
		status, err = i.cluster.Admin.GetStatus(i.t.Context())
		return err == nil && status.UnderReplicatedPartitionCount+status.UnavailablePartitionCount == 0 &&
			status.SystemPartition.IsAvailable && !status.SystemPartition.IsUnderReplicated
	})
}

// changePartitions splits partitions and moves replicas and leaders until ctx ends. Any of these
// calls may fail during a fault.
func changePartitions(ctx context.Context, administrator *admin.Client, h *history) {
	const maxPartitionCount = 48
	for ; ctx.Err() == nil; sleepFor(ctx, 100*time.Millisecond) {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		if status, err := administrator.GetStatus(callContext); err == nil && len(status.Partitions) > 0 {
			partition, change := pickRandom(status.Partitions...), pickRandom("splits", "moves", "moves", "leader transfers")
			targets := slices.DeleteFunc(status.Nodes, func(node admin.NodeStatus) bool {
				return node.State != admin.StateUp || slices.Contains(partition.Replicas, node.ID)
			})
			switch {
			case change == "splits" && status.PartitionCount < maxPartitionCount:
				_, err = administrator.SplitPartition(callContext, partition.ID)
			case change == "moves" && len(targets) > 0:
				_, err = administrator.MovePartition(callContext, partition.ID, pickRandom(partition.Replicas...), pickRandom(targets...).ID)
			default:
				change, err = "leader transfers", administrator.TransferLeader(callContext, partition.ID, pickRandom(partition.Replicas...))
			}
			if err == nil {
				h.addCount(change, 1)
			}
		}
		cancel()
	}
}

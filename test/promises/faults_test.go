package promises

import (
	"context"
	"io/fs"
	"math/rand/v2"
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

// injector applies one fault at a time, on the test's goroutine. It stays within the documented
// limit of one old, empty or damaged disk until the cluster has repaired it.
type injector struct {
	t       *testing.T
	cluster *testcluster.Cluster
	// maxFaultDuration bounds how long a node stays stopped or paused.
	maxFaultDuration time.Duration
	// images holds copies of each node's data directory, some of them of earlier identities.
	images map[*localcluster.Node][]string
	// corruptedNode may have damage that nothing has read yet, so no other node may lose a disk.
	corruptedNode *localcluster.Node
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
}

func (i *injector) injectFault(f fault) {
	nodes := i.cluster.Nodes()
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	f.inject(i, nodes)
	i.waitUntilHealthy()
}

func (i *injector) waitDuringFault() { time.Sleep(rand.N(i.maxFaultDuration)) }

func (i *injector) killNode(node *localcluster.Node) { require.NoError(i.t, node.Kill()) }
func (i *injector) startNode(node *localcluster.Node) {
	require.NoError(i.t, node.Start(i.t.Context()))
}

func (i *injector) restartNodes(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		i.killNode(node)
	}
	i.saveImage(nodes[0])
	i.waitDuringFault()
	for _, node := range nodes {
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

// saveImage copies the data directory of a stopped node. It keeps the first image and the last.
func (i *injector) saveImage(node *localcluster.Node) {
	if images := i.images[node]; len(images) == 2 {
		require.NoError(i.t, os.RemoveAll(images[1]))
		i.images[node] = images[:1]
	}
	image := i.t.TempDir()
	require.NoError(i.t, os.CopyFS(image, os.DirFS(node.DataDirectory)))
	i.images[node] = append(i.images[node], image)
}

// chooseLosingNode moves the node that may lose its disk to the front of nodes, and returns it.
func (i *injector) chooseLosingNode(nodes []*localcluster.Node) *localcluster.Node {
	index := max(slices.Index(nodes, i.corruptedNode), 0)
	nodes[0], nodes[index] = nodes[index], nodes[0]
	return nodes[0]
}

func (i *injector) ensureImage(node *localcluster.Node) {
	if len(i.images[node]) == 0 {
		i.restartNodes(node)
		i.waitUntilHealthy()
	}
}

func (i *injector) restoreImage(node *localcluster.Node) {
	i.killNode(node)
	require.NoError(i.t, os.RemoveAll(node.DataDirectory))
	require.NoError(i.t, os.CopyFS(node.DataDirectory, os.DirFS(pickRandom(i.images[node]...))))
}

func (i *injector) restoreOldDisk(nodes []*localcluster.Node) {
	node := i.chooseLosingNode(nodes)
	i.ensureImage(node)
	i.restoreImage(node)
	i.startNode(node)
}

// restoreOldDiskWithoutWitness lets two nodes acknowledge writes that a third misses. One of the two
// then forgets them, and runs beside the third while the other is paused.
func (i *injector) restoreOldDiskWithoutWitness(nodes []*localcluster.Node) {
	restored := i.chooseLosingNode(nodes)
	witness, lagging := nodes[1], nodes[2]
	i.ensureImage(restored)
	i.killNode(lagging)
	time.Sleep(time.Second)
	require.NoError(i.t, witness.Pause())
	i.restoreImage(restored)
	i.startNode(restored)
	i.startNode(lagging)
	time.Sleep(time.Second)
	i.waitDuringFault()
	require.NoError(i.t, witness.Resume())
}

func (i *injector) emptyDisk(nodes []*localcluster.Node) {
	node := i.chooseLosingNode(nodes)
	i.killNode(node)
	require.NoError(i.t, os.RemoveAll(node.DataDirectory))
	i.startNode(node)
}

// corruptDisk flips one bit in each of some files of a node that runs or is stopped.
func (i *injector) corruptDisk(nodes []*localcluster.Node) {
	node := i.chooseLosingNode(nodes)
	i.corruptedNode = node
	if rand.N(2) == 0 {
		i.killNode(node)
		defer i.startNode(node)
	}
	suffix := pickRandom(".blocks", ".blocks", ".sst", "")
	// A running node removes files meanwhile, so errors only skip a file.
	_ = filepath.WalkDir(filepath.Join(node.DataDirectory, "v1"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && (filepath.Ext(path) == suffix || rand.N(8) == 0 && suffix == "") {
			_ = flipRandomBit(path)
		}
		return nil
	})
	i.waitDuringFault()
}

func flipRandomBit(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	offset, data := rand.N(info.Size()), []byte{0}
	if _, err = file.ReadAt(data, offset); err == nil {
		_, err = file.WriteAt([]byte{data[0] ^ 1<<rand.N(8)}, offset)
	}
	return err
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

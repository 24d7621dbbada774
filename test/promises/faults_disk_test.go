package promises

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
)

// saveImage copies the data directory of a stopped node. It keeps the first image and the last.
func (i *injector) saveImage(node *localcluster.Node) string {
	if images := i.images[node]; len(images) == 2 {
		require.NoError(i.t, os.RemoveAll(images[1]))
		i.images[node] = images[:1]
	}
	image := i.t.TempDir()
	require.NoError(i.t, os.CopyFS(image, os.DirFS(node.DataDirectory)))
	i.images[node] = append(i.images[node], image)
	return image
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

func (i *injector) restoreImage(node *localcluster.Node, image string) {
	i.killNode(node)
	require.NoError(i.t, os.RemoveAll(node.DataDirectory))
	i.workload.uptimeLossTime.Store(faultInProgress)
	require.NoError(i.t, os.CopyFS(node.DataDirectory, os.DirFS(image)))
	i.rebootAtRandom(node)
}

func (i *injector) restoreOldDisk(nodes []*localcluster.Node) {
	node := i.chooseLosingNode(nodes)
	i.ensureImage(node)
	i.restoreImage(node, pickRandom(i.images[node]...))
	i.startNode(node)
}

func (i *injector) restoreOldDiskWithoutWitness(nodes []*localcluster.Node) {
	restored := i.chooseLosingNode(nodes)
	i.ensureImage(restored)
	i.restoreBesideLaggingNode(nodes, pickRandom(i.images[restored]...))
}

// restoreBesideLaggingNode lets the first two nodes acknowledge writes that the third misses. The
// first then forgets them, and runs on image beside the third while the second is paused.
func (i *injector) restoreBesideLaggingNode(nodes []*localcluster.Node, image string) {
	restored, witness, lagging := nodes[0], nodes[1], nodes[2]
	i.killNode(lagging)
	time.Sleep(time.Second)
	require.NoError(i.t, witness.Pause())
	i.restoreImage(restored, image)
	i.startNode(restored)
	i.startNode(lagging)
	time.Sleep(time.Second)
	i.waitDuringFault()
	require.NoError(i.t, witness.Resume())
}

// restoreDiskFromOutage restores an image which records that the only current replica is down.
func (i *injector) restoreDiskFromOutage(nodes []*localcluster.Node) {
	restored := i.chooseLosingNode(nodes)
	i.killNode(nodes[1])
	time.Sleep(minOutageDuration)
	i.stopNode(restored)
	image := i.saveImage(restored)
	i.startNode(restored)
	i.startNode(nodes[1])
	i.waitUntilHealthy()
	i.restoreBesideLaggingNode(nodes, image)
}

// restoreDisksInTurn copies every disk of a stopped cluster, and later restores them one at a time.
func (i *injector) restoreDisksInTurn(nodes []*localcluster.Node) {
	if i.corruptedNode != nil {
		i.emptyDisk(nodes)
		i.waitUntilHealthy()
	}
	i.stopAll(nodes, (*localcluster.Node).Terminate)
	images := mapSlice(nodes, i.saveImage)
	for _, node := range nodes {
		i.startNode(node)
	}
	for index := len(nodes) - 1; index > 0; index-- {
		i.waitUntilHealthy()
		i.restoreImage(nodes[index], images[index])
		i.startNode(nodes[index])
	}
	i.waitUntilHealthy()
	i.restoreBesideLaggingNode(nodes, images[0])
}

func (i *injector) emptyDisk(nodes []*localcluster.Node) {
	node := i.chooseLosingNode(nodes)
	i.killNode(node)
	require.NoError(i.t, os.RemoveAll(node.DataDirectory))
	i.workload.uptimeLossTime.Store(faultInProgress)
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
	i.workload.uptimeLossTime.Store(faultInProgress)
	_ = filepath.WalkDir(filepath.Join(node.DataDirectory, "v1"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && (filepath.Ext(path) == suffix || (rand.N(8) == 0 && suffix == "")) {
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
	_, err = file.ReadAt(data, offset)
	if err == nil {
		_, err = file.WriteAt([]byte{data[0] ^ 1<<rand.N(8)}, offset)
	}
	return err
}

package recovery

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// unusableMarkers opens no marker, and removes one only if removalErr is nil.
type unusableMarkers struct {
	lineage.MarkerStore
	removalErr error
}

func (unusableMarkers) OpenMarker(uint64) (*lineage.Marker, func() error, error) {
	return nil, nil, os.ErrPermission
}

func (m unusableMarkers) RemoveMarker(storeID uint64) error {
	if m.removalErr != nil {
		return m.removalErr
	}
	return m.MarkerStore.RemoveMarker(storeID)
}

// restoreAcrossARun lets node 2 acknowledge LostKey with the result of replaceMarkers, and then restores its earlier disk.
func (c *recoveryCluster) restoreAcrossARun(replaceMarkers func(lineage.MarkerStore) lineage.MarkerStore) {
	node, markers := c.Nodes[1], &lineage.MemoryMarkers{}
	c.RestartNode(2, func(node *virtualcluster.Node) { node.Config.Markers = markers })
	c.RestartNode(3, func(node *virtualcluster.Node) { node.Config.Markers = &lineage.MemoryMarkers{} })
	time.Sleep(5 * time.Second)
	c.StopNodes(3, 2)
	oldDisk := c.CopyDisk(node)
	node.Config.Markers = replaceMarkers(markers)
	c.StartNodes(2, 3) // Without its marker, node 2 needs the answer of node 3.
	c.WaitForReadiness(node, http.StatusOK)
	c.writeWithoutNode3()
	node.Config.FS, node.Config.Markers = oldDisk, markers
	c.StartNodes(2, 3)
}

func TestMarkerThatARunCouldNotOpenVouchesForNoDisk(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.restoreAcrossARun(func(markers lineage.MarkerStore) lineage.MarkerStore { return unusableMarkers{markers, nil} })
		require.NoError(c, c.FindLostWrite())
		c.StartNodes(1)
		_, err := c.Store.Get(c.Context(), []byte(recoverytest.LostKey))
		require.NoError(c, err)
	})
}

func TestMarkerInAnotherDirectoryVouchesForNoDisk(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.restoreAcrossARun(func(lineage.MarkerStore) lineage.MarkerStore { return &lineage.MemoryMarkers{} })
		require.NoError(c, c.FindLostWrite())
	})
}

func TestRecoverySucceedsWithoutAUsableMarker(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.StopNodes(1, 2, 3)
		for _, node := range c.Nodes[1:] {
			node.Config.Markers = unusableMarkers{&lineage.MemoryMarkers{}, os.ErrPermission}
			node.Start()
		}
		require.Equal(c, []string{"present"}, recoverytest.ListQuorums(c.RecoverCluster()))
		c.WriteRecords()
	})
}

// A run without the marker passes its fence by the answer of node 3, which then has its stamp, or by an exclusion of node 3, which the old disk has too.
func TestMarkerInAnotherDirectoryVouchesForNoDiskBesideAnExclusion(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		node, markers := c.Nodes[1], &lineage.MemoryMarkers{}
		c.RestartNode(2, func(node *virtualcluster.Node) { node.Config.Markers = markers })
		c.RestartNode(3, func(node *virtualcluster.Node) { node.Config.Markers = &lineage.MemoryMarkers{} })
		c.StopNodes(3)
		time.Sleep(10 * time.Second)
		c.StopNodes(2)
		oldDisk := c.CopyDisk(node)
		node.Config.Markers = &lineage.MemoryMarkers{}
		node.Start()
		_, err := c.Store.Put(c.Context(), []byte(recoverytest.LostKey), nil)
		require.NoError(c, err)
		c.StopNodes(1, 2)
		node.Config.FS, node.Config.Markers = oldDisk, markers
		c.StartNodes(2, 3)
		require.NoError(c, c.FindLostWrite())
	})
}

package server_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/knownissue"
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

// restoreAcrossARun lets node 2 acknowledge lostKey with the result of replaceMarkers, and then restores its earlier disk.
func (c *recoveryCluster) restoreAcrossARun(replaceMarkers func(lineage.MarkerStore) lineage.MarkerStore) {
	node, markers := c.nodes[1], &lineage.MemoryMarkers{}
	c.restartNode(2, func(node *testNode) { node.config.Markers = markers })
	c.restartNode(3, func(node *testNode) { node.config.Markers = &lineage.MemoryMarkers{} })
	time.Sleep(5 * time.Second)
	c.stopNodes(3, 2)
	oldDisk := c.copyDisk(node)
	node.config.Markers, node.config.IsDiskTrusted = replaceMarkers(markers), true
	node.start()
	c.writeWithoutNode3()
	node.config.FS, node.config.Markers, node.config.IsDiskTrusted = oldDisk, markers, false
	c.startNodes(2, 3)
}

func TestMarkerThatARunCouldNotOpenVouchesForNoDisk(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.restoreAcrossARun(func(markers lineage.MarkerStore) lineage.MarkerStore { return unusableMarkers{markers, nil} })
		require.NoError(c, c.findLostWrite())
		c.startNodes(1)
		_, err := c.store.Get(c.Context(), []byte(lostKey))
		require.NoError(c, err)
	})
}

func TestMarkerInAnotherDirectoryVouchesForNoDisk(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.restoreAcrossARun(func(lineage.MarkerStore) lineage.MarkerStore { return &lineage.MemoryMarkers{} })
		knownissue.ExpectFailure(c, c.findLostWrite())
	})
}

func TestDiskIsNotTrustedBesideAMarkerThatCannotBeRemoved(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		node := c.nodes[1]
		c.restartNode(2, func(node *testNode) {
			node.config.Markers = unusableMarkers{&lineage.MemoryMarkers{}, os.ErrPermission}
		})
		c.stopNodes(2)
		node.config.IsDiskTrusted = true
		node.start()
		time.Sleep(time.Second)
		require.ErrorContains(c, node.stop(), "--trust-disk needs a boot marker")
	})
}

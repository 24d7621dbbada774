package control

import (
	"context"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/position"
)

// scanToCheckpoint returns the last checkpoint of a whole scan, as stored and loaded.
func (c *cluster) scanToCheckpoint() (checkpoint *client.Checkpoint) {
	var stored []byte
	require.NoError(c.t, c.Client.ScanParallel(c.t.Context(), client.ParallelOptions{Workers: 1}, func(_ context.Context, page *client.Page) (err error) {
		stored, err = json.Marshal(page.Checkpoint())
		return err
	}))
	require.NoError(c.t, json.Unmarshal(stored, &checkpoint))
	return checkpoint
}

func (c *cluster) requireRollbacks(checkpoint *client.Checkpoint, expected ...position.Interval) {
	c.t.Helper()
	actual, err := c.Client.FindRollbacks(c.t.Context(), checkpoint)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, actual)
}

func TestScanCheckpointShowsALaterRecovery(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 5, PartitionCount: 1}, 500)
	checkpoint := c.scanToCheckpoint()
	c.run("partition split %d", c.getStatus().Partitions[0].ID)
	c.putKeys("later", 100)
	c.requireRollbacks(checkpoint)

	c.run("cluster check") // The survivor then has every write, so no version goes back.
	c.kill(c.getStatus().Partitions[0].Replicas[:2]...)
	c.run("cluster recover --yes")
	c.requireRollbacks(checkpoint, position.All())
}

func TestScanCheckpointShowsARestoreOfEveryDisk(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 500)
	c.kill(1, 2, 3)
	for _, node := range c.Nodes() {
		require.NoError(t, os.CopyFS(node.DataDirectory+".snapshot", os.DirFS(node.DataDirectory)))
	}
	c.start(1, 2, 3)
	// No record shows the version of a delete.
	c.DeleteKeys(t, c.keys[:1])
	checkpoint, changed := c.scanToCheckpoint(), c.LocatePartition(t, c.keys[0])

	c.kill(1, 2, 3)
	for _, node := range c.Nodes() {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(node.DataDirectory+".snapshot", node.DataDirectory))
	}
	c.start(1, 2, 3)
	c.requireRollbacks(checkpoint, position.Interval{Start: changed.Start, End: changed.End})
}

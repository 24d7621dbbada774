package recovery

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// editFilesWith passes to edit the content of each file in directory that contains pattern, from that pattern on.
func editFilesWith(t *testing.T, fs vfs.FS, directory string, pattern []byte, edit func(suffix []byte)) {
	editedCount := 0
	for _, name := range virtualcluster.ListNames(t, fs, directory, "") {
		file, err := fs.OpenReadWrite(fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.Index(content, pattern); offset >= 0 {
			edit(content[offset:])
			_, err = file.WriteAt(content, 0)
			editedCount++
		}
		require.NoError(t, errors.Join(err, file.Close()))
	}
	require.Positive(t, editedCount)
}

// zeroLogEnd stops every node after a put that node 3 lacks, and zeroes that put in the log of node 2.
// With isRecordOutdated, a power loss has also undone the last write of that node's record of the synced end.
func (c *recoveryCluster) zeroLogEnd(isRecordOutdated bool) {
	const recordPath = "/data/v1/log/LAST-WRITTEN"
	time.Sleep(5 * time.Second)
	c.StopNodes(3)
	synctest.Wait() // No file changes during a copy.
	earlierDisk := c.CopyDisk(c.Nodes[1])
	_, err := c.Store.Put(c.Context(), []byte(recoverytest.LostKey), []byte("value"))
	require.NoError(c, err)
	synctest.Wait()
	crashedDisk := c.CopyDisk(c.Nodes[1])
	c.StopNodes(1, 2)
	editFilesWith(c.T, crashedDisk, "/data/v1/log", []byte(recoverytest.LostKey), func(suffix []byte) { clear(suffix) })
	if isRecordOutdated {
		require.NoError(c, vfs.CopyAcrossFS(earlierDisk, recordPath, crashedDisk, recordPath))
	}
	c.Nodes[1].Config.FS, c.Nodes[1].Config.Markers = crashedDisk, nil
}

func TestDiskWithAZeroedLogEndLosesNoWrite(t *testing.T) {
	for name, isRecordOutdated := range map[string]bool{"damage": false, "damage in a power loss": true} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				c.zeroLogEnd(isRecordOutdated)
				for range 2 {
					c.StartNodes(2, 3)
					require.NoError(c, c.FindLostWrite())
					require.Equal(c, !isRecordOutdated, slices.Contains(c.FetchStatus().AtRiskPartitionIDs, c.PartitionID))
					c.StopNodes(2, 3)
				}
				c.StartNodes(1, 2, 3)
				_, err := c.Store.Get(c.NewTimeoutContext(time.Minute), []byte(recoverytest.LostKey))
				require.NoError(c, err)
			})
		})
	}
}

func TestRecoveryBesideAZeroedLogEndRecordsALostQuorum(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.zeroLogEnd(false)
		c.StartNodes(2, 3)
		require.Equal(c, []string{"lost"}, recoverytest.ListQuorums(c.RecoverCluster()))
	})
}

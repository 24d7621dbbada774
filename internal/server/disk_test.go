package server_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/diskmonitor"
	"github.com/telwick/telwick/internal/kvclient"
)

// The tests damage the last node, which has this ID until it gets a new identity.
const originalNodeID = 3

func TestFullDiskRefusesPutsAndAcceptsDeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for _, node := range c.nodes {
			node.disk.isFull.Store(true)
		}
		time.Sleep(time.Second)
		_, err := c.store.Put(t.Context(), []byte("key0"), []byte("refused"))
		require.ErrorIs(t, err, kvclient.ErrDiskFull)
		status, body := c.send(c.nodes[0], http.MethodPut, "/v1/kv/key0")
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, body, `"code":"disk_full"`)
		_, body = c.send(c.nodes[0], http.MethodGet, "/v1/kv/key0")
		require.Equal(t, "value", body)
		require.NoError(t, c.store.Delete(t.Context(), []byte("key0")))

		for _, node := range c.nodes {
			node.disk.isFull.Store(false)
		}
		c.writeRecords()
	})
}

func TestStalledDiskTakesTheNodeOutOfServiceUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node, startTime := c.nodes[2], time.Now()
		node.disk.isStalled.Store(true)
		c.writeRecords()
		time.Sleep(diskmonitor.StallTimeout + time.Second - time.Since(startTime))
		status, err := c.admin.GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, "down", status.Nodes[2].State)
		require.Zero(t, status.UnavailablePartitionCount)
		c.waitForReadiness(node, http.StatusServiceUnavailable)

		node.disk.isStalled.Store(false)
		require.EqualValues(t, originalNodeID, c.requireRepaired(node))
		require.Empty(t, node.listQuarantined(t))
	})
}

func TestDiskThatStaysStalledEndsTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.nodes[2]
		node.disk.isStalled.Store(true)
		defer node.disk.isStalled.Store(false)
		c.writeRecords()
		<-node.exited
		require.ErrorIs(t, node.runError, diskmonitor.ErrStalled)
	})
}

func TestTransientWriteErrorsDiscardNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.nodes[2]
		node.disk.failsWrites.Store(true)
		c.writeRecords()
		c.waitForReadiness(node, http.StatusServiceUnavailable)
		time.Sleep(5 * time.Second)

		node.disk.failsWrites.Store(false)
		require.EqualValues(t, originalNodeID, c.requireRepaired(node))
		require.Empty(t, node.listQuarantined(t))
	})
}

func TestLastingWriteErrorsEndTheServerAndDiscardNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.nodes[2]
		node.disk.failsWrites.Store(true)
		c.writeRecords()
		<-node.exited
		require.ErrorIs(t, node.runError, errorfs.ErrInjected)

		node.disk.failsWrites.Store(false)
		node.start()
		require.EqualValues(t, originalNodeID, c.requireRepaired(node))
	})
}

// overwriteFiles replaces bytes at offset in each file of directory that is long enough.
func overwriteFiles(t *testing.T, fs vfs.FS, directory string, offset int64) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			overwriteFiles(t, fs, path, offset)
		} else if info.Size() > offset {
			file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = io.NewOffsetWriter(file, offset).Write(bytes.Repeat([]byte{0xa5}, 64))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
}

// stateCorruptions holds damage for which a node quarantines its whole state.
var stateCorruptions = map[string]func(*testing.T, vfs.FS){
	"log":              func(t *testing.T, fs vfs.FS) { overwriteFiles(t, fs, "/data/v1/log", 100) },
	"log header":       func(t *testing.T, fs vfs.FS) { overwriteFiles(t, fs, "/data/v1/log", 0) },
	"store":            func(t *testing.T, fs vfs.FS) { overwriteFiles(t, fs, "/data/v1/store", 20) },
	"store headers":    func(t *testing.T, fs vfs.FS) { overwriteFiles(t, fs, "/data/v1/store", 0) },
	"identity":         func(t *testing.T, fs vfs.FS) { overwriteFiles(t, fs, "/data/v1/member", 0) },
	"missing log":      func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.RemoveAll("/data/v1/log")) },
	"missing store":    func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.RemoveAll("/data/v1/store")) },
	"missing identity": func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.Remove("/data/v1/member/identity")) },
}

func TestCorruptStateIsQuarantinedAndRebuilt(t *testing.T) {
	for name, corrupt := range stateCorruptions {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				node := c.nodes[2]
				require.NoError(t, node.stop())
				corrupt(t, node.disk)
				node.start()
				require.Greater(t, c.requireRepaired(node), uint64(originalNodeID))
				require.Len(t, node.listQuarantined(t), 1)
				keptFiles, err := node.disk.List(node.listQuarantined(t)[0] + "/member")
				require.NoError(t, err)
				require.NotEmpty(t, keptFiles)
			})
		})
	}
}

func TestNodeDeclaredLostReturnsWithNewIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.nodes[2]
		require.NoError(t, node.stop())
		synctest.Wait() // A message that a peer has yet to read would count as an answer.
		require.NoError(t, c.admin.DeclareLost(t.Context(), originalNodeID))
		node.start()
		require.Greater(t, c.requireRepaired(node), uint64(originalNodeID))
		require.Len(t, node.listQuarantined(t), 1)
	})
}

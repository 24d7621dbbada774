package server_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/virtualcluster"
)

func TestIncompleteStateIsQuarantinedWholeAndRebuilt(t *testing.T) {
	truncate := func(fs vfs.FS, path string) error {
		return errors.Join(vfs.LimitedCopy(fs, path, "/prefix", 100), fs.Rename("/prefix", path))
	}
	renameToSpare := func(fs vfs.FS, path string) error { return fs.Rename(path, strings.TrimSuffix(path, ".log")+".spare") }
	for name, test := range map[string]struct {
		directory, namePart string
		corruption          func(fs vfs.FS, path string) error
	}{
		"missing manifest marker": {"store/pebble", "marker.manifest", vfs.FS.Remove},
		"missing format marker":   {"store/pebble", "marker.format", vfs.FS.Remove},
		"missing manifest":        {"store/pebble", "MANIFEST", vfs.FS.Remove},
		"truncated manifest":      {"store/pebble", "MANIFEST", truncate},
		"truncated tables":        {"store/pebble", ".sst", truncate},
		"log without files":       {"log", ".log", renameToSpare},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				node := c.Nodes[2]
				require.NoError(t, node.Stop())
				for _, name := range virtualcluster.ListNames(t, node.Disk, "/data/v1/"+test.directory, test.namePart) {
					require.NoError(t, test.corruption(node.Disk, node.Disk.PathJoin("/data/v1", test.directory, name)))
				}
				expectedTables := virtualcluster.ListNames(t, node.Disk, "/data/v1/store/pebble", ".sst")
				require.NotEmpty(t, expectedTables)
				node.Start()
				require.Greater(t, c.requireRepaired(node), uint64(originalNodeID))
				require.Len(t, node.ListQuarantined(t), 1)
				_, metrics := c.Send(node, http.MethodGet, "/metrics")
				require.Contains(t, metrics, "\ntelwick_quarantined_paths 1\n")
				require.ElementsMatch(t, expectedTables, virtualcluster.ListNames(t, node.Disk, node.ListQuarantined(t)[0]+"/store/pebble", ".sst"))
			})
		})
	}
}

func TestUnreadableLogStopsAStartAndDiscardsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.Nodes[2]
		require.NoError(t, node.Stop())
		node.Config.FS = errorfs.Wrap(node.Disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".log") {
				return syscall.EIO
			}
			return nil
		}))
		node.Start()
		<-node.Exited
		require.ErrorIs(t, node.RunError, syscall.EIO)
		require.ErrorContains(t, node.RunError, "log file 1")
		node.Config.FS = node.Disk
		node.Start()
		require.EqualValues(t, originalNodeID, c.requireRepaired(node))
		require.Empty(t, node.ListQuarantined(t))
	})
}

func TestLogWithoutIdentityOrStoreIsQuarantined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.Nodes[2]
		time.Sleep(time.Second) // A write is acknowledged before its third replica has it.
		require.NoError(t, errors.Join(node.Stop(), node.Disk.RemoveAll("/data/v1/member"), node.Disk.RemoveAll("/data/v1/store")))
		node.Start()
		c.requireRepaired(node)
		require.Len(t, node.ListQuarantined(t), 1)
		require.NotEmpty(t, virtualcluster.FindFilesWith(t, node.Disk, node.ListQuarantined(t)[0]+"/log", []byte("key49")))
	})
}

func TestReplicasWhoseBlockFilesAreDeletedAreRebuiltWithoutARead(t *testing.T) {
	const directory = "/data/v1/store/blocks"
	for name, keepsDirectory := range map[string]bool{"directory": false, "files": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				node, value := c.Nodes[2], make([]byte, 512<<10)
				_, _ = rand.Read(value)
				hasValue := func() bool {
					_, err := node.Disk.Stat(directory)
					return err == nil && len(virtualcluster.FindFilesWith(t, node.Disk, directory, value[:32])) > 0
				}
				require.NoError(t, c.Admin.SetSetting(t.Context(), "purge-after", "30s")) // A purge writes the records to block files.
				for index := range 16 {
					_, err := c.Store.Put(t.Context(), fmt.Append(nil, "key", index), value)
					require.NoError(t, err)
				}
				time.Sleep(time.Minute)
				require.NoError(t, c.Admin.SetSetting(t.Context(), "purge-after", "24h"))
				time.Sleep(10 * time.Second)
				require.True(t, hasValue())
				for _, name := range virtualcluster.ListNames(t, node.Disk, directory, "") {
					require.NoError(t, node.Disk.Remove(directory+"/"+name))
				}
				if !keepsDirectory {
					require.NoError(t, node.Disk.Remove(directory))
				}
				c.WaitUntil("a block file has the record again", hasValue)
				require.EqualValues(t, originalNodeID, c.requireRepaired(node))
			})
		})
	}
}

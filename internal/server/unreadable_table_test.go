package server_test

import (
	"path"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/virtualcluster"
)

func TestOnlyAPermanentReadErrorOfATableRebuildsTheNode(t *testing.T) {
	for name, fault := range map[string]struct {
		operation     errorfs.OpKind
		cause         syscall.Errno
		duration      time.Duration
		expectedCount int
	}{
		"transient":          {errorfs.OpFileReadAt, syscall.EIO, 12 * time.Second, 0},
		"permanent":          {errorfs.OpFileReadAt, syscall.EIO, time.Hour, 1},
		"checksum of a read": {errorfs.OpFileReadAt, syscall.EBADMSG, time.Hour, 1},
		"transient open":     {errorfs.OpOpen, syscall.EIO, 12 * time.Second, 0},
		"permanent open":     {errorfs.OpOpen, syscall.EIO, time.Hour, 1},
	} {
		errorDuration, expectedCount := fault.duration, fault.expectedCount
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				node := c.Nodes[2]
				require.NoError(t, node.Stop())
				tableNames, endTime := virtualcluster.ListNames(t, node.Disk, "/data/v1/store/pebble", ".sst"), time.Now().Add(errorDuration)
				require.NotEmpty(t, tableNames)
				node.Config.FS = errorfs.Wrap(node.Disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					isTableRead := operation.Kind == fault.operation && slices.Contains(tableNames, path.Base(operation.Path))
					// A new store uses the same names for other files.
					if isTableRead && time.Now().Before(endTime) && len(node.ListQuarantined(t)) == 0 {
						return fault.cause
					}
					return nil
				}))
				node.Start()
				require.Equal(t, expectedCount == 0, c.requireRepaired(node) == originalNodeID)
				require.Len(t, node.ListQuarantined(t), expectedCount)
				for _, directory := range node.ListQuarantined(t) {
					require.ElementsMatch(t, tableNames, virtualcluster.ListNames(t, node.Disk, directory+"/store/pebble", ".sst"))
				}
			})
		})
	}
}

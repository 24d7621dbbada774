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
)

func TestOnlyAPermanentReadErrorOfATableRebuildsTheNode(t *testing.T) {
	for errorDuration, expectedCount := range map[time.Duration]int{12 * time.Second: 0, time.Hour: 1} {
		t.Run(errorDuration.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				node := c.nodes[2]
				require.NoError(t, node.stop())
				tableNames, endTime := listNames(t, node.disk, "/data/v1/store/pebble", ".sst"), time.Now().Add(errorDuration)
				require.NotEmpty(t, tableNames)
				node.config.FS = errorfs.Wrap(node.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					isTableRead := operation.Kind == errorfs.OpFileReadAt && slices.Contains(tableNames, path.Base(operation.Path))
					// A new store uses the same names for other files.
					if isTableRead && time.Now().Before(endTime) && len(node.listQuarantined(t)) == 0 {
						return syscall.EIO
					}
					return nil
				}))
				node.start()
				require.Equal(t, expectedCount == 0, c.requireRepaired(node) == originalNodeID)
				require.Len(t, node.listQuarantined(t), expectedCount)
				for _, directory := range node.listQuarantined(t) {
					require.ElementsMatch(t, tableNames, listNames(t, node.disk, directory+"/store/pebble", ".sst"))
				}
			})
		})
	}
}

package node

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/consistency"
	"github.com/telwick/telwick/test/knownissue"
)

func TestCheckFindsDamageUnderPebblesCache(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.putKeys("key", 10)
		c.flushStores(1, 2, 3)
		require.True(t, consistency.AreAllEqual(c.checkPartition()))
		disk := c.nodes[3].disk
		names, err := disk.List("store/pebble")
		require.NoError(t, err)
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
		require.NotEmpty(t, names)
		for _, name := range names {
			file, err := disk.OpenReadWrite("store/pebble/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 8)
			require.NoError(t, errors.Join(err, file.Close()))
		}
		var violation error
		if consistency.AreAllEqual(c.checkPartition()) {
			violation = errors.New("the check has passed damaged tables")
		}
		knownissue.ExpectFailure(t, violation)
	})
}

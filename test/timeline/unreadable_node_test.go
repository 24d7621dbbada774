package timeline

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/recoverytest"
)

// A report reads the unapplied entries from the log.
func TestSurveyNamesTheErrorOfANodeThatCannotReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 3, 1)
		partition, err := c.Admin.LocatePartition(t.Context(), []byte("key"))
		require.NoError(t, err)
		leaderID := partition.Leader
		c.StopNodes(leaderID%3+1, (leaderID+1)%3+1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = c.Store.Put(ctx, []byte("key"), []byte("uncommitted"))
		require.Error(t, err)

		var failsLogReads atomic.Bool
		c.StopNodes(leaderID)
		node := c.Nodes[leaderID-1]
		node.Config.FS = errorfs.Wrap(node.Disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if failsLogReads.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsRead && strings.Contains(operation.Path, "/log/") {
				return errorfs.ErrInjected
			}
			return nil
		}))
		c.StartNodes(leaderID)
		time.Sleep(10 * time.Second)
		failsLogReads.Store(true)
		defer failsLogReads.Store(false)
		_, err = c.Admin.PreviewRecovery(t.Context())
		require.ErrorContains(t, err, "cannot report its replicas")
		require.ErrorContains(t, err, errorfs.ErrInjected.Error())
	})
}

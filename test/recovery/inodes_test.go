package recovery

import (
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestNodeWithoutFreeInodesIsReportedAndLeadsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 4, 8)
		for _, hasNoInodes := range []bool{true, false} {
			c.Nodes[1].Disk.HasNoInodes.Store(hasNoInodes)
			c.WaitUntil("the status follows the inodes", func() bool {
				status, err := c.Admin.GetStatus(t.Context())
				require.NoError(t, err)
				isReported := slices.ContainsFunc(status.Problems, func(problem health.Problem) bool { return problem.Kind == health.KindDiskFull })
				return isReported == hasNoInodes && (!hasNoInodes || status.Nodes[1].LeaderCount == 0)
			})
			c.WriteRecords()
		}
	})
}

// inodeLimitedDisk also fails the creation of files while HasNoInodes is set.
type inodeLimitedDisk struct{ *virtualcluster.Disk }

func (d inodeLimitedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.HasNoInodes.Load() {
		return nil, syscall.ENOSPC
	}
	return d.Disk.Create(name, category)
}

func TestNodeWithoutFreeInodesAdmitsARestartedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 3, 1, func(config *server.Config) {
			config.FS, config.Markers = inodeLimitedDisk{config.FS.(*virtualcluster.Disk)}, &lineage.MemoryMarkers{}
		})
		getRecord := func() error {
			_, err := c.Store.Get(c.NewTimeoutContext(20*time.Second), []byte("key0"))
			return err
		}
		time.Sleep(time.Minute)
		c.StopNodes(3)
		c.Nodes[0].Disk.HasNoInodes.Store(true)
		time.Sleep(5 * time.Second)
		require.NoError(t, getRecord(), "before the restart of node 2")
		c.StopNodes(2)
		c.StartNodes(2)
		require.NoError(t, getRecord())
	})
}

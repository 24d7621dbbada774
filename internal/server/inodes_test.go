package server_test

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
	"github.com/telwick/telwick/test/knownissue"
)

func (d *faultyDisk) CountInodes() (totalCount, freeCount uint64) {
	if d.hasNoInodes.Load() {
		return 20_000, 0
	}
	return 20_000, 10_000
}

func TestNodeWithoutFreeInodesIsReportedAndLeadsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 4, 8)
		for _, hasNoInodes := range []bool{true, false} {
			c.nodes[1].disk.hasNoInodes.Store(hasNoInodes)
			c.waitUntil("the status follows the inodes", func() bool {
				status, err := c.admin.GetStatus(t.Context())
				require.NoError(t, err)
				isReported := slices.ContainsFunc(status.Problems, func(problem health.Problem) bool { return problem.Kind == health.KindDiskFull })
				return isReported == hasNoInodes && (!hasNoInodes || status.Nodes[1].LeaderCount == 0)
			})
			c.writeRecords()
		}
	})
}

// inodeLimitedDisk also fails the creation of files while hasNoInodes is set.
type inodeLimitedDisk struct{ *faultyDisk }

func (d inodeLimitedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.hasNoInodes.Load() {
		return nil, syscall.ENOSPC
	}
	return d.faultyDisk.Create(name, category)
}

func TestNodeWithoutFreeInodesAdmitsARestartedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &recoveryCluster{testCluster: startClusterOfSize(t, 3, 1, func(config *server.Config) {
			config.FS, config.Markers = inodeLimitedDisk{config.FS.(*faultyDisk)}, &lineage.MemoryMarkers{}
		})}
		getRecord := func() error {
			_, err := c.store.Get(c.newTimeoutContext(20*time.Second), []byte("key0"))
			return err
		}
		time.Sleep(time.Minute)
		c.stopNodes(3)
		c.nodes[0].disk.hasNoInodes.Store(true)
		time.Sleep(5 * time.Second)
		require.NoError(t, getRecord(), "before the restart of node 2")
		c.stopNodes(2)
		c.startNodes(2)
		knownissue.ExpectFailure(t, getRecord())
		c.nodes[0].disk.hasNoInodes.Store(false)
		c.waitUntil("nodes 1 and 2 serve with free inodes", func() bool { return getRecord() == nil })
	})
}

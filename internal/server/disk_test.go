package server_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/diskmonitor"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/virtualcluster"
)

// The tests damage the last node, which has this ID until it gets a new identity.
const originalNodeID = 3

func TestFullDiskRefusesPutsAndAcceptsDeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for _, node := range c.Nodes {
			node.Disk.IsFull.Store(true)
		}
		time.Sleep(time.Second)
		_, err := c.Store.Put(t.Context(), []byte("key0"), []byte("refused"))
		require.ErrorIs(t, err, kvclient.ErrDiskFull)
		status, body := c.Send(c.Nodes[0], http.MethodPut, "/v1/kv/key0")
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, body, `"code":"disk_full"`)
		_, body = c.Send(c.Nodes[0], http.MethodGet, "/v1/kv/key0")
		require.Equal(t, "value", body)
		require.NoError(t, c.Store.Delete(t.Context(), []byte("key0")))

		for _, node := range c.Nodes {
			node.Disk.IsFull.Store(false)
		}
		c.WriteRecords()
	})
}

func TestStalledDiskTakesTheNodeOutOfServiceUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node, startTime := c.Nodes[2], time.Now()
		node.Disk.IsStalled.Store(true)
		c.WriteRecords()
		time.Sleep(diskmonitor.StallTimeout + time.Second - time.Since(startTime))
		status, err := c.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, "down", status.Nodes[2].State)
		require.Zero(t, status.UnavailablePartitionCount)
		c.WaitForReadiness(node, http.StatusServiceUnavailable)

		node.Disk.IsStalled.Store(false)
		require.EqualValues(t, originalNodeID, c.requireRepaired(node))
		require.Empty(t, node.ListQuarantined(t))
	})
}

func TestDiskThatStaysStalledEndsTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.Nodes[2]
		node.Disk.IsStalled.Store(true)
		defer node.Disk.IsStalled.Store(false)
		c.WriteRecords()
		<-node.Exited
		require.ErrorIs(t, node.RunError, diskmonitor.ErrStalled)
	})
}

func TestTransientWriteErrorsDiscardNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.Nodes[2]
		node.Disk.FailsWrites.Store(true)
		c.WriteRecords()
		c.WaitForReadiness(node, http.StatusServiceUnavailable)
		time.Sleep(5 * time.Second)

		node.Disk.FailsWrites.Store(false)
		require.EqualValues(t, originalNodeID, c.requireRepaired(node))
		require.Empty(t, node.ListQuarantined(t))
	})
}

func TestLastingWriteErrorsEndTheServerAndDiscardNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.Nodes[2]
		node.Disk.FailsWrites.Store(true)
		c.WriteRecords()
		<-node.Exited
		require.ErrorIs(t, node.RunError, errorfs.ErrInjected)

		node.Disk.FailsWrites.Store(false)
		node.Start()
		require.EqualValues(t, originalNodeID, c.requireRepaired(node))
	})
}

func TestCorruptStateIsQuarantinedAndRebuilt(t *testing.T) {
	for name, corrupt := range virtualcluster.StateCorruptions {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				node := c.Nodes[2]
				require.NoError(t, node.Stop())
				corrupt(t, node.Disk)
				node.Start()
				require.Greater(t, c.requireRepaired(node), uint64(originalNodeID))
				require.Len(t, node.ListQuarantined(t), 1)
				keptFiles, err := node.Disk.List(node.ListQuarantined(t)[0] + "/member")
				require.NoError(t, err)
				require.NotEmpty(t, keptFiles)
			})
		})
	}
}

func TestNodeDeclaredLostReturnsWithNewIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		node := c.Nodes[2]
		require.NoError(t, node.Stop())
		synctest.Wait() // A message that a peer has yet to read would count as an answer.
		require.NoError(t, c.Admin.DeclareLost(t.Context(), originalNodeID))
		node.Start()
		require.Greater(t, c.requireRepaired(node), uint64(originalNodeID))
		require.Len(t, node.ListQuarantined(t), 1)
	})
}

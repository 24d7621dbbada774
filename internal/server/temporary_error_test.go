package server_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestLackOfFileDescriptorsQuarantinesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for i := range virtualcluster.RecordCount {
			_, err := c.Store.Put(t.Context(), fmt.Append(nil, "key", i), make([]byte, 100<<10))
			require.NoError(t, err)
		}
		time.Sleep(time.Minute) // The records reach durable block files.
		var isExhausted atomic.Bool
		var failureCount atomic.Int32
		isExhausted.Store(true)
		for _, node := range c.Nodes {
			require.NoError(t, node.Stop())
			node.Config.FS = errorfs.Wrap(node.Disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind != errorfs.OpOpen || !strings.HasSuffix(operation.Path, ".blocks") || !isExhausted.Load() {
					return nil
				}
				failureCount.Add(1)
				return syscall.EMFILE
			}))
			node.Start()
		}
		time.AfterFunc(20*time.Second, func() { isExhausted.Store(false) })
		var requests errgroup.Group
		requests.Go(func() error {
			_, err := c.Store.Get(t.Context(), []byte("key0"))
			return err
		})
		time.Sleep(15 * time.Second)
		_, err := c.Store.Put(t.Context(), []byte("key1"), nil, kvclient.IfAbsent())
		require.ErrorIs(t, err, kvclient.ErrConditionFailed)
		require.NoError(t, requests.Wait())
		require.Positive(t, failureCount.Load())
		for _, node := range c.Nodes {
			c.WaitForReadiness(node, http.StatusOK)
			_, metrics := c.Send(node, http.MethodGet, "/metrics")
			require.Contains(t, metrics, "\ntelwick_quarantined_paths 0\n")
			require.Contains(t, metrics, "\ntelwick_replicas_damaged_total 0\n")
		}
	})
}

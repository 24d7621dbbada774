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
)

func TestLackOfFileDescriptorsQuarantinesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for i := range recordCount {
			_, err := c.store.Put(t.Context(), fmt.Append(nil, "key", i), make([]byte, 100<<10))
			require.NoError(t, err)
		}
		time.Sleep(time.Minute) // The records reach durable block files.
		var isExhausted atomic.Bool
		var failureCount atomic.Int32
		isExhausted.Store(true)
		for _, node := range c.nodes {
			require.NoError(t, node.stop())
			node.config.FS = errorfs.Wrap(node.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind != errorfs.OpOpen || !strings.HasSuffix(operation.Path, ".blocks") || !isExhausted.Load() {
					return nil
				}
				failureCount.Add(1)
				return syscall.EMFILE
			}))
			node.start()
		}
		time.AfterFunc(20*time.Second, func() { isExhausted.Store(false) })
		var requests errgroup.Group
		requests.Go(func() error {
			_, err := c.store.Get(t.Context(), []byte("key0"))
			return err
		})
		time.Sleep(15 * time.Second)
		_, err := c.store.Put(t.Context(), []byte("key1"), nil, kvclient.IfAbsent())
		require.ErrorIs(t, err, kvclient.ErrConditionFailed)
		require.NoError(t, requests.Wait())
		require.Positive(t, failureCount.Load())
		for _, node := range c.nodes {
			c.waitForReadiness(node, http.StatusOK)
			_, metrics := c.send(node, http.MethodGet, "/metrics")
			require.Contains(t, metrics, "\ntelwick_quarantined_paths 0\n")
			require.Contains(t, metrics, "\ntelwick_replicas_damaged_total 0\n")
		}
	})
}

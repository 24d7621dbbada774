package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/recoverytest"
)

// No node can be a witness at the start, and none reboots.
func TestScanThatStartsWhileEveryNodeIsDownResumesFromItsFirstCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 3, 1, func(config *server.Config) { config.Markers = &lineage.MemoryMarkers{} })
		c.WriteRecords()
		store := c.NewJobClient()
		defer store.Close()
		_, err := store.GetClusterID(c.Context())
		require.NoError(c, err)
		c.StopNodes(1, 2, 3)
		var stored []byte
		errStopped, result := errors.New("the handler has stopped the scan"), make(chan error, 1)
		options := kvclient.ParallelOptions{Workers: 1, ScanOptions: kvclient.ScanOptions{FailsOnRollback: true, PageRecords: 1}}
		go func() {
			result <- store.ScanParallel(c.Context(), options, func(_ context.Context, page *kvclient.Page) (err error) {
				stored, err = json.Marshal(page.Checkpoint())
				return errors.Join(err, errStopped)
			})
		}()
		time.Sleep(4 * time.Second)
		c.StartNodes(1, 2, 3)
		require.ErrorIs(c, <-result, errStopped)
		require.NoError(c, json.Unmarshal(stored, &options.Checkpoint))
		require.NoError(c, store.ScanParallel(c.Context(), options, func(context.Context, *kvclient.Page) error { return nil }))
	})
}

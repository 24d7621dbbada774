package jobrecovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

// Each check of the feature level waits for a directory lookup, of which a client makes one per second. The last check
// therefore ends up to a second after the wait for the level.
func TestExportBelowFeatureLevel2FailsBeforeItsPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := virtualcluster.StartOfSize(t, 3, 2, func(config *server.Config) {
			config.Hooks = &testhook.Hooks{MaxFeatureLevel: func() uint32 { return uint32(feature.Level1) }}
		})
		store := c.NewStore()
		for delay := time.Duration(0); delay < 2*time.Second; delay += 100 * time.Millisecond {
			time.Sleep(delay)
			output, err := blob.Open(t.Context(), t.TempDir(), time.Minute)
			require.NoError(t, err)
			result, err := exportjob.Export(t.Context(), store, output, exportjob.ExportOptions{Format: archive.FormatNative})
			require.ErrorContains(t, err, "feature level 2")
			require.Nil(t, result.Pass, "delay %v", delay)
		}
	})
}

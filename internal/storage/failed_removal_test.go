package storage

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

func TestPurgeRetriesAFailedRemovalAndWaitsForIt(t *testing.T) {
	for _, suffix := range []string{".sst", ".blocks"} {
		t.Run(suffix, func(t *testing.T) {
			runPurgeTest(t, func(p *purgeTest) {
				var isFailing atomic.Bool
				p.fs = errorfs.Wrap(p.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isFailing.Load() && operation.Kind == errorfs.OpRemove && strings.HasSuffix(operation.Path, suffix) {
						return syscall.EIO
					}
					return nil
				}))
				p.restartStore(0)
				p.insertRecords(p.T, p.engine, 10)
				moveToDisk(p, p.engine)
				isFailing.Store(true)
				p.clearInterval(position.All())
				time.Sleep(finalPurgeTimeout)
				require.Positive(p, p.countStoredDeadValues())
				assert.False(p, p.engine.IsPurged())
				isFailing.Store(false)
				time.Sleep(3 * maintenanceInterval)
				require.Zero(p, p.countStoredDeadValues())
				require.True(p, p.engine.IsPurged())
			})
		})
	}
}

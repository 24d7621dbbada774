package raftlog

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/simulation/simdisk"
)

func TestLogOpensAfterAFailedZeroFillAndAReboot(t *testing.T) {
	for _, failsRemoval := range []bool{true, false} {
		for seed := range uint64(10) {
			synctest.Test(t, func(t *testing.T) {
				disk := simdisk.New(1<<30, rand.New(rand.NewPCG(seed, 0)))
				var isFaulty atomic.Bool
				fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if failsRemoval && isFaulty.Load() && operation.Kind == errorfs.OpRemove {
						return errorfs.ErrInjected
					}
					return nil
				}))
				log, err := Open(Options{FS: fs, Directory: "node/raft"})
				require.NoError(t, err)
				defer log.Close()
				disk.SetSyncFault(func(path string, _ int) bool { return isFaulty.Load() && strings.HasSuffix(path, spareSuffix) })
				group := log.OpenGroup(testGroupID)
				isFaulty.Store(true)
				for !log.isNextRequested {
					appendAndSync(t, group, 1)
				}
				synctest.Wait()
				if spares, _ := log.allocator.files.listSequences(spareSuffix); !failsRemoval {
					require.Empty(t, spares)
				}
				isFaulty.Store(false)
				time.Sleep(2 * allocatorRetryDelay)
				for log.getLastFile().sequence == 1 {
					appendAndSync(t, group, 1)
				}
				require.NoError(t, log.writer.written.file.Sync())

				rebooted := requireOpen(t, disk.CloneAfterPowerLoss(0))
				defer rebooted.Close()
				require.Equal(t, group.getLastIndex(), rebooted.OpenGroup(testGroupID).getLastIndex())
			})
		}
	}
}

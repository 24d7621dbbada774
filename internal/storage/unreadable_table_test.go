package storage

import (
	"path"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestTableThatCompactionsCannotReadFailsTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tableName atomic.Value
		engine := openEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Offset == 0 && tableName.Load() == path.Base(operation.Path) {
				return syscall.EIO
			}
			return nil
		})))
		defer engine.Close()
		loadRecords(t, engine, 100, 200, 1)
		require.NoError(t, engine.deltas.Flush())
		tableName.Store(listRowTables(t, engine)[0])
		for version := uint64(2); version < 16; version++ {
			loadRecords(t, engine, 100, 200, version)
			require.NoError(t, engine.deltas.Flush())
		}
		time.Sleep(time.Minute)
		require.ErrorIs(t, engine.deltas.Err(), ErrUnreadableTable)
		require.NotErrorIs(t, engine.deltas.Err(), ErrCorrupt)
	})
}

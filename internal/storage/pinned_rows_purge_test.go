package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The flush keeps the rewritten rows for the pin, in one table with their deletion.
func TestRowsThatAFlushHasKeptForAPinLeaveTheDiskInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &purgeTest{T: t, writeHistory: newWriteHistory(), fs: vfs.NewMem()}
		p.openStore()
		defer func() { require.NoError(t, p.engine.Close()) }()
		p.insertRecords(t, p.engine, 200)
		pin := openPin(t, p.engine, 1)
		moveToFiles(t, p.engine)
		moveToDisk(t, p.engine)
		pin.Close()
		require.NotEmpty(t, listRowTables(t, p.engine))
		time.Sleep(testPurgeAfter / 2)
		p.changeRecords(t, p.engine, 2)
		time.Sleep(testPurgeAfter)
		require.Zero(t, p.countStoredDeadValues())
		requireContents(t, p.engine, p.live)
	})
}

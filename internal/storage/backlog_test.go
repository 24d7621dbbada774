package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/position"
)

// stallingDisk makes flushes wait for resumed once isStalled is set.
type stallingDisk struct {
	vfs.FS
	isStalled atomic.Bool
	resumed   chan struct{}
}

func newStallingDisk(fs vfs.FS) *stallingDisk {
	disk := &stallingDisk{resumed: make(chan struct{})}
	disk.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isTablePath(operation.Path) && disk.isStalled.Load() {
			<-disk.resumed
		}
		return nil
	}))
	return disk
}

func TestWaitingFlushesBlockNoCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		disk := newStallingDisk(fs)
		engine := startEngine(t, disk)
		// Pebble's memtables reach their full size only after several have filled.
		expected := loadRecords(t, engine, 100, 100<<10, 1)
		require.NoError(t, engine.Flush())
		disk.isStalled.Store(true)
		var flushes errgroup.Group
		var commitCount atomic.Uint64
		// Pebble shrinks its memtables after flushing one that is less than half full.
		const flushCount, recordCount = 7, 22
		value := make([]byte, engine.sizes.Memtable/40)
		for index := range flushCount {
			var batches []*Batch
			for record := range recordCount {
				batches = append(batches, engine.NewBatch())
				expected.put(batches[record], position.OfKey(fmt.Append(nil, "flushed", index, record)), value, 2)
			}
			flushes.Go(func() (err error) {
				for _, batch := range batches {
					err = errors.Join(err, batch.Commit())
				}
				commitCount.Add(1)
				return errors.Join(err, engine.Flush())
			})
			synctest.Wait()
		}
		assert.Positive(t, engine.GetWriteRateLimit())
		assert.EqualValues(t, flushCount, commitCount.Load())
		close(disk.resumed)
		require.NoError(t, flushes.Wait())
		requireContents(t, startEngine(t, fs.CrashClone(vfs.CrashCloneCfg{})), expected)
	})
}

func TestSnapshotAdvancesDuringALastingBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newStallingDisk(vfs.NewMem())
		sender, receiver := startEngine(t, vfs.NewMem()), startEngine(t, disk)
		expected := loadRecords(t, sender, 100, 100, 1)
		loadRecords(t, receiver, 100, 100<<10, 1)
		require.NoError(t, receiver.Flush())
		disk.isStalled.Store(true)
		for !receiver.IsBacklogged() {
			loadRecords(t, receiver, 1, 100<<10, 2)
		}
		staged := stageSnapshot(t, receiver, allData, writeSnapshot(t, sender, allData))
		assert.True(t, receiver.IsBacklogged())
		close(disk.resumed)
		require.NoError(t, receiver.Replace(Replacement{Clear: allData, Staged: staged}))
		requireContents(t, receiver, expected)
	})
}

func TestTryCommitKeepsABatchThatWouldWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, expected := startEngine(t, vfs.NewMem()), model{}
		batch := engine.NewBatch()
		expected.put(batch, position.OfKey([]byte("key")), []byte("value"), 1)
		engine.deltas.CommitLock.Lock()
		isCommitted, err := batch.TryCommit()
		engine.deltas.CommitLock.Unlock()
		require.NoError(t, err)
		require.False(t, isCommitted)
		requireContents(t, engine, model{})
		isCommitted, err = batch.TryCommit()
		require.NoError(t, err)
		require.True(t, isCommitted)
		requireContents(t, engine, expected)
	})
}

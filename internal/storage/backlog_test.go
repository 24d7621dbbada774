package storage

import (
	"errors"
	"fmt"
	"math"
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

func TestWriteRateLimitFallsWithEachSublevelAndEndsBeforeTheStall(t *testing.T) {
	const memtableSize = 4 << 20
	const halvingsPerSublevel = rateHalvingCount / (stallSublevelCount/2 - 2.0)
	getLimit := func(memtableCount float64, sublevelCount int32) float64 {
		engine := &Engine{}
		engine.sizes.memtable = memtableSize
		engine.health.committedBytes.Store(int64(memtableCount * memtableSize))
		engine.health.sublevelCount.Store(sublevelCount)
		return engine.GetWriteRateLimit()
	}
	require.Equal(t, math.Inf(1), getLimit(stallMemtableCount/2, stallSublevelCount/2))
	for count := int32(stallSublevelCount/2 + 2); count < fullSublevelCount; count++ {
		require.InEpsilon(t, maxLimitedWriteRate*memtableSize/math.Exp2(float64(count-stallSublevelCount/2-1)*halvingsPerSublevel), getLimit(0, count), 0.001)
		require.Equal(t, getLimit(0, count), getLimit(1, count-1), "a flush must not change the limit")
	}
	require.Zero(t, getLimit(0, stallSublevelCount-1))
	require.Less(t, getLimit(stallMemtableCount-2, 0), float64(memtableSize))
	require.Zero(t, getLimit(stallMemtableCount-1, 0))
}

func TestWaitingFlushesBlockNoCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		resumed, disk := make(chan struct{}), vfs.NewCrashableMem()
		engine := startEngine(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && isTablePath(operation.Path) && isStalled.Load() {
				<-resumed
			}
			return nil
		})))
		// Pebble's memtables reach their full size only after several have filled.
		expected := loadRecords(t, engine, 100, 100<<10, 1)
		require.NoError(t, engine.Flush())
		isStalled.Store(true)
		var flushes errgroup.Group
		var commitCount atomic.Uint64
		// Pebble shrinks its memtables after flushing one that is less than half full.
		const flushCount, recordCount = stallMemtableCount + 1, 22
		value := make([]byte, engine.sizes.memtable/40)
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
		close(resumed)
		require.NoError(t, flushes.Wait())
		requireContents(t, startEngine(t, disk.CrashClone(vfs.CrashCloneCfg{})), expected)
	})
}

func TestSnapshotAdvancesDuringALastingBacklog(t *testing.T) {
	sender, receiver := startEngine(t, vfs.NewMem()), startEngine(t, vfs.NewMem())
	expected := loadRecords(t, sender, 100, 100, 1)
	// No flush is due, so nothing ends this backlog.
	receiver.health.committedBytes.Add(receiver.sizes.memtable * (stallMemtableCount + 1) / 2)
	require.True(t, receiver.IsBacklogged())
	staged := stageSnapshot(t, receiver, allData, writeSnapshot(t, sender, allData))
	require.NoError(t, receiver.Replace(Replacement{Clear: allData, Staged: staged}))
	requireContents(t, receiver, expected)
}

func TestTryCommitKeepsABatchThatWouldWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, expected := startEngine(t, vfs.NewMem()), model{}
		batch := engine.NewBatch()
		expected.put(batch, position.OfKey([]byte("key")), []byte("value"), 1)
		release := acquireLock(engine.commitLock)
		isCommitted, err := batch.TryCommit()
		release()
		require.NoError(t, err)
		require.False(t, isCommitted)
		requireContents(t, engine, model{})
		isCommitted, err = batch.TryCommit()
		require.NoError(t, err)
		require.True(t, isCommitted)
		requireContents(t, engine, expected)
	})
}

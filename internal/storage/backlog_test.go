package storage

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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

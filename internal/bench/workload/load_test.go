package workload

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/bench/photo"
)

func TestLayoutLoadsExactlyKeyCountKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keyCount := rapid.IntRange(8, 3000).Draw(t, "keys")
		layout := NewLayout(keyCount, rapid.IntRange(1, 8).Draw(t, "writers"))
		loadedCount := 0
		for index := range uint64(layout.shardCount*layout.shardSize + 100) {
			if isLeftover, _ := layout.IsLeftover(photo.AppendKey(nil, index)); !isLeftover {
				loadedCount++
			}
		}
		require.Equal(t, keyCount, loadedCount)
	})
}

func TestLayoutNeverSelectsAForeignKeyForDeletion(t *testing.T) {
	for _, key := range []string{"photo/1", "photo/0000000000/0000000000000001", "{telwick}/x"} {
		isLeftover, isForeign := NewLayout(100, 1).IsLeftover([]byte(key))
		assert.False(t, isLeftover, key)
		assert.True(t, isForeign, key)
	}
}

func TestConvertedWindowContainsTheTrueWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		offset, partsPerMillion := rapid.Int64Range(1e9, 1e12).Draw(t, "offset"), rapid.Int64Range(-450, 450).Draw(t, "drift")
		readWriterClock := func(time int64) int64 { return time + offset + time*partsPerMillion/1e6 }
		var now int64
		advance := func(limit int64) int64 {
			now += rapid.Int64Range(1e4, limit).Draw(t, "step")
			return now
		}
		bounds := unknownOffset
		measure := func() {
			start, reading := advance(1e9), readWriterClock(advance(1e8))
			bounds = bounds.refine(checker.Window{Start: start, End: advance(1e8)}, reading)
		}
		measure()
		page := checker.Window{Start: advance(1e11), End: advance(1e9)}
		advance(1e11)
		measure()
		converted := bounds.convert(page)
		require.LessOrEqual(t, converted.Start, readWriterClock(page.Start))
		require.GreaterOrEqual(t, converted.End, readWriterClock(page.End))
	})
}

func TestMixFollowsItsShares(t *testing.T) {
	const writeCount, loadedCount = 50_000, 100_000
	parameters := &Parameters{ZipfExponent: 0.99, InsertShare: 0.05, DeleteShare: 0.1, LargeValueShare: 0.02}
	mix := &operationMix{parameters: parameters, loadedCount: loadedCount, shardSize: 2 * loadedCount, random: rand.New(rand.NewPCG(1, 1))}
	var deleteCount, largeCount, busiestCount int
	for range writeCount {
		switch write := mix.planWrite(); {
		case write.kind == checker.Delete:
			deleteCount++
		case write.isLarge:
			largeCount++
		case write.offset == 0:
			busiestCount++
		}
	}
	assert.InEpsilon(t, 0.05*writeCount, mix.insertedCount, 0.1)
	assert.InEpsilon(t, 0.1*writeCount, deleteCount, 0.1)
	assert.InEpsilon(t, 0.02*writeCount, len(mix.deletedOffsets), 0.25)
	assert.InEpsilon(t, 0.02*writeCount, largeCount, 0.1)
	assert.InEpsilon(t, 0.043*writeCount, busiestCount, 0.1)
}

func TestOpenLoopCountsTheOperationsThatAStalledStoreKeptUnsent(t *testing.T) {
	stop, cancel := context.WithCancel(t.Context())
	var startedCount atomic.Int64
	unsent := RunOpenLoop(stop, 1e6, func(time.Time) {
		if startedCount.Add(1) == maxInFlight {
			time.AfterFunc(50*time.Millisecond, cancel)
		}
		<-stop.Done()
	})
	assert.Greater(t, unsent.Count(), int64(30_000))
	assert.GreaterOrEqual(t, unsent.GetPercentile(100), 45.0)
}

func TestOpenLoopLeavesProcessorsBesideItsSleepingSchedules(t *testing.T) {
	const scheduleCount = 7
	initialCount := runtime.GOMAXPROCS(0)
	stop, cancel := context.WithCancel(t.Context())
	var processorCount atomic.Int64
	RunOpenLoop(stop, scheduleCount*ratePerSchedule, func(time.Time) {
		processorCount.Store(int64(runtime.GOMAXPROCS(0)))
		cancel()
	})
	assert.EqualValues(t, initialCount+scheduleCount, processorCount.Load())
	assert.Equal(t, initialCount, runtime.GOMAXPROCS(0))
}

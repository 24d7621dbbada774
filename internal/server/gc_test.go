package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentRisesOnlyForSmallHeaps(t *testing.T) {
	for liveSize, expected := range map[uint64]int{0: 600, 16 << 20: 300, 20 << 20: 200, 48 << 20: 100, 1 << 30: 100} {
		require.Equal(t, expected, computeGCPercent(48<<20, liveSize), "live size %d", liveSize)
	}
}

func TestGarbageFollowsMemoryAndFitsTheMemoryLimit(t *testing.T) {
	for memory, expected := range map[int64]int64{MinMemory: 32 << 20, 1 << 30: 224 << 20, 4 << 30: 992 << 20} {
		plan := planMemory(memory)
		require.Equal(t, expected, plan.garbage, "memory %d", memory)
		require.Less(t, plan.garbage+plan.pages+plan.writes+plan.recentWrites+plan.logCache, computeMemoryLimit(memory), "memory %d", memory)
	}
}

func TestGCHeadroomFollowsTheAllocationRate(t *testing.T) {
	const maxHeadroom = 992 << 20
	for rate, expected := range map[uint64]uint64{0: minGCHeadroom, 30 << 20: 240 << 20, 1 << 30: maxHeadroom} {
		require.Equal(t, expected, computeGCHeadroom(2*rate, 2*time.Second, maxHeadroom), "%d bytes/s", rate)
	}
	require.EqualValues(t, 32<<20, computeGCHeadroom(0, time.Second, 32<<20), "on the smallest node")
}

func TestCollectionIsForcedOnlyIfStaleHeadroomWouldGrowTheHeap(t *testing.T) {
	const largeSize = 500 << 20
	for name, test := range map[string]struct {
		headroom      uint64
		growth        int64
		expectedCount int32
	}{
		"heap would grow":   {headroom: largeSize, growth: largeSize / 2, expectedCount: 1},
		"heap is resident":  {headroom: largeSize, growth: -1},
		"smallest headroom": {headroom: minGCHeadroom, growth: minGCHeadroom},
	} {
		synctest.Test(t, func(t *testing.T) {
			var tuner gcTuner
			var forcedCount atomic.Int32
			readGrowth, collect := func() int64 { return test.growth }, func() { forcedCount.Add(1) }
			for range 5 {
				tuner.scheduleStaleCollection(largeSize, readGrowth, collect)
				time.Sleep(gcInterval)
			}
			require.Zero(t, forcedCount.Load(), "%s, under a steady load", name)

			tuner.scheduleStaleCollection(test.headroom, readGrowth, collect)
			time.Sleep(time.Hour)
			require.Equal(t, test.expectedCount, forcedCount.Load(), "%s, after the load", name)
		})
	}
}

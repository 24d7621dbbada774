package server

import (
	"testing"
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

package deltastore

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteRateLimitFallsWithEachSublevelAndEndsBeforeTheStall(t *testing.T) {
	const memtableSize = 4 << 20
	// The numbers are literal, because a steeper or lower limit refuses writes under an ordinary backlog.
	const halvingsPerSublevel = 10 / (stallSublevelCount/2 - 2.0)
	getLimit := func(memtableCount float64, sublevelCount int32) float64 {
		backlog := &Backlog{memtableSize: memtableSize}
		backlog.committedBytes.Store(int64(memtableCount * memtableSize))
		backlog.sublevelCount.Store(sublevelCount)
		return backlog.GetWriteRateLimit()
	}
	require.Equal(t, math.Inf(1), getLimit(stallMemtableCount/2, stallSublevelCount/2))
	for count := int32(stallSublevelCount/2 + 2); count < fullSublevelCount; count++ {
		require.InEpsilon(t, 8*memtableSize/math.Exp2(float64(count-stallSublevelCount/2-1)*halvingsPerSublevel), getLimit(0, count), 0.001)
		require.Equal(t, getLimit(0, count), getLimit(1, count-1), "a flush must not change the limit")
	}
	require.Zero(t, getLimit(0, stallSublevelCount-1))
	require.Less(t, getLimit(stallMemtableCount-2, 0), float64(memtableSize))
	require.Zero(t, getLimit(stallMemtableCount-1, 0))
}

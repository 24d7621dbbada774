package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentRisesOnlyForSmallHeaps(t *testing.T) {
	for liveSize, expected := range map[uint64]int{0: 600, 16 << 20: 300, 20 << 20: 200, 48 << 20: 100, 1 << 30: 100} {
		require.Equal(t, expected, computeGCPercent(48<<20, liveSize), "live size %d", liveSize)
	}
}

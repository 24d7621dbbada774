package relay

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRelayTreeIsShallowAndNarrow(t *testing.T) {
	var nodeIDs []uint64
	for index := range uint64(1000) {
		nodeIDs = append(nodeIDs, 5000+3*index)
	}
	childCounts := map[uint64]int{}
	for _, nodeID := range nodeIDs {
		ancestors := append(listAncestors(nodeIDs, nodeID), 0)
		require.LessOrEqual(t, len(ancestors), 3)
		childCounts[ancestors[0]]++
	}
	assert.Equal(t, Fanout, slices.Max(slices.Collect(maps.Values(childCounts))))
}

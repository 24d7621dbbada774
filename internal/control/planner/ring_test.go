package planner

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Initial members that run different builds must agree, so this result must never change.
func TestRingIsStable(t *testing.T) {
	nodes := []Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "b"}, {ID: 3, Zone: "c"}, {ID: 4, Zone: "a"}, {ID: 5}}
	assert.Equal(t, "[[1 3 2] [3 1 2] [5 2 4] [4 5 3]] [[5 1 6] [6 2 1] [1 2 3] [2 4 3] [3 5 4] [4 5 6]]",
		fmt.Sprint(PlaceRing(nodes, 4), PlaceRing(append(nodes[:4], Node{ID: 5, Zone: "b"}, Node{ID: 6, Zone: "c"}), 6)))
}

func TestAnyRingSeparatesNodesAndZones(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var nodes []Node
		zones := map[string]bool{}
		for i, zone := range rapid.SliceOfN(rapid.SampledFrom([]string{"", "a", "a", "a", "b", "c", "d"}), 3, 30).Draw(t, "zones") {
			nodes = append(nodes, Node{ID: uint64(i + 1), Zone: zone, Rack: rapid.SampledFrom([]string{"", "1", "2"}).Draw(t, "rack")})
			zones[cmp.Or(zone, fmt.Sprint(i))] = true
		}
		partitionCount := rapid.IntRange(1, 200).Draw(t, "partitions")
		placement := PlaceRing(nodes, partitionCount)
		require.Len(t, placement, partitionCount)
		for _, nodeIDs := range placement {
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(nodeIDs))), minVoterCount)
			usedZones := map[string]bool{}
			for _, nodeID := range nodeIDs {
				usedZones[cmp.Or(nodes[nodeID-1].Zone, fmt.Sprint(nodeID-1))] = true
			}
			require.Len(t, usedZones, min(len(zones), minVoterCount))
		}
	})
}

func TestRingSeparatesEqualRacks(t *testing.T) {
	for _, zones := range [][]string{nil, {"a"}, {"a", "b"}} {
		s := &simulation{zones: zones, rackCount: 3}
		s.addNodes(18)
		s.Partitions = []Partition{{NodeIDs: PlaceSystemPartition(s.Nodes)[:3]}}
		for _, nodeIDs := range PlaceRing(s.Nodes, 108) {
			s.Partitions = append(s.Partitions, Partition{NodeIDs: nodeIDs})
		}
		assert.Zero(t, s.countSharedRacks(), zones)
	}
}

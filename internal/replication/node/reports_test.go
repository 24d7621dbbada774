package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func TestReplicaIsAbsentOnlyIfNoStoredReplicaOverlapsIt(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		const storingID, emptyID, rightID = 2, 4, 99
		midpoint, _ := position.All().FindMidpoint()
		right := pb.NewDescriptor(rightID, position.Interval{Start: midpoint, End: position.All().End}, []uint64{1, storingID, emptyID})
		for _, nodeID := range []uint64{storingID, emptyID} {
			c.nodes[nodeID].ObserveDescriptors([]*pb.Descriptor{right})
		}
		require.Equal(t, []*pb.Descriptor{right}, c.nodes[emptyID].ListAbsentReplicas())
		require.Empty(t, c.nodes[storingID].ListAbsentReplicas(), "the left side may yet apply the split")
		queryLoop(c.nodes[storingID].executor, func(l *loop) bool {
			l.lifecycle.markCorrupt(l.replicas.find(firstPartitionID), errStopped)
			return true
		})
		require.Empty(t, c.nodes[storingID].ListAbsentReplicas(), "a replica that is out of service may be reopened")
	})
}

package group_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/group"
)

func TestEvictionIsProposedOnceInItsInterval(t *testing.T) {
	c := &testCluster{t: t}
	c.runLine("start")
	c.runLine("tick count=50")
	g := c.getNode(1).findReplica(firstPartitionID).Group
	startIndex := g.AppliedIndex()
	for range 3 {
		for _, n := range c.nodes {
			n.updateGroups((*group.Group).ProposeEviction)
		}
		c.runLine("tick count=5")
	}
	require.Equal(t, startIndex+1, g.AppliedIndex())
}

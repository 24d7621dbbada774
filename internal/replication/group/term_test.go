package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/group"
)

func (c *testCluster) runLines(lines ...string) (output string) {
	for _, line := range lines {
		output += c.runLine(line)
	}
	return output
}

// startFromImage returns the same cluster at each call, with the same random state, as a memory image does. Only the clock differs.
func startFromImage(t *testing.T, elapsedMilliseconds int64) *testCluster {
	c := &testCluster{t: t}
	c.runLines("start", "tick count=30")
	for _, n := range c.nodes {
		n.environment.Time += elapsedMilliseconds
	}
	return c
}

func TestHistoriesFromOneImageShareNoLaterTerm(t *testing.T) {
	for name, elect := range map[string]func(*testCluster) string{
		"a failed leader": func(c *testCluster) string { return c.runLines("crash node=1", "suspect nodes=(2,3) peer=1") },
		"a transfer":      func(c *testCluster) string { return c.runLine("transfer node=1 to=2") },
		"lost connections": func(c *testCluster) string {
			return c.runLines("suspect nodes=(1) peer=2", "suspect nodes=(1) peer=3", "trust nodes=(1) peer=2")
		},
		"a clock jump": func(c *testCluster) string {
			leader := c.getNode(1)
			require.True(t, leader.environment.SetTime(time.UnixMilli(leader.environment.Time).Add(2*time.Second)))
			leader.updateGroups((*group.Group).HandleClockJump)
			return c.runLine("read node=1")
		},
	} {
		terms := map[uint64]bool{}
		for elapsedMilliseconds := range int64(3) {
			c := startFromImage(t, elapsedMilliseconds)
			require.Contains(t, elect(c), "election won", "%s: no election without a timeout", name)
			terms[c.getNode(2).findReplica(firstPartitionID).Term()] = true
		}
		require.Len(t, terms, 3, name)
	}
}

func TestLeaderThatKeepsAQuorumKeepsItsTerm(t *testing.T) {
	c := startFromImage(t, 0)
	require.NotContains(t, c.runLines("suspect nodes=(1) peer=2", "suspect nodes=(1) peer=4", "tick count=30"), "leader changed")
}

package group_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const backgroundRead = "to send in the background"

// startReturningFollower returns once node 3 lacks 2 MB of cached entries, and the leader's read for it is paused.
func startReturningFollower(t *testing.T) *testCluster {
	c := &testCluster{t: t}
	c.runLines("start", "tick count=5", "suspect nodes=(1) peer=3", "pause node=3 stage=receive")
	for range 100 {
		c.runLine("write node=1 keys=(a) size=20000")
	}
	c.runLines("drop node=3", "resume node=3", "pause node=1 stage=log-read", "trust nodes=(1) peer=3", "tick count=2")
	leader := c.getNode(1)
	for range 3 { // These reads end Raft's probing.
		require.Len(t, leader.pending[stageLogRead], 1)
		read := leader.pending[stageLogRead][0]
		leader.pending[stageLogRead] = nil
		read()
		c.runLine("tick count=1")
	}
	return c
}

func TestCachedEntriesForAReturningVoterAreBulkData(t *testing.T) {
	c := startReturningFollower(t)
	output := c.runLine("resume node=1")
	require.Greater(t, strings.Count(output, backgroundRead), 90)
	require.NotContains(t, output, "to send\n")
	require.Equal(t, c.getNode(1).findReplica(firstPartitionID).BuildReport().LastIndex, c.getNode(3).findReplica(firstPartitionID).BuildReport().LastIndex)
}

func TestCatchUpThatAQuorumWaitsForOvertakesItsBulkData(t *testing.T) {
	for name, lines := range map[string][]string{
		"the other follower fails":  {"crash node=2", "suspect nodes=(1) peer=2", "write node=1 keys=(b)"},
		"the other follower stalls": {"pause node=2 stage=sync", "write node=1 keys=(b)", "tick count=3"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startReturningFollower(t)
			c.runLines(lines...)
			leader := c.getNode(1)
			require.Len(t, leader.pending[stageLogRead], 2)
			leader.pending[stageLogRead] = leader.pending[stageLogRead][1:] // The link never admits the first.
			output := c.runLine("resume node=1")
			require.Contains(t, output, "write b: ok")
			require.NotContains(t, output, backgroundRead)
		})
	}
}

func TestCatchUpThatIsSlowerThanTheWritesLeavesTheBackground(t *testing.T) {
	c := startReturningFollower(t)
	c.runLines("write node=1 keys=(b,c,d) size=200000", "tick count=6", "write node=1 keys=(e)")
	require.Contains(t, c.runLine("resume node=1"), "to send\n")
}

func TestFollowerThatAQuorumNeedsDefersOnlyForEntriesAfterItsBacklog(t *testing.T) {
	c := startReturningFollower(t)
	c.getNode(3).environment.MaxApplyLagSize = 100_000
	c.runLines("pause node=3 stage=apply", "resume node=1", "crash node=2", "suspect nodes=(1,3) peer=2", "tick count=1")
	var output string
	for range 20 {
		output += c.runLine("write node=1 keys=(b) size=20000")
	}
	require.InDelta(t, 5, strings.Count(output, "write b: ok"), 1)
	output += c.runLines("resume node=3", "tick count=2")
	require.Equal(t, 20, strings.Count(output, "write b: ok"))
}

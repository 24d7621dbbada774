package group_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/statemachine"
)

// Nodes 2 and 3 apply the promotion of node 4, so they need its vote once node 1 has failed. Node 4 has
// a longer log than they have, and does not know that its promotion is committed.
func TestLearnerWithTheLongestLogLearnsOfItsPromotionFromAFollower(t *testing.T) {
	c := &testCluster{t: t}
	getStage := func(nodeID uint64) statemachine.MoveStage {
		return statemachine.GetMoveStage(c.getNode(nodeID).findReplica(firstPartitionID).Descriptor())
	}
	c.runLines("start", "pause node=1 stage=snapshot", "move node=1 add=4 remove=3", "pause node=2 stage=sync", "pause node=3 stage=sync")
	require.Contains(t, c.runLines("resume node=1", "tick count=2"), "promotion")
	c.runLines("pause node=2 stage=receive", "pause node=3 stage=receive", "write node=1 keys=(a)", "drop node=2", "drop node=3")
	c.runLines("pause node=4 stage=receive", "pause node=1 stage=receive", "resume node=2", "resume node=3")
	// The leader commits the promotion, and only its heartbeats reach the followers.
	c.runLines("pause node=2 stage=receive", "pause node=3 stage=receive", "resume node=1", "pause node=1 stage=receive", "drop node=2", "drop node=3")
	c.runLines("resume node=2", "resume node=3", "tick count=5", "crash node=1", "drop node=4", "resume node=4")
	require.Equal(t, []statemachine.MoveStage{statemachine.StageJoint, statemachine.StageJoint, statemachine.StageCatchingUp},
		[]statemachine.MoveStage{getStage(2), getStage(3), getStage(4)})

	require.Contains(t, c.runLines("suspect nodes=(2,3,4) peer=1", "tick count=100"), "n4 election won")
	require.Contains(t, c.runLines("write node=4 keys=(b)"), "write b: ok")
}

package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// newPutCommand returns a put of one key. Its request has the ID sequence.
func newPutCommand(sequence uint64) *pb.Command {
	return &pb.Command{Time: testTime, Writes: []*pb.WriteRequest{{ClientId: 2, Sequence: sequence, IssuedAt: testTime, Mutations: []*pb.Mutation{newPut("key")}}}}
}

func newJumpingCommand(sequence, term uint64) *pb.Command {
	command := newPutCommand(sequence)
	command.VersionJump = ComputeVersionJump(command, term)
	return command
}

// applyEncoded applies command as a follower decodes it, and returns the response to its first write.
func (a *applierTest) applyEncoded(term uint64, command *pb.Command) *pb.WriteResponse {
	entry := DecodeEntry(&raftpb.Entry{Index: new(a.state.AppliedIndex() + 1), Term: &term, Data: pb.Marshal(command)})
	entry.NeedsOutcomes = true
	result, err := a.Apply([]Entry{entry}, 1)
	require.NoError(a.t, err)
	return result.Outcomes[0].Response
}

func TestEntriesWithoutAVersionJumpHaveConsecutiveVersions(t *testing.T) {
	a, branchStart := startApplierTest(t), newPutCommand(2)
	branchStart.StartsBranch = true
	version := a.applyEncoded(6, newPutCommand(1)).BaseVersion
	require.EqualValues(t, 301, version)
	require.Equal(t, version+1, a.applyEncoded(7, branchStart).BaseVersion)
	a.state.ApplyForcedLoss(1)
	require.Equal(t, version+2+1<<40, a.applyEncoded(7, newPutCommand(3)).BaseVersion)
}

func TestVersionJumpStartsASharedBranch(t *testing.T) {
	a, command := startApplierTest(t), newJumpingCommand(1, 6)
	earlier := a.exportState()
	response := a.applyEncoded(6, command)
	require.Equal(t, earlier.Applied.NextVersion+command.VersionJump, response.BaseVersion)
	require.Equal(t, earlier.Applied.NextVersion, response.Watermark.NextVersion, "the counter of a restored partition must be seen to fall")
	require.True(t, response.Watermark.IsHeadShared)
	require.Equal(t, response.BaseVersion+1, a.applyEncoded(6, newPutCommand(2)).BaseVersion)
	require.True(t, a.state.history.Contains(Import(earlier).getHead()))

	restored := startApplierTest(t)
	require.NotEqual(t, response.BaseVersion, restored.applyEncoded(6, newJumpingCommand(3, 6)).BaseVersion)
	require.Equal(t, pb.HeadVerdict_HEAD_VERDICT_LOST, restored.state.history.VerifyHead(a.state.getHead()))
}

func TestWriteCountSinceAHeadExcludesVersionJumps(t *testing.T) {
	a := startApplierTest(t)
	branchID, version := a.state.getHead()
	a.applyEncoded(6, newJumpingCommand(1, 6))
	a.applyEncoded(6, newPutCommand(2))
	a.applyEncoded(7, newJumpingCommand(2, 7)) // A duplicate uses no version.
	a.applyEncoded(8, newJumpingCommand(3, 8))
	writeCount, isContained := a.state.history.countWritesSince(branchID, version-10)
	require.True(t, isContained)
	require.EqualValues(t, 13, writeCount)
	_, isContained = a.state.history.countWritesSince(branchID, version+1)
	require.False(t, isContained)
}

func TestSkippedTimelinesKeepTheHistoryAndCannotOverflow(t *testing.T) {
	a := startApplierTest(t)
	version := a.applyEncoded(6, newJumpingCommand(1, 6)).BaseVersion
	branchID, headVersion := a.state.getHead()
	require.NoError(t, a.state.SkipTimelines(3))
	exported := a.exportState()
	require.Equal(t, version+1+3<<48, exported.Applied.NextVersion)
	for _, timelineCount := range []uint64{1 << 13, 1 << 16, 1<<64 - 1} {
		require.ErrorContains(t, a.state.SkipTimelines(timelineCount), "cannot skip the versions")
		require.True(t, proto.Equal(exported, a.exportState()))
	}

	exported.Applied.Term = initialTerm
	recovered := Import(exported).history
	require.Equal(t, pb.HeadVerdict_HEAD_VERDICT_CONTAINED, recovered.VerifyHead(branchID, headVersion))
	require.Equal(t, pb.HeadVerdict_HEAD_VERDICT_LOST, recovered.VerifyHead(branchID, headVersion+1))
}

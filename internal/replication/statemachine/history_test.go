package statemachine

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func (r *testReplica) putInTerm(term uint64, sequences ...uint64) {
	r.enterTerm(term)
	for _, sequence := range sequences {
		r.apply(sequence, testTime, testTime, newPut("key"))
	}
}

func (s *State) getHead() (branchID, version uint64) {
	watermark := s.history.AddHead(&pb.Watermark{})
	return watermark.HeadBranchId, watermark.HeadVersion
}

func TestRestoredHistoryContainsNoLostWrite(t *testing.T) {
	for name, testCase := range map[string]struct {
		lostTerm     uint64
		dropsHistory bool
	}{"within a term": {6, false}, "with a reused term": {7, false}, "from the first release": {6, true}} {
		original, restored := newTestReplica(t), newTestReplica(t)
		original.putInTerm(6, 1)
		snapshot := original.Export()
		if testCase.dropsHistory {
			snapshot.History = nil
		}
		restored.State = Import(snapshot)
		keptBranchID, keptVersion := restored.getHead()
		original.putInTerm(testCase.lostTerm, 2)
		restored.putInTerm(7, 3, 4)
		assert.False(t, restored.history.Contains(original.getHead()), name)
		assert.True(t, restored.history.Contains(keptBranchID, keptVersion), name)
	}
}

func TestSplitClosesTheBranchOnTheRightSide(t *testing.T) {
	r := newTestReplica(t)
	r.putInTerm(6, 1)
	branchID, version := r.getHead()
	right := r.ApplySplit(&pb.Split{Epoch: 1, Position: position.OfKey([]byte("key")).Encode(), RightPartitionId: 9})
	assert.True(t, right.history.Contains(branchID, version))
	assert.False(t, right.history.Contains(branchID, version+1))
	assert.True(t, r.history.Contains(branchID, openEndVersion))
}

func TestReplicasAgreeOnTheHeadAfterAForcedLoss(t *testing.T) {
	for name, term := range map[string]uint64{"open branch": 6, "closed branch": 7} {
		r := newTestReplica(t)
		r.putInTerm(6, 1)
		r.enterTerm(term)
		r.ApplyForcedLoss(r.Descriptor().Members[0].ReplicaId)
		fromSnapshot := Import(r.Export())
		assert.Equal(t, pb.HeadVerdict_HEAD_VERDICT_CONTAINED, r.history.VerifyHead(fromSnapshot.getHead()), name)
		assert.Equal(t, pb.HeadVerdict_HEAD_VERDICT_CONTAINED, fromSnapshot.history.VerifyHead(r.getHead()), name)
	}
}

func TestHistoryIsBounded(t *testing.T) {
	r := newTestReplica(t)
	for i := range uint64(2 * maxBranchCount) {
		r.putInTerm(6+i, i)
	}
	assert.Len(t, r.Export().History.Branches, maxBranchCount)
}

func TestHeadIsLostOnlyWhereTheHistoryProvesIt(t *testing.T) {
	original, restored := newTestReplica(t), newTestReplica(t)
	original.putInTerm(6, 1)
	keptBranchID, keptVersion := original.getHead()
	restored.State = Import(original.Export())
	original.putInTerm(6, 2)
	assert.Equal(t, pb.HeadVerdict_HEAD_VERDICT_LOST, restored.history.VerifyHead(original.getHead()), "in an open branch")
	restored.putInTerm(7, 3, 4)
	assert.Equal(t, pb.HeadVerdict_HEAD_VERDICT_LOST, restored.history.VerifyHead(original.getHead()), "in a closed branch")
	original.putInTerm(7, 5)
	assert.Equal(t, pb.HeadVerdict_HEAD_VERDICT_LOST, restored.history.VerifyHead(original.getHead()), "in a lost branch")
	assert.Equal(t, pb.HeadVerdict_HEAD_VERDICT_CONTAINED, restored.history.VerifyHead(keptBranchID, keptVersion))
	for i := range uint64(maxBranchCount) {
		restored.putInTerm(8+i, 10+i)
	}
	assert.Equal(t, pb.HeadVerdict_HEAD_VERDICT_UNKNOWN, restored.history.VerifyHead(keptBranchID, keptVersion))
}

func TestReplicasWhoseHistoriesStartApartNeverReportALoss(t *testing.T) {
	for startIndex := range 8 {
		whole, late := newTestReplica(t), newTestReplica(t)
		for i := range uint64(12) {
			if int(i) == startIndex {
				snapshot := whole.Export()
				snapshot.History = nil
				late.State = Import(snapshot)
			}
			whole.putInTerm(6+i/2, i)
			if int(i) < startIndex {
				continue
			}
			late.putInTerm(6+i/2, i)
			assert.NotEqual(t, pb.HeadVerdict_HEAD_VERDICT_LOST, late.history.VerifyHead(whole.getHead()))
			if late.history.AddHead(&pb.Watermark{}).IsHeadShared {
				assert.Equal(t, pb.HeadVerdict_HEAD_VERDICT_CONTAINED, whole.history.VerifyHead(late.getHead()))
			}
		}
		assert.True(t, late.history.AddHead(&pb.Watermark{}).IsHeadShared)
	}
}

// rebuildInTimeline returns state as a recovery that starts timeline rebuilds it in interval.
func rebuildInTimeline(t *testing.T, state *State, interval position.Interval, timeline uint64) *State {
	descriptor := pb.NewDescriptor(testPartitionID, interval, []uint64{1})
	descriptor.RecoveryEpoch, descriptor.Recoveries = timeline<<32, []*pb.RecoveryRecord{{Timeline: timeline}}
	rebuilt, err := state.Rebuild(descriptor)
	require.NoError(t, err)
	return rebuilt
}

func TestWatermarkOfARecoveryDoesNotContinueInAnotherWithTheSameEpoch(t *testing.T) {
	first, restored := newTestReplica(t), newTestReplica(t)
	first.putInTerm(6, 1)
	first.enterTerm(7)
	restored.State = Import(first.Export())
	restored.putInTerm(7, 2)
	restored.enterTerm(8)
	first.State = rebuildInTimeline(t, first.State, position.All(), 1)
	restored.State = rebuildInTimeline(t, restored.State, position.All(), 1)
	assert.Equal(t, first.Descriptor().RecoveryEpoch, restored.Descriptor().RecoveryEpoch)

	since := &pb.ChangeRequest{SinceVersion: first.NewWatermark().NextVersion}
	since.HeadBranchId, since.HeadVersion = first.getHead()
	assert.False(t, restored.history.Continues(since), "a change page would omit the second put")
	assert.True(t, first.history.Continues(since))
	first.putInTerm(first.AppliedTerm()+1, 3)
	first.enterTerm(first.AppliedTerm() + 1)
	assert.True(t, first.history.Continues(since), "after a later write")
}

func TestRecoverySkipsTheVersionsAfterAForcedLossThatTheSurvivorMissed(t *testing.T) {
	lost, survivor := newTestReplica(t), newTestReplica(t)
	lost.ApplyForcedLoss(lost.Descriptor().Members[1].ReplicaId)
	lostVersion := lost.apply(1, testTime, testTime, newPut("key")).Response.BaseVersion
	survivor.State = rebuildInTimeline(t, survivor.State, position.All(), 1)
	assert.Greater(t, survivor.apply(2, testTime, testTime, newPut("key")).Response.BaseVersion, lostVersion)
}

func TestHistoryThatStartsLateShowsARestoreFromItsFirstNewTerm(t *testing.T) {
	original, restored := newTestReplica(t), newTestReplica(t)
	original.putInTerm(6, 1)
	for _, r := range []*testReplica{restored, original} {
		snapshot := original.Export()
		snapshot.History = nil
		r.State = Import(snapshot)
	}
	original.putInTerm(7, 2)
	restored.putInTerm(7, 3, 4)
	assert.True(t, original.history.AddHead(&pb.Watermark{}).IsHeadShared)
	assert.Equal(t, pb.HeadVerdict_HEAD_VERDICT_LOST, restored.history.VerifyHead(original.getHead()))
}

func TestEmptyBranchIsSharedByReplicasWhoseHistoriesStartApart(t *testing.T) {
	whole, late := newTestReplica(t), newTestReplica(t)
	whole.putInTerm(6, 1)
	snapshot := whole.Export()
	snapshot.History = nil
	late.State = Import(snapshot)
	localBranchID, localVersion := late.getHead()
	for _, r := range []*testReplica{whole, late} {
		r.closeBranch()
		r.addEmptyBranch(20, testTime)
	}
	assert.True(t, late.history.AddHead(&pb.Watermark{}).IsHeadShared)
	assert.True(t, late.history.Contains(localBranchID, localVersion), "an earlier watermark stays valid")
	for sequence := range uint64(2) {
		assert.Equal(t, pb.HeadVerdict_HEAD_VERDICT_CONTAINED, whole.history.VerifyHead(late.getHead()))
		assert.Equal(t, pb.HeadVerdict_HEAD_VERDICT_CONTAINED, late.history.VerifyHead(whole.getHead()))
		whole.putInTerm(6, 2+sequence)
		late.putInTerm(6, 2+sequence)
	}
}

func TestCounterOfAnotherHistoryIsLostAlsoAfterAJumpHasPassedIt(t *testing.T) {
	original, restored := startApplierTest(t), startApplierTest(t)
	keptVersion := restored.state.applied.NextVersion
	lostVersion := original.applyEncoded(6, newPutCommand(1)).BaseVersion + 1
	for range 2 {
		history, nextVersion := restored.state.history, restored.state.applied.NextVersion
		require.Equal(t, pb.HeadVerdict_HEAD_VERDICT_CONTAINED, history.VerifyCounter(keptVersion, nextVersion))
		require.Equal(t, pb.HeadVerdict_HEAD_VERDICT_CONTAINED, history.VerifyCounter(nextVersion, nextVersion))
		require.Equal(t, pb.HeadVerdict_HEAD_VERDICT_LOST, history.VerifyCounter(lostVersion, nextVersion))
		restored.applyEncoded(6, newJumpingCommand(2, 6))
	}
}

package statemachine

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func (r *testReplica) putInTerm(term uint64, sequences ...uint64) {
	r.enterTerm(term)
	for _, sequence := range sequences {
		r.apply(sequence, testTime, testTime, newPut("key"))
	}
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
		keptBranchID, keptVersion := restored.history.GetHead()
		original.putInTerm(testCase.lostTerm, 2)
		restored.putInTerm(7, 3, 4)
		assert.False(t, restored.history.Contains(original.history.GetHead()), name)
		assert.True(t, restored.history.Contains(keptBranchID, keptVersion), name)
	}
}

func TestSplitClosesTheBranchOnTheRightSide(t *testing.T) {
	r := newTestReplica(t)
	r.putInTerm(6, 1)
	branchID, version := r.history.GetHead()
	right := r.ApplySplit(&pb.Split{Epoch: 1, Position: position.OfKey([]byte("key")).Encode(), RightPartitionId: 9})
	assert.True(t, right.history.Contains(branchID, version))
	assert.False(t, right.history.Contains(branchID, version+1))
	assert.True(t, r.history.Contains(branchID, openEndVersion))
}

func TestHistoryIsBounded(t *testing.T) {
	r := newTestReplica(t)
	for i := range uint64(2 * maxBranchCount) {
		r.putInTerm(6+i, i)
	}
	assert.Len(t, r.Export().History.Branches, maxBranchCount)
}

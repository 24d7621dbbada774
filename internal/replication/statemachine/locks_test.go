package statemachine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	stateNone     = pb.LockState_LOCK_STATE_NONE
	stateHeld     = pb.LockState_LOCK_STATE_HELD
	stateFinished = pb.LockState_LOCK_STATE_FINISHED
	stateModified = pb.LockState_LOCK_STATE_MODIFIED
)

// getTagInterval returns the interval of the keys from "{tag}"+start to "{tag}"+end.
func getTagInterval(start, end string) position.Interval {
	return position.Interval{Start: position.OfKey([]byte("{tag}" + start)), End: position.OfKey([]byte("{tag}" + end))}
}

func newLock(state pb.LockState, generation uint64, interval position.Interval) *pb.WriteLock {
	return (&pb.WriteLock{State: state, Generation: generation, JobName: "nightly"}).WithInterval(interval)
}

func (r *testReplica) applyRequest(request *pb.WriteRequest) Outcome {
	request.ClientId, request.IssuedAt = rand.Uint64(), testTime
	for i, mutation := range request.Mutations {
		mutation.Ordinal = uint32(i)
	}
	outcome, err := r.ApplyWrite(r.batch, request, testTime)
	require.NoError(r.t, err)
	return outcome
}

func (r *testReplica) changeLock(expectedState pb.LockState, expectedGeneration uint64, next *pb.WriteLock) (isApplied bool) {
	outcome := r.applyRequest(&pb.WriteRequest{LockChange: &pb.LockChange{ExpectedState: expectedState, ExpectedGeneration: expectedGeneration, Next: next}})
	require.Nil(r.t, outcome.Rejection)
	return len(outcome.Response.FailedOrdinals) == 0
}

func (r *testReplica) canPut(generation uint64, suffix string) bool {
	return r.applyRequest(&pb.WriteRequest{LockGeneration: generation, Mutations: []*pb.Mutation{newPut("{tag}" + suffix)}}).Rejection == nil
}

func (r *testReplica) listLockStates() (states []pb.LockState) {
	for _, lock := range r.ListLocks() {
		states = append(states, lock.State)
	}
	return states
}

func TestLockAdmitsOnlyItsGenerationInItsInterval(t *testing.T) {
	r, interval := newTestReplica(t), getTagInterval("b", "d")
	assert.False(t, r.canPut(1, "b"), "before the lock")
	require.True(t, r.changeLock(stateNone, 0, newLock(stateHeld, 1, interval)))
	for suffix, isLocked := range map[string]bool{"a": false, "b": true, "czz": true, "d": false} {
		assert.Equal(t, isLocked, r.canPut(1, suffix), suffix)
		assert.Equal(t, !isLocked, r.canPut(0, suffix), suffix)
	}
	rejection := r.applyRequest(&pb.WriteRequest{Mutations: []*pb.Mutation{newPut("{tag}a"), newPut("{tag}c")}}).Rejection
	assert.Equal(t, []uint32{1}, rejection.LockedOrdinals)
	assert.False(t, rejection.IsRetryable())
	for _, generation := range []uint64{0, 1} {
		straddling := getTagInterval("a", "c")
		run := &pb.Run{Start: straddling.Start.Encode(), End: straddling.End.Encode()}
		assert.NotNil(t, r.applyRequest(&pb.WriteRequest{LockGeneration: generation, Run: run}).Rejection)
	}

	require.True(t, r.changeLock(stateHeld, 1, newLock(stateHeld, 2, interval)))
	assert.False(t, r.changeLock(stateNone, 0, newLock(stateHeld, 1, interval)), "a late acquisition")
	assert.False(t, r.changeLock(stateHeld, 1, newLock(stateFinished, 1, interval)), "a late release")
	assert.False(t, r.canPut(1, "b"))
	assert.True(t, r.canPut(2, "b"))
	require.True(t, r.changeLock(stateHeld, 2, newLock(stateFinished, 2, interval)))
	assert.False(t, r.canPut(2, "b"), "after the release")
	assert.Equal(t, []pb.LockState{stateFinished}, r.listLockStates())
}

func TestOnlyAnAppliedWriteModifiesAFinishedLock(t *testing.T) {
	r := newTestReplica(t)
	require.True(t, r.changeLock(stateNone, 0, newLock(stateFinished, 1, getTagInterval("b", "c"))))
	require.True(t, r.changeLock(stateNone, 0, newLock(stateFinished, 2, getTagInterval("c", "d"))))
	failing := &pb.Mutation{Key: []byte("{tag}b"), Condition: pb.Condition_CONDITION_VERSION, ExpectedVersion: 7}
	r.applyRequest(&pb.WriteRequest{Mutations: []*pb.Mutation{failing, newPut("{tag}a")}})
	assert.Equal(t, []pb.LockState{stateFinished, stateFinished}, r.listLockStates())
	r.applyRequest(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("{tag}c"), Delete: true}}})
	assert.Equal(t, []pb.LockState{stateFinished, stateModified}, r.listLockStates())
	assert.False(t, r.changeLock(stateFinished, 2, newLock(stateHeld, 3, getTagInterval("c", "d"))))
}

func TestLocksSurviveARestartASplitAndARecovery(t *testing.T) {
	r := newTestReplica(t)
	assert.NotContains(t, r.commit(), locksName)
	require.True(t, r.changeLock(stateNone, 0, newLock(stateHeld, 1, getTagInterval("b", "c"))))
	require.True(t, r.changeLock(stateNone, 0, newLock(stateHeld, 1, getTagInterval("c", "f"))))
	require.Len(t, r.ListLocks(), 1, "equal neighbours join")
	right := r.ApplySplit(&pb.Split{Epoch: 1, Position: position.OfKey([]byte("{tag}d")).Encode(), RightPartitionId: 9})
	recovered := rebuildInTimeline(t, right, getTagInterval("e", "z"), 1)
	for expected, metadata := range map[position.Interval]map[string][]byte{
		getTagInterval("b", "d"): r.commit(), getTagInterval("d", "f"): right.EncodeMetadata(), getTagInterval("e", "f"): recovered.EncodeMetadata(),
	} {
		loaded, err := Load(metadata)
		require.NoError(t, err)
		require.Len(t, loaded.ListLocks(), 1)
		assert.True(t, proto.Equal(newLock(stateHeld, 1, expected), loaded.ListLocks()[0]), expected)
	}
	require.True(t, r.changeLock(stateHeld, 1, newLock(stateNone, 0, getTagInterval("b", "d"))))
	loaded, err := Load(r.commit())
	require.NoError(t, err)
	assert.Empty(t, loaded.ListLocks())
}

func TestStoredLockIsStable(t *testing.T) {
	expected := (&pb.WriteLock{State: stateFinished, CopyId: 1, Generation: 2, JobName: "j", SourceClusterId: "s"}).WithInterval(position.All())
	metadata := newTestReplica(t).commit()
	metadata["locks"] = []byte("\x0a\x21\x0a\x09\x00\x00\x00\x00\x00\x00\x00\x00\x00\x12\x01\x01\x18\x02\x21\x01\x00\x00\x00\x00\x00\x00\x00\x28\x02\x32\x01j\x3a\x01s")
	loaded, err := Load(metadata)
	require.NoError(t, err)
	assert.True(t, proto.Equal(&pb.WriteLocks{Locks: []*pb.WriteLock{expected}}, &pb.WriteLocks{Locks: loaded.ListLocks()}), loaded.ListLocks())
}

func TestLockTableIsBounded(t *testing.T) {
	r := newTestReplica(t)
	var locks []*pb.WriteLock
	for i := range uint64(maxLockCount) {
		locks = append(locks, newLock(stateModified, i, position.Segment(i, 2*maxLockCount)))
	}
	r.locks.set(locks)
	change := &pb.LockChange{Next: newLock(stateHeld, 1, position.Segment(3, 4))}
	assert.Equal(t, pb.Code_CODE_TOO_LARGE, r.applyRequest(&pb.WriteRequest{LockChange: change}).Rejection.GetCode())
	assert.True(t, r.changeLock(stateModified, 0, newLock(stateHeld, 1, locks[0].Interval())))
}

// Each group of five bytes is one change, which is compared with a table of one lock for each key.
func FuzzLockChanges(f *testing.F) {
	f.Add([]byte{0, 8, 0, 1, 1, 2, 4, 1, 2, 1, 3, 4, 2, 0, 0, 2, 3, 2, 1, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		type keyLock struct {
			state      pb.LockState
			generation uint64
		}
		var model [8]keyLock
		s := New(pb.NewDescriptor(testPartitionID, position.All(), []uint64{1, 2, 3}))
		for ; len(data) >= 5; data = data[5:] {
			start, end := data[0]%8, data[1]%8+1
			expected, next := model[data[2]%8], keyLock{pb.LockState(data[3] % 5), uint64(data[4]%3) + 1}
			if start >= end {
				continue
			}
			if next.state == stateNone {
				next.generation = 0
			}
			lock := newLock(next.state, next.generation, getTagInterval(fmt.Sprint(start), fmt.Sprint(end)))
			change := &pb.LockChange{ExpectedState: expected.state, ExpectedGeneration: expected.generation, Next: lock}
			failed := s.applyLockChange(&pb.WriteRequest{LockChange: change})
			hasConflict := slices.ContainsFunc(model[start:end], func(actual keyLock) bool { return actual != expected && actual != next })
			require.Equal(t, hasConflict, len(failed) > 0)
			for index := range model {
				if !hasConflict && index >= int(start) && index < int(end) {
					model[index] = next
				}
				actual := s.locks.findLock(fmt.Append(nil, "{tag}", index))
				require.Equal(t, model[index], keyLock{actual.GetState(), actual.GetGeneration()}, index)
			}
		}
	})
}

func BenchmarkWriteAccess(b *testing.B) {
	for _, state := range []pb.LockState{stateNone, stateModified, stateFinished} {
		b.Run(state.String(), func(b *testing.B) {
			s := New(pb.NewDescriptor(testPartitionID, position.All(), []uint64{1, 2, 3}))
			s.locks.set(s.locks.listWith(newLock(state, 1, getTagInterval("a", "b"))))
			request := &pb.WriteRequest{Mutations: []*pb.Mutation{newPut("photo/0123456789")}}
			for b.Loop() {
				_ = s.checkWriteAccess(request)
				s.locks.recordWrite(request, nil)
				s.history.AddHead(&pb.Watermark{})
			}
		})
	}
}

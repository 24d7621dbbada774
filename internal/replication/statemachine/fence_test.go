package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func TestFenceRefusesLateRequestsAfterARestartASplitAndItsEviction(t *testing.T) {
	r := newTestReplica(t)
	require.True(t, r.changeLock(stateNone, 0, newLock(stateFinished, 1, getTagInterval("b", "d"))))
	applied := r.apply(1, testTime, testTime, newPut("key"))
	// The fence is from a clock that lags the partition's, which the fenced client had adopted.
	change := &pb.LockChange{Next: new(pb.WriteLock).WithInterval(position.All())}
	outcome, err := r.ApplyWrite(r.batch, &pb.WriteRequest{ClientId: 1, Sequence: pb.FenceSequence, IssuedAt: testTime - 1000, LockChange: change}, testTime+2)
	require.NoError(t, err)
	require.Nil(t, outcome.Rejection)
	require.Equal(t, []pb.LockState{stateFinished}, r.listLockStates())
	require.Equal(t, applied.Response.BaseVersion, r.apply(1, testTime, testTime+2, newPut("key")).Response.BaseVersion, "a retry keeps its result")
	require.Nil(t, r.applyRequest(&pb.WriteRequest{Mutations: []*pb.Mutation{newPut("key")}}).Rejection, "another client")

	left, err := Load(r.commit())
	require.NoError(t, err)
	r.batch = r.engine.NewBatch()
	for _, state := range []*State{left, Import(splitInHalf(t, left, 100).Export())} {
		r.State = state
		key := "key"
		for !state.span.Interval.Contains(position.OfKey([]byte(key))) {
			key += "x"
		}
		require.Equal(t, pb.Code_CODE_PERMISSION_DENIED, r.apply(2, testTime+1, testTime+3, newPut(key)).Rejection.GetCode())
		const laterTime = testTime + 2*retentionMilliseconds
		for sequence := range uint64(minRecordCount) {
			_, err := r.ApplyWrite(r.batch, &pb.WriteRequest{ClientId: 2, Sequence: sequence, IssuedAt: laterTime, Mutations: []*pb.Mutation{newPut(key)}}, laterTime)
			require.NoError(t, err)
		}
		require.Equal(t, pb.Code_CODE_REQUEST_EXPIRED, r.apply(2, testTime+1, laterTime, newPut(key)).Rejection.GetCode())
	}
}

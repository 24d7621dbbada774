package statemachine

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func newHoldChange(interval position.Interval, isRemoval bool, holds ...hold.Hold) *pb.WriteRequest {
	return &pb.WriteRequest{HoldChange: &pb.HoldChange{
		Start: interval.Start.Encode(), End: interval.End.Encode(), Holds: hold.Append(nil, hold.Sort(holds)...), IsRemoval: isRemoval,
	}}
}

func (r *testReplica) addHolds(holds ...hold.Hold) {
	require.Nil(r.t, r.applyRequest(newHoldChange(r.span.Interval, false, holds...)).Rejection)
}

func newPrefixHold(prefix string) hold.Hold {
	return hold.Hold{Key: []byte(prefix), IsPrefix: true, Case: "case"}
}

func (r *testReplica) listHeldOrdinals(mutations ...*pb.Mutation) []uint32 {
	rejection := r.applyRequest(&pb.WriteRequest{Mutations: mutations}).Rejection
	if rejection != nil {
		require.True(r.t, rejection.IsHeld && !rejection.IsRetryable(), "%v", rejection)
	}
	return rejection.GetLockedOrdinals()
}

func TestHoldRefusesOnlyTheMutationsThatChangeAnExistingKey(t *testing.T) {
	r, held := newTestReplica(t), []byte("{tag}held/1")
	version := r.apply(1, testTime, testTime, newPut(string(held))).Response.BaseVersion
	r.addHolds(newPrefixHold("{tag}held/"))
	require.Equal(t, []uint32{0, 2, 3, 4}, r.listHeldOrdinals(
		&pb.Mutation{Key: held},
		newPut("{tag}other"),
		&pb.Mutation{Key: held, Delete: true},
		newAdd(string(held), 1),
		&pb.Mutation{Key: held, Condition: pb.Condition_CONDITION_VERSION, ExpectedVersion: version},
		&pb.Mutation{Key: held, Condition: pb.Condition_CONDITION_VERSION, ExpectedVersion: version + 1},
		&pb.Mutation{Key: held, Condition: pb.Condition_CONDITION_ABSENT},
		&pb.Mutation{Key: held, CheckOnly: true, Condition: pb.Condition_CONDITION_VERSION, ExpectedVersion: version},
		&pb.Mutation{Key: []byte("{tag}held/absent"), Delete: true},
	))
	require.Equal(t, []uint32{1}, r.listHeldOrdinals(newPut("{tag}held/2"), newPut("{tag}held/2")), "one request creates and overwrites a key")
	require.Empty(t, r.listHeldOrdinals(newPut("{tag}held/2")), "a refused request has no effect")
	require.Equal(t, []uint32{0}, r.listHeldOrdinals(newPut("{tag}held/2")), "a new key is held before its commit")
}

func TestHoldRefusesARun(t *testing.T) {
	r := newTestReplica(t)
	r.apply(1, testTime, testTime, newPut("{tag}b/1"))
	r.addHolds(newPrefixHold("{tag}b"))
	applyRun := func(isIfAbsent bool) Outcome {
		r.commit()
		var run block.Run
		for _, key := range []string{"{tag}b/0", "{tag}b/1", "{tag}c"} {
			run.Add([]byte(key), []byte("value"))
		}
		interval := getTagInterval("b/", "d")
		defer r.commit()
		return r.applyRequest(&pb.WriteRequest{Run: &pb.Run{
			Start: interval.Start.Encode(), End: interval.End.Encode(), Blocks: run.Encode(), RecordCount: 3, IfAbsent: isIfAbsent,
		}})
	}
	require.Equal(t, []uint32{1}, applyRun(false).Rejection.GetLockedOrdinals())
	require.Equal(t, []uint32{1}, applyRun(true).Response.FailedOrdinals)
}

func TestEntriesThatInvolveAHoldNeedAWorker(t *testing.T) {
	r := newTestReplica(t)
	getAccess := func(request *pb.WriteRequest) Access {
		return NewApplier(r.engine, r.State).GetAccess([]Entry{{Command: &pb.Command{Writes: []*pb.WriteRequest{request}}}})
	}
	require.Equal(t, AccessRead, getAccess(newHoldChange(position.All(), false, newPrefixHold("{tag}a"))))
	r.addHolds(newPrefixHold("{tag}a"))
	require.Equal(t, AccessRead, getAccess(newRequest(1, false, newPut("{tag}a/1"))))
	require.Equal(t, AccessMemory, getAccess(newRequest(1, false, newPut("{tag}b"))))
}

func TestEveryCopyOfAStateHasItsHolds(t *testing.T) {
	r := newTestReplica(t)
	for start := 0; start < 1000; start += 250 {
		var holds []hold.Hold
		for i := range 250 {
			holds = append(holds, hold.Hold{Key: fmt.Appendf(nil, "{tag}k%04d", (start+i)*7%1000), Case: "case"})
		}
		r.addHolds(holds...)
		r.commit()
	}
	r.addHolds(newPrefixHold("{tag}k0"))
	expected := r.GetHolds().Summarize(position.All())
	require.EqualValues(t, 1001, expected.Count)
	loaded, err := Load(r.commit())
	require.NoError(t, err)
	for name, state := range map[string]*State{
		"stored": loaded, "snapshot": Import(r.Export()), "retained span": Import(r.ExportRetainedSpan().State), "rebuilt": rebuildInTimeline(t, r.State, position.All(), 1),
	} {
		require.Equal(t, expected, state.GetHolds().Summarize(position.All()), name)
	}

	right := r.ApplySplit(&pb.Split{Epoch: 1, Position: position.OfKey([]byte("{tag}k0400")).Encode(), RightPartitionId: 9})
	right.Store(r.batch)
	r.commit()
	stored, err := r.engine.LoadMetadata()
	require.NoError(t, err)
	for partitionID, expectedCount := range map[uint64]uint64{testPartitionID: 401, 9: 601} {
		side, err := Load(stored[partitionID])
		require.NoError(t, err)
		require.Equal(t, expectedCount, side.GetHolds().Summarize(position.All()).Count, "both sides have the prefix")
		require.Len(t, listHoldChunks(stored[partitionID]), len(side.GetHolds().ListEncodedChunks()), "no obsolete chunk stays")
	}
}

func TestRemovedHoldsLeaveTheMetadata(t *testing.T) {
	r := newTestReplica(t)
	r.addHolds(newPrefixHold("{tag}"))
	isChunkName := func(name string) bool { return strings.HasPrefix(name, holdChunkNamePrefix) }
	require.True(t, slices.ContainsFunc(slices.Collect(maps.Keys(r.commit())), isChunkName))
	require.Nil(t, r.applyRequest(newHoldChange(position.All(), true, newPrefixHold("{tag}"))).Rejection)
	require.False(t, slices.ContainsFunc(slices.Collect(maps.Keys(r.commit())), isChunkName))
}

func TestHoldChangeOfACopyNeedsItsLock(t *testing.T) {
	r, request := newTestReplica(t), newHoldChange(position.All(), true, newPrefixHold("{tag}"))
	request.LockGeneration = 2
	require.True(t, r.changeLock(stateNone, 0, newLock(stateHeld, 1, position.All())))
	require.Equal(t, pb.Code_CODE_PERMISSION_DENIED, r.applyRequest(request).Rejection.GetCode())
	r.addHolds(newPrefixHold("{tag}")) // A user needs no lock.
}

package statemachine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	testPartitionID = 2
	testTime        = 1_800_000_000_000
)

type testReplica struct {
	*State
	t      *testing.T
	engine *storage.Engine
	batch  *storage.Batch
}

func newTestReplica(t *testing.T) *testReplica {
	engine, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "store"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return &testReplica{New(pb.NewDescriptor(testPartitionID, position.All(), []uint64{1, 2, 3})), t, engine, engine.NewBatch()}
}

func (r *testReplica) apply(sequence uint64, issuedAt, commandTime int64, mutations ...*pb.Mutation) Outcome {
	for i, mutation := range mutations {
		mutation.Ordinal = uint32(i)
	}
	outcome, err := r.ApplyWrite(r.batch, &pb.WriteRequest{ClientId: 1, Sequence: sequence, IssuedAt: issuedAt, Mutations: mutations}, commandTime)
	require.NoError(r.t, err)
	return outcome
}

func (r *testReplica) commit() map[string][]byte {
	r.Store(r.batch)
	require.NoError(r.t, r.batch.Commit())
	stored, err := r.engine.LoadMetadata()
	require.NoError(r.t, err)
	return stored[testPartitionID]
}

func newPut(key string) *pb.Mutation { return &pb.Mutation{Key: []byte(key)} }

func TestConditionsSeeEarlierMutations(t *testing.T) {
	r, key := newTestReplica(t), []byte("key")
	response := r.apply(1, testTime, testTime,
		&pb.Mutation{Key: key, Condition: pb.Condition_CONDITION_VERSION},
		&pb.Mutation{Key: key, Condition: pb.Condition_CONDITION_ABSENT},
		&pb.Mutation{Key: key, Condition: pb.Condition_CONDITION_ABSENT},
		&pb.Mutation{Key: key, Condition: pb.Condition_CONDITION_VERSION, ExpectedVersion: 1},
		&pb.Mutation{Key: key, Condition: pb.Condition_CONDITION_VERSION, ExpectedVersion: 2, Delete: true},
		&pb.Mutation{Key: key, Condition: pb.Condition_CONDITION_ABSENT, Value: []byte("last")},
	).Response
	require.Equal(t, []uint32{0, 2, 3}, response.FailedOrdinals)
	r.commit()
	value, version, err := r.engine.Get(storage.KeyspaceData, position.HashKey(key), key)
	require.NoError(t, err)
	require.Equal(t, "last", string(value))
	require.Equal(t, response.BaseVersion+5, version)
}

func TestEvictedRequestNeverAppliesAgain(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount int
		timeStep     int64
	}{"by age": {2 * minRecordCount, 1000}, "by count": {maxTableWeight + 1, 1}} {
		t.Run(name, func(t *testing.T) {
			r := newTestReplica(t)
			for i := range test.requestCount {
				now := testTime + int64(i)*test.timeStep/2
				require.Nil(t, r.apply(uint64(i), now, now, newPut("key")).Rejection)
			}
			require.LessOrEqual(t, len(r.Export().Requests), maxTableWeight)
			// The leader's clock has stepped back to the time of the first request.
			rejection := r.apply(0, testTime, testTime, newPut("key")).Rejection
			require.Equal(t, pb.Code_CODE_REQUEST_EXPIRED, rejection.GetCode())
			require.Nil(t, r.apply(1<<32, rejection.PartitionTime, testTime, newPut("key")).Rejection)
		})
	}
}

func TestRequestFromTheFutureIsRejected(t *testing.T) {
	rejection := newTestReplica(t).apply(1, testTime+3_600_000, testTime, newPut("key")).Rejection
	require.Equal(t, pb.Code_CODE_REQUEST_EXPIRED, rejection.GetCode())
	require.EqualValues(t, testTime, rejection.PartitionTime)
}

func TestStoredStateEqualsAppliedState(t *testing.T) {
	r := newTestReplica(t)
	for i := range 4 * minRecordCount {
		now := testTime + int64(i)*500
		r.apply(uint64(i), now, now, newPut(fmt.Sprint(i)))
		if i%7 != 0 {
			continue
		}
		metadata := r.commit()
		require.Less(t, len(metadata), minRecordCount/7+8, "evicted chunks are deleted")
		loaded, err := Load(metadata)
		require.NoError(t, err)
		require.True(t, proto.Equal(r.Export(), loaded.Export()), "after request %d", i)
		if i%5 == 0 {
			r.State = loaded
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	metadata := newTestReplica(t).commit()
	metadata[formatName] = []byte{formatVersion + 1}
	_, err := Load(metadata)
	require.ErrorContains(t, err, "format version [2]")
	require.NotErrorIs(t, err, storage.ErrCorrupt)
}

func TestWriteProposedBeforeSplitIsRejected(t *testing.T) {
	r := newTestReplica(t)
	split := &pb.Split{Epoch: 1, Position: position.OfKey([]byte("{tag}b")).Encode(), RightPartitionId: 9}
	require.NotNil(t, r.ApplySplit(split))
	require.Nil(t, r.ApplySplit(split), "an outdated split")
	require.Equal(t, pb.Code_CODE_NOT_OWNER, r.apply(1, testTime, testTime, newPut("{tag}a"), newPut("{tag}b")).Rejection.GetCode())
	require.Nil(t, r.apply(1, testTime, testTime, newPut("{tag}a")).Rejection)
}

func TestJointQuorumNeedsBothMajorities(t *testing.T) {
	learning, err := StartMove(pb.NewDescriptor(testPartitionID, position.All(), []uint64{1, 2, 3}), &pb.MoveRequest{AddNodeId: 4, RemoveNodeId: 1})
	require.NoError(t, err)
	for downNodes, expected := range map[[2]uint64]bool{{1, 4}: true, {1, 2}: false, {4, 2}: false, {2, 0}: true} {
		actual := HasQuorum(EnterJoint(learning), func(member *pb.Member) bool { return member.NodeId != downNodes[0] && member.NodeId != downNodes[1] })
		require.Equal(t, expected, actual, "nodes %v are down", downNodes)
	}
}

func TestRebuildSkipsTheVersionsOfEachTimelineThatTheSurvivorMissed(t *testing.T) {
	state := New(pb.NewDescriptor(testPartitionID, position.All(), []uint64{1, 2, 3}))
	first := rebuildInTimeline(t, state, position.All(), 1)
	require.Equal(t, uint64(initialVersion+timelineVersionGap), first.applied.NextVersion)
	for _, survivor := range []*State{state, first} {
		require.Equal(t, uint64(initialVersion+3*timelineVersionGap), rebuildInTimeline(t, survivor, position.All(), 3).applied.NextVersion)
	}
}

func TestMoveOfTwoReplicasOnlyAddsOrOnlyRemovesDistinctOnes(t *testing.T) {
	for _, test := range []struct {
		voterIDs []uint64
		request  *pb.MoveRequest
	}{
		{[]uint64{1, 2, 3}, &pb.MoveRequest{AddNodeId: 4, SecondAddNodeId: 4}},
		{[]uint64{1, 2, 3}, &pb.MoveRequest{SecondAddNodeId: 4}},
		{[]uint64{1, 2, 3}, &pb.MoveRequest{AddNodeId: 4, RemoveNodeId: 1, SecondAddNodeId: 5}},
		{[]uint64{1, 2, 3, 4}, &pb.MoveRequest{RemoveNodeId: 1, SecondRemoveNodeId: 2}},
		{[]uint64{1, 2, 3, 4, 5}, &pb.MoveRequest{RemoveNodeId: 1, SecondRemoveNodeId: 1}},
		{[]uint64{1, 2, 3, 4, 5}, &pb.MoveRequest{RemoveNodeId: 1, SecondAddNodeId: 6}},
	} {
		_, err := StartMove(pb.NewDescriptor(testPartitionID, position.All(), test.voterIDs), test.request)
		require.True(t, pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT), "%v: %v", test.request, err)
	}
}

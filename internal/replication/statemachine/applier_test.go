package statemachine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// applierTest is an applier whose store has a symbol table.
type applierTest struct {
	*Applier
	t      *testing.T
	engine *storage.Engine
}

func startApplierTest(t *testing.T) *applierTest {
	sizes := map[testhook.Size]int64{testhook.DataBlockSize: 2 << 10, testhook.DataFileSize: 1 << 20, testhook.RewriteSize: 1 << 40}
	engine, err := storage.Open(storage.Options{
		FS: vfs.NewMem(), Directory: "store", Hooks: &testhook.Hooks{Sizes: sizes},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	a := &applierTest{NewApplier(engine, New(pb.NewDescriptor(testPartitionID, position.All(), []uint64{1, 2, 3}))), t, engine}
	for index := range uint64(300) {
		a.applyPut(index, pb.Condition_CONDITION_NONE)
	}
	require.NoError(t, a.Commit())
	require.NoError(t, engine.Rewrite(a.state.span))
	return a
}

// applyPut returns the version of the record, or 0 if its condition has failed.
func (a *applierTest) applyPut(photoIndex uint64, condition pb.Condition) (version uint64) {
	index := a.state.AppliedIndex() + 1
	put := &pb.Mutation{Key: photo.AppendKey(nil, photoIndex), Value: photo.AppendValue(nil, photoIndex, index), Condition: condition}
	command := &pb.Command{Time: testTime, Writes: []*pb.WriteRequest{{ClientId: 1, Sequence: index, IssuedAt: testTime, Mutations: []*pb.Mutation{put}}}}
	result, err := a.Apply([]Entry{{Raft: &raftpb.Entry{Index: &index, Term: new(a.state.AppliedTerm())}, Command: command, NeedsOutcomes: true}}, 1)
	require.NoError(a.t, err)
	if response := result.Outcomes[0].Response; len(response.FailedOrdinals) == 0 {
		return response.BaseVersion
	}
	return 0
}

func (a *applierTest) getStoredVersion(photoIndex uint64) uint64 {
	_, version, err := a.reader.Get(photo.AppendKey(nil, photoIndex))
	require.NoError(a.t, err)
	return version
}

func (a *applierTest) requireStoredState(expected *pb.ReplicaState) {
	metadata, err := a.engine.LoadMetadata()
	require.NoError(a.t, err)
	stored, err := Load(metadata[testPartitionID])
	require.NoError(a.t, err)
	require.True(a.t, proto.Equal(expected, stored.Export()))
}

func (a *applierTest) exportState() *pb.ReplicaState { return proto.CloneOf(a.state.Export()) }

func TestPendingBatchCommitsWithItsState(t *testing.T) {
	a := startApplierTest(t)
	initialState := a.exportState()
	a.applyPut(1000, pb.Condition_CONDITION_NONE)
	lastVersion := a.applyPut(1000, pb.Condition_CONDITION_NONE)
	require.Zero(t, a.applyPut(1000, pb.Condition_CONDITION_ABSENT), "a condition sees the pending batch")
	a.requireStoredState(initialState)
	require.Zero(t, a.getStoredVersion(1000))

	require.NoError(t, a.Commit())
	a.requireStoredState(a.exportState())
	require.Equal(t, lastVersion, a.getStoredVersion(1000))
}

func TestOnlyAGetOfAnUncommittedKeyCommits(t *testing.T) {
	a := startApplierTest(t)
	commitKey := func(photoIndex uint64) {
		for isCommitted := false; !isCommitted; {
			var err error
			_, isCommitted, err = a.TryCommitKey(photo.AppendKey(nil, photoIndex))
			require.NoError(t, err)
		}
	}
	firstVersion := a.applyPut(1000, pb.Condition_CONDITION_NONE)
	commitKey(1001)
	require.Zero(t, a.getStoredVersion(1000))
	commitKey(1000)
	require.Equal(t, firstVersion, a.getStoredVersion(1000))
	pendingVersion := a.applyPut(1001, pb.Condition_CONDITION_NONE)
	commitKey(1001)
	require.Equal(t, pendingVersion, a.getStoredVersion(1001))
}

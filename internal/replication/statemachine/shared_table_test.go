package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/writecodec"
	"github.com/telwick/telwick/position"
)

func trainTable(firstIndex uint64) *symbols.Table {
	var samples [][]byte
	for index := range uint64(20) {
		samples = append(samples, photo.AppendValue(nil, firstIndex+index, 1))
	}
	return symbols.Train(samples, func() {})
}

func (a *applierTest) applyLogged(command *pb.Command) Result {
	command.Time = testTime
	entry := DecodeEntry(&raftpb.Entry{Index: new(a.state.AppliedIndex() + 1), Term: new(a.state.AppliedTerm()), Data: pb.Marshal(command)})
	entry.NeedsOutcomes = true
	result, err := a.Apply([]Entry{entry}, 1)
	require.NoError(a.t, err)
	return result
}

func (a *applierTest) applyTable(table *symbols.Table, codes symbols.Set) {
	a.applyLogged(&pb.Command{SharedTable: &pb.SharedTable{Symbols: table.AppendEncoded(nil, &codes), SampleTime: testTime}})
}

func TestEncodedWriteAppliesOnlyWithItsSymbolsInTheState(t *testing.T) {
	a, table, otherTable := startApplierTest(t), trainTable(0), trainTable(100)
	key, value := photo.AppendKey(nil, 1000), photo.AppendValue(nil, 1000, 1)
	request := &pb.WriteRequest{ClientId: 2, Sequence: 1, IssuedAt: testTime, TableId: uint64(table.ID())}
	request.Mutations, _ = writecodec.Encode([]*pb.Mutation{{Key: key, Value: value}}, table.GetMatcher())
	applyRequest := func() Outcome { return a.applyLogged(&pb.Command{Writes: []*pb.WriteRequest{request}}).Outcomes[0] }
	for _, changeTable := range []func(){
		func() {},
		func() { a.applyTable(otherTable, otherTable.Codes()) },
		func() { a.applyTable(table, symbols.Set{}) },
		func() { a.applyTable(table, table.Codes()); a.applyLogged(&pb.Command{SharedTable: &pb.SharedTable{}}) },
	} {
		changeTable()
		require.True(t, applyRequest().Rejection.GetIsTableUnusable())
		require.NoError(t, a.Commit())
		require.Zero(t, a.getStoredVersion(1000))
		a.requireStoredState(a.exportState())
	}

	a.applyTable(table, table.Codes())
	require.NotNil(t, a.exportState().SharedTable)
	a.requireStoredState(a.exportState())
	version := applyRequest().Response.BaseVersion
	a.applyLogged(&pb.Command{SharedTable: &pb.SharedTable{}})
	require.Equal(t, version, applyRequest().Response.BaseVersion, "a retry needs no table")
	actual, actualVersion, err := a.reader.Get(key)
	require.NoError(t, err)
	require.Equal(t, value, actual)
	require.Equal(t, version, actualVersion)
}

func TestOnlyAStateThatContinuesTheLogKeepsTheTable(t *testing.T) {
	a, table := startApplierTest(t), trainTable(0)
	a.applyTable(table, table.Codes())
	require.Equal(t, table.ID(), Import(a.exportState()).GetSharedTable().ID())
	require.Nil(t, a.state.ExportRetainedSpan().State.SharedTable)
	rebuilt, err := a.state.Rebuild(a.state.descriptor)
	require.NoError(t, err)
	require.Nil(t, rebuilt.GetSharedTable())
	split := &pb.Split{Epoch: a.state.descriptor.Epoch, Position: position.Segment(1, 2).Start.Encode(), RightPartitionId: testPartitionID + 1}
	require.Nil(t, a.applyLogged(&pb.Command{Split: split}).Right.GetSharedTable())
	require.NotNil(t, a.GetSharedTable())
}

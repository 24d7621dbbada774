package pb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

var testCommand = &Command{ProposalId: 1, Time: -2, Writes: []*WriteRequest{
	{PartitionId: 3, ClientId: 4, Sequence: 5, IssuedAt: 6, Mutations: []*Mutation{
		{Key: []byte("key"), Value: []byte("value"), Condition: Condition_CONDITION_VERSION, ExpectedVersion: 7},
		{Key: []byte("other"), Delete: true, Ordinal: 8},
	}},
	{Mutations: []*Mutation{{}}},
	{Run: &Run{Start: []byte("start"), End: []byte("end"), Blocks: []byte("blocks"), RecordCount: 9, IfAbsent: true}},
}}

func TestDecodeCommandDoesNotCopyValues(t *testing.T) {
	data := Marshal(testCommand)
	command, err := DecodeCommand(data)
	require.NoError(t, err)
	clear(data)
	require.Equal(t, make([]byte, len("value")), command.Writes[0].Mutations[0].Value)
}

func FuzzDecodeCommand(f *testing.F) {
	f.Add(Marshal(testCommand))
	f.Add(Marshal(testCommand)[:20])
	f.Add(Marshal(&Command{Split: &Split{Epoch: 1}, CheckId: 2}))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected := &Command{}
		expectedErr := proto.Unmarshal(data, expected)
		actual, err := DecodeCommand(data)
		require.Equal(t, expectedErr, err)
		require.True(t, err != nil || proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
	})
}

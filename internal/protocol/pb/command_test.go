package pb

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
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

func TestDecodingOnePutAllocatesOneMessage(t *testing.T) {
	request := &WriteRequest{PartitionId: 2, Mutations: []*Mutation{{Key: []byte("key"), Value: []byte("value")}}}
	requestData, commandData := Marshal(request), Marshal(&Command{Writes: []*WriteRequest{request}})
	require.Equal(t, 1.0, testing.AllocsPerRun(100, func() { _, _ = DecodeCommand(commandData) }))
	require.Equal(t, 2.0, testing.AllocsPerRun(100, func() { _, _ = DecodeWriteRequest(requestData) }), "the message and the copy of its bytes")
}

// populate sets every field of message, at any depth, to a value of its own.
func populate(t *testing.T, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		value, isScalar := map[protoreflect.Kind]protoreflect.Value{
			protoreflect.BoolKind:    protoreflect.ValueOfBool(true),
			protoreflect.EnumKind:    protoreflect.ValueOfEnum(1),
			protoreflect.Uint32Kind:  protoreflect.ValueOfUint32(uint32(field.Number())),
			protoreflect.Int64Kind:   protoreflect.ValueOfInt64(-int64(field.Number())),
			protoreflect.Sint64Kind:  protoreflect.ValueOfInt64(-int64(field.Number()) << 40),
			protoreflect.Uint64Kind:  protoreflect.ValueOfUint64(uint64(field.Number()) << 40),
			protoreflect.Fixed64Kind: protoreflect.ValueOfUint64(uint64(field.Number()) << 40),
			protoreflect.BytesKind:   protoreflect.ValueOfBytes([]byte(field.Name())),
		}[field.Kind()]
		switch {
		case field.Name() == "lock_change", field.Name() == "grant_request", field.Name() == "hold_change": // They are rare, and have no value to copy.
		case field.Message() != nil && field.IsList():
			populate(t, message.Mutable(field).List().AppendMutable().Message())
		case field.Message() != nil:
			populate(t, message.Mutable(field).Message())
		case isScalar && field.IsList():
			message.Mutable(field).List().Append(value)
		default:
			require.True(t, isScalar, "populate and decodeField must handle %s", field.FullName())
			message.Set(field, value)
		}
	}
}

// A field that decodeField lacks would silently send every write through proto.Unmarshal.
func TestDecodeFieldHandlesEveryFieldOfAWrite(t *testing.T) {
	expected, storage := &Command{}, &commandStorage{}
	actual := &storage.command
	populate(t, expected.ProtoReflect())
	expected.Split, expected.CheckId, expected.ForcedLostReplicaId, expected.ReadOnly = nil, 0, 0, nil
	expected.CheckTime, expected.EvictsRequests, expected.CutPauseId, expected.FailedCheck = 0, false, 0, nil
	expected.SharedTable = nil
	require.True(t, decodeFields(Marshal(expected), storage.decodeField), "decodeField lacks a field of %v", expected)
	require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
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

func FuzzDecodeWriteRequest(f *testing.F) {
	for _, request := range testCommand.Writes {
		data := Marshal(request)
		f.Add(data)
		f.Add(data[:len(data)-1])
	}
	f.Add(append(Marshal(testCommand.Writes[0]), Marshal(&WriteRequest{LockChange: &LockChange{Next: &WriteLock{JobName: "job"}}})...))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, input := &WriteRequest{}, bytes.Clone(data)
		expectedErr := proto.Unmarshal(data, expected)
		actual, err := DecodeWriteRequest(input)
		clear(input) // A connection reuses its buffer.
		require.Equal(t, expectedErr, err)
		if err == nil {
			require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
			require.Equal(t, Marshal(expected), Marshal(actual))
		}
	})
}

func TestDecodedWriteRequestDoesNotRetainOverriddenFields(t *testing.T) {
	const overriddenSize, requestCount = 1 << 20, 64
	data := append(Marshal(&WriteRequest{Run: &Run{Blocks: make([]byte, overriddenSize)}}), Marshal(&WriteRequest{Run: &Run{Blocks: []byte("last")}})...)
	var requests []*WriteRequest
	for range requestCount {
		request, err := DecodeWriteRequest(data)
		require.NoError(t, err)
		require.Equal(t, "last", string(request.Run.Blocks))
		requests = append(requests, request)
	}
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	require.Less(t, statistics.HeapAlloc, uint64(overriddenSize*requestCount/2))
	runtime.KeepAlive(requests)
}

package writecodec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func trainTable(sampleCount uint64) *symbols.Table {
	var samples [][]byte
	for index := range sampleCount {
		samples = append(samples, photo.AppendValue(nil, index, 1))
	}
	return symbols.Train(samples, func() {})
}

func encodeRequest(table *symbols.Table, mutations ...*pb.Mutation) *pb.WriteRequest {
	request := &pb.WriteRequest{TableId: uint64(table.ID())}
	request.Mutations, request.ValueChecksum = Encode(mutations, table.GetMatcher())
	return request
}

func TestDecodeRestoresEveryFieldOfAMutation(t *testing.T) {
	table := trainTable(50)
	full := &pb.Mutation{Key: []byte("b"), Value: photo.AppendValue(nil, 100, 1), Condition: pb.Condition_CONDITION_VERSION, ExpectedVersion: 7, Ordinal: 1}
	require.Equal(t, 9, full.ProtoReflect().Descriptor().Fields().Len(), "Encode and this test must copy each new field")
	expected := &pb.WriteRequest{Mutations: []*pb.Mutation{
		{Key: []byte("a"), Delete: true}, full, {Key: []byte("c"), Value: photo.AppendRandomValue(nil, 1, 1, 1000), Ordinal: 2},
	}}
	request, err := pb.DecodeWriteRequest(pb.Marshal(encodeRequest(table, proto.CloneOf(expected).Mutations...)))
	require.NoError(t, err)
	require.NoError(t, request.Validate())
	require.Greater(t, request.ComputeSavedSize(), len(full.Value)/2)
	require.True(t, Verify(request, table))
	require.Zero(t, Decode(request, table))
	request.ValueChecksum = 0
	require.True(t, proto.Equal(expected, request))

	// No valid check or add has a value, and an invalid one must not turn into a put.
	full.CheckOnly, full.Add = true, new(int64(1))
	request = encodeRequest(table, full)
	require.Zero(t, Decode(request, table))
	require.True(t, proto.Equal(full, request.Mutations[0]))
}

// A code without a symbol decodes to nothing, so a client could state the size and checksum of that result.
func TestVerifyRefusesACodeThatAnotherTableOfTheIDDecodesDifferently(t *testing.T) {
	table, value := trainTable(50), photo.AppendValue(nil, 100, 1)
	request := encodeRequest(table, &pb.Mutation{Key: []byte("a"), Value: value})
	mutation, literalsOnly := request.Mutations[0], symbols.Set{}
	restricted, err := symbols.ParseTable(table.AppendEncoded(nil, &literalsOnly))
	require.NoError(t, err)
	decoded := make([]byte, 0, len(value)+symbols.DecodeSlack)
	for !restricted.Decode(decoded, mutation.Value) {
		decoded = decoded[:len(decoded)+1]
	}
	mutation.RawSize, request.ValueChecksum = uint32(len(decoded)), xxh3.Hash(decoded)
	require.NotZero(t, mutation.RawSize)
	require.False(t, Verify(request, restricted))
}

func FuzzVerifiedRequestDecodesToItsChecksum(f *testing.F) {
	table := trainTable(20)
	seed := encodeRequest(table, &pb.Mutation{Key: []byte("a"), Value: photo.AppendValue(nil, 100, 1)})
	f.Add(seed.Mutations[0].Value, seed.Mutations[0].RawSize, seed.ValueChecksum)
	f.Add(bytes.Repeat([]byte{0xff}, 100), uint32(101), uint64(0))
	f.Fuzz(func(t *testing.T, codes []byte, rawSize uint32, checksum uint64) {
		mutation := &pb.Mutation{Key: []byte("a"), Value: codes, RawSize: rawSize}
		request := &pb.WriteRequest{TableId: uint64(table.ID()), ValueChecksum: checksum, Mutations: []*pb.Mutation{mutation}}
		if rawSize != 0 && request.Validate() == nil && Verify(request, table) {
			require.Zero(t, Decode(request, table))
			require.Equal(t, checksum, xxh3.Hash(mutation.Value))
		}
	})
}

// Package writecodec converts the values of a write request to and from codes of the cluster's shared symbol table.
// docs/storage-format.md describes the life of that table.
package writecodec

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// minSavedSize is about what the fields of an encoded value take in a request and in a row.
const minSavedSize = 32

// CanEncode reports whether the size of value admits an encoding.
func CanEncode(value []byte) bool {
	return len(value) >= 2*minSavedSize && len(value) <= limits.MaxEncodedValueSize
}

type valueBuffer [limits.MaxEncodedValueSize + max(symbols.EncodeSlack, symbols.DecodeSlack)]byte

var valueBuffers = sync.Pool{New: func() any { return new(valueBuffer) }}

// Encode returns mutations with the values that matcher shrinks as codes, and WriteRequest.ValueChecksum. It returns nil
// if there are none. The result shares the keys and the other mutations with its argument.
func Encode(mutations []*pb.Mutation, matcher *symbols.Matcher) (encoded []*pb.Mutation, checksum uint64) {
	buffer := valueBuffers.Get().(*valueBuffer)
	defer valueBuffers.Put(buffer)
	for i, mutation := range mutations {
		if !CanEncode(mutation.Value) {
			continue
		}
		codes, isSmaller := matcher.AppendEncoded(buffer[:0], mutation.Value)
		if !isSmaller || len(codes)+minSavedSize > len(mutation.Value) {
			continue
		}
		if encoded == nil {
			encoded = slices.Clone(mutations)
		}
		encoded[i] = &pb.Mutation{
			Key: mutation.Key, Value: slices.Clone(codes), RawSize: uint32(len(mutation.Value)),
			Condition: mutation.Condition, ExpectedVersion: mutation.ExpectedVersion, Ordinal: mutation.Ordinal, CheckOnly: mutation.CheckOnly, Add: mutation.Add,
		}
		checksum = xxh3.HashSeed(mutation.Value, checksum)
	}
	return encoded, checksum
}

// HasSymbols reports whether table, which may be nil, is that of request and has the symbols of all its values.
func HasSymbols(request *pb.WriteRequest, table *symbols.Table) bool {
	return table != nil && uint64(table.ID()) == request.TableId && !slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool {
		return mutation.RawSize != 0 && !table.HasSymbolsOf(mutation.Value)
	})
}

// Verify reports whether table, which may be nil, decodes the valid request to the values that its client has encoded.
func Verify(request *pb.WriteRequest, table *symbols.Table) bool {
	if !HasSymbols(request, table) {
		return false
	}
	buffer := valueBuffers.Get().(*valueBuffer)
	defer valueBuffers.Put(buffer)
	var checksum uint64
	for _, mutation := range request.Mutations {
		if mutation.RawSize == 0 {
			continue
		}
		value := buffer[:mutation.RawSize]
		if !table.Decode(value, mutation.Value) {
			return false
		}
		checksum = xxh3.HashSeed(value, checksum)
	}
	return checksum == request.ValueChecksum
}

// Decode gives request plain values. It removes the mutations that table cannot decode, and returns their number,
// which is 0 if Verify has accepted the request. table is nil or has the request's ID.
func Decode(request *pb.WriteRequest, table *symbols.Table) (removedCount int) {
	count := len(request.Mutations)
	request.Mutations = slices.DeleteFunc(request.Mutations, func(mutation *pb.Mutation) bool {
		if mutation.RawSize == 0 {
			return false
		}
		codes := mutation.Value
		mutation.Value, mutation.RawSize = make([]byte, mutation.RawSize, mutation.RawSize+symbols.DecodeSlack), 0
		return table == nil || !table.Decode(mutation.Value, codes)
	})
	request.TableId = 0
	return count - len(request.Mutations)
}

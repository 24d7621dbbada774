package statemachine

import (
	"fmt"
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
)

const (
	// RetainedSpansID is the ID, which no partition has, of the metadata that lists a store's retained spans.
	RetainedSpansID   = 0
	retainedSpansName = "retained_spans"
)

// ExportRetainedSpan describes the state's records for the time after the replica has given them up.
// It evicts every request, so a retry of one expires, and never applies twice.
func (s *State) ExportRetainedSpan() *pb.RetainedSpan {
	exported := s.exportWithoutTable()
	for _, request := range exported.Requests {
		exported.Applied.EvictedCount++
		exported.Applied.EvictionFloor = max(exported.Applied.EvictionFloor, request.IssuedAt)
	}
	exported.Requests, exported.Splits = nil, nil
	return &pb.RetainedSpan{Start: s.descriptor.Start, End: s.descriptor.End, State: exported}
}

// StoreRetainedSpans makes replacement store spans.
func StoreRetainedSpans(replacement *storage.Replacement, spans *pb.RetainedSpans) {
	metadata := map[uint64]map[string][]byte{RetainedSpansID: {retainedSpansName: pb.Marshal(spans)}}
	maps.Copy(metadata, replacement.AddedMetadata)
	replacement.AddedMetadata, replacement.DeletedRevocableKeys = metadata, []storage.RevocableKey{storage.RetainedSpansKey}
}

// LoadRetainedSpans returns what StoreRetainedSpans stored in engine. metadata is that of RetainedSpansID, and may be nil.
func LoadRetainedSpans(engine *storage.Engine, metadata map[string][]byte) (*pb.RetainedSpans, error) {
	encoded, err := engine.ReadRevocable(storage.RetainedSpansKey)
	if err != nil {
		return nil, fmt.Errorf("read the retained spans: %w", err)
	}
	if encoded == nil {
		encoded = metadata[retainedSpansName]
	}
	spans := &pb.RetainedSpans{}
	if err := proto.Unmarshal(encoded, spans); err != nil {
		return nil, fmt.Errorf("decode the retained spans: %w: %w", storage.ErrCorrupt, err)
	}
	for _, span := range spans.Spans {
		if _, err := hold.ParseTable(span.GetState().GetHoldChunks()); err != nil {
			return nil, fmt.Errorf("decode a retained span: %w: %w", storage.ErrCorrupt, err)
		}
	}
	return spans, nil
}

package snapshot

import (
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// writeHeader sends the holds of the state in messages of their own, because they can exceed a frame.
func writeHeader(stream *stream, snapshot statemachine.Snapshot) error {
	state, chunks := snapshot.State, snapshot.State.HoldChunks
	state.HoldChunks = nil
	err := stream.writeMessage(&pb.SnapshotHeader{State: state, StoredSize: uint64(snapshot.View.EstimateStoredSize()), HoldChunkCount: uint32(len(chunks))})
	state.HoldChunks = chunks
	for i := 0; i < len(chunks) && err == nil; i++ {
		err = stream.writeMessage(&pb.HoldChunk{Holds: chunks[i]})
	}
	return err
}

// readHeader is the inverse of writeHeader.
func readHeader(stream *stream) (*pb.SnapshotHeader, error) {
	header := &pb.SnapshotHeader{}
	err := stream.readMessage(header)
	for i := uint32(0); i < header.HoldChunkCount && header.State != nil && err == nil; i++ {
		var chunk pb.HoldChunk
		err = stream.readMessage(&chunk)
		header.State.HoldChunks = append(header.State.HoldChunks, chunk.Holds)
	}
	return header, err
}

package jobrecord

import (
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// The heads of a finished segment are stored beside its record, so that an update of the record does not write them again.
const (
	headsKeyPrefix = "job/heads/"
	// headsChunkSize keeps a value within the limit of a write.
	headsChunkSize = 256 << 10
	// maxJobHeadsSize lets the heads of all segments fit into one response. A partition needs about 25 bytes.
	maxJobHeadsSize = 16 << 20
)

// listHeadsKeys returns the keys of the chunks of the heads of segment, which may be nil.
func listHeadsKeys(segment *pb.JobSegment) (keys []string) {
	for offset := uint64(0); offset < segment.GetHeadsSize(); offset += headsChunkSize {
		keys = append(keys, fmt.Sprintf("%s%d/%d", headsKeyPrefix, segment.FinishGeneration, offset))
	}
	return keys
}

func (s *Store) storeHeads(segment *pb.JobSegment, packedHeads []byte) {
	for index, key := range listHeadsKeys(segment) {
		chunk := packedHeads[index*headsChunkSize:]
		s.headsChunks[key], s.changedKeys[key] = slices.Clone(chunk[:min(len(chunk), headsChunkSize)]), true
	}
}

func (s *Store) removeHeads(segment *pb.JobSegment) {
	for _, key := range listHeadsKeys(segment) {
		delete(s.headsChunks, key)
		s.changedKeys[key] = true
	}
}

// loadHeads keeps the chunks that a record refers to. A commit that has applied in part leaves others.
func (s *Store) loadHeads(chunks map[string][]byte) {
	for _, record := range s.records {
		for _, segment := range record.Segments {
			for _, key := range listHeadsKeys(segment) {
				if chunk, isPresent := chunks[key]; isPresent {
					s.headsChunks[key] = chunk
				}
			}
		}
	}
	for key := range chunks {
		if s.headsChunks[key] == nil {
			s.changedKeys[key] = true
		}
	}
}

// describeOtherSegments tells the holder of ownIndex, whose finish is deferred, what it must verify.
func (s *Store) describeOtherSegments(record *pb.JobRecord, ownIndex uint32, status *pb.JobStatus) {
	if status.UnverifiableSegmentIndexes = listUnaccountedSegments(record, ownIndex); status.UnfinishedSegmentCount > 1 {
		return
	}
	status.SegmentHeads = map[uint32][]byte{}
	for index, segment := range record.Segments {
		var packedHeads []byte
		for _, key := range listHeadsKeys(segment) {
			packedHeads = append(packedHeads, s.headsChunks[key]...)
		}
		switch {
		case index == ownIndex:
		case segment.HeadsSize == nil || *segment.HeadsSize != uint64(len(packedHeads)):
			status.UnverifiableSegmentIndexes = append(status.UnverifiableSegmentIndexes, index)
		default:
			status.SegmentHeads[index] = packedHeads
		}
	}
	slices.Sort(status.UnverifiableSegmentIndexes)
}

// listUnaccountedSegments returns the segments that may have reported success before a loss which segment ownIndex has seen.
func listUnaccountedSegments(record *pb.JobRecord, ownIndex uint32) (indexes []uint32) {
	lossGeneration := record.Segments[ownIndex].LossGeneration
	if lossGeneration == 0 {
		return nil
	}
	for index := range record.Identity.SegmentCount {
		if segment := record.Segments[index]; index != ownIndex && !segment.GetState().GetIsFinished() && segment.GetGeneration() <= lossGeneration {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// mustDeferFinish reports whether the finish of update would let every process of the job succeed although a segment may be lost.
func mustDeferFinish(record *pb.JobRecord, update *pb.JobUpdate) bool {
	if !update.VerifiesSegments {
		return false
	} else if len(listUnaccountedSegments(record, update.SegmentIndex)) > 0 {
		return true
	}
	hasUnverifiedSegment := false
	for index := range record.Identity.SegmentCount {
		switch segment := record.Segments[index]; {
		case index == update.SegmentIndex:
		case !segment.GetState().GetIsFinished():
			return false
		case segment.FinishGeneration > update.VerifiedGeneration:
			hasUnverifiedSegment = true
		}
	}
	return hasUnverifiedSegment
}

// resetLostDeletions lets the next run of a segment that has lost writes repeat its deletions within the job's limit.
func resetLostDeletions(record *pb.JobRecord, update *pb.JobUpdate) {
	for _, index := range update.LostSegmentIndexes {
		if segment := record.Segments[index]; segment.GetState().GetIsFinished() && segment.FinishGeneration <= update.VerifiedGeneration {
			segment.State.DeletionCount = 0
		}
	}
}

func measureHeadsSize(record *pb.JobRecord) (size int) {
	for _, segment := range record.Segments {
		size += int(segment.GetHeadsSize())
	}
	return size
}

func checkHeadsSize(record *pb.JobRecord, update *pb.JobUpdate) error {
	if size := measureHeadsSize(record) + len(update.PackedHeads); size > maxJobHeadsSize {
		return newRefusal("the heads of the job's partitions need %d bytes, and its record holds %d: run the job without --segment", size, maxJobHeadsSize)
	}
	return nil
}

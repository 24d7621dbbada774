package statemachine

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/storage"
)

// A replica can patch a block file with the records of a peer that has every write of that file, and no write that the replica lacks.
// The deduplication table shows both: each write that changes a record enters it, with an ID that no other write has.
// A log index and a term would not, since a leader that resumes from a memory image uses them twice.

// CountWrites returns the number of requests that have ever entered the deduplication table.
func (s *State) CountWrites() uint64 { return s.applied.EvictedCount + uint64(s.requests.recordCount) }

// CountWritesInFile returns at least the number of writes that the file of damage reflects. The store must hold s.
func (s *State) CountWritesInFile(damage storage.Damage) uint64 {
	return s.fileMarks.GetWriteCount(damage, s.CountWrites())
}

// HashLastWrites identifies the last writes, in order.
func (s *State) HashLastWrites() []uint64 {
	return s.requests.hashRecordsBefore(s.requests.recordCount)
}

// CheckWritePrefix returns an error unless s provably has all writes of a state with these results of CountWrites and HashLastWrites.
func (s *State) CheckWritePrefix(writeCount uint64, lastHashes []uint64) error {
	switch {
	case writeCount > s.CountWrites():
		return fmt.Errorf("the peer has %d writes, and this replica only %d", writeCount, s.CountWrites())
	case len(lastHashes) == 0: // The peer has no write since the first state of the partition.
		return nil
	case writeCount <= s.applied.EvictedCount:
		return fmt.Errorf("the peer has %d writes, and this replica can compare only those after the first %d", writeCount, s.applied.EvictedCount)
	}
	hashes := s.requests.hashRecordsBefore(int(writeCount - s.applied.EvictedCount))
	count := min(len(hashes), len(lastHashes))
	if !slices.Equal(hashes[len(hashes)-count:], lastHashes[len(lastHashes)-count:]) {
		return fmt.Errorf("the first %d writes of the peer differ from those of this replica", writeCount)
	}
	return nil
}

// hashRecordsBefore returns a hash of each of the last minRecordCount records before the index limit.
func (t *requestTable) hashRecordsBefore(limit int) (hashes []uint64) {
	for _, record := range t.exportRecords(max(limit-minRecordCount, 0), limit) {
		encoded, _ := binary.Append(nil, binary.BigEndian, []uint64{record.ClientId, record.Sequence, record.BaseVersion}) // The size is fixed.
		hashes = append(hashes, xxh3.Hash(encoded))
	}
	return hashes
}

// MarkFiles lets CountWritesInFile return the present number of writes for the block files so far. It takes feature level 2,
// because release 0.3.0 can reuse the number of a marked file.
func (a *Applier) MarkFiles() {
	s := a.state
	if a.batch.MarkFiles(s.descriptor.PartitionId, &s.fileMarks, s.applied.EvictedCount, s.CountWrites()) {
		a.hasMetadata = true
	}
}

package statemachine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
)

// formatVersion covers the metadata below, and the encoding and meaning of log entries.
const formatVersion = 1

// The names of a partition's metadata in storage.
const (
	formatName     = "format"
	descriptorName = "descriptor"
	appliedName    = "applied"
	historyName    = "history"
	locksName      = "locks"
	splitsName     = "splits"
	tableName      = "shared_table"
	// A chunk's name ends with the big-endian number of records ever added up to its end.
	chunkNamePrefix = "requests/"
)

// A chunk never crosses a multiple of fullChunkCount records. Partitions that have split from one
// table therefore store equal chunks, whose memory sharedChunks shares.
const fullChunkCount = 512

func countRecordsToChunkEnd(start uint64) int { return fullChunkCount - int(start%fullChunkCount) }

// Store adds the changes since the last Store to batch, so that they commit with the records.
func (s *State) Store(batch *storage.Batch) {
	partitionID := s.descriptor.PartitionId
	s.encodeChanges(func(name string, value []byte) { batch.SetMetadata(partitionID, name, value) }, func(name string) { batch.DeleteMetadata(partitionID, name) })
	table, chunkCount := &s.requests, len(s.requests.chunkEnds)
	for len(table.chunkEnds) > 0 && table.chunkEnds[0] <= s.applied.EvictedCount {
		batch.DeleteMetadata(partitionID, formatChunkName(table.chunkEnds[0]))
		table.chunkEnds = table.chunkEnds[1:]
	}
	if len(table.chunkEnds) < chunkCount/2 {
		table.chunkEnds = slices.Clone(table.chunkEnds) // An idle partition would keep the large array.
	}
}

// EncodeMetadata returns all metadata of a state that has never been stored. The caller stores it.
func (s *State) EncodeMetadata() map[string][]byte {
	metadata := map[string][]byte{}
	s.encodeChanges(func(name string, value []byte) { metadata[name] = value }, func(name string) { delete(metadata, name) })
	return metadata
}

func (s *State) encodeChanges(setMetadata func(name string, value []byte), deleteMetadata func(name string)) {
	if !s.isDescriptorStored {
		setMetadata(formatName, []byte{formatVersion})
		setMetadata(descriptorName, pb.Marshal(s.descriptor))
		if len(s.splits) > 0 {
			setMetadata(splitsName, pb.Marshal(&pb.SplitEntries{Entries: s.splits}))
		}
		s.fileMarks.Store(setMetadata) // The right side of a split has inherited them.
		s.isDescriptorStored = true
	}
	if !s.history.isStored {
		setMetadata(historyName, pb.Marshal(&pb.History{Branches: s.history.branches}))
		s.history.isStored = true
	}
	if s.locks.isChanged {
		setMetadata(locksName, pb.Marshal(&pb.WriteLocks{Locks: s.locks.list}))
		s.locks.isChanged = false
	}
	s.holds.encodeChanges(setMetadata, deleteMetadata)
	if s.table.isChanged {
		setMetadata(tableName, pb.Marshal(s.GetSharedTable().Export()))
		s.table.isChanged = false
	}
	setMetadata(appliedName, pb.Marshal(s.applied))
	for table := &s.requests; table.storedCount < table.recordCount; {
		start := s.applied.EvictedCount + uint64(table.storedCount)
		count := min(table.recordCount-table.storedCount, countRecordsToChunkEnd(start))
		end := start + uint64(count)
		setMetadata(formatChunkName(end), pb.Marshal(&pb.RequestChunk{Records: table.exportRecords(table.storedCount, table.storedCount+count)}))
		table.storedCount, table.chunkEnds = table.storedCount+count, append(table.chunkEnds, end)
	}
}

func formatChunkName(end uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(chunkNamePrefix), end))
}

// Load returns the state that one partition's metadata holds.
func Load(metadata map[string][]byte) (*State, error) {
	if format := metadata[formatName]; !slices.Equal(format, []byte{formatVersion}) {
		return nil, fmt.Errorf("replica state has format version %v, and this release reads version %d", format, formatVersion)
	}
	exported := &pb.ReplicaState{Partition: &pb.Descriptor{}, Applied: &pb.AppliedState{}, History: &pb.History{}, Splits: &pb.SplitEntries{}}
	var locks pb.WriteLocks
	exported.SharedTable = &pb.SharedTable{}
	err := errors.Join(proto.Unmarshal(metadata[descriptorName], exported.Partition), proto.Unmarshal(metadata[appliedName], exported.Applied),
		proto.Unmarshal(metadata[historyName], exported.History), proto.Unmarshal(metadata[locksName], &locks),
		proto.Unmarshal(metadata[splitsName], exported.Splits), proto.Unmarshal(metadata[tableName], exported.SharedTable))
	exported.Locks, exported.HoldChunks = locks.Locks, listHoldChunks(metadata)
	if err != nil {
		return nil, fmt.Errorf("decode replica state: %w: %w", storage.ErrCorrupt, err)
	}
	requests, err := loadChunks(metadata, exported.Applied.EvictedCount)
	if err != nil {
		return nil, fmt.Errorf("decode the deduplication table of partition %d: %w: %w", exported.Partition.PartitionId, storage.ErrCorrupt, err)
	}
	s, err := Parse(exported)
	if err != nil {
		return nil, fmt.Errorf("decode the holds of partition %d: %w: %w", exported.Partition.PartitionId, storage.ErrCorrupt, err)
	}
	s.isDescriptorStored, s.table.isChanged, s.requests, s.holds.stored = true, false, requests, s.GetHolds()
	s.fileMarks = storage.LoadFileMarks(metadata)
	return s, nil
}

// loadChunks returns the stored records after the first evictedCount.
func loadChunks(metadata map[string][]byte, evictedCount uint64) (table requestTable, err error) {
	loadedEnd := evictedCount
	for _, name := range slices.Sorted(maps.Keys(metadata)) {
		suffix, isChunk := strings.CutPrefix(name, chunkNamePrefix)
		if !isChunk || len(suffix) != 8 {
			continue
		}
		end := binary.BigEndian.Uint64([]byte(suffix))
		if err := loadChunk(&table, metadata[name], loadedEnd, end); err != nil {
			return table, err
		}
		table.storedCount, table.chunkEnds, loadedEnd = table.recordCount, append(table.chunkEnds, end), end
	}
	return table, nil
}

// loadChunk adds to table the records from start on of the encoded chunk, which ends at end.
func loadChunk(table *requestTable, encoded []byte, start, end uint64) error {
	isFull := end > start && end-start == fullChunkCount
	if isFull && table.addKnownChunk(encoded) {
		return nil
	}
	var chunk pb.RequestChunk
	if err := proto.Unmarshal(encoded, &chunk); err != nil {
		return err
	}
	if end <= start || end-start > uint64(len(chunk.Records)) {
		return fmt.Errorf("a chunk of %d records ends at %d and does not continue from %d", len(chunk.Records), end, start)
	}
	if isFull && len(chunk.Records) == fullChunkCount {
		table.addNewChunk(encoded, chunk.Records)
		return nil
	}
	for _, record := range chunk.Records[uint64(len(chunk.Records))-(end-start):] {
		table.addRecord(importRecord(record))
	}
	return nil
}

// ReadDurableIndexes returns, for each partition, the applied index that a crash would keep.
func ReadDurableIndexes(engine *storage.Engine) (map[uint64]uint64, error) {
	values, err := engine.ReadDurableMetadata(appliedName)
	if err != nil {
		return nil, err
	}
	indexes := make(map[uint64]uint64, len(values))
	for partitionID, value := range values {
		var applied pb.AppliedState
		if err := proto.Unmarshal(value, &applied); err != nil {
			return nil, fmt.Errorf("decode the applied state of partition %d: %w", partitionID, err)
		}
		indexes[partitionID] = applied.Index
	}
	return indexes, nil
}

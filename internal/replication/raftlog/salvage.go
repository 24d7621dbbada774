package raftlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// SalvagedGroup is what remains of one replica's log.
type SalvagedGroup struct {
	ID GroupID
	// Entries is in index order, and has gaps where the log is damaged.
	Entries []*raftpb.Entry
	// ResetIndex is the index at which the log was last created or reset, as for a snapshot, or 0 if that record is gone.
	ResetIndex uint64
}

// Salvage reads the intact batches of the log at path into memory, changes nothing, and calls
// onProblem for the rest. It returns the groups in the order of their first entries or resets, in which a
// partition precedes those that it has split off.
func Salvage(fs vfs.FS, path string, onProblem func(error)) []*SalvagedGroup {
	return SalvageFrom(fs, path, onProblem, func(uint64) uint64 { return 0 })
}

// SalvageFrom is Salvage without the entries of each partition that precede getFirstIndex.
func SalvageFrom(fs vfs.FS, path string, onProblem func(error), getFirstIndex func(partitionID uint64) uint64) []*SalvagedGroup {
	files, s := directory{fs: fs, path: path}, salvager{groups: map[GroupID]*SalvagedGroup{}, firstNeededSequence: 1, getFirstIndex: getFirstIndex}
	sequences, err := files.listSequences(fileSuffix)
	if len(sequences) == 0 {
		onProblem(cmp.Or(err, fmt.Errorf("%s has no log file", path)))
		return nil
	}
	for i, sequence := range sequences {
		if i > 0 && sequence != sequences[i-1]+1 {
			onProblem(fmt.Errorf("%s is missing", files.getPath(sequence-1, fileSuffix)))
			s.isChainChecked = false
		}
		err := s.readFile(files, sequence)
		if err != nil {
			onProblem(fmt.Errorf("%s: %w", files.getPath(sequence, fileSuffix), err))
		}
		s.isChainChecked = err == nil
	}
	if sequences[0] > s.firstNeededSequence {
		onProblem(fmt.Errorf("%s is missing", files.getPath(sequences[0]-1, fileSuffix)))
	}
	err = files.checkWrittenFile(sequences[0])
	if err == nil && s.isChainChecked {
		err = files.checkSyncedEnd(s.endSequence, s.endOffset)
	}
	if err != nil {
		onProblem(fmt.Errorf("%s: %w", path, err))
	}
	return slices.DeleteFunc(s.ordered, func(group *SalvagedGroup) bool { return s.groups[group.ID] != group })
}

type salvager struct {
	groups        map[GroupID]*SalvagedGroup
	ordered       []*SalvagedGroup
	getFirstIndex func(partitionID uint64) uint64
	// isChainChecked is true if the next batch must continue lastChecksum: no damage has been reported since.
	isChainChecked bool
	lastChecksum   uint32
	// The last intact batch ends at endOffset of log file endSequence.
	endSequence uint64
	endOffset   int64
	// firstNeededSequence comes from the last kindRelease record.
	firstNeededSequence uint64
}

func (s *salvager) readFile(files directory, sequence uint64) error {
	file, err := files.fs.Open(files.getPath(sequence, fileSuffix))
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := (&logFile{file: file}).readAll(nil)
	if err != nil {
		return err
	}
	marker, err := decodeFileHeader(data, sequence)
	if err != nil {
		return err
	}
	encodedMarker := binary.LittleEndian.AppendUint64(nil, marker)
	for offset := fileHeaderSize; offset < len(data); {
		if batch, isIntact := decodeBatch(data[offset:], marker); isIntact {
			if s.isChainChecked && batch.previousChecksum != s.lastChecksum {
				err = cmp.Or(err, fmt.Errorf("%w: batches are missing before offset %d: the previous log file is damaged or truncated", ErrCorrupt, offset))
			}
			s.isChainChecked, s.lastChecksum = true, batch.checksum
			offset += batchHeaderSize + len(batch.records)
			s.endSequence, s.endOffset = sequence, int64(offset)
			err = cmp.Or(err, s.readBatch(batch.records))
			continue
		}
		// A torn last batch is reported too, because it cannot be told from a damaged one that was acknowledged.
		if bytes.Contains(data[offset:], encodedMarker) {
			s.isChainChecked = false
			err = cmp.Or(err, fmt.Errorf("%w: the batch at offset %d is damaged or incomplete", ErrCorrupt, offset))
		}
		distance := bytes.Index(data[offset+1:], encodedMarker)
		if distance < 0 {
			break
		}
		offset += 1 + distance
	}
	return err
}

func (s *salvager) readBatch(records []byte) error {
	for decoder := (recordDecoder{remaining: records, endAddress: int64(len(records))}); len(decoder.remaining) > 0; {
		change, locations, err := decoder.readRecord(nil)
		if err != nil {
			return err
		}
		if change.kind == kindRelease {
			s.firstNeededSequence = change.index
		}
		group := s.groups[change.group]
		if group == nil && len(locations) == 0 && change.kind != kindReset {
			continue
		}
		if group == nil {
			group = &SalvagedGroup{ID: change.group}
			s.groups[change.group], s.ordered = group, append(s.ordered, group)
		}
		switch change.kind {
		case kindDrop:
			delete(s.groups, change.group)
		case kindReset:
			group.Entries, group.ResetIndex = nil, change.index
		case kindAppend:
			group.Entries = group.Entries[:sort.Search(len(group.Entries), func(i int) bool { return group.Entries[i].GetIndex() > change.index })]
		}
		for i, l := range locations {
			if index := change.index + 1 + uint64(i); index >= s.getFirstIndex(change.group.PartitionID) {
				// A reference to records would keep its whole file in memory.
				group.Entries = append(group.Entries, decodeEntry(index, l.term, bytes.Clone(records[l.address:][:l.size])))
			}
		}
	}
	return nil
}

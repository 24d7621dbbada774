package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A log file is a header, then batches, then zeros or the contents of an earlier use.
// Fixed-width integers are little-endian, and checksums are CRC-32C.
//
//	header  magic[8] version:u32 sequence:u64 marker:u64 checksum:u32
//	batch   marker:u64 checksum:u32 previousChecksum:u32 size:u32 record...
//	record  kind partitionID replicaID term vote commit index logTerm entryCount entry...  (uvarints)
//	kind    completeSequence<<3 | recordKind; in version 1, completeSequence is 0
//	entry   term:uvarint size:uvarint type:u8 data
//
// The marker is random for each use of a file, so neither old contents nor users' values pass for
// a batch. A batch's checksum covers everything after it. previousChecksum is that of the batch
// before it, in the previous log file if need be, and reveals the loss of a log file's last batch.
const (
	fileMagic       = "TWRAFTLG"
	formatVersion   = 2
	fileHeaderSize  = 32
	batchHeaderSize = 20
	recordKindBits  = 3
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func encodeFileHeader(sequence, marker uint64) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(fileMagic), formatVersion)
	header = binary.LittleEndian.AppendUint64(header, sequence)
	header = binary.LittleEndian.AppendUint64(header, marker)
	return binary.LittleEndian.AppendUint32(header, computeChecksum(header))
}

func decodeFileHeader(data []byte, expectedSequence uint64) (marker uint64, err error) {
	if len(data) < fileHeaderSize || string(data[:8]) != fileMagic ||
		binary.LittleEndian.Uint32(data[28:]) != computeChecksum(data[:28]) {
		return 0, fmt.Errorf("%w: invalid log file header", ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(data[8:]); version > formatVersion {
		return 0, fmt.Errorf("log file has format version %d, and this release reads up to version %d: upgrade telwick", version, formatVersion)
	}
	if sequence := binary.LittleEndian.Uint64(data[12:]); sequence != expectedSequence {
		return 0, fmt.Errorf("%w: log file header has sequence %d", ErrCorrupt, sequence)
	}
	return binary.LittleEndian.Uint64(data[20:]), nil
}

// finishBatch fills in the header that batch has reserved, and returns the batch's checksum.
func finishBatch(batch []byte, marker uint64, previousChecksum uint32) uint32 {
	binary.LittleEndian.PutUint64(batch, marker)
	binary.LittleEndian.PutUint32(batch[12:], previousChecksum)
	binary.LittleEndian.PutUint32(batch[16:], uint32(len(batch)-batchHeaderSize))
	checksum := computeChecksum(batch[12:])
	binary.LittleEndian.PutUint32(batch[8:], checksum)
	return checksum
}

type decodedBatch struct {
	checksum, previousChecksum uint32
	records                    []byte
}

// decodeBatch reports false unless data starts with an intact batch.
func decodeBatch(data []byte, marker uint64) (decodedBatch, bool) {
	if len(data) < batchHeaderSize || binary.LittleEndian.Uint64(data) != marker {
		return decodedBatch{}, false
	}
	end := batchHeaderSize + int64(binary.LittleEndian.Uint32(data[16:]))
	checksum := binary.LittleEndian.Uint32(data[8:])
	if end > int64(len(data)) || checksum != computeChecksum(data[12:end]) {
		return decodedBatch{}, false
	}
	return decodedBatch{checksum, binary.LittleEndian.Uint32(data[12:]), data[batchHeaderSize:end]}, true
}

type recordKind uint64

const (
	// kindAppend replaces the entries after index with its own. Its logTerm, which release 0.3.0 ignores,
	// is 0, or baseChecksumFlag and the checksum of the entry that the last kindReset or kindTruncate names.
	kindAppend recordKind = iota + 1
	// kindReset replaces all entries with its own, which follow (index, logTerm).
	kindReset
	// kindTruncate discards the entries up to (index, logTerm).
	kindTruncate
	// kindDrop deletes the group.
	kindDrop
	// kindRelease belongs to no group: log files with a sequence below index are no longer needed.
	kindRelease
)

const baseChecksumFlag = 1 << 32

type hardState struct{ term, vote, commit, completeSequence uint64 }

// record is one atomic change. Each carries the whole hard state of its group.
type record struct {
	kind           recordKind
	group          GroupID
	state          hardState
	index, logTerm uint64
}

// location finds one entry's type and data. It has no pointers, so the index costs the garbage
// collector nothing.
type location struct {
	term uint64
	// address counts bytes from the start of the oldest log file that Open found.
	address int64
	size    uint32
	// checksum detects damage that occurs after a replay has verified the batch.
	checksum uint32
}

// appendRecord encodes r into buffer, whose first byte has bufferAddress, and appends the
// locations of entries to locations.
func appendRecord(buffer []byte, bufferAddress int64, r record, entries []*raftpb.Entry, locations []location) ([]byte, []location) {
	for _, field := range [...]uint64{
		r.state.completeSequence<<recordKindBits | uint64(r.kind), r.group.PartitionID, r.group.ReplicaID,
		r.state.term, r.state.vote, r.state.commit, r.index, r.logTerm, uint64(len(entries)),
	} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for _, entry := range entries {
		buffer = binary.AppendUvarint(buffer, entry.GetTerm())
		buffer = binary.AppendUvarint(buffer, uint64(1+len(entry.Data)))
		offset := len(buffer)
		// append grows a large buffer by only a quarter, which allocates five times a batch of large entries.
		if offset+len(entry.Data) >= cap(buffer) {
			buffer = slices.Grow(buffer, len(entry.Data)+min(offset+len(entry.Data), maxReusedBufferSize/2))
		}
		buffer = append(append(buffer, byte(entry.GetType())), entry.Data...)
		locations = append(locations, newLocation(entry.GetTerm(), bufferAddress+int64(offset), buffer[offset:]))
	}
	return buffer, locations
}

func newLocation(term uint64, address int64, payload []byte) location {
	return location{term: term, address: address, size: uint32(len(payload)), checksum: computeChecksum(payload)}
}

// decodeEntry returns the entry whose type and data are in payload, which it retains.
func decodeEntry(index, term uint64, payload []byte) *raftpb.Entry {
	entry := &raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryType(payload[0]).Enum()}
	if len(payload) > 1 {
		entry.Data = payload[1:]
	}
	return entry
}

// recordDecoder reads the records of one batch.
type recordDecoder struct {
	remaining []byte
	// endAddress is the address after the last byte of remaining.
	endAddress  int64
	isMalformed bool
}

func (d *recordDecoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		d.isMalformed = true
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

// readRecord returns the next record, and appends the locations of its entries to locations.
func (d *recordDecoder) readRecord(locations []location) (record, []location, error) {
	kind := d.readUvarint()
	r := record{
		kind:    recordKind(kind % (1 << recordKindBits)),
		group:   GroupID{d.readUvarint(), d.readUvarint()},
		state:   hardState{d.readUvarint(), d.readUvarint(), d.readUvarint(), kind >> recordKindBits},
		index:   d.readUvarint(),
		logTerm: d.readUvarint(),
	}
	for range d.readUvarint() {
		term, size := d.readUvarint(), d.readUvarint()
		if size == 0 || size > uint64(len(d.remaining)) {
			d.isMalformed = true
			break
		}
		locations = append(locations, newLocation(term, d.endAddress-int64(len(d.remaining)), d.remaining[:size]))
		d.remaining = d.remaining[size:]
	}
	if d.isMalformed || r.kind < kindAppend || r.kind > kindRelease {
		return record{}, nil, fmt.Errorf("%w: malformed record of kind %d", ErrCorrupt, r.kind)
	}
	return r, locations, nil
}

package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/base/osfs"
)

// maxSparesRemovedAtOpen covers the spare files of a log without an archive. The allocator removes the others.
const maxSparesRemovedAtOpen = 32

// logReplay rebuilds the groups from the log files, oldest first.
//
// Released log files are gone, so a group's records can start in the middle of its log, and refer
// to entries that a later record discards. Continuity is therefore checked only at the end.
type logReplay struct {
	groups map[GroupID]*replayedGroup
	end    logEnd
	// lastWrittenSequence is the last log file with an intact batch, or 0.
	lastWrittenSequence uint64
	// lastBatch is a copy of the last intact batch, which ends at end.
	lastBatch []byte
	// firstNeededSequence comes from the last kindRelease record.
	firstNeededSequence uint64
}

type replayedGroup struct {
	Group
	// previousIndex precedes locations[0]. In a complete log it equals baseIndex.
	previousIndex uint64
}

// replayLog sets l.logFiles and l.groups. On an error, the caller closes l.logFiles.
func (l *Log) replayLog(files directory) (logEnd, error) {
	sequences, err := prepareDirectory(files, min(initialFileCapacity, roundUpToBlock(l.retainedSize/8)))
	if err != nil {
		return logEnd{}, err
	}
	r := logReplay{groups: map[GroupID]*replayedGroup{}, end: logEnd{address: fileHeaderSize}, firstNeededSequence: 1}
	var data []byte
	for i, sequence := range sequences {
		if expected := sequences[0] + uint64(i); sequence != expected {
			return logEnd{}, newMissingFileError(expected)
		}
		file, err := files.fs.OpenReadWrite(files.getPath(sequence, fileSuffix), osfs.LogWrite)
		if err != nil {
			return logEnd{}, err
		}
		s := &logFile{file: file, sequence: sequence}
		if i > 0 {
			s.startAddress = r.end.address
		}
		l.logFiles = append(l.logFiles, s)
		data, err = s.readAll(data)
		if err == nil {
			err = r.replayFile(s, data)
		}
		if err != nil {
			return logEnd{}, fmt.Errorf("log file %d: %w", sequence, err)
		}
	}
	if sequences[0] > r.firstNeededSequence {
		return logEnd{}, newMissingFileError(sequences[0] - 1)
	}
	if err := files.checkWrittenFile(sequences[0]); err != nil {
		return logEnd{}, err
	}
	if err := r.installGroups(l); err != nil {
		return logEnd{}, err
	}
	if err := l.removeEmptyFiles(files, r.lastWrittenSequence); err != nil {
		return logEnd{}, err
	}
	last := l.getLastFile()
	l.hasLostBatches = errors.Is(files.checkSyncedEnd(last.sequence, r.end.address-last.startAddress), ErrCorrupt)
	// New records go into this log file, so an earlier release must refuse it.
	header := encodeFileHeader(last.sequence, last.marker)
	if err := durable.WriteAt(last.file, header, 0); err != nil {
		return logEnd{}, err
	}
	if r.end.address-last.startAddress < blockSize {
		copy(r.end.lastBlock, header)
	}
	return r.end, r.rewriteLastBatch(last)
}

// rewriteLastBatch makes the only batch durable that may exist in the page cache alone. A sync does
// not suffice: after a failed one, Linux keeps the pages readable and marks them clean.
func (r *logReplay) rewriteLastBatch(last *logFile) error {
	return durable.WriteAt(last.file, r.lastBatch, r.end.address-last.startAddress-int64(len(r.lastBatch)))
}

// prepareDirectory removes the newest spare files, creates the first log file of a new log, and returns the
// sequences of the log files.
func prepareDirectory(files directory, initialCapacity int64) ([]uint64, error) {
	if err := durable.EnsureDurableDirectory(files.fs, files.path); err != nil {
		return nil, err
	}
	spares, err := files.listSequences(spareSuffix)
	if err != nil {
		return nil, err
	}
	for _, sequence := range spares[max(len(spares)-maxSparesRemovedAtOpen, 0):] {
		if err := files.fs.Remove(files.getPath(sequence, spareSuffix)); err != nil {
			return nil, err
		}
	}
	sequences, err := files.listSequences(fileSuffix)
	if err != nil || len(sequences) > 0 {
		return sequences, errors.Join(err, files.sync())
	}
	first, err := files.createFile(files.getPath(1, spareSuffix), 1, initialCapacity)
	if err != nil {
		return nil, err
	}
	return []uint64{1}, first.file.Close()
}

// readAll reads the file into buffer, and sets the capacity.
func (s *logFile) readAll(buffer []byte) ([]byte, error) {
	info, err := s.file.Stat()
	if err != nil {
		return nil, err
	}
	s.capacity = info.Size()
	buffer = slices.Grow(buffer[:0], int(s.capacity))[:s.capacity]
	if size, err := s.file.ReadAt(buffer, 0); size < len(buffer) {
		return nil, err
	}
	return buffer, nil
}

// removeEmptyFiles deletes the log files that were prepared and never written, except the first.
func (l *Log) removeEmptyFiles(files directory, lastWrittenSequence uint64) error {
	for len(l.logFiles) > 1 && l.getLastFile().sequence > lastWrittenSequence {
		last := l.getLastFile()
		l.logFiles = l.logFiles[:len(l.logFiles)-1]
		if err := errors.Join(last.file.Close(), files.fs.Remove(files.getPath(last.sequence, fileSuffix)), files.sync()); err != nil {
			return err
		}
	}
	return nil
}

func (r *logReplay) replayFile(s *logFile, data []byte) (err error) {
	s.marker, err = decodeFileHeader(data, s.sequence)
	if err != nil {
		return err
	}
	offset, lastBatchOffset := fileHeaderSize, 0
	for {
		batch, isIntact := decodeBatch(data[offset:], s.marker)
		if !isIntact {
			break
		}
		if r.lastWrittenSequence != 0 && batch.previousChecksum != r.end.checksum {
			return fmt.Errorf("%w: the batch before offset %d is damaged or missing", ErrCorrupt, offset)
		}
		if s.startAddress > 0 && r.lastWrittenSequence == 0 {
			return fmt.Errorf("%w: the previous log file has no intact batch", ErrCorrupt)
		}
		lastBatchOffset = offset
		offset += batchHeaderSize + len(batch.records)
		r.end = logEnd{address: s.startAddress + int64(offset), checksum: batch.checksum}
		r.lastWrittenSequence = s.sequence
		if err := r.replayBatch(s.sequence, recordDecoder{remaining: batch.records, endAddress: r.end.address}); err != nil {
			return err
		}
	}
	if lastBatchOffset > 0 {
		r.lastBatch = append(r.lastBatch[:0], data[lastBatchOffset:offset]...)
		r.end.lastBlock = slices.Clone(data[offset-offset%blockSize : offset])
	}
	// A later batch, even a torn one, proves that the batch at offset had been synced.
	if bytes.Contains(data[min(offset+1, len(data)):], binary.LittleEndian.AppendUint64(nil, s.marker)) {
		return fmt.Errorf("%w: the batch at offset %d is damaged, and is not the last", ErrCorrupt, offset)
	}
	return nil
}

func (r *logReplay) replayBatch(sequence uint64, decoder recordDecoder) error {
	var locations []location
	for len(decoder.remaining) > 0 {
		change, entries, err := decoder.readRecord(locations[:0])
		if err != nil {
			return err
		}
		locations = entries
		switch change.kind {
		case kindRelease:
			r.firstNeededSequence = change.index
		case kindDrop:
			delete(r.groups, change.group)
		default:
			if r.groups[change.group] == nil {
				r.groups[change.group] = &replayedGroup{}
			}
			r.groups[change.group].replay(sequence, change, entries)
		}
	}
	return nil
}

func (g *replayedGroup) replay(sequence uint64, change record, entries []location) {
	g.state = change.state
	if change.kind != kindAppend {
		g.baseIndex, g.baseTerm, g.baseSequence, g.hasBaseChecksum = change.index, change.logTerm, sequence, false
	} else if change.logTerm&baseChecksumFlag != 0 {
		g.baseChecksum, g.hasBaseChecksum = uint32(change.logTerm), true
	}
	count := uint64(len(g.locations))
	switch {
	case change.kind == kindTruncate:
		if change.index > g.previousIndex {
			g.locations = g.locations[min(change.index-g.previousIndex, count):]
			g.previousIndex = change.index
		}
	case change.kind == kindAppend && change.index >= g.previousIndex && change.index-g.previousIndex <= count:
		g.locations = append(g.locations[:change.index-g.previousIndex], entries...)
	default:
		g.locations, g.previousIndex = append(g.locations[:0], entries...), change.index
	}
}

func (r *logReplay) installGroups(l *Log) error {
	for id, replayed := range r.groups {
		if replayed.baseSequence == 0 || replayed.previousIndex != replayed.baseIndex {
			return fmt.Errorf("%w: group %v lacks the records before index %d", ErrCorrupt, id, replayed.previousIndex+1)
		}
		replayed.log, replayed.id = l, id
		l.groups[id] = &replayed.Group
	}
	return nil
}

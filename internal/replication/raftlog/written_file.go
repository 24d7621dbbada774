package raftlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/osfs"
)

// writtenFileName is a file that names the last log file with a durable batch: its sequence (8 bytes), a
// size that it has durably reached (8), and their checksum (4). Nothing else shows that the last log file is
// missing or truncated. It is not synced: such a log file never shrinks, and is released only after a later
// one has a batch, so any valid content is a lower bound.
//
// The end offset of the last synced batch (8) and the checksum of the sequence and that offset (4) may follow.
// Nothing else distinguishes zeroed batches from unused space.
const (
	writtenFileName = "LAST-WRITTEN"
	writtenFileSize = 20
	syncedEndSize   = 12
)

// writtenFile updates that file. After a failure, the earlier content is still a lower bound.
type writtenFile struct {
	// file is nil if it could not be opened, as on a full disk.
	file    vfs.File
	bounds  writtenBounds
	content []byte
}

// writtenBounds is the content of that file. Each field is 0 if it is missing or invalid.
type writtenBounds struct {
	sequence           uint64
	minSize, syncedEnd int64
}

func (d directory) openWrittenFile() *writtenFile {
	file, err := d.fs.OpenReadWrite(d.fs.PathJoin(d.path, writtenFileName), osfs.MappedWrite)
	if err != nil {
		return &writtenFile{}
	}
	bounds, _ := d.readWrittenFile()
	return &writtenFile{file: file, bounds: bounds}
}

func (w *writtenFile) recordBatch(sequence uint64, durableSize, syncedEnd int64) {
	if w.file == nil {
		return
	}
	if sequence != w.bounds.sequence {
		w.bounds = writtenBounds{sequence: sequence, minSize: durableSize}
	}
	content := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(w.content[:0], sequence), uint64(w.bounds.minSize))
	content = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(content, computeChecksum(content)), uint64(syncedEnd))
	w.content = binary.LittleEndian.AppendUint32(content, computeSyncedEndChecksum(content))
	_, _ = w.file.WriteAt(w.content, 0)
}

// computeSyncedEndChecksum covers the sequence, which an earlier release overwrites without the offset.
func computeSyncedEndChecksum(content []byte) uint32 {
	return computeChecksum(slices.Concat(content[:8], content[writtenFileSize:][:8]))
}

func (w *writtenFile) close() error {
	if w.file == nil {
		return nil
	}
	return w.file.Close()
}

func (d directory) readWrittenFile() (bounds writtenBounds, err error) {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, writtenFileName))
	if errors.Is(err, os.ErrNotExist) {
		return bounds, nil
	}
	if err != nil {
		return bounds, err
	}
	content, err := io.ReadAll(io.LimitReader(file, writtenFileSize+syncedEndSize))
	err = errors.Join(err, file.Close())
	if err != nil || len(content) < writtenFileSize || binary.LittleEndian.Uint32(content[16:]) != computeChecksum(content[:16]) {
		return bounds, err
	}
	bounds = writtenBounds{sequence: binary.LittleEndian.Uint64(content), minSize: int64(binary.LittleEndian.Uint64(content[8:]))}
	if suffix := content[writtenFileSize:]; len(suffix) == syncedEndSize && binary.LittleEndian.Uint32(suffix[8:]) == computeSyncedEndChecksum(content) {
		bounds.syncedEnd = int64(binary.LittleEndian.Uint64(suffix))
	}
	return bounds, nil
}

// checkWrittenFile returns ErrCorrupt if the log, whose first file has firstSequence, ends before the recorded bound.
func (d directory) checkWrittenFile(firstSequence uint64) error {
	bounds, err := d.readWrittenFile()
	sequence, minSize := bounds.sequence, bounds.minSize
	if err != nil || sequence < firstSequence {
		return err
	}
	info, err := d.fs.Stat(d.getPath(sequence, fileSuffix))
	if errors.Is(err, os.ErrNotExist) {
		return newMissingFileError(sequence)
	}
	if err == nil && info.Size() < minSize {
		return fmt.Errorf("%w: log file %d has %d bytes, expected at least %d", ErrCorrupt, sequence, info.Size(), minSize)
	}
	return err
}

// checkSyncedEnd returns ErrCorrupt if a synced batch followed the last intact one, which ends at endOffset of log file sequence.
func (d directory) checkSyncedEnd(sequence uint64, endOffset int64) error {
	bounds, err := d.readWrittenFile()
	if cmp.Or(cmp.Compare(sequence, bounds.sequence), cmp.Compare(endOffset, bounds.syncedEnd)) < 0 {
		return fmt.Errorf("%w: the last synced batches of log file %d are missing", ErrCorrupt, bounds.sequence)
	}
	return err
}

func newMissingFileError(sequence uint64) error {
	return fmt.Errorf("%w: log file %d is missing", ErrCorrupt, sequence)
}

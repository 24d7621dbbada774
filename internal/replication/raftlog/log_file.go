package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/base/osfs"
)

const (
	blockSize           = 4096
	initialFileCapacity = 64 << 10
	maxFileCapacity     = 8 << 20
	// zeroFillChunkSize is written at a time, so that the file system can pace its writeback.
	zeroFillChunkSize = 256 << 10

	// A file has fileSuffix only while its header is durable. Other files have spareSuffix.
	fileSuffix  = ".log"
	spareSuffix = ".spare"
)

// logFile is one open file of the log.
type logFile struct {
	file     vfs.File
	sequence uint64
	marker   uint64
	// capacity is the size whose blocks are already written, so that a sync changes no metadata.
	capacity int64
	// createdSize is the size that createFile has made durable, or 0 for a replayed file.
	createdSize int64
	// startAddress is the address of the file's first byte.
	startAddress int64
	// isUnreadable is true for an archived file after a failed read.
	isUnreadable bool
}

func closeFiles(logFiles []*logFile) (err error) {
	for _, s := range logFiles {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

func roundUpToBlock(size int64) int64 { return (size + blockSize - 1) / blockSize * blockSize }

// directory creates, renames and lists the files of a log.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) getPath(sequence uint64, suffix string) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%012d%s", sequence, suffix))
}

func (d directory) sync() error { return durable.SyncDirectory(d.fs, d.path) }

// rename is durable on success, and can be repeated if only its directory sync failed.
func (d directory) rename(oldPath, newPath string) error {
	if err := d.fs.Rename(oldPath, newPath); err != nil {
		if _, statErr := d.fs.Stat(newPath); statErr != nil || !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.sync()
}

// listSequences returns the sequences of the files with suffix, in order.
func (d directory) listSequences(suffix string) ([]uint64, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	var sequences []uint64
	for _, name := range names {
		number, hasSuffix := strings.CutSuffix(name, suffix)
		if sequence, err := strconv.ParseUint(number, 10, 64); hasSuffix && err == nil {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences, nil
}

// createFile makes an empty, durable log file. It reuses the spare file of sparePath if there
// is one, and fills the part of capacity that the file lacks with zeros.
func (d directory) createFile(sparePath string, sequence uint64, capacity int64) (*logFile, error) {
	file, err := d.fs.OpenReadWrite(sparePath, osfs.LogWrite)
	if err != nil {
		return nil, err
	}
	s := &logFile{file: file, sequence: sequence, marker: rand.Uint64() | 1, capacity: capacity, createdSize: capacity}
	err = s.initialize()
	if err == nil {
		err = d.rename(sparePath, d.getPath(sequence, fileSuffix))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create log file %d: %w", sequence, err), file.Close())
	}
	return s, nil
}

func (s *logFile) initialize() error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	// After a failed write, XFS reports a size that it has not stored. Only a write of the last block makes capacity durable.
	offset := min(info.Size(), s.capacity-blockSize)
	zeros := make([]byte, max(min(s.capacity-offset, zeroFillChunkSize), 0))
	for ; offset < s.capacity; offset += zeroFillChunkSize {
		if _, err := s.file.WriteAt(zeros[:min(s.capacity-offset, zeroFillChunkSize)], offset); err != nil {
			return err
		}
	}
	return durable.WriteAt(s.file, encodeFileHeader(s.sequence, s.marker), 0)
}

package identity

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// A file is fileMagic, the format version and the CRC-32C of the rest as big-endian 32-bit
// numbers, and one Protobuf message. The CRC starts from the version minus 1, so that a damaged
// version does not pass for a newer one.
const (
	fileMagic = "TWKM"
	// Version 2 adds fields that a reader must not ignore: forced losses and incarnations. The
	// identity file's version is higher by the feature level that the cluster requires.
	baseFormatVersion = 2
	fileHeaderSize    = len(fileMagic) + 8
	// maxFileSize is ten times the size of a directory of 100,000 partitions.
	maxFileSize = 128 << 20
)

var (
	// ErrCorruptFile marks a stored file that fails its checksum.
	ErrCorruptFile = errors.New("the file is damaged")
	checksumTable  = crc32.MakeTable(crc32.Castagnoli)
)

func encodeFile(version uint32, message proto.Message) ([]byte, error) {
	content := binary.BigEndian.AppendUint32([]byte(fileMagic), version)
	content, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(content, 0), message)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(content[fileHeaderSize-crc32.Size:], computeFileChecksum(content))
	return content, nil
}

func computeFileChecksum(content []byte) uint32 {
	return crc32.Update(binary.BigEndian.Uint32(content[len(fileMagic):])-1, checksumTable, content[fileHeaderSize:])
}

func decodeFile(content []byte, maxVersion uint32, message proto.Message) error {
	if len(content) < fileHeaderSize || !bytes.HasPrefix(content, []byte(fileMagic)) {
		return fmt.Errorf("%w: it has no valid header", ErrCorruptFile)
	}
	if binary.BigEndian.Uint32(content[fileHeaderSize-crc32.Size:]) != computeFileChecksum(content) {
		return fmt.Errorf("%w: checksum mismatch", ErrCorruptFile)
	}
	if version := binary.BigEndian.Uint32(content[len(fileMagic):]); version > maxVersion {
		return fmt.Errorf("the file has format version %d, and this build reads up to version %d; run a newer telwick", version, maxVersion)
	}
	if err := proto.Unmarshal(content[fileHeaderSize:], message); err != nil {
		return fmt.Errorf("%w: %w", ErrCorruptFile, err)
	}
	return nil
}

// ReadFile reads a file beside the identity file. It returns an error that wraps fs.ErrNotExist if there is no file with name.
func (s *Store) ReadFile(name string, message proto.Message) error {
	return readFile(s.config.FS, s.config.FS.PathJoin(s.config.Directory, name), baseFormatVersion+s.supportedLevel, message)
}

// ReadClusterID returns the cluster ID in the files of a former identity in directory, or "" if none has one.
// A missing identity file is replaced by a blank one before it is noticed.
func ReadClusterID(fs vfs.FS, directory string) string {
	state, update, maxVersion := &pb.MemberState{}, &pb.DirectoryUpdate{}, baseFormatVersion+uint32(feature.Newest)
	if readFile(fs, fs.PathJoin(directory, identityFileName), maxVersion, state) == nil && state.ClusterId != "" {
		return state.ClusterId
	}
	if readFile(fs, fs.PathJoin(directory, DirectoryFileName), maxVersion, update) == nil {
		return update.ClusterId
	}
	return ""
}

func readFile(fs vfs.FS, path string, maxVersion uint32, message proto.Message) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileSize))
	if err == nil {
		err = decodeFile(content, maxVersion, message)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// WriteFile replaces a file beside the identity file atomically and durably.
func (s *Store) WriteFile(name string, message proto.Message) error {
	return s.writeFile(name, baseFormatVersion, message)
}

func (s *Store) writeFile(name string, version uint32, message proto.Message) error {
	fs := s.config.FS
	path := fs.PathJoin(s.config.Directory, name)
	content, err := encodeFile(version, message)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	file, err := s.inodes.createFile(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := fs.Rename(path+".tmp", path); err != nil {
		return err
	}
	s.inodes.refill()
	return durable.SyncDirectory(fs, s.config.Directory)
}

package deltastore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/storage/storeerr"
)

// The framing of Pebble's manifest: blocks of chunks, each with a checksum, a length and a type.
const (
	manifestBlockSize       = 32 << 10
	manifestChunkHeaderSize = 7
	manifestPrefix          = "MANIFEST-"
	firstManifestName       = manifestPrefix + "000001"
)

// syncedSizeName is a file with the size of the manifest at its last sync (8 bytes), and the XXH3
// of the manifest's name, seeded with that size (8 bytes). Nothing else distinguishes a manifest
// that has lost its last edit from one whose last append was interrupted. The file is not synced:
// whatever valid content it has is a lower bound.
const syncedSizeName = "SYNCED-SIZE"

func encodeSyncedSize(manifestName string, size uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, size), xxh3.HashStringSeed(manifestName, size))
}

// readSyncedSize returns a lower bound of the durable size of the manifest at path.
func readSyncedSize(fs vfs.FS, path string) (uint64, error) {
	content, err := durable.ReadFile(fs, fs.PathJoin(fs.PathDir(path), syncedSizeName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	if len(content) < 8 || !bytes.Equal(content, encodeSyncedSize(fs.PathBase(path), binary.LittleEndian.Uint64(content))) {
		return 0, nil
	}
	return binary.LittleEndian.Uint64(content), nil
}

// readManifest returns the valid records of the manifest at path, or ErrCorrupt if it has damage
// that a crash cannot explain. Pebble takes any invalid record for a torn end, opens the state
// before it, and deletes the tables of every later edit.
func readManifest(fs vfs.FS, path string) ([]byte, error) {
	syncedSize, err := readSyncedSize(fs, path)
	if err != nil {
		return nil, err
	}
	content, err := durable.ReadFile(fs, path)
	if err != nil {
		return nil, classifyMissingFile(err)
	}
	recordCount, validSize := measureValidRecords(content)
	// A later manifest becomes current only after its snapshot and its first edit are synced.
	minRecordCount := 2
	if fs.PathBase(path) == firstManifestName {
		minRecordCount = 1
	}
	if recordCount < minRecordCount || uint64(validSize) < syncedSize || !isLastChunk(content, validSize) {
		return nil, fmt.Errorf("%w: %s is damaged or truncated at offset %d of %d", storeerr.ErrCorrupt, path, validSize, len(content))
	}
	return content[:validSize], nil
}

func measureValidRecords(content []byte) (count, size int) {
	for reader := record.NewReader(bytes.NewReader(content), 0); ; count++ {
		size = int(reader.Offset())
		next, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return count, size
		}
	}
}

// isLastChunk reports whether the bytes from offset can be one interrupted append.
func isLastChunk(content []byte, offset int) bool {
	if len(content)-offset < manifestChunkHeaderSize || manifestBlockSize-offset%manifestBlockSize < manifestChunkHeaderSize {
		return true
	}
	length := int(binary.LittleEndian.Uint16(content[offset+4:]))
	end := offset + manifestChunkHeaderSize + length
	return length == 0 || end >= len(content) || end%manifestBlockSize == 0
}

// manifestFile records its size in syncedSize after each sync.
type manifestFile struct {
	vfs.File
	name       string
	size       uint64
	syncedSize vfs.File
}

func (f *manifestFile) Write(p []byte) (int, error) {
	size, err := f.File.Write(p)
	f.size += uint64(size)
	return size, err
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	// After a failure, the earlier content is still a lower bound.
	_, _ = f.syncedSize.WriteAt(encodeSyncedSize(f.name, f.size), 0)
	return nil
}

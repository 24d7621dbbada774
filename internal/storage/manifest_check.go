package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
)

// The framing of Pebble's manifest: blocks of chunks, each with a checksum, a length and a type.
const (
	manifestBlockSize       = 32 << 10
	manifestChunkHeaderSize = 7
	firstManifestName       = "MANIFEST-000001"
)

// checkManifest returns ErrCorrupt if Pebble's manifest has damage that a crash cannot explain.
// Pebble takes any invalid record for a torn end, and opens the state before it. That silently
// drops flushed writes, and after the leading snapshot record it also reuses sequence numbers.
func (e *Engine) checkManifest(directory string) error {
	fs := e.options.FS
	description, err := pebble.Peek(directory, fs)
	if errors.Is(err, os.ErrNotExist) || err == nil && !description.Exists {
		return nil
	} else if err != nil {
		return err
	}
	file, err := fs.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	recordCount, validSize := measureValidRecords(content)
	// A later manifest becomes current only after its snapshot and its first edit are synced.
	isComplete := recordCount >= 2 || recordCount == 1 && fs.PathBase(description.ManifestFilename) == firstManifestName
	if !isComplete || !isLastChunk(content, validSize) {
		return fmt.Errorf("%w: %s is damaged at offset %d of %d", ErrCorrupt, description.ManifestFilename, validSize, len(content))
	}
	return nil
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

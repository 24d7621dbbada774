package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/page"
)

// A snapshot is a sequence of frames, of which the last is empty. A frame is the format version
// (1 byte), the payload size (4) and the XXH3 of the payload seeded with the frame's index (8),
// then the payload: Pebble keys and values, each after its size (4).
const frameHeaderSize = 13

// WriteSnapshot writes the live records to w, paced by the scheduler.
func (v *View) WriteSnapshot(ctx context.Context, w io.Writer) error {
	frame := make([]byte, frameHeaderSize)
	var frameIndex uint64
	writeFrame := func() error {
		frame[0] = formatVersion
		binary.LittleEndian.PutUint32(frame[1:], uint32(len(frame)-frameHeaderSize))
		binary.LittleEndian.PutUint64(frame[5:], xxh3.HashSeed(frame[frameHeaderSize:], frameIndex))
		if scheduler := v.engine.options.Scheduler; scheduler != nil {
			if err := scheduler.WaitToSend(ctx, admission.ClassRepair, len(frame)); err != nil {
				return err
			}
		}
		_, err := w.Write(frame)
		frame, frameIndex = frame[:frameHeaderSize], frameIndex+1
		return err
	}
	err := v.visitInSlices(ctx, admission.ClassRepair, func(r row) error {
		frame = append(binary.LittleEndian.AppendUint32(frame, uint32(len(v.iterator.Key()))), v.iterator.Key()...)
		frame = binary.LittleEndian.AppendUint32(frame, uint32(versionSize+len(r.value)))
		frame = append(binary.LittleEndian.AppendUint64(frame, r.version), r.value...)
		return nil
	}, func() error {
		if len(frame) == frameHeaderSize {
			return nil
		}
		return writeFrame()
	})
	if err != nil {
		return err
	}
	return writeFrame()
}

// Staged is a received snapshot that Replace has not installed yet.
type Staged struct {
	engine   *Engine
	span     Span
	path     string
	rowCount int
}

// Discard frees the snapshot. It does nothing after Replace has installed it.
func (s *Staged) Discard() {
	// Open removes a file that remains.
	_ = s.engine.options.FS.Remove(s.path)
}

func (e *Engine) resetStagingDirectory() error {
	directory := e.options.FS.PathJoin(e.options.Directory, "staging")
	return errors.Join(e.options.FS.RemoveAll(directory), e.options.FS.MkdirAll(directory, 0o755))
}

// writeTable creates a synced table in the staging directory.
func (e *Engine) writeTable(fill func(*sstable.Writer) error) (path string, err error) {
	fs := e.options.FS
	path = fs.PathJoin(e.options.Directory, "staging", strconv.FormatUint(e.nextStagedNumber.Add(1), 10))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: sliceBytes})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.buildDatabaseOptions().MakeWriterOptions(0, e.db.TableFormat()))
	if err := errors.Join(fill(writer), writer.Close()); err != nil {
		return "", errors.Join(err, fs.Remove(path))
	}
	return path, nil
}

// ReceiveSnapshot reads exactly what WriteSnapshot wrote for span, and stages it.
func (e *Engine) ReceiveSnapshot(ctx context.Context, span Span, reader io.Reader) (*Staged, error) {
	staged := &Staged{engine: e, span: span}
	var err error
	staged.path, err = e.writeTable(func(writer *sstable.Writer) (err error) {
		var payload []byte
		for frameIndex := uint64(0); err == nil; frameIndex++ {
			if payload, err = readFrame(reader, frameIndex, payload); err != nil || len(payload) == 0 {
				return err
			}
			err = e.runSlice(ctx, admission.ClassRepair, func() error { return staged.addRows(writer, payload) })
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("receive snapshot of %v: %w", span, err)
	}
	return staged, nil
}

func readFrame(reader io.Reader, frameIndex uint64, buffer []byte) ([]byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(header[1:]))
	if header[0] != formatVersion || size > page.MaxBodySize {
		return nil, fmt.Errorf("frame of %d bytes in format version %d is not supported", size, header[0])
	}
	payload := slices.Grow(buffer[:0], size)[:size]
	if _, err := io.ReadFull(reader, payload); err != nil {
		return nil, err
	}
	if xxh3.HashSeed(payload, frameIndex) != binary.LittleEndian.Uint64(header[5:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in frame %d", ErrCorrupt, frameIndex)
	}
	return payload, nil
}

func (s *Staged) addRows(writer *sstable.Writer, payload []byte) error {
	for len(payload) > 0 {
		var fields [2][]byte
		for i := range fields {
			if len(payload) < 4 || int(binary.LittleEndian.Uint32(payload)) > len(payload)-4 {
				return fmt.Errorf("%w: truncated row", ErrCorrupt)
			}
			end := 4 + int(binary.LittleEndian.Uint32(payload))
			fields[i], payload = payload[4:end], payload[end:]
		}
		r, err := decodeRow(fields[0], fields[1])
		if err != nil {
			return err
		}
		if fields[0][0] != prefixRow || Keyspace(fields[0][1]) != s.span.Keyspace || !s.span.Interval.ContainsKey(r.hash, r.key) {
			return fmt.Errorf("row %v is outside the span", r.getPosition())
		}
		if err := writer.Set(fields[0], fields[1]); err != nil {
			return err
		}
		s.rowCount++
	}
	return nil
}

// Replacement describes the installation or the removal of a replica.
type Replacement struct {
	// Clear is emptied. It may be empty itself.
	Clear Span
	// Staged is nil, or the new records of a span inside Clear.
	Staged      *Staged
	PartitionID uint64
	// Metadata replaces all metadata of the partition.
	Metadata map[string][]byte
}

// Replace applies a replacement atomically. It is durable on return, with every earlier commit.
// The caller must not write or open views in replacement.Clear meanwhile.
func (e *Engine) Replace(replacement Replacement) error {
	cleared, staged := replacement.Clear, replacement.Staged
	if staged != nil && (staged.span.Keyspace != cleared.Keyspace || cleared.Interval.Intersect(staged.span.Interval) != staged.span.Interval) {
		return fmt.Errorf("replace %v: staged %v is not inside it", cleared, staged.span)
	}
	// An ingestion may become durable ahead of earlier commits.
	if err := e.Flush(); err != nil {
		return err
	}
	metadataPath, err := e.writeTable(func(writer *sstable.Writer) error {
		err := writer.DeleteRange(encodeMetadataBounds(replacement.PartitionID))
		for _, name := range slices.Sorted(maps.Keys(replacement.Metadata)) {
			err = errors.Join(err, writer.Set(appendMetadataKey(nil, replacement.PartitionID, name), replacement.Metadata[name]))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("replace %v: %w", cleared, err)
	}
	paths := []string{metadataPath}
	if staged != nil && staged.rowCount > 0 {
		paths = append(paths, staged.path)
	} else if staged != nil {
		staged.Discard()
	}
	if cleared.Interval.IsEmpty() {
		err = e.db.Ingest(e.ctx, paths)
	} else {
		_, err = e.db.IngestAndExcise(e.ctx, paths, nil, nil, pebble.KeyRange{
			Start: encodeRowBound(cleared.Keyspace, cleared.Interval.Start),
			End:   encodeRowBound(cleared.Keyspace, cleared.Interval.End),
		})
	}
	return errors.Join(classifyError(err), e.checkUsable())
}

// SetAside writes the readable records of span, as a snapshot, to a file that is never deleted
// automatically. The snapshot lacks its last frame if a part of the span was unreadable.
func (e *Engine) SetAside(span Span, name string) (path string, err error) {
	fs := e.options.FS
	directory := fs.PathJoin(e.options.Directory, "set-aside")
	view, err := e.OpenView(span)
	if err != nil {
		return "", err
	}
	defer view.Close()
	if err := fs.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	path = fs.PathJoin(directory, name)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	if err = view.WriteSnapshot(e.ctx, file); errors.Is(err, ErrCorrupt) {
		e.options.Logger.Warn("set-aside copy is partial", "path", path, "error", err)
		err = nil
	}
	return path, errors.Join(err, file.Sync(), file.Close(), syncDirectory(fs, directory), syncDirectory(fs, e.options.Directory))
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

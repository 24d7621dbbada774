package archive

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/position"
)

// A hold file has every legal hold of its interval, also in an increment. Its name is random, so it needs no staging: one that
// no document lists is read only by OpenPartial. A File without a name records, until the manifest, that its interval has no hold.

const (
	// holdsVersion is the format version of a manifest or a round with a hold file, which an earlier reader would ignore.
	holdsVersion = 5
	// holdWindowSize also bounds the memory of a reader.
	holdWindowSize = 1 << 20
	holdFilePrefix = "holds-"
)

var holdFileName = regexp.MustCompile(`^holds-[0-9A-Z]+\.ndjson\.zst$`)

// WriteHolds stores holds, which overlap interval. cutID may be empty.
func WriteHolds(ctx context.Context, store blob.Store, interval position.Interval, cutID string, holds iter.Seq2[hold.Hold, error]) (_ File, err error) {
	file, checksum := File{Interval: interval, CutID: cutID}, xxh3.New()
	var output blob.Writer
	var compressor *zstd.Encoder
	defer func() {
		if err != nil && output != nil {
			output.Abort()
		}
	}()
	var line []byte
	for h, err := range holds {
		if err == nil && output == nil {
			file.Name = holdFilePrefix + rand.Text() + ".ndjson.zst"
			if output, err = store.Create(file.Name); err == nil {
				compressor, err = zstd.NewWriter(io.MultiWriter(output, checksum, (*sizeCounter)(&file.Size)), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(holdWindowSize))
			}
		}
		if err == nil {
			line = append(h.AppendJSON(line[:0]), '\n')
			_, err = compressor.Write(line)
		}
		if err != nil {
			return File{}, err
		}
		file.RecordCount++
	}
	if output == nil {
		return file, nil
	}
	if err := compressor.Close(); err != nil {
		return File{}, err
	}
	if err := output.Commit(ctx); err != nil && !errors.Is(err, fs.ErrExist) { // A retry can meet its own first attempt.
		return File{}, err
	}
	file.Checksum, file.EncryptedSize = formatChecksum(checksum), encryption.GetEncryptedSize(output)
	return file, nil
}

type sizeCounter int64

func (c *sizeCounter) Write(data []byte) (int, error) {
	*c += sizeCounter(len(data))
	return len(data), nil
}

// HasHoldsOf reports whether the hold files of h cover interval as of the cut with cutID.
func (h *Header) HasHoldsOf(cutID string, interval position.Interval) bool {
	return FindMissingIn(h.HoldFiles, interval).IsEmpty() && !slices.ContainsFunc(h.HoldFiles, func(file File) bool { return file.CutID != cutID })
}

// ListHoldFiles returns the hold files that exist.
func (h *Header) ListHoldFiles() []File {
	return slices.DeleteFunc(slices.Clone(h.HoldFiles), func(file File) bool { return file.Name == "" })
}

// CountHolds returns the number of legal holds in the state.
func (h *Header) CountHolds() int64 { return CountRecords(h.HoldFiles) }

func validateHoldFiles(documentName string, files []File) error {
	for _, file := range files {
		if file.Name != "" && !holdFileName.MatchString(file.Name) {
			return newCorruptionError(documentName, "hold file %q has an invalid name", file.Name)
		}
	}
	return nil
}

// ListHolds yields the holds that start in interval. They are in order and distinct if e is finished. It ends after an error.
func (e *Export) ListHolds(ctx context.Context, interval position.Interval) iter.Seq2[hold.Hold, error] {
	return func(yield func(hold.Hold, error) bool) {
		for _, file := range e.ListHoldFiles() {
			if !file.Interval.Overlaps(interval) {
				continue
			}
			isStopped := false
			err := e.readHoldFile(ctx, file, func(h hold.Hold) bool {
				isStopped = interval.ContainsKey(position.HashKey(h.Key), h.Key) && !yield(h, nil)
				return !isStopped
			})
			if err != nil {
				yield(hold.Hold{}, err)
			}
			if isStopped || err != nil {
				return
			}
		}
	}
}

// CheckHoldFile decodes all of file, which is one of ListHoldFilesWithEarlier.
func (e *Export) CheckHoldFile(ctx context.Context, file File) error {
	return e.readHoldFile(ctx, file, func(hold.Hold) bool { return true })
}

// readHoldFile calls visit for each hold, until that returns false.
func (e *Export) readHoldFile(ctx context.Context, file File, visit func(hold.Hold) bool) error {
	content, err := e.openFile(ctx, file)
	if err != nil {
		return err
	}
	defer content.Close()
	count, isStopped := int64(0), false
	err = decodeHolds(content, file.Interval, func(h hold.Hold) bool {
		count, isStopped = count+1, !visit(h)
		return !isStopped
	})
	switch {
	case isIOError(err):
		return err
	case err != nil:
		return e.newFileError(file, err)
	case count != file.RecordCount && !isStopped:
		return e.newFileError(file, fmt.Errorf("%d holds, expected %d", count, file.RecordCount))
	}
	return nil
}

// describeHoldFile is describeFile for a hold file, whose Zstandard frame has a checksum.
func (e *Export) describeHoldFile(ctx context.Context, name string) (File, error) {
	content, err := e.Store.Open(ctx, name)
	if err != nil {
		return File{}, err
	}
	defer content.Close()
	file, checksum := File{Name: name, Interval: position.Interval{Start: position.End()}}, xxh3.New()
	err = decodeHolds(io.TeeReader(content, io.MultiWriter(checksum, (*sizeCounter)(&file.Size))), position.All(), func(h hold.Hold) bool {
		start := position.OfKey(h.Key)
		file.Interval = position.Interval{Start: position.Min(file.Interval.Start, start), End: position.Max(file.Interval.End, start.Successor())}
		file.RecordCount++
		return true
	})
	if err == nil && file.RecordCount == 0 {
		err = io.ErrUnexpectedEOF
	}
	if err != nil && !isIOError(err) {
		err = newCorruptionError(name, "%v", err)
	}
	file.Checksum = formatChecksum(checksum)
	return file, err
}

// decodeHolds calls visit for each hold of content, until that returns false. Each must start in interval.
func decodeHolds(content io.Reader, interval position.Interval, visit func(hold.Hold) bool) error {
	decompressor, err := zstd.NewReader(content, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(holdWindowSize))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	lines := bufio.NewScanner(decompressor)
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		var decoded hold.JSON
		var h hold.Hold
		if err = json.Unmarshal(lines.Bytes(), &decoded, json.RejectUnknownMembers(true)); err == nil {
			h, err = decoded.ToHold()
		}
		if err == nil && !interval.ContainsKey(position.HashKey(h.Key), h.Key) {
			err = errors.New("it is outside the file's interval")
		}
		if err != nil && lines.Err() == nil {
			return fmt.Errorf("hold %d: %w", lineNumber, err)
		}
		if err == nil && !visit(h) {
			return nil
		}
	}
	return lines.Err()
}

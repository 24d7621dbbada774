package archive

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	// nativeMagic starts a native file. Its last byte is the format version.
	nativeMagic = "TELWICK\x02"
	// flushSize keeps the output buffer in the processor's cache.
	flushSize = 256 << 10
)

// FileWriter writes one data file from consecutive pages. It is not safe for concurrent use.
type FileWriter struct {
	file            File
	marks           watermark.Collector
	inheritedMarks  watermark.Marks
	deletedKeyCount int64
	index           int
	format          Format
	output          blob.Writer
	checksum        *xxh3.Hasher
	// table is the symbol table that a reader has at the end of the file, or nil.
	table *symbols.Table
	// uncut holds the pages since the last CutFragment.
	uncut Fragment
	// isIncremental makes a native file a change file.
	isIncremental     bool
	countsDeletedKeys bool
	// prefersSize encodes blocks with Zstandard.
	prefersSize bool
}

// Encoder holds the buffers of FileWriter.Append, so that memory follows the number of workers
// and not of open files. The zero value is ready for use. It is not safe for concurrent use.
type Encoder struct {
	blocks block.Encoder
	buffer []byte
}

// Size returns the number of bytes written.
func (w *FileWriter) Size() int64 { return w.file.Size }

// Append extends the file's interval to end, with all records up to there. A native file stores
// cleanBlocks as they are, in place of their records. After an error, the caller must Abort.
func (w *FileWriter) Append(encoder *Encoder, end position.Position, records []page.Record, cleanBlocks []page.CleanBlock) error {
	return w.appendSection(encoder, &section{end: end, recordCount: uint64(len(records))}, records, cleanBlocks)
}

// AppendPage is Append for a page of a cluster, which is a change page only if the file is a change file.
func (w *FileWriter) AppendPage(encoder *Encoder, p *kvclient.Page) error {
	header := section{end: p.Interval.End, recordCount: uint64(len(p.Records)), Deletions: p.Deletions}
	w.marks.Add(p.Interval, p.Watermark)
	w.uncut.marks.Add(p.Interval, p.Watermark)
	return w.appendSection(encoder, &header, p.Records, p.CleanBlocks())
}

// AddDeletedKeys adds the last page's part of File.DeletedKeyCount.
func (w *FileWriter) AddDeletedKeys(count int64) {
	w.deletedKeyCount += count
	w.uncut.deletedKeyCount += count
}

func (w *FileWriter) getMagic() string {
	switch {
	case w.format == FormatJSONLines:
		return ""
	case w.isIncremental:
		return changeMagic
	}
	return nativeMagic
}

func (w *FileWriter) appendHeaders(dst []byte, header *section) []byte {
	if w.file.Size == 0 {
		dst = append(dst, w.getMagic()...)
	}
	if w.getMagic() == changeMagic {
		return header.appendEncoded(dst)
	}
	return dst
}

func (w *FileWriter) appendSection(encoder *Encoder, header *section, records []page.Record, cleanBlocks []page.CleanBlock) error {
	// MinLZ encodes three times as fast as the Go zstd encoder; see journal/decisions/export-format.md.
	encoder.blocks.Codec, encoder.buffer = block.CodecMinLZ, w.appendHeaders(encoder.buffer[:0], header)
	if w.prefersSize {
		encoder.blocks.Codec = block.CodecZstd
	}
	if w.uncut.blocksOffset == 0 && len(records) > 0 {
		w.uncut.blocksOffset = w.file.Size + int64(len(encoder.buffer))
	}
	for index := 0; index < len(records); {
		switch record := &records[index]; {
		case w.format == FormatJSONLines:
			encoder.buffer = jsonl.AppendRecord(encoder.buffer, record.Key, record.Value, record.Version)
			index++
		case len(cleanBlocks) > 0 && cleanBlocks[0].FirstIndex == index:
			encoder.finishBlock()
			encoder.buffer = append(w.appendMissingSymbols(encoder.buffer, cleanBlocks[0].Table), cleanBlocks[0].Data...)
			index, cleanBlocks = index+cleanBlocks[0].RecordCount, cleanBlocks[1:]
		default:
			if !encoder.blocks.CanAdd(record.Key, record.Value) {
				encoder.finishBlock()
			}
			encoder.blocks.Add(position.HashKey(record.Key), record.Key, record.Value, record.Version)
			index++
		}
		if len(encoder.buffer) >= flushSize {
			if err := w.flush(encoder); err != nil {
				return err
			}
		}
	}
	encoder.finishBlock()
	for _, file := range []*File{&w.file, &w.uncut.file} {
		file.Interval.End = header.end
		file.RecordCount += int64(len(records))
	}
	return w.flush(encoder)
}

// appendMissingSymbols appends the part of table, which may be nil, that a reader of the file lacks.
func (w *FileWriter) appendMissingSymbols(dst []byte, table *symbols.Table) []byte {
	if table == nil || table == w.table {
		return dst
	}
	missing := table.Codes()
	isKnown := w.table != nil && w.table.ID() == table.ID()
	if isKnown {
		missing.RemoveAll(new(w.table.Codes()))
	}
	w.table = table.Extend(w.table)
	if isKnown && missing.Len() == 0 {
		return dst
	}
	return block.AppendTable(dst, table, missing)
}

func (e *Encoder) finishBlock() {
	if e.blocks.RecordCount() > 0 {
		e.buffer, _ = e.blocks.Finish(e.buffer)
	}
}

func (w *FileWriter) flush(encoder *Encoder) error {
	data := encoder.buffer
	encoder.buffer = data[:0]
	w.file.Size += int64(len(data))
	_, _ = w.checksum.Write(data) // A hash never fails.
	_, err := w.output.Write(data)
	return err
}

// Finish stages the file. It belongs to the export only after Session.Commit.
func (w *FileWriter) Finish(ctx context.Context) (StagedFile, error) {
	w.file.Checksum, w.file.Marks = formatChecksum(w.checksum), w.marks.ListMarks()
	if w.inheritedMarks != nil {
		w.file.Marks = clipMarks(w.inheritedMarks, w.file.Interval)
	}
	if w.countsDeletedKeys {
		w.file.DeletedKeyCount = new(w.deletedKeyCount)
	}
	stagingID, err := w.output.Stage(ctx)
	w.file.EncryptedSize = encryption.GetEncryptedSize(w.output)
	return StagedFile{File: w.file, StagingID: stagingID, index: w.index}, err
}

// Abort discards the file.
func (w *FileWriter) Abort() { w.output.Abort() }

func formatChecksum(checksum *xxh3.Hasher) string {
	return fmt.Sprintf("xxh128:%x", checksum.Sum128().Bytes())
}

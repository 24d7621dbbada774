package archive

import (
	"bytes"
	"context"
	"io"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/watermark"
)

// Fragment is a sequence of pages of a file that stays open. It is stored as a data file of its own, so that a
// slow export saves its progress and still ends with large files. The commit of the whole file replaces it.
type Fragment struct {
	source *FileWriter
	// The pages are at offset of source.
	file            File
	marks           watermark.Collector
	deletedKeyCount int64
	offset          int64
	// table is nil, or the symbol table that a reader of source has at offset.
	table *symbols.Table
	// blocksOffset is that of the first block in source, or 0 if the pages have no record.
	blocksOffset int64
}

// CutFragment returns the pages since the last cut, of which there must be one. The caller must not finish or
// abort w before Session.StageFragment has returned.
func (w *FileWriter) CutFragment() Fragment {
	fragment := w.uncut
	fragment.file.Size = w.file.Size - fragment.offset
	w.startFragment()
	return fragment
}

func (w *FileWriter) startFragment() {
	w.uncut = Fragment{source: w, offset: w.file.Size, table: w.table}
	w.uncut.file.Interval.Start = w.file.Interval.End
}

// StageFragment stages a data file with the pages of fragment. Its source may be appended to meanwhile.
func (s *Session) StageFragment(ctx context.Context, fragment Fragment) (StagedFile, error) {
	writer, err := s.CreateFile(fragment.file.Interval.Start)
	if err != nil {
		return StagedFile{}, err
	}
	fragment.file.Name, fragment.file.CutID = writer.file.Name, writer.file.CutID
	writer.file, writer.marks, writer.deletedKeyCount = fragment.file, fragment.marks, fragment.deletedKeyCount
	writer.file.Size, err = fragment.writeTo(io.MultiWriter(writer.output, writer.checksum))
	if err != nil {
		writer.Abort()
		return StagedFile{}, err
	}
	staged, err := writer.Finish(ctx)
	staged.isFragment = true
	return staged, err
}

// writeTo adds to the pages what their source has before them: the magic and the symbol table.
func (f *Fragment) writeTo(output io.Writer) (size int64, err error) {
	var magic, table []byte
	tableOffset, endOffset := max(f.blocksOffset, f.offset), f.offset+f.file.Size
	if f.offset > 0 {
		magic = []byte(f.source.getMagic())
	}
	if f.table != nil && f.blocksOffset > 0 {
		table = block.AppendTable(nil, f.table, f.table.Codes())
	}
	return io.Copy(output, io.MultiReader(
		bytes.NewReader(magic), io.NewSectionReader(f.source.output, f.offset, tableOffset-f.offset),
		bytes.NewReader(table), io.NewSectionReader(f.source.output, tableOffset, endOffset-tableOffset),
	))
}

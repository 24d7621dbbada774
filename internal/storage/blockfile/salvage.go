package blockfile

import (
	"encoding/binary"
	"io"
	"math"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/position"
)

// SalvagedTables holds the symbols of intact tables by their ID. Files share most of their symbols, so
// other files supply those of a file whose own table is lost.
type SalvagedTables map[symbols.ID]*symbols.Table

// AddFile adds the symbol table in the content of a file, if it has an intact one.
func (t SalvagedTables) AddFile(content []byte) {
	visitIntactBlocks(content, func(data []byte) bool {
		if table, _, err := block.DecodeTable(data); err == nil {
			t[table.ID()] = table.Extend(t[table.ID()])
		}
		return true
	})
}

// VisitIntactRecords visits the records of the intact blocks in the content of a file, without its
// summary. It returns the size of the rest, apart from the index.
func VisitIntactRecords(content []byte, tables SalvagedTables, visit func(*block.Row)) (unreadableSize int) {
	var decoder block.Decoder
	return visitIntactBlocks(content, func(data []byte) bool {
		if header, _ := block.ParseHeader(data); header.Kind == block.KindTable {
			return true
		}
		decoder.Table = tables[block.GetTableID(data)]
		rows, err := decoder.Decode(data)
		for i := 0; i < len(rows) && err == nil; i++ {
			visit(&rows[i])
		}
		return err == nil
	})
}

// visitIntactBlocks returns the size of the damaged parts of content, and of the blocks that visit rejects.
func visitIntactBlocks(content []byte, visit func(data []byte) (isReadable bool)) (unreadableSize int) {
	for len(content) > 0 {
		header, err := block.Check(content)
		switch {
		case err == nil:
			if !visit(content[:header.Size()]) {
				unreadableSize += header.Size()
			}
			content = content[header.Size():]
		case isIndex(content):
			return unreadableSize
		default:
			content = content[1:]
			unreadableSize++
		}
	}
	// A file without an index is truncated.
	return max(unreadableSize, 1)
}

// isIndex reports whether data starts like an index: with a first entry whose bound and offsets are 0.
func isIndex(data []byte) bool {
	var entries [2]indexEntry
	if len(data) < len(entries)*indexEntrySize || binary.LittleEndian.Uint64(data) != 0 {
		return false
	}
	_, err := binary.Decode(data, binary.LittleEndian, entries[:])
	first, second := entries[0], entries[1]
	return err == nil && first == indexEntry{KeySectionSize: first.KeySectionSize, Checksum: first.Checksum} &&
		first.KeySectionSize > block.HeaderSize && first.KeySectionSize <= second.Offset && second.Offset <= block.MaxSize && second.BoundKeyOffset == 0
}

// RebuildIndex gives a file whose index is unreadable one for its leading intact blocks. Reads after
// those fail. Nothing proves that the blocks are those of the summary, so only salvage may use it.
func (f *File) RebuildIndex(tables SalvagedTables) error {
	handle, err := f.handle.pin()
	if err != nil {
		return err
	}
	defer f.handle.unpin()
	// Both calls end at the damage, which reads of the last block report.
	content, _ := io.ReadAll(io.NewSectionReader(handle, 0, math.MaxInt64))
	contents := &fileContents{index: newIndex()}
	contents.indexLeadingBlocks(content, tables)
	f.contents.Store(contents)
	return nil
}

// indexLeadingBlocks indexes the intact blocks that start content, and then an empty one.
func (c *fileContents) indexLeadingBlocks(content []byte, tables SalvagedTables) {
	var decoder block.Decoder
	bound := position.Start()
	for {
		if table := tables[block.GetTableID(content)]; table != nil {
			c.table, c.codes, decoder.Table = table, new(table.Codes()), table
		}
		rows, err := decoder.DecodeKeys(content)
		if err != nil || len(rows) == 0 || decoder.Header().Size() > len(content) {
			break
		}
		c.index.addBlock(bound, decoder.Header())
		bound, content = rows[len(rows)-1].Position().Successor(), content[decoder.Header().Size():]
	}
	c.index.addBlock(bound, &block.Header{})
}

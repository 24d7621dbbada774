package storage

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/position"
)

// A snapshot is a sequence of frames. For each segment in order, it has frames of blocks, then their symbol
// table if they need one, then frames of delta rows, then one frame that ends the segment. It ends with the segment
// that reaches the end of the span.
//
// A frame is the checksum (8 bytes), format version (1), kind (1), payload size (4) and payload.
// The checksum is the XXH3 of the rest of the frame, seeded with the frame's index.
const (
	snapshotVersion   = 3
	frameChecksumSize = 8
	frameHeaderSize   = 14
	maxFrameSize      = page.MaxBodySize
)

type frameKind uint8

const (
	// frameBlocks holds, for each block, the size of its lower bound (2), the bound and the block.
	frameBlocks frameKind = iota
	// frameRows holds uncompressed rows.
	frameRows
	// frameSegmentEnd holds the size of the segment's start (2), the start and the end.
	frameSegmentEnd
	// frameTable holds a symbol table. Nodes of the first release know neither it nor symbol blocks.
	frameTable
)

// WriteSnapshot writes the contents of the view to w, in scheduler slices. It sends no dead
// record, because the receiver would not know its age, and could not purge it in time. Unless the
// receiver acceptsSymbolBlocks, all blocks are column blocks.
func (v *View) WriteSnapshot(ctx context.Context, w io.Writer, acceptsSymbolBlocks bool) error {
	sender := snapshotSender{view: v, writer: w, frame: make([]byte, frameHeaderSize), acceptsSymbolBlocks: acceptsSymbolBlocks}
	for _, s := range v.segments {
		if err := sender.sendSegment(ctx, s); err != nil {
			return fmt.Errorf("write snapshot of %v: %w", v.span, err)
		}
	}
	return nil
}

type snapshotSender struct {
	view                *View
	writer              io.Writer
	frame               []byte
	frameIndex          uint64
	acceptsSymbolBlocks bool
}

func (s *snapshotSender) sendSegment(ctx context.Context, source *segment) error {
	interval := source.span.Interval.Intersect(s.view.span.Interval)
	if source.file != nil {
		if err := s.sendBlocks(ctx, source, interval); err != nil {
			return err
		}
	}
	err := s.view.openDeltaCursor(interval).walk(ctx, walker{
		class: admission.ClassRepair,
		visit: func(row *block.Row) error {
			if row.Version != 0 {
				s.frame = page.AppendRow(s.frame, row.Hash, row.Key, row.Value, row.Version)
			}
			return nil
		},
		afterSlice: func() error { return s.sendFrame(frameRows) },
	})
	if err != nil {
		return err
	}
	s.appendBound(interval.Start)
	s.frame = interval.End.AppendEncoded(s.frame)
	return s.sendFrame(frameSegmentEnd)
}

func (s *snapshotSender) sendBlocks(ctx context.Context, source *segment, interval position.Interval) error {
	scanner, err := s.view.openBlockScanner(source, interval)
	if err != nil {
		return err
	}
	defer scanner.close()
	table, _ := scanner.blocks.reader.GetTable()
	blockIndex := scanner.first
	fillFrame := func() (err error) {
		for filteredBytes := int64(0); err == nil && blockIndex < scanner.limit && len(s.frame) < blockfile.MaxReadSize && filteredBytes < rewriteSliceBytes; blockIndex++ {
			if table == nil && scanner.isClean(blockIndex) {
				err = s.appendStoredBlock(scanner, blockIndex)
			} else {
				err = s.appendFilteredBlock(scanner, blockIndex)
				filteredBytes += scanner.index.SumRawSize(blockIndex, blockIndex+1)
			}
		}
		return err
	}
	for blockIndex < scanner.limit {
		if err := s.view.reader.runner.runSlice(ctx, s.view.span.Keyspace, admission.ClassRepair, fillFrame); err != nil {
			return err
		}
		if err := s.sendFrame(frameBlocks); err != nil {
			return err
		}
	}
	if table != nil && s.acceptsSymbolBlocks {
		s.frame = block.AppendTable(s.frame, table, scanner.splicer.usage.ToSet())
	}
	return s.sendFrame(frameTable)
}

func (s *snapshotSender) appendStoredBlock(scanner *blockScanner, blockIndex int) error {
	data, _, err := scanner.blocks.reader.ReadStored(blockIndex)
	s.appendBound(scanner.index.GetBound(blockIndex))
	s.frame = append(s.frame, data...)
	return err
}

// appendFilteredBlock appends a block without its dead records, unless it has no others.
func (s *snapshotSender) appendFilteredBlock(scanner *blockScanner, blockIndex int) error {
	if err := scanner.blocks.openBlock(blockIndex); err != nil {
		return err
	}
	table, _ := scanner.blocks.reader.GetTable()
	if scanner.getBlockKind() == block.KindColumns || !s.acceptsSymbolBlocks {
		table = nil
	}
	scanner.splicer.useTable(table)
	boundOffset := len(s.frame)
	s.appendBound(scanner.index.GetBound(blockIndex))
	frame, err := scanner.spliceOpenBlock(s.frame, func(row *block.Row) error { return scanner.blocks.wrapError(scanner.splicer.Remove(row)) })
	if len(frame) == len(s.frame) {
		frame = frame[:boundOffset]
	}
	s.frame = frame
	return err
}

func (s *snapshotSender) appendBound(bound position.Position) {
	encoded := bound.Encode()
	s.frame = append(binary.LittleEndian.AppendUint16(s.frame, uint16(len(encoded))), encoded...)
}

// sendFrame sends the frame unless it is empty, and starts the next one.
func (s *snapshotSender) sendFrame(kind frameKind) error {
	frame := s.frame
	if len(frame) == frameHeaderSize {
		return nil
	}
	binary.LittleEndian.AppendUint32(append(frame[:frameChecksumSize], snapshotVersion, byte(kind)), uint32(len(frame)-frameHeaderSize))
	binary.LittleEndian.PutUint64(frame, xxh3.HashSeed(frame[frameChecksumSize:], s.frameIndex))
	s.frame, s.frameIndex = frame[:frameHeaderSize], s.frameIndex+1
	_, err := s.writer.Write(frame)
	return err
}

package storage

import (
	"bytes"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/block"
)

// mergedBlockCache holds column blocks that pages have merged with their delta rows. It is direct-mapped.
type mergedBlockCache [2048]atomic.Pointer[mergedBlock]

type mergedBlockID struct {
	fileNumber, deltaDigest uint64
	blockIndex              int
}

type mergedBlock struct {
	id   mergedBlockID
	data []byte
}

// addCachedBlock is addBlock for a touched block that is inside the page's interval.
func (b *blockPageBuilder) addCachedBlock(blockIndex int) (err error) {
	scanner, id := b.scanner, mergedBlockID{fileNumber: b.segment.file.Number, blockIndex: blockIndex}
	b.deltaRows, b.deltaData = b.deltaRows[:0], b.deltaData[:0]
	for end := scanner.getEnd(blockIndex); scanner.hasDeltaRowBefore(end); {
		row, offset := *scanner.deltaRow, len(b.deltaData)
		b.usage.addWork(&row)
		b.usage.addRecord(row.Key, row.ValueSize)
		if b.usage.exceedsSize(&b.options) || b.usage.exceedsWork() {
			return errPageFull
		}
		b.deltaData = append(append(b.deltaData, row.Key...), row.Value...)
		row.Key, row.Value = b.deltaData[offset:][:len(row.Key)], b.deltaData[offset+len(row.Key):]
		b.deltaRows, id.deltaDigest = append(b.deltaRows, row), xxh3.HashSeed(row.Key, id.deltaDigest+row.Version)+row.Hash
		scanner.deltaRow, err = scanner.deltas.next()
		if err != nil {
			return err
		}
	}
	cache := &b.view.reader.mergedBlocks
	slot := &cache[(id.fileNumber*751+uint64(blockIndex))%uint64(len(cache))]
	merged := slot.Load()
	if merged == nil || merged.id != id {
		merged = &mergedBlock{id: id}
		merged.data, err = b.mergeDeltaRows(blockIndex)
		if err != nil {
			return err
		}
		slot.Store(merged)
	}
	if !b.body.TryAppendBlocks(merged.data) {
		return errPageFull
	}
	return nil
}

func (b *blockPageBuilder) mergeDeltaRows(blockIndex int) ([]byte, error) {
	blocks, splicer := &b.scanner.blocks, &b.scanner.splicer.Splicer
	if err := blocks.openBlock(blockIndex); err != nil {
		return nil, err
	}
	err := blocks.reader.StartSplice(splicer, b.body.GetBlockBuffer(2*block.TargetSize), b.interval)
	for i := 0; i < len(b.deltaRows) && err == nil; i++ {
		err = splicer.Replace(&b.deltaRows[i])
	}
	if err != nil {
		return nil, blocks.wrapError(err)
	}
	b.countSplice(blockIndex)
	b.view.reader.runner.yieldIfDue()
	return bytes.Clone(splicer.Finish()), nil
}

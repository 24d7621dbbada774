package storage

import (
	"errors"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/position"
)

// errPageFull reports a block that does not fit.
var errPageFull = errors.New("page is full")

// encodedRowWeight is how many times more it costs a page to splice a delta row into a symbol block
// than to read it, if its encoded value is usually cached.
const encodedRowWeight = 5

// blockPageBuilder fills a page with whole blocks.
type blockPageBuilder struct {
	*pageBuilder
	scanner *blockScanner
	usage   pageUsage
	// knownCodes are the codes of the file's table that the client has.
	knownCodes symbols.Set
	// needsSplice is true if not even a clean symbol block may leave unread.
	needsSplice bool
}

// addBlocks adds as many whole blocks as fit, and seals the body: clean ones as they are stored, and the
// others spliced with their delta rows. It returns the start of the interval, and leaves the body
// empty, if not even one block fits.
func (b *pageBuilder) addBlocks() (next position.Position, err error) {
	scanner, err := b.view.openBlockScanner(b.segment, b.interval)
	if err != nil {
		return next, err
	}
	defer scanner.close()
	defer b.chargeDeltaRows(scanner.deltas)
	builder := blockPageBuilder{pageBuilder: b, scanner: scanner}
	builder.selectEncoding()
	limit := builder.findBlockLimit()
	if err := scanner.blocks.reader.PrepareSend(b.body, scanner.first, limit, b.options.Verify, b.view.reader.runner.waitForDisk); err != nil {
		return next, err
	}
	next = b.interval.Start
	for blockIndex := scanner.first; blockIndex < limit; blockIndex++ {
		err := builder.addBlock(blockIndex)
		if errors.Is(err, errPageFull) {
			break
		}
		if errors.Is(err, block.ErrRecordCount) {
			b.view.reader.deltas.LogFailure("building a page failed", err)
		}
		if err != nil {
			return next, err
		}
		next = scanner.getEnd(blockIndex)
	}
	if next != b.interval.Start {
		builder.sealBody()
	}
	return next, nil
}

// selectEncoding configures the splicer. A symbol may be a part of dead records only, so a page carries
// just those that its own records use. Finding them is needless once the client has all of the file's.
func (b *blockPageBuilder) selectEncoding() {
	table, fileCodes := b.scanner.blocks.reader.GetTable()
	b.needsSplice = table != nil
	if table == nil || !b.options.AcceptsSymbolBlocks {
		return
	}
	b.knownCodes = b.options.KnownCodes[table.ID()]
	b.scanner.splicer.useTable(table)
	b.scanner.splicer.StoresRaw = b.options.IsLocal
	b.scanner.splicer.Cache, b.scanner.splicer.FillsCache = b.view.reader.encodedValues, true
	if b.knownCodes.ContainsAll(fileCodes) {
		b.needsSplice, b.scanner.splicer.CopiedUsage = false, nil
	}
}

// findBlockLimit returns the end of the blocks that would fit if no delta row touched them.
func (b *blockPageBuilder) findBlockLimit() int {
	var usage pageUsage
	for blockIndex := b.scanner.first; blockIndex < b.scanner.limit; blockIndex++ {
		usage.addBlock(b.scanner.index, blockIndex)
		if usage.exceedsSize(&b.options) {
			return blockIndex
		}
	}
	return b.scanner.limit
}

func (b *blockPageBuilder) addBlock(blockIndex int) error {
	scanner := b.scanner
	// In a column block, a delta row takes more than the key and value that addRecord has counted.
	b.usage.wireBytes, b.usage.recordBytes = b.body.Size(), max(b.usage.recordBytes, b.body.RawSize())
	b.usage.addBlock(scanner.index, blockIndex)
	if b.usage.exceedsSize(&b.options) {
		return errPageFull
	}
	isSentAsStored := scanner.isClean(blockIndex)
	if b.needsSplice || !isSentAsStored {
		if err := scanner.blocks.openBlock(blockIndex); err != nil {
			return err
		}
		isSentAsStored = isSentAsStored && scanner.getBlockKind() == block.KindColumns
	}
	if isSentAsStored {
		scanner.blocks.reader.AppendStored(b.body, blockIndex)
		return nil
	}
	storedSize := scanner.index.SumSize(blockIndex, blockIndex+1)
	spliced, err := scanner.spliceOpenBlock(b.body.GetBlockBuffer(storedSize+storedSize/8), b.applyDeltaRow)
	if err != nil {
		return err
	}
	if scanner.splicer.Table != nil && scanner.getBlockKind() == block.KindColumns {
		b.view.reader.metrics.mixedSplices.Inc()
	}
	if scanner.hasChanges {
		b.countSplice(blockIndex)
	}
	if !b.body.TryAppendBlocks(spliced) {
		return errPageFull
	}
	return nil
}

func (b *blockPageBuilder) countSplice(blockIndex int) {
	kind := b.scanner.getBlockKind()
	b.view.reader.metrics.splicedBlocks[kind].Inc()
	if kind == block.KindColumns {
		// Only a block that compresses is costly to encode again.
		index := b.scanner.index
		b.segment.scannedBytes.Add(max(index.SumRawSize(blockIndex, blockIndex+1)-int64(index.SumSize(blockIndex, blockIndex+1)), 0))
	}
}

func (b *blockPageBuilder) applyDeltaRow(row *block.Row) error {
	b.usage.addWork(row)
	if row.Version != 0 {
		b.usage.addRecord(row.Key, row.ValueSize)
	}
	if b.usage.exceedsSize(&b.options) || b.usage.exceedsWork() {
		return errPageFull
	}
	if b.scanner.splicer.Table != nil && row.ValueSize <= b.view.reader.maxSymbolValueSize {
		b.segment.scannedBytes.Add(encodedRowWeight * computeRowWork(row))
	}
	return b.scanner.blocks.wrapError(b.scanner.splicer.Replace(row))
}

func (b *blockPageBuilder) sealBody() {
	splicer := b.scanner.splicer
	if splicer.Table == nil {
		b.body.Seal()
		return
	}
	missingCodes := splicer.usage.ToSet()
	missingCodes.RemoveAll(&b.knownCodes)
	b.body.SealWithTable(splicer.Table, missingCodes)
}

package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

const (
	// maxDeletionBytes and maxDeletionKeys bound the deletions of a change page.
	maxDeletionBytes = 256 << 10
	maxDeletionKeys  = 8192
	versionSize      = 8
	// maxRecordOverhead bounds what a record adds to a body besides its key and value, even as the only one of a block.
	maxRecordOverhead = block.HeaderSize + symbols.IDSize + 28
	// Sending stored blocks whole is cheaper than copying over denseChangePercent of their records. A page
	// judges that by its first blocks, up to densitySampleCount records.
	denseChangePercent, densitySampleCount = 40, 48
	// Up to maxCheapLookupCount written keys are always looked up, since a search also reads every delta row.
	maxCheapLookupCount = 256
)

// ChangeOptions selects the writes of a change page.
type ChangeOptions struct {
	// SinceVersion is the least version of a change. It is not 0.
	SinceVersion uint64
	// ListWritten returns, in order, at least the keys from the start of interval to before end that were put or
	// deleted with sinceVersion or more, unless it does not know them. end is within interval or its end.
	ListWritten func(interval position.Interval, sinceVersion uint64) (written []position.Position, end position.Position, isKnown bool)
	// MayHaveDeletions is false if no key was deleted with sinceVersion or more.
	MayHaveDeletions func(sinceVersion uint64) bool
	// Fallback is the proof of a page whose deleted keys are unknown.
	Fallback page.Proof
	// AcceptsUnchanged admits a complete page where that is cheaper.
	AcceptsUnchanged bool
}

var errDenseChanges = errors.New("most records have changed")

// ReadChanges is ReadPage for only the records with changes.SinceVersion or more, and the deletions.
func (v *View) ReadChanges(options PageOptions, changes ChangeOptions) (body *page.Body, deletions page.Deletions, next position.Position, err error) {
	options.applyLimits()
	defer func() { deletions.AreNone = !changes.MayHaveDeletions(changes.SinceVersion) }()
	b := changeBuilder{view: v, options: options, changes: changes, body: page.NewBody(0), deletions: page.Deletions{Proof: page.ProofDeletedKeys}}
	b.encoder = acquireSplicer()
	defer b.encoder.release()
	written, end, isKnown := changes.ListWritten(v.span.Interval, changes.SinceVersion)
	// A search also lists what is unchanged. A follower that paid for every record whenever it is behind would stay behind.
	isKnown = isKnown && (changes.Fallback == page.ProofUnchangedKeys || !changes.AcceptsUnchanged || !v.isSearchCheaper(written, end))
	// Versions cost so little that they are sent regardless, which lets their reader check its base.
	knowsDeletions := isKnown || (changes.Fallback == page.ProofUnchangedKeys && !changes.MayHaveDeletions(changes.SinceVersion))
	if !knowsDeletions || changes.Fallback == page.ProofNone {
		b.deletions.Proof = changes.Fallback
	}
	if isKnown {
		next, err = b.addWrittenKeys(written, end)
	} else {
		next, err = b.searchSegment()
	}
	if err == nil {
		err = b.sealBody()
	}
	if err == nil {
		return b.body, b.deletions, next, nil
	}
	b.body.Release()
	if errors.Is(err, errDenseChanges) {
		body, next, err = v.ReadPage(options)
		return body, page.Deletions{}, next, err
	}
	return nil, deletions, next, fmt.Errorf("read changes of %v: %w", v.span, storeerr.Classify(err))
}

// isSearchCheaper reports whether the first segment has more written keys than blocks: a lookup reads a whole block.
func (v *View) isSearchCheaper(written []position.Position, end position.Position) bool {
	first := v.segments[0]
	interval := position.Interval{Start: v.span.Interval.Start, End: end}.Intersect(first.span.Interval)
	writtenCount, _ := slices.BinarySearchFunc(written, interval.End, position.Position.Compare)
	if writtenCount <= maxCheapLookupCount || first.file == nil {
		return false
	}
	index, err := first.file.LoadIndex()
	if err != nil {
		return false // The lookups report it.
	}
	firstBlock, limitBlock := index.FindRange(interval)
	return writtenCount > limitBlock-firstBlock
}

// changeBuilder collects one change page. Its methods return errPageFull, and add nothing, at a limit.
type changeBuilder struct {
	view    *View
	options PageOptions
	changes ChangeOptions
	body    *page.Body
	usage   pageUsage
	// encoder has a table if small records go into symbol blocks. Any other record is a row.
	encoder   *splicer
	deletions page.Deletions
	// keyData holds deletions.Keys.
	keyData []byte
}

func (b *changeBuilder) addWrittenKeys(written []position.Position, end position.Position) (next position.Position, err error) {
	for i, at := range written {
		if i == maxPageRows {
			err = errPageFull
		} else {
			err = b.addWrittenKey(at)
		}
		if errors.Is(err, errPageFull) {
			return position.FindSeparator(written[i-1], at), nil
		} else if err != nil {
			return next, err
		}
		b.view.reader.runner.yieldIfDue()
	}
	return end, nil
}

func (b *changeBuilder) addWrittenKey(at position.Position) (err error) {
	row := block.Row{Hash: at.Hash(), Record: page.Record{Key: []byte(at.Key())}}
	if !bytes.HasPrefix(row.Key, b.options.Prefix) {
		return nil
	}
	first, _ := findOverlap(b.view.segments, position.Interval{Start: at, End: position.End()})
	s, isFound := b.view.segments[first], false
	row.Version, isFound, err = findInDeltas(&b.view.rows, s, row.Hash, row.Key, &row.Value)
	if err == nil && !isFound && s.file != nil {
		row.Version, err = b.view.reader.files.FindRecord(s.file, row.Hash, row.Key, &row.Value)
	}
	switch {
	case err != nil:
		return err
	case row.Version >= b.changes.SinceVersion:
		row.ValueSize = len(row.Value)
		return b.addRecord(&row)
	case row.Version == 0 && b.deletions.Proof == page.ProofDeletedKeys:
		return b.addKey(row.Key)
	}
	return nil
}

// reserveRecord counts a record that is about to be added.
func (b *changeBuilder) reserveRecord(keySize, valueSize int) error {
	usage := b.usage
	usage.recordCount++
	usage.recordBytes += keySize + valueSize
	usage.wireBytes += maxRecordOverhead + keySize + valueSize
	if usage.recordCount > 1 && usage.exceedsSize(&b.options) {
		return errPageFull
	}
	b.usage = usage
	if b.encoder.Table != nil && !b.encoder.CanAddSizes(keySize, valueSize) {
		b.finishBlock()
	}
	return nil
}

// addRecord takes a raw row, or one that the encoder can copy.
func (b *changeBuilder) addRecord(row *block.Row) error {
	if !bytes.HasPrefix(row.Key, b.options.Prefix) {
		return nil
	}
	if err := b.reserveRecord(len(row.Key), row.ValueSize); err != nil {
		return err
	}
	if b.encoder.Table != nil && row.ValueSize <= b.view.reader.maxSymbolValueSize {
		return b.encoder.AddRow(row)
	}
	b.body.AppendRow(row.Hash, row.Key, row.Value, row.Version)
	return nil
}

// copyRecord adds a record of the open block of source as it is stored. It has the requirements of Encoder.Copy.
func (b *changeBuilder) copyRecord(source *block.Decoder, index int) error {
	err := b.reserveRecord(source.GetSizes(index))
	if err == nil {
		b.encoder.Copy(source, index, index+1)
	}
	return err
}

func (b *changeBuilder) finishBlock() {
	if b.encoder.RecordCount() > 0 {
		encoded, _ := b.encoder.Encoder.Finish(b.body.GetBlockBuffer(block.HeaderSize + symbols.IDSize + block.TargetSize))
		b.body.TryAppendBlocks(encoded) // It fits by reserveRecord, and sealBody checks that.
	}
}

func (b *changeBuilder) sealBody() error {
	b.finishBlock()
	b.encoder.sealPage(b.body, &b.options)
	return block.CheckRecordCount(b.body.RecordCount(), b.usage.recordCount)
}

func (b *changeBuilder) addKey(key []byte) error {
	if !bytes.HasPrefix(key, b.options.Prefix) {
		return nil
	}
	if len(b.keyData)+len(key) > maxDeletionBytes || len(b.deletions.Keys) == maxDeletionKeys {
		return errPageFull
	}
	b.keyData = append(b.keyData, key...)
	b.deletions.Keys = append(b.deletions.Keys, b.keyData[len(b.keyData)-len(key):])
	return nil
}

// needsUnchangedKeys is false if addUnchanged may get a nil key.
func (b *changeBuilder) needsUnchangedKeys() bool {
	return b.deletions.Proof == page.ProofUnchangedKeys || (b.deletions.Proof == page.ProofUnchangedVersions && len(b.options.Prefix) > 0)
}

func (b *changeBuilder) addUnchanged(key []byte, version uint64) error {
	switch {
	case b.deletions.Proof == page.ProofUnchangedKeys:
		return b.addKey(key)
	case b.deletions.Proof != page.ProofUnchangedVersions || !bytes.HasPrefix(key, b.options.Prefix):
	case versionSize*len(b.deletions.Versions) >= maxDeletionBytes:
		return errPageFull
	default:
		b.deletions.Versions = append(b.deletions.Versions, version)
	}
	return nil
}

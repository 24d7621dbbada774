package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

const (
	// maxPageRecords bounds the memory that the client needs for a page of small records.
	maxPageRecords = 16384
	// maxPageRows and maxPageWorkBytes bound the rows that the server reads for a page, skipped
	// ones included.
	maxPageRows      = 4096
	maxPageWorkBytes = 2 << 20
	// filterWorkFactor multiplies both for a background page with Contains, which skips a row in a fraction of the time of sending it.
	filterWorkFactor = 4
	// A page of fewer records, or of fewer blocks' bytes, is decoded on the server: whole blocks
	// would leave it much shorter than its limit.
	minBlockPageRecords = 256
	minBlockPageBlocks  = 4
)

// PageOptions selects and bounds the records of a page.
type PageOptions struct {
	Prefix []byte
	// Contains, unless it is empty, selects the records whose values contain it. ReadChanges ignores it.
	Contains []byte
	KeysOnly bool
	// ValueDigests replaces each value with its digest, unless KeysOnly is set.
	ValueDigests bool
	// Verify checks stored blocks before they are sent. Otherwise only the client checks them.
	Verify bool
	// KnownCodes names the symbols that the client has already.
	KnownCodes map[symbols.ID]symbols.Set
	// IsLocal leaves recent writes uncompressed, for a page that this process decodes.
	IsLocal bool
	// IsForeground keeps a page of rows from yielding to other work.
	IsForeground bool
	// MaxRecords and MaxBytes bound the records and their key and value bytes; 0 means no bound.
	// A page admits one record of any size.
	MaxRecords, MaxBytes int
}

func (o *PageOptions) applyLimits() {
	o.MaxRecords = min(cmp.Or(max(o.MaxRecords, 0), math.MaxInt), maxPageRecords)
	o.MaxBytes = min(cmp.Or(max(o.MaxBytes, 0), math.MaxInt), page.MaxRawSize)
}

// pageUsage is what a page has consumed of its limits.
type pageUsage struct {
	recordCount, recordBytes, wireBytes int
	rowCount                            int
	workBytes                           int64
}

func (u *pageUsage) addRecord(key []byte, valueSize int) {
	u.recordCount++
	u.recordBytes += len(key) + valueSize
	u.wireBytes += page.ComputeRowSize(key, nil) + valueSize
}

// addBlock counts every record of a block, even those that a merge will drop.
func (u *pageUsage) addBlock(index *blockfile.Index, blockIndex int) {
	u.recordCount += index.SumRecordCount(blockIndex, blockIndex+1)
	u.recordBytes += int(index.SumRawSize(blockIndex, blockIndex+1))
	u.wireBytes += index.SumSize(blockIndex, blockIndex+1)
}

func (u *pageUsage) addWork(row *block.Row) {
	u.rowCount++
	u.workBytes += computeRowWork(row)
}

func (u *pageUsage) exceedsSize(options *PageOptions) bool {
	return u.recordCount > options.MaxRecords || u.recordBytes > options.MaxBytes || u.wireBytes > page.TargetBodySize
}

func (u *pageUsage) exceedsWork(options *PageOptions) bool {
	factor := 1
	if len(options.Contains) > 0 && !options.IsForeground {
		factor = filterWorkFactor
	}
	return u.rowCount > factor*maxPageRows || u.workBytes > int64(factor)*maxPageWorkBytes
}

// ReadPage returns the live records, and nothing else, in [start, next), where start is the start of the span and
// start < next <= its end. The body outlives the view.
func (v *View) ReadPage(options PageOptions) (body *page.Body, next position.Position, err error) {
	options.applyLimits()
	defer v.chargeReadCost()
	// A page stays in one segment, so that its blocks are in one file.
	s := v.segments[0]
	b := pageBuilder{view: v, options: options, segment: s, interval: v.span.Interval.Intersect(s.span.Interval), body: page.NewBody(0)}
	next = b.interval.Start
	if b.canSendBlocks() {
		next, err = b.addBlocks()
	}
	if err == nil && next == b.interval.Start {
		next, err = b.addRows()
		b.body.Seal()
	}
	if err != nil {
		b.body.Release()
		return nil, position.Position{}, fmt.Errorf("read page of %v: %w", v.span, storeerr.Classify(err))
	}
	if s.file != nil && s.file.IsRewritten() && v.reader.table.listSegments(v.span)[0].file != s.file {
		v.reader.metrics.pagesDuringRewrite.Inc()
	}
	// A short range, such as one tag, is no part of a job's pass.
	if s.file != nil && (next != v.span.Interval.End || next == s.span.Interval.End) {
		v.reader.table.history.addPage(s, position.Interval{Start: b.interval.Start, End: next}, v.reader.sizes.Segment/extentsPerSegment)
	}
	return b.body, next, nil
}

type pageBuilder struct {
	view     *View
	options  PageOptions
	segment  *segment
	interval position.Interval
	body     *page.Body
}

func (b *pageBuilder) canSendBlocks() bool {
	return b.segment.file != nil && (b.options.KeysOnly || !b.options.ValueDigests) && len(b.options.Prefix) == 0 && len(b.options.Contains) == 0 &&
		b.options.MaxRecords >= minBlockPageRecords && int64(b.options.MaxBytes) >= minBlockPageBlocks*b.view.reader.sizes.Block
}

// addRows merges and filters on the server, and adds only the records that the client asked for.
func (b *pageBuilder) addRows() (next position.Position, err error) {
	c := b.view.openCursor(b.interval)
	c.keepsEncoded = true
	defer c.close()
	filter := valueFilter{text: b.options.Contains}
	defer filter.release()
	var usage pageUsage
	var previous block.Row
	readRow := c.next
	if b.options.IsForeground {
		readRow = c.nextWithoutYield
	}
	for {
		row, err := readRow()
		if row == nil {
			return b.interval.End, err
		}
		usage.addWork(row)
		isSelected := row.Version != 0 && bytes.HasPrefix(row.Key, b.options.Prefix)
		if isSelected {
			if isSelected, err = filter.isSelected(c, row); err != nil {
				return next, err
			}
		}
		if isSelected {
			usage.addRecord(row.Key, b.getSentValueSize(row))
		}
		if (usage.recordCount > 1 && usage.exceedsSize(&b.options)) || (usage.rowCount > 1 && usage.exceedsWork(&b.options)) {
			return position.FindSeparator(previous.Position(), row.Position()), nil
		}
		if isSelected {
			if err := b.appendRow(c, row); err != nil {
				return next, err
			}
		}
		previous.Hash, previous.Key = row.Hash, append(previous.Key[:0], row.Key...)
	}
}

func (b *pageBuilder) getSentValueSize(row *block.Row) int {
	switch {
	case b.options.KeysOnly:
		return 0
	case b.options.ValueDigests:
		return min(row.ValueSize, page.ValueDigestSize)
	}
	return row.ValueSize
}

// appendRow adds row, which is the current row of c, in the form that the client asked for.
func (b *pageBuilder) appendRow(c *cursor, row *block.Row) error {
	var value []byte
	if !b.options.KeysOnly {
		if err := c.loadValue(); err != nil {
			return err
		}
		value = row.Value
		if b.options.ValueDigests {
			value = page.AppendValueDigest(make([]byte, 0, page.ValueDigestSize), value)
		}
	}
	b.body.AppendRow(row.Hash, row.Key, value, row.Version)
	return nil
}

package block

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"

	"github.com/telwick/telwick/internal/base/bufferpool"
	"github.com/telwick/telwick/internal/encoding/symbols"
)

// decodeSlack is spare capacity after a column, which lets the codecs copy in whole vectors.
const decodeSlack = symbols.DecodeSlack

// Decoder decodes one block at a time and reuses its memory. The zero value is ready for use.
// It is not safe for concurrent use. It holds a channel, so it must stay in one synctest bubble.
type Decoder struct {
	// Buffers, if not nil, supplies the memory of decompressed columns until Release.
	Buffers *bufferpool.Pool
	// Table is the table of the symbol blocks, if there are any.
	Table *symbols.Table

	header Header
	// rows describes the open block only if hasRows. Otherwise probe receives one row at a time.
	rows    []Row
	hasRows bool
	probe   [1]Row
	// entries, storedKeys and storedValues describe an open symbol block. CheckValues sets storedValues.
	entries                  []entry
	storedKeys, storedValues []byte
	// arena holds decompressed columns. When it is full it is replaced, so old slices stay valid.
	arena []byte
	// pooledArena is the latest arena from Buffers.
	pooledArena *[]byte
	// arenaSizeHint is the least size of a new arena.
	arenaSizeHint int
	zstd          *zstd.Decoder
}

// Decode verifies and decodes the block at the start of data. The rows alias data and d until the
// next call. Damage is reported as ErrChecksum.
func (d *Decoder) Decode(data []byte) ([]Row, error) {
	rows, err := d.DecodeKeys(data)
	if err != nil {
		return nil, err
	}
	return rows, d.DecodeValues(data)
}

// DecodeKeys is Decode without values. It needs only the key section of the block.
func (d *Decoder) DecodeKeys(data []byte) ([]Row, error) {
	d.Reset(TargetSize)
	err := d.AppendKeys(data)
	return d.rows, err
}

// Reset invalidates all decoded rows, and prepares for blocks of rawSize bytes in all.
func (d *Decoder) Reset(rawSize int) { d.arena, d.arenaSizeHint = d.arena[:0], rawSize }

// Rows returns the rows of the last decoded block.
func (d *Decoder) Rows() []Row { return d.rows }

// CheckValues verifies the values of the last decoded block, which starts data, without decompressing them.
func (d *Decoder) CheckValues(data []byte) error {
	if err := d.header.checkValueColumn(data); err != nil {
		return err
	}
	d.storedValues = data[d.header.KeySectionSize():d.header.Size()]
	return nil
}

// Release returns memory to Buffers, and drops every reference to the last block and its rows.
func (d *Decoder) Release() {
	if d.pooledArena != nil {
		d.Buffers.Put(d.pooledArena)
		d.arena, d.pooledArena = nil, nil
	}
	clear(d.rows[:cap(d.rows)])
	d.probe, d.storedKeys, d.storedValues, d.Table = [1]Row{}, nil, nil, nil
}

// Header returns the header of the last decoded block.
func (d *Decoder) Header() *Header { return &d.header }

// AppendKeys decodes the key section into Rows, and keeps the columns of earlier blocks.
func (d *Decoder) AppendKeys(data []byte) error {
	if err := d.open(data); err != nil {
		return err
	}
	return d.decodeRows()
}

// Open is DecodeKeys for a caller that does not need Rows. It decodes no key of a symbol block.
func (d *Decoder) Open(data []byte) error {
	d.Reset(TargetSize)
	return d.open(data)
}

func (d *Decoder) open(data []byte) (err error) {
	d.header, err = checkKeySection(data)
	d.hasRows, d.storedValues = d.header.Kind == KindColumns, nil
	switch {
	case err != nil:
		return err
	case d.header.Kind == KindColumns:
		return d.decodeKeyColumn(data)
	case d.header.Kind == KindSymbols:
		return d.parseEntries(data)
	}
	return fmt.Errorf("%w: found a symbol table, expected a block of records", ErrChecksum)
}

func (d *Decoder) decodeRows() error {
	if d.hasRows {
		return nil
	}
	d.rows, d.hasRows = slices.Grow(d.rows[:0], d.header.RecordCount)[:d.header.RecordCount], true
	return d.decodeSymbolKeys(d.rows, 0)
}

func (d *Decoder) decodeKeyColumn(data []byte) error {
	hashes := data[HeaderSize:][:hashSize*d.header.RecordCount]
	keys, err := d.decompress(data[HeaderSize+len(hashes):], d.header.keys)
	if err != nil {
		return err
	}
	d.rows = slices.Grow(d.rows[:0], d.header.RecordCount)[:d.header.RecordCount]
	valueBytes := 0
	for i := range d.rows {
		var fields [3]uint64
		for j := range fields {
			field, size := binary.Uvarint(keys)
			if size <= 0 {
				return fmt.Errorf("%w: key column ends inside record %d", ErrChecksum, i)
			}
			fields[j], keys = field, keys[size:]
		}
		version, keySize, valueSize := fields[0], fields[1], fields[2]
		if keySize > uint64(len(keys)) || valueSize > MaxSize {
			return fmt.Errorf("%w: record %d has a key of %d bytes and a value of %d bytes", ErrChecksum, i, keySize, valueSize)
		}
		row := &d.rows[i]
		row.Hash, row.Version, row.ValueSize = binary.LittleEndian.Uint64(hashes[hashSize*i:]), version, int(valueSize)
		row.Key, row.Value, keys = keys[:keySize:keySize], nil, keys[keySize:]
		valueBytes += int(valueSize)
	}
	if len(keys) != 0 || valueBytes != d.header.values.rawSize {
		return fmt.Errorf("%w: the columns of a block do not match its %d records", ErrChecksum, len(d.rows))
	}
	return nil
}

// DecodeValues fills in the values of the rows that DecodeKeys returned for the same block.
func (d *Decoder) DecodeValues(data []byte) error {
	if err := d.CheckValues(data); err != nil {
		return err
	}
	if d.header.Kind == KindSymbols {
		return d.decodeSymbolValues(d.rows, 0)
	}
	values, err := d.decompress(data[d.header.KeySectionSize():], d.header.values)
	if err != nil {
		return err
	}
	for i := range d.rows {
		size := d.rows[i].ValueSize
		d.rows[i].Value, values = values[:size:size], values[size:]
	}
	return nil
}

// decompress returns the raw bytes of the column at the start of data.
func (d *Decoder) decompress(data []byte, c column) (raw []byte, err error) {
	stored := data[:c.storedSize]
	switch c.codec {
	case CodecNone:
		raw = stored
	case CodecZstd:
		if d.zstd == nil {
			// NewReader fails only for invalid options.
			d.zstd, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(false),
				zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(2*MaxSize))
		}
		raw, err = d.zstd.DecodeAll(stored, d.allocate(c.rawSize))
	case CodecMinLZ:
		// Decode would allocate whatever size the input claims.
		if size, _ := minlz.DecodedLen(stored); size == c.rawSize {
			raw, err = minlz.Decode(d.allocate(c.rawSize), stored)
		}
	default:
		err = fmt.Errorf("unknown codec %d", c.codec)
	}
	if err == nil && len(raw) != c.rawSize {
		err = fmt.Errorf("%d bytes, expected %d", len(raw), c.rawSize)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: decompress column: %w", ErrChecksum, err)
	}
	return raw, nil
}

// allocate reserves size bytes of the arena, and returns them as an empty slice with slack.
func (d *Decoder) allocate(size int) []byte {
	if len(d.arena)+size+decodeSlack > cap(d.arena) {
		capacity := max(d.arenaSizeHint, len(d.arena)+size) + decodeSlack
		if d.Buffers == nil {
			d.arena = make([]byte, 0, capacity*9/8)
		} else {
			d.pooledArena = d.Buffers.Get(capacity)
			d.arena = (*d.pooledArena)[:0]
		}
	}
	start := len(d.arena)
	d.arena = d.arena[:start+size]
	return d.arena[start : start : start+size+decodeSlack]
}

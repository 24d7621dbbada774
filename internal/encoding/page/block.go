package page

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/limits"
)

// A block is a self-contained, checksummed run of records in position order:
//
//	header | hashes (8 bytes each) | key column | value column
//
// The key column holds, for each record, the version, key size and value size as uvarints, then
// the key. The value column holds the values back to back. Each column is compressed by itself,
// and the key section (everything before the value column) can be checked and decoded alone.
const (
	// BlockHeaderSize is the size of a block's header.
	BlockHeaderSize = 37
	// TargetBlockSize is the uncompressed size at which a block should end.
	TargetBlockSize = 64 << 10
	// MaxBlockSize bounds a block, before and after compression.
	MaxBlockSize = TargetBlockSize + limits.MaxKeySize + limits.MaxValueSize + 1<<10

	blockFormatVersion = 1
	hashSize           = 8
)

// Codec is the compression of a column.
type Codec uint8

// The codecs.
const (
	// CodecZstd gives the smallest blocks.
	CodecZstd Codec = iota
	// CodecMinLZ encodes and decodes at least twice as fast as CodecZstd, into about 6% more bytes.
	CodecMinLZ
	// CodecNone is also what the encoder chooses for a column that does not compress.
	CodecNone
)

type column struct {
	codec               Codec
	storedSize, rawSize int
}

// BlockHeader describes a block.
type BlockHeader struct {
	// Checksum is the XXH3 of the rest of the key section, which includes valueChecksum. It
	// therefore identifies the whole block.
	Checksum      uint64
	RecordCount   int
	valueChecksum uint64
	keys, values  column
}

// KeySectionSize returns the size of the block without its value column.
func (h *BlockHeader) KeySectionSize() int {
	return BlockHeaderSize + hashSize*h.RecordCount + h.keys.storedSize
}

// Size returns the size of the block.
func (h *BlockHeader) Size() int { return h.KeySectionSize() + h.values.storedSize }

// RawSize returns the size of both columns before compression. It exceeds the bytes of the keys
// and values by a few bytes a record.
func (h *BlockHeader) RawSize() int { return h.keys.rawSize + h.values.rawSize }

// seal writes the header, with both checksums, into a block whose columns are complete.
func (h *BlockHeader) seal(block []byte) {
	h.valueChecksum = xxh3.Hash(block[h.KeySectionSize():])
	block[8] = blockFormatVersion
	dst := binary.LittleEndian.AppendUint16(block[:9], uint16(h.RecordCount))
	for _, c := range [...]column{h.keys, h.values} {
		dst = append(dst, byte(c.codec))
		dst = binary.LittleEndian.AppendUint32(dst, uint32(c.storedSize))
		dst = binary.LittleEndian.AppendUint32(dst, uint32(c.rawSize))
	}
	binary.LittleEndian.AppendUint64(dst, h.valueChecksum)
	h.Checksum = xxh3.Hash(block[8:h.KeySectionSize()])
	binary.LittleEndian.PutUint64(block, h.Checksum)
}

// ParseBlockHeader reads the header at the start of data. It checks the sizes but no checksum, so
// that the reader of a stream can learn the size of a block from its first BlockHeaderSize bytes.
func ParseBlockHeader(data []byte) (BlockHeader, error) {
	if len(data) < BlockHeaderSize {
		return BlockHeader{}, fmt.Errorf("%w: block of %d bytes has no header", ErrChecksum, len(data))
	}
	parseColumn := func(field []byte) column {
		return column{Codec(field[0]), int(binary.LittleEndian.Uint32(field[1:])), int(binary.LittleEndian.Uint32(field[5:]))}
	}
	h := BlockHeader{
		Checksum:      binary.LittleEndian.Uint64(data),
		RecordCount:   int(binary.LittleEndian.Uint16(data[9:])),
		keys:          parseColumn(data[11:]),
		values:        parseColumn(data[20:]),
		valueChecksum: binary.LittleEndian.Uint64(data[29:]),
	}
	// The containers of blocks have versions of their own, so another version here is damage.
	if data[8] != blockFormatVersion {
		return BlockHeader{}, fmt.Errorf("%w: block format version %d, expected %d", ErrChecksum, data[8], blockFormatVersion)
	}
	if h.Size() > MaxBlockSize || h.RawSize() > MaxBlockSize {
		return BlockHeader{}, fmt.Errorf("%w: block claims %d stored and %d raw bytes", ErrChecksum, h.Size(), h.RawSize())
	}
	return h, nil
}

// checkKeySection verifies the key section of the block at the start of data.
func checkKeySection(data []byte) (BlockHeader, error) {
	h, err := ParseBlockHeader(data)
	if err == nil && (len(data) < h.KeySectionSize() || xxh3.Hash(data[8:h.KeySectionSize()]) != h.Checksum) {
		err = fmt.Errorf("%w: checksum mismatch in the keys of a block", ErrChecksum)
	}
	return h, err
}

func (h *BlockHeader) checkValueColumn(data []byte) error {
	if len(data) < h.Size() || xxh3.Hash(data[h.KeySectionSize():h.Size()]) != h.valueChecksum {
		return fmt.Errorf("%w: checksum mismatch in the values of a block", ErrChecksum)
	}
	return nil
}

// CheckBlock verifies both checksums of the block at the start of data, without decompressing it.
func CheckBlock(data []byte) (BlockHeader, error) {
	h, err := checkKeySection(data)
	if err != nil {
		return h, err
	}
	return h, h.checkValueColumn(data)
}

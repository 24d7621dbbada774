package page

import (
	_ "embed" // For the dictionary.
	"fmt"

	"github.com/klauspost/compress/zstd"
)

// dictionary was trained offline on 3,000 photo records. A finished design would have to train,
// replicate and retire dictionaries, so this prototype understates the design's cost.
//
//go:embed photo.dict
var dictionary []byte

var (
	valueEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderDict(dictionary), zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	sharedValueDecoder = newValueDecoder()
)

func newValueDecoder() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderDicts(dictionary), zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(false))
	return decoder
}

// CompressValue appends a codec byte and the value, compressed if that saves space.
func CompressValue(dst, value []byte) []byte {
	start := len(dst)
	if dst = valueEncoder.EncodeAll(value, append(dst, byte(CodecZstd))); len(dst)-start < len(value)*7/8 {
		return dst
	}
	return append(append(dst[:start], byte(CodecNone)), value...)
}

// DecompressValue returns the value, which aliases stored or the extended arena.
func DecompressValue(arena, stored []byte) (value, newArena []byte, err error) {
	return decompressValue(sharedValueDecoder, arena, stored)
}

func decompressValue(decoder *zstd.Decoder, arena, stored []byte) (value, newArena []byte, err error) {
	if len(stored) == 0 {
		return nil, arena, nil
	}
	if Codec(stored[0]) == CodecNone {
		return stored[1:], arena, nil
	}
	if newArena, err = decoder.DecodeAll(stored[1:], arena); err != nil {
		return nil, arena, fmt.Errorf("%w: %w", ErrChecksum, err)
	}
	return newArena[len(arena):len(newArena):len(newArena)], newArena, nil
}

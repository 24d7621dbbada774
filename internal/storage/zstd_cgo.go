//go:build cgo

package storage

import (
	"slices"

	"github.com/DataDog/zstd"
)

// newZstdEncoder returns the reference encoder, which Pebble links already. It is about twice as
// fast as the Go one at the same ratio, and the Go decoder reads its output.
func newZstdEncoder() func(dst, raw []byte) []byte {
	compressor := zstd.NewCtx()
	return func(dst, raw []byte) []byte {
		dst = slices.Grow(dst, zstd.CompressBound(len(raw)))
		compressed, err := compressor.CompressLevel(dst[len(dst):], raw, zstd.BestSpeed)
		if err != nil {
			return dst
		}
		return append(dst, compressed...)
	}
}

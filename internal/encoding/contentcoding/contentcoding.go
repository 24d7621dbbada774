// Package contentcoding holds the standard compression formats of HTTP and gRPC responses.
// Importing it registers gzip with gRPC. See journal/decisions/gateway-scans.md for the choice of encoders.
package contentcoding

import (
	"bytes"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/telwick/telwick/internal/encoding/fastgzip"
)

// zstdBlockSize takes about 200 µs to compress.
const zstdBlockSize = 64 << 10

type encoder interface {
	Append(dst, data []byte, yield func()) []byte
}

// Coding is a compression format. It is safe for concurrent use.
type Coding struct {
	// Name is its token in Content-Encoding and grpc-encoding.
	Name     string
	encoders sync.Pool
}

// The supported codings.
var (
	Gzip = &Coding{Name: "gzip", encoders: sync.Pool{New: func() any { return new(fastgzip.Encoder) }}}
	Zstd = &Coding{Name: "zstd", encoders: sync.Pool{New: func() any { return newZstdEncoder() }}}
)

// GetBufferSize returns the capacity with which Append does not allocate for size bytes. It covers
// zstd too, whose blocks expand by 3 bytes at most.
func GetBufferSize(size int) int { return fastgzip.GetBufferSize(size) }

// Append appends the compressed data to dst, and calls yield at least about every 200 µs.
func (c *Coding) Append(dst, data []byte, yield func()) []byte {
	pooled := c.encoders.Get().(encoder)
	defer c.encoders.Put(pooled)
	return pooled.Append(dst, data, yield)
}

type zstdEncoder struct{ writer *zstd.Encoder }

func newZstdEncoder() zstdEncoder {
	// It fails only for an invalid option.
	writer, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(zstdBlockSize))
	return zstdEncoder{writer}
}

func (e zstdEncoder) Append(dst, data []byte, yield func()) []byte {
	output := bytes.NewBuffer(dst)
	e.writer.Reset(output)
	defer e.writer.Reset(io.Discard)
	// The encoder fails only with its output, which cannot.
	for step := range slices.Chunk(data, zstdBlockSize) {
		_, _ = e.writer.Write(step)
		yield()
	}
	_ = e.writer.Close()
	return output.Bytes()
}

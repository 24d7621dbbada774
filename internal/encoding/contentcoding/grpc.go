package contentcoding

import (
	"io"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/grpc/encoding"
)

// gRPC permits registration only during initialization.
func init() { encoding.RegisterCompressor(grpcGzip{}) }

type grpcGzip struct{}

func (grpcGzip) Name() string { return Gzip.Name }

func (grpcGzip) Compress(output io.Writer) (io.WriteCloser, error) {
	return gzip.NewWriterLevel(output, gzip.StatelessCompression)
}

func (grpcGzip) Decompress(input io.Reader) (io.Reader, error) { return gzip.NewReader(input) }

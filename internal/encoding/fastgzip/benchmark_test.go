package fastgzip_test

import (
	"bytes"
	"encoding/base64"
	"testing"

	"github.com/klauspost/compress/gzip"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/fastgzip"
)

// BenchmarkPage compresses 1,000 photo records, as they are and in base64.
func BenchmarkPage(b *testing.B) {
	var binary, text []byte
	for index := range uint64(1000) {
		value := photo.AppendValue(nil, index*7919, 0)
		binary, text = append(binary, value...), base64.StdEncoding.AppendEncode(text, value)
	}
	var encoder fastgzip.Encoder
	var output bytes.Buffer
	output.Grow(fastgzip.GetBufferSize(len(text)))
	library, _ := gzip.NewWriterLevel(nil, 2)
	for dataName, data := range map[string][]byte{"binary": binary, "base64": text} {
		for name, compress := range map[string]func() int{
			"fast": func() int { return len(encoder.Append(output.AvailableBuffer(), data, func() {})) },
			"library": func() int {
				defer output.Reset()
				library.Reset(&output)
				_, _ = library.Write(data)
				_ = library.Close()
				return output.Len()
			},
		} {
			b.Run(dataName+"/"+name, func(b *testing.B) {
				for b.Loop() {
					compress()
				}
				b.ReportMetric(float64(compress())/1000, "B/record")
			})
		}
	}
}

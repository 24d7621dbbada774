package page

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

func BenchmarkDecodeCompressedValues(b *testing.B) {
	rows := buildPhotoRows(2500)
	for i := range rows {
		rows[i].Value = CompressValue(nil, rows[i].Value)
	}
	body := encodeBody(b, BlockRange{}, rows)
	var decoder Decoder
	b.ReportAllocs()
	for b.Loop() {
		_, err := decoder.Decode(body, position.All())
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(rows)), "ns/record")
}

package fastgzip

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// requireRoundTrip decodes with the standard library, and returns the compressed size.
func requireRoundTrip(t require.TestingT, encoder *Encoder, data []byte) int {
	buffer := make([]byte, GetBufferSize(len(data)))
	compressed := encoder.Append(buffer[:0], data, func() {})
	require.Same(t, &buffer[0], &compressed[0], "Append has allocated")
	require.LessOrEqual(t, len(compressed), len(data)+len(data)/1024+40)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, actual), "the decoded data differs")
	return len(compressed)
}

// The sections differ, so that a sample says nothing about the rest of its block.
func TestMixedSectionsRoundTrip(t *testing.T) {
	var encoder Encoder
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var data []byte
		for range rapid.IntRange(0, 30).Draw(t, "section count") {
			distance := 1 + random.IntN(1<<random.IntN(17))
			generators := []func() byte{
				func() byte { return byte(random.Uint32()) },
				func() byte { return byte(random.ExpFloat64() * 2) },
				func() byte { return 'a' + byte(random.IntN(16)) },
				func() byte {
					if distance > len(data) || random.IntN(200) == 0 {
						return byte(random.Uint32())
					}
					return data[len(data)-distance]
				},
			}
			generate := generators[random.IntN(len(generators))]
			for range random.IntN(1 << random.IntN(19)) {
				data = append(data, generate())
			}
		}
		requireRoundTrip(t, &encoder, data)
	})
}

func TestRepeatsAreFoundUpToMaximumDistance(t *testing.T) {
	for _, distance := range []int{1, 1000, maxDistance, maxDistance + 1, 2 * maxDistance} {
		period := make([]byte, distance)
		_, _ = rand.NewChaCha8([32]byte{}).Read(period)
		data := bytes.Repeat(period, 2*stepsPerBlock*stepSize/distance+1)
		size := requireRoundTrip(t, &Encoder{}, data)
		require.Equal(t, distance <= maxDistance, size < len(data)*3/4, "distance %d gives %d bytes", distance, size)
	}
}

func FuzzAppend(f *testing.F) {
	f.Add([]byte("a repeated phrase, a repeated phrase"), uint16(2000))
	f.Fuzz(func(t *testing.T, data []byte, repeatCount uint16) {
		requireRoundTrip(t, &Encoder{}, bytes.Repeat(data, min(int(repeatCount), 1<<20/(len(data)+1))))
	})
}

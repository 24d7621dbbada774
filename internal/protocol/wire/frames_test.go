package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// frameCopier writes the frames that it receives back into a stream.
type frameCopier struct{ stream []byte }

func (c *frameCopier) HandleFrame(frame []byte) error {
	_, _, _, _ = decodeCallFrame(frame)
	start := len(c.stream)
	c.stream = append(BeginFrame(c.stream), frame...)
	FinishFrame(c.stream[start:])
	return nil
}

func (*frameCopier) FinishBurst() {}

// FuzzFrameReader checks that no byte is lost or invented, however reads divide the input, and
// that memory follows the input's size instead of the sizes that it claims. It uses the format without
// checksums, which the fuzzer could not satisfy.
func FuzzFrameReader(f *testing.F) {
	f.Add([]byte("\x03\x00\x00\x00abc\x00\x00\x00\x00\x09\x00\x00\x00abcdefghi\x01"), uint8(2))
	f.Add([]byte("\xff\xff\xff\x01 claims almost 32 MiB"), uint8(200))
	f.Add([]byte("\xff\xff\xff\xff"), uint8(0))
	f.Fuzz(func(t *testing.T, input []byte, readSize uint8) {
		copier := &frameCopier{}
		reader := frameReader{format: formatUnchecked, share: &bufferShare{}, buffer: make([]byte, 0, 8), handler: copier}
		for rest := input; len(rest) > 0; {
			n := copy(reader.buffer[len(reader.buffer):cap(reader.buffer)], rest[:min(len(rest), int(readSize)+1)])
			require.Positive(t, n)
			rest = rest[n:]
			if err := reader.advance(n); err != nil {
				require.ErrorContains(t, err, "the limit is")
				return
			}
			require.LessOrEqual(t, cap(reader.buffer), 8*len(input)+64)
		}
		require.True(t, bytes.Equal(input, append(formatUnchecked.convertFrames(copier.stream), reader.buffer...)))
	})
}

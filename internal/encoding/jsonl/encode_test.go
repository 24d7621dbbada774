package jsonl

import (
	"bytes"
	"encoding/json"
	"testing"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/bench/photo"
)

func TestAppendRecordMatchesStandardDecoder(t *testing.T) {
	text := rapid.StringOf(rapid.RuneFrom([]rune("a \"\\\n\t\x00\x1f\x7f!#[]é\u2028😀")))
	data := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Map(text, func(s string) []byte { return []byte(s) }))
	rapid.Check(t, func(t *rapid.T) {
		key := data.Draw(t, "key")
		value := bytes.Repeat(data.Draw(t, "value"), rapid.IntRange(0, 1000).Draw(t, "repeat count"))
		version := rapid.Uint64().Draw(t, "version")
		line := AppendRecord(nil, key, value, version)
		require.Equal(t, len(line)-1, bytes.IndexByte(line, '\n'))

		var actual struct {
			Key, Value  string
			KeyBase64   []byte `json:"key_base64"`
			ValueBase64 []byte `json:"value_base64"`
			Version     uint64 `json:"version,string"`
		}
		require.NoError(t, json.Unmarshal(line, &actual))
		require.Equal(t, string(key), actual.Key+string(actual.KeyBase64))
		require.Equal(t, string(value), actual.Value+string(actual.ValueBase64))
		require.Equal(t, utf8.Valid(value), actual.ValueBase64 == nil)
		require.Equal(t, version, actual.Version)
	})
}

func TestEachCharacterIsEscapedAtEachOffset(t *testing.T) {
	for character := range byte(utf8.RuneSelf) {
		for offset := range 3 * blockSize {
			text := append(bytes.Repeat([]byte("a"), offset), character, 'b')
			expected, err := jsontext.AppendQuote(nil, text)
			require.NoError(t, err)
			require.Equal(t, string(expected[1:len(expected)-1]), string(appendEscaped(nil, text)))
		}
	}
}

func TestAppendKeyOmitsValue(t *testing.T) {
	require.Equal(t, `{"key_base64":"/w==","version":"7"}`+"\n", string(AppendKey(nil, []byte{0xff}, 7)))
}

// The values differ, because a processor learns the branches of a single one.
func BenchmarkAppendRecord(b *testing.B) {
	for name, makeValue := range map[string]func(index uint64) []byte{
		"json": func(index uint64) []byte { return photo.AppendValue(nil, index, 0) },
		"plain": func(index uint64) []byte {
			return bytes.ReplaceAll(photo.AppendValue(nil, index, 0), []byte(`"`), []byte("'"))
		},
	} {
		values := make([][]byte, 1000)
		for i := range values {
			values[i] = makeValue(uint64(i))
		}
		b.Run(name, func(b *testing.B) {
			var line []byte
			for i := 0; b.Loop(); i++ {
				line = AppendRecord(line[:0], []byte("{u42}/photo/1"), values[i%len(values)], 1)
			}
		})
	}
}

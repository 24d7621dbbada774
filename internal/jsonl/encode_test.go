package jsonl

import (
	"bytes"
	"encoding/json"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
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

func TestAppendKeyOmitsValue(t *testing.T) {
	require.Equal(t, `{"key_base64":"/w==","version":"7"}`+"\n", string(AppendKey(nil, []byte{0xff}, 7)))
}

func BenchmarkAppendRecord(b *testing.B) {
	value := bytes.Repeat([]byte(`{"camera":"Model X100","width":6000},`), 28)
	var line []byte
	b.SetBytes(int64(len(value)))
	for b.Loop() {
		line = AppendRecord(line[:0], []byte("{u42}/photo/1"), value, 1)
	}
}

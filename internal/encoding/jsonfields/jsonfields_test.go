package jsonfields

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/photo"
)

var samples = []string{
	``, `{}`, `[]`, `null`, `"a"`, `{"a":1}{}`, "\ufeff{\"a\":1}\r\n", "{\"a\":\"\xff\"}", `{"a":NaN}`, `{"a":1,"a":2,"b":{"a":3}}`,
	` { "a" : [ 1 , -0.5e+3 , true , false , null , { } , [ ] ] , "\u0062" : "\"\\\/\b\f\n\r\t\ud83d\ude00\ud800 é long enough" } `,
	string(photo.AppendValue(nil, 7, 0)),
}

// requireSameAsStandardLibrary compares Find with encoding/json.
func requireSameAsStandardLibrary(t *testing.T, object []byte) {
	var expected map[string]json.RawMessage
	isObject := json.Unmarshal(bytes.TrimPrefix(object, []byte("\ufeff")), &expected) == nil && expected != nil && utf8.Valid(object)
	if !isObject {
		expected = nil
	}
	names := append(slices.Collect(maps.Keys(expected)), "a", "id")
	values := make([][]byte, len(names))
	require.Equal(t, isObject, Find(object, names, values), "%q", object)
	for i, name := range names {
		if !bytes.Equal(expected[name], values[i]) {
			t.Fatalf("field %q of %q: actual %q, expected %q", name, object, values[i], expected[name])
		}
	}
}

func TestFindEqualsStandardLibraryAfterEveryTruncationAndChangeOfAByte(t *testing.T) {
	for _, sample := range samples {
		for offset := range len(sample) {
			requireSameAsStandardLibrary(t, []byte(sample[:offset]))
			for _, replacement := range []string{"", "\x00", "\x1f", " ", "!", `"`, `\`, ",", ":", "{", "}", "[", "]", "0", "-", ".", "e", "\x80"} {
				requireSameAsStandardLibrary(t, []byte(sample[:offset]+replacement+sample[offset+1:]))
			}
		}
	}
}

func TestNestingIsLimited(t *testing.T) {
	for _, depth := range []int{maxDepth - 1, maxDepth, 1 << 19} {
		requireSameAsStandardLibrary(t, []byte(`{"a":`+strings.Repeat("[", depth)+strings.Repeat("]", depth)+"}"))
		requireSameAsStandardLibrary(t, []byte(strings.Repeat(`{"a":`, depth)+"{}"+strings.Repeat("}", depth)))
	}
}

func FuzzFind(f *testing.F) {
	for _, sample := range samples {
		f.Add([]byte(sample))
	}
	f.Fuzz(requireSameAsStandardLibrary)
}

func BenchmarkFind(b *testing.B) {
	objects, names, values := make([][]byte, 4096), []string{"owner", "bytes", "legal_hold"}, make([][]byte, 3)
	for i := range objects {
		objects[i] = photo.AppendValue(nil, uint64(i), 0)
	}
	for i := 0; b.Loop(); i++ {
		Find(objects[i%len(objects)], names, values)
	}
}

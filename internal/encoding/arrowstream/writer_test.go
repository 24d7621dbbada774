package arrowstream

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/encoding/page"
)

// readRows returns the rows before the end of stream or its error.
func readRows(stream []byte) (rows [][]any, err error) {
	reader, err := ipc.NewReader(bytes.NewReader(stream))
	if err != nil {
		return nil, err
	}
	for reader.Next() {
		for index := range int(reader.RecordBatch().NumRows()) {
			var row []any
			for _, column := range reader.RecordBatch().Columns() {
				row = append(row, column.GetOneForMarshal(index))
			}
			rows = append(rows, row)
		}
	}
	return rows, reader.Err()
}

// alignedBuffer fails its test on a write that does not start at a multiple of writeAlignment.
type alignedBuffer struct {
	t require.TestingT
	bytes.Buffer
}

func (b *alignedBuffer) Write(data []byte) (int, error) {
	require.Zero(b.t, b.Len()%writeAlignment)
	return b.Buffer.Write(data)
}

func TestOnlyAClosedStreamReadsWithoutAnError(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		output := &alignedBuffer{t: t}
		writer := NewWriter(output, Options{})
		var expected [][]any
		for range rapid.IntRange(1, 30).Draw(t, "batchCount") {
			var records []page.Record
			for _, size := range rapid.SliceOfN(rapid.IntRange(1, 700), 0, 3).Draw(t, "valueSizes") {
				record := page.Record{Key: []byte{byte(len(expected))}, Value: bytes.Repeat([]byte{byte(size)}, size), Version: math.MaxUint64 - uint64(size)}
				records, expected = append(records, record), append(expected, []any{record.Key, record.Value, record.Version})
			}
			batch, err := writer.BuildBatch(records)
			require.NoError(t, err)
			require.NoError(t, writer.WriteBatch(batch, map[string]string{"name": strings.Repeat("x", rapid.IntRange(0, 600).Draw(t, "metadataSize"))}))
		}
		require.Zero(t, output.Len()%writeAlignment)
		for size := 0; size <= output.Len(); size += writeAlignment {
			_, err := readRows(output.Bytes()[:size])
			require.Error(t, err, "truncated to %d bytes", size)
		}
		isAborted, finish := rapid.Bool().Draw(t, "isAborted"), writer.Close
		if isAborted {
			finish = writer.Abort
		}
		require.NoError(t, finish())
		actual, err := readRows(output.Bytes())
		require.Equal(t, isAborted, err != nil, err)
		require.Equal(t, expected, actual)
	})
}

func TestFieldTypes(t *testing.T) {
	const refused = "refused"
	typeNames := []string{"string", "json", "int64", "uint64", "float64", "bool"}
	for value, expectedCells := range map[string][]any{
		`{"a":-7}`:                   {"-7", "-7", int64(-7), refused, -7.0, refused},
		`{"a":18446744073709551615}`: {"18446744073709551615", "18446744073709551615", refused, uint64(math.MaxUint64), float64(math.MaxUint64), refused},
		`{"a":1.5}`:                  {"1.5", "1.5", refused, refused, 1.5, refused},
		`{"a":1e999}`:                {"1e999", "1e999", refused, refused, refused, refused},
		`{"a":"7\u00e9\ud800"}`:      {"7é\ufffd", `"7\u00e9\ud800"`, refused, refused, refused, refused},
		`{"a":"null"}`:               {"null", `"null"`, refused, refused, refused, refused},
		`{"a":true}`:                 {"true", "true", refused, refused, refused, true},
		`{"a":false}`:                {"false", "false", refused, refused, refused, false},
		`{"a": [1, {}] }`:            {"[1, {}]", "[1, {}]", refused, refused, refused, refused},
		`{"a":null}`:                 make([]any, len(typeNames)),
		`{"b":{"a":1}}`:              make([]any, len(typeNames)),
		`{"a":1,`:                    make([]any, len(typeNames)),
		"\xff":                       make([]any, len(typeNames)),
	} {
		for index, typeName := range typeNames {
			var output bytes.Buffer
			writer := NewWriter(&output, Options{Fields: []Field{{Name: "a", Type: typeName}}})
			var records []page.Record
			var expected [][]any
			for range 5 { // The bitmaps take more than one byte.
				records = append(records, page.Record{Key: []byte("absent")}, page.Record{Key: []byte("key"), Value: []byte(value)})
				expected = append(expected, []any{[]byte("absent"), nil, uint64(0)}, []any{[]byte("key"), expectedCells[index], uint64(0)})
			}
			batch, err := writer.BuildBatch(records)
			if expectedCells[index] == refused {
				require.ErrorIs(t, err, ErrFieldType, "%s as %s", value, typeName)
				continue
			}
			require.NoError(t, err)
			require.NoError(t, writer.WriteBatch(batch, nil))
			require.NoError(t, writer.Close())
			actual, err := readRows(output.Bytes())
			require.NoError(t, err)
			require.Equal(t, expected, actual, "%s as %s", value, typeName)
		}
	}
}

func TestParseFields(t *testing.T) {
	fields, err := ParseFields([]string{"a", " b : INT64", "c:d:json", "version"})
	require.NoError(t, err)
	require.Equal(t, []Field{{"a", "string", ""}, {"b", "int64", " b : INT64"}, {"c:d", "json", "c:d:json"}, {"version", "string", ""}}, fields)
	require.Equal(t, "value_version", NewWriter(io.Discard, Options{Fields: fields}).schema.Field(4).Name)
	distinctNames := make([]string, maxFieldCount+1)
	for index := range distinctNames {
		distinctNames[index] = fmt.Sprint(index)
	}
	for expected, texts := range map[string][]string{
		`has the type "int"`: {"a:int"}, "is empty": {"a,"}, "two fields": {"key", "value_key"}, "the limit is": distinctNames,
	} {
		_, err := ParseFields(texts)
		require.ErrorContains(t, err, expected)
	}
}

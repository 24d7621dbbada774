package textfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDoubtfulColumnWithAValueIsRefusedBesideAnExactOne(t *testing.T) {
	for _, content := range []string{"key,prefix,Album Prefix\na,,\nb,,p\n", "Object Key,Related Keys\na\nb,c\n", "key,Keys to hold\na,\nb,c\n"} {
		_, err := ReadHolds(strings.NewReader(content), Dialect{})
		assert.ErrorContains(t, err, "line 3: column", content)
		assert.ErrorContains(t, err, "is ambiguous", content)
	}
	_, err := ReadHolds(strings.NewReader("key,Key custodian,Key size\na,b,c\n"), Dialect{})
	assert.NoError(t, err)
}

func TestCarriageReturnAmongOtherLineEndsHidesNoRow(t *testing.T) {
	for _, quoting := range []Quoting{"", QuotingStandard, QuotingBackslash, QuotingNone, QuotingEscaped} {
		for _, content := range []string{"key,note\na,x\rb\nc\n", "key,note\r\na,x\rb\r\n", "key,prefix,note\na\r,p\n", "Legal holds\nkey,note\rb\nc\n"} {
			_, err := ReadHolds(strings.NewReader(content), Dialect{Quoting: quoting})
			assert.ErrorContains(t, err, "line 2: a carriage return", "%q %q", quoting, content)
		}
		holds, err := ReadHolds(strings.NewReader("key,note\na,x\r\r\n\rb\r"), Dialect{Quoting: quoting})
		assert.NoError(t, err, quoting)
		assert.Len(t, holds, 2, quoting)
	}
	_, err := readRecords("key,value,note\na,1\rb,2\n")
	assert.ErrorContains(t, err, "line 2: a carriage return")
	records, err := readDialect("key\tvalue\na\t1\r2\n", Dialect{Quoting: QuotingEscaped})
	assert.NoError(t, err)
	assert.Equal(t, []string{"a=1\r2"}, records)
}

func TestDecorationIsNoRecord(t *testing.T) {
	for content, expected := range map[string][]string{
		"key,value\n---,-----\na,1\n\n(1 rows affected)\n": {"a=1"},
		"key,value\ntotal,1\n-,-\n---,a\n":                 {"total=1", "-=-", "---=a"},
	} {
		records, err := readRecords(content)
		assert.NoError(t, err, content)
		assert.Equal(t, expected, records, content)
	}
	for _, content := range []string{"key,value\na,1\nTotal,1\n,\n", "key,value\na,1\n\"Grand total:\",1", "key,value\na,1\n===,===\nb,2\n"} {
		_, err := readRecords(content)
		assert.ErrorContains(t, err, "line 3:", content)
		assert.ErrorContains(t, err, "--keep-decoration", content)
		records, err := readDialect(content, Dialect{KeepsDecoration: true})
		assert.NoError(t, err, content)
		assert.GreaterOrEqual(t, len(records), 2, content)
	}
}

// readOnlyRow returns the only row of content as "key=value".
func readOnlyRow(t *testing.T, content, keyField string) (string, error) {
	rows, err := NewRowReader(strings.NewReader(content), KeySpec{Fields: []string{keyField}}, nil, Dialect{})
	require.NoError(t, err)
	record, err := rows.Read()
	text := string(record.Key) + "=" + string(record.Value)
	if err == nil {
		_, endErr := rows.Read()
		require.ErrorIs(t, endErr, io.EOF)
	}
	return text, err
}

func TestChangeRecordIsNoRow(t *testing.T) {
	for keyField, content := range map[string]string{
		"Keys.pk":          `{"Metadata":{"WriteTimestampMicros":{"N":"1"}},"Keys":{"pk":{"S":"a"}}}`,
		"dynamodb.keys.pk": `{"eventName":"REMOVE","dynamodb":{"Keys":{"pk":{"S":"a"}}},"id":1}`,
		"documentKey._id":  `{"operationType":"delete","documentKey":{"_id":1},"id":1}`,
		"payload.after.id": `{"payload":{"op":"u","after":{"id":1}},"id":1}`,
	} {
		_, err := readOnlyRow(t, content, keyField)
		assert.ErrorContains(t, err, "applies no deletions", content)
		if strings.HasSuffix(content, `"id":1}`) {
			_, err = readOnlyRow(t, content, "id")
			assert.NoError(t, err, "an event with its own key is a row")
		}
	}
	_, err := readOnlyRow(t, `{"keys":{"pk":"a"},"metadata":{"size":1}}`, "keys.pk")
	assert.NoError(t, err)
}

func TestLoneSurrogatesAndRepeatedNamesAreKeptOutsideTheKey(t *testing.T) {
	for _, content := range []string{`{"\ud83d":"a\ud83d","o":{"id":1}}`, `{"a":{"b":1,"b":2},"a":3,"o":{"id":1}}`} {
		record, err := readOnlyRow(t, strings.ReplaceAll(content, ",", ", "), "o.id")
		assert.NoError(t, err, content)
		assert.Equal(t, "1="+content, record)
	}
	for content, expected := range map[string]string{
		`{"o":{"id":"a\ud83d"}}`:                 "surrogate",
		`{"o":{"id":1,"id":2}}`:                  "duplicate",
		`{"o":{"id":1},"o":{"id":2}}`:            "duplicate",
		`{"o":{"id":{"$oid":"1","$oid":"2"}}}`:   "duplicate",
		"{\"o\":{\"id\":1},\"a\":\"caf\xe9\"}\n": "UTF-8",
	} {
		_, err := readOnlyRow(t, content, "o.id")
		assert.ErrorContains(t, err, expected, content)
	}
}

// listDirectory returns the data files among files, and the defects that --allow-partial would print.
func listDirectory(t *testing.T, files map[string]string) (paths []string, defects, err error) {
	directory := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	listed, err := ListDataFiles(t.Context(), directory, ListOptions{
		IsExportFile: func(string) bool { return false },
		OnDefect: func(defect error) error {
			defects = errors.Join(defects, defect)
			return nil
		},
	})
	for _, file := range listed {
		paths = append(paths, file.Path)
	}
	return paths, defects, err
}

func TestUnfinishedTransferIsNoDataFile(t *testing.T) {
	for _, name := range []string{"b.csv.part", "b.csv.PARTIAL", "b.csv.filepart", "b.csv.crdownload", "b.csv.download/b.csv", "b.csv_.gstmp"} {
		paths, defects, err := listDirectory(t, map[string]string{"a.part.csv": "", "b.csv": "", name: "", "lost+found/#12": ""})
		require.NoError(t, err)
		assert.Equal(t, []string{"a.part.csv", "b.csv"}, paths)
		assert.ErrorContains(t, defects, "has not finished", name)
	}
}

func TestIncrementalDynamoDBExportIsRefused(t *testing.T) {
	_, _, err := listDirectory(t, map[string]string{"manifest-summary.json": `{"exportType":"INCREMENTAL_EXPORT"}`, "manifest-files.json": ""})
	assert.ErrorContains(t, err, "applies no deletions")
}

func TestOutputOfSparkStreamingIsCheckedAgainstItsLog(t *testing.T) {
	const first, second = "day=1%3A2/part-00000-0a1b2c3d-c000.json", "day=2/part-00000-1a1b2c3d-c000.json"
	formatLog := func(path string) string {
		return "v1\n" + `{"path":"s3a://bucket/out/` + strings.ReplaceAll(path, "%", "%25") + `","size":0,"isDir":false,"action":"add"}`
	}
	files := map[string]string{
		first: "", second: "", "_spark_metadata/9.compact": formatLog(first), "_spark_metadata/10": formatLog(second), "_spark_metadata/.10.crc": "",
	}
	paths, defects, err := listDirectory(t, files)
	require.NoError(t, errors.Join(defects, err))
	assert.Equal(t, []string{first, second}, paths)

	delete(files, first)
	delete(files, "_spark_metadata/10")
	_, defects, err = listDirectory(t, files)
	require.NoError(t, err)
	assert.ErrorContains(t, defects, "lacks "+first)
	assert.ErrorContains(t, defects, second+" is not listed")
}
